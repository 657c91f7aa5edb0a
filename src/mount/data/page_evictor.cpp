#include "mount/data/page_evictor.h"

#include <linux/fuse.h>
#include <sys/uio.h>

#include <array>
#include <thread>
#include <tuple>
#include <utility>

#include <asio/post.hpp>

#include "mount/threads/thread_progress.h"

namespace tetherfs::mount {
namespace {

constexpr std::chrono::microseconds kProgressPollInterval{100};

void wait_for_progress(const std::vector<pid_t>& threads) {
  for (const ThreadProgress& thread : std::vector<ThreadProgress>(threads.begin(), threads.end())) {
    while (!thread.has_progressed()) std::this_thread::sleep_for(kProgressPollInterval);
  }
}

// FUSE_NOTIFY_STORE is the only notification that raises a size. The kernel does that before it
// copies the data, so an unreadable last byte raises the size and changes no page.
void raise_kernel_size(fuse_session& session, fuse_ino_t node, std::uint64_t size) {
  if (size == 0) return;
  fuse_notify_store_out store{.nodeid = node, .offset = size - 1, .size = 1};
  fuse_out_header header{.len = sizeof header + sizeof store + 1, .error = FUSE_NOTIFY_STORE};
  const std::array<iovec, 3> parts{
      {{&header, sizeof header}, {&store, sizeof store}, {nullptr, 1}}};
  std::ignore = writev(fuse_session_fd(&session), parts.data(), parts.size());
}

}  // namespace

void PageEvictor::start(std::vector<fuse_ino_t> nodes, Eviction eviction,
                        runtime::Callback on_finished) {
  asio::post(threads_, [this, nodes = std::move(nodes), eviction = std::move(eviction),
                        on_finished = std::move(on_finished)]() mutable {
    for (const fuse_ino_t node : nodes) {
      // Fails only if the kernel has no such inode, and therefore no pages.
      fuse_lowlevel_notify_inval_inode(&session_, node, static_cast<off_t>(eviction.offset),
                                       static_cast<off_t>(eviction.length));
    }
    wait_for_progress(eviction.reader_threads);
    if (eviction.min_size) {
      for (const fuse_ino_t node : nodes) raise_kernel_size(session_, node, *eviction.min_size);
    }
    loop_.post(std::move(on_finished));
  });
}

}  // namespace tetherfs::mount
