#include "mount/takeover/predecessors.h"

#include <poll.h>
#include <sys/syscall.h>

#include <algorithm>
#include <csignal>
#include <utility>

#include "protocol/saved_state.pb.h"

namespace tetherfs::mount {

void Predecessors::attach_store(runtime::StateStore& store) {
  for (auto& record : store.take_records(proto::SAVED_DAEMON)) {
    runtime::FileDescriptor descriptor(
        static_cast<int>(syscall(SYS_pidfd_open, record.get_key(), /*flags=*/0)));
    if (descriptor.is_open() && std::cmp_not_equal(record.get_key(), getpid()))
      processes_.push_back({std::move(record), std::move(descriptor)});
  }
  own_record_ = store.add_record(proto::SAVED_DAEMON, getpid(), /*byte_count=*/0);
}

void Predecessors::remove_exited_processes() {
  std::erase_if(processes_, [](const Process& process) {
    pollfd exit_event{.fd = process.descriptor.get(), .events = POLLIN};
    return poll(&exit_event, 1, /*timeout=*/0) > 0;
  });
}

bool Predecessors::is_refused_thread(const fuse_in_header& upcall) {
  remove_exited_processes();
  // These are for pages and descriptors, which outlive the thread.
  if (upcall.opcode == FUSE_READ || upcall.opcode == FUSE_WRITE || upcall.opcode == FUSE_RELEASE ||
      upcall.opcode == FUSE_RELEASEDIR) {
    return false;
  }
  return std::ranges::any_of(processes_, [&](const Process& process) {
    return tgkill(static_cast<pid_t>(process.record.get_key()), static_cast<pid_t>(upcall.pid),
                  /*signal=*/0) == 0;
  });
}

}  // namespace tetherfs::mount
