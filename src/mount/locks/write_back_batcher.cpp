#include "mount/locks/write_back_batcher.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <optional>
#include <utility>

namespace tetherfs::mount {
namespace {

// One inode can block a batch for any time, even until the caller of another inode has returned.
constexpr std::chrono::milliseconds kBatchTimeout{200};
// Delays the end of the daemon after an unmount, and the release of a closed file.
constexpr std::chrono::milliseconds kDescriptorLifetime{500};

}  // namespace

struct WriteBackBatcher::Batch {
  runtime::MonotonicTime deadline;
  std::vector<InodeIdentity> inodes;
  std::vector<bool> results;  // Only the thread uses these until `is_finished`.
  bool is_finished = false;
};

// Only the thread uses these.
struct WriteBackBatcher::Descriptors {
  bool write_back(const SyscallThreadPool& threads, const InodeIdentity& inode) {
    if (!root) root = openat(threads.clone_mount(), ".", O_RDONLY);
    if (*root < 0) return false;
    const auto [file, is_new] = files.try_emplace(inode.node);
    if (is_new) file->second = open_by_node_id(*root, inode, O_RDONLY | O_NONBLOCK);
    return file->second >= 0 && write_back_and_wait(file->second) == 0;
  }

  std::optional<int> root;
  absl::flat_hash_map<fuse_ino_t, int> files;
};

// The kernel waits for the write-backs of a range before it pins the buffer, which then fails. It
// sends no READ.
int write_back_and_wait(int file) {
  constexpr off_t kRangeBytes = off_t{1} << 30;
  struct statx status{};
  if (fcntl(file, F_SETFL, O_DIRECT) != 0 ||
      statx(file, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_SIZE, &status) != 0) {
    return -1;
  }
  const auto size = static_cast<off_t>(status.stx_size);
  int result = 0;
  for (off_t offset = 0; offset < size; offset += kRangeBytes) {
    const off_t length = std::min(kRangeBytes, size - offset);
    if (syscall(SYS_pread64, file, /*buffer=*/nullptr, length, offset) >= 0 || errno != EFAULT)
      result = -1;
  }
  return result;
}

Task<bool> WriteBackBatcher::try_write_back(fuse_ino_t node) {
  const runtime::MonotonicTime deadline = loop_.get_monotonic_time() + kBatchTimeout;
  if (!next_batch_) next_batch_ = std::make_shared<Batch>(deadline);
  const std::shared_ptr<Batch> batch = next_batch_;
  if (loop_.get_monotonic_time() >= batch->deadline) co_return false;
  const std::size_t index = batch->inodes.size();
  batch->inodes.push_back(refresher_.get_identity(node));
  if (!std::exchange(is_running_, true)) tasks_.spawn(run_batches());
  batch_added_.notify_all();
  while (!batch->is_finished) {
    if (!co_await batch_finished_.wait(batch->deadline)) co_return false;
  }
  co_return index < batch->results.size() && batch->results[index];
}

Task<void> WriteBackBatcher::run_batches() {
  while (next_batch_) {
    const SyscallThreadPool::Handle thread = threads_.try_acquire();
    const auto descriptors = std::make_shared<Descriptors>();
    const runtime::MonotonicTime close_time = loop_.get_monotonic_time() + kDescriptorLifetime;
    while (next_batch_ && loop_.get_monotonic_time() < close_time) {
      const std::shared_ptr<Batch> batch = std::exchange(next_batch_, nullptr);
      const auto write_back_inodes = [&threads = threads_, batch, descriptors] {
        for (const InodeIdentity& inode : batch->inodes)
          batch->results.push_back(descriptors->write_back(threads, inode));
        return 0;
      };
      if (thread) co_await thread->run(write_back_inodes);
      batch->is_finished = true;
      batch_finished_.notify_all();
      if (!next_batch_) co_await batch_added_.wait(close_time);
    }
  }
  is_running_ = false;
}

}  // namespace tetherfs::mount
