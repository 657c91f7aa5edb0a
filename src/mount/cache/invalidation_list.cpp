#include "mount/cache/invalidation_list.h"

#include <linux/fuse.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <tuple>

#include "base/check.h"

namespace tetherfs::mount {

struct InvalidationList::Message {
  fuse_out_header header{.len = sizeof(Message), .error = FUSE_NOTIFY_INVAL_INODE};
  fuse_notify_inval_inode_out arguments{.off = -1};  // Takes no lock, since it leaves the pages.
};

InvalidationList::InvalidationList()
    : memory_(mmap(nullptr, kSlotCount * sizeof(Message), PROT_READ | PROT_WRITE,
                   MAP_SHARED | MAP_ANONYMOUS, /*fd=*/-1, /*offset=*/0)) {
  check(memory_ != MAP_FAILED, "shared memory can be mapped");
  std::ranges::fill(get_messages(), Message{});
}

InvalidationList::~InvalidationList() { munmap(memory_, get_messages().size_bytes()); }

void InvalidationList::set_node(std::size_t slot, std::uint64_t node) {
  std::atomic_ref(get_messages()[slot].arguments.ino) = node;
}

std::span<const std::byte> InvalidationList::get_message(std::size_t slot) const {
  return std::as_bytes(get_messages().subspan(slot, 1));
}

void InvalidationList::write_messages(int device) const {
  for (const Message& message : get_messages()) {
    if (message.arguments.ino != 0) std::ignore = write(device, &message, sizeof message);
  }
}

std::span<InvalidationList::Message> InvalidationList::get_messages() const {
  return {static_cast<Message*>(memory_), kSlotCount};
}

}  // namespace tetherfs::mount
