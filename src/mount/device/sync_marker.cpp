#include "mount/device/sync_marker.h"

#include <cerrno>
#include <cstring>
#include <utility>
#include <vector>

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "runtime/when_all.h"

namespace tetherfs::mount {
namespace {

// An unmount ends the daemon only once the marker is closed.
constexpr std::chrono::milliseconds kClosePollInterval{100};
constexpr std::chrono::seconds kRetryInterval{1};

}  // namespace

Task<void> SyncMarker::track_node(fuse_ino_t node) {
  if (loop_.get_monotonic_time() < retry_time_ || !has_unstored_writes(node)) co_return;
  nodes_.insert(node);
  if (state_ != State::kDirty) co_await make_dirty();
}

bool SyncMarker::try_serve_upcall(const fuse_in_header& upcall) {
  if (!MarkerInode::is_write_back(upcall)) return inode_.try_serve_upcall(upcall);
  write_backs_.spawn(serve_write_back(upcall));
  return true;
}

void SyncMarker::stop() {
  write_backs_.cancel_all();
  nodes_.clear();
  scope_.cancel_all();
}

bool SyncMarker::has_unstored_writes(fuse_ino_t node) const {
  return page_cache_.is_open(node) && (page_cache_.may_have_writable_pages(node) ||
                                       client_.has_buffered_writes(page_cache_.get_file(node)));
}

Task<void> SyncMarker::make_dirty() {
  while (state_ != State::kDirty && !nodes_.empty()) {
    if (state_ == State::kClean) {
      state_ = State::kRequested;
      state_changed_.notify_all();
      if (!std::exchange(is_open_, true)) scope_.spawn(keep_open());
    } else {
      co_await state_changed_.wait();
    }
  }
}

Task<void> SyncMarker::keep_open() {
  int error = EAGAIN;
  if (const SyscallThreadPool::Handle thread = threads_.try_acquire()) {
    const auto open_file = [this] { return inode_.open_file(threads_); };
    const int file = co_await thread->run(open_file);
    error = -file;
    if (file >= 0) error = co_await serve_requests(*thread, file);
  }
  if (error != 0) {
    retry_time_ = loop_.get_monotonic_time() + kRetryInterval;
    if (!std::exchange(has_logged_failure_, true)) {
      spdlog::warn("syncfs may not wait for buffered writes: cannot use the marker inode: {}",
                   std::strerror(error));
    }
  }
  // The close waits for these, and an unmount for the close.
  write_backs_.cancel_all();
  nodes_.clear();
  is_open_ = false;
  state_ = State::kClean;
  state_changed_.notify_all();
}

// Returns 0 once no node has unstored writes, or an errno value.
Task<int> SyncMarker::serve_requests(SyscallThread& thread, int file) {
  const auto mark_dirty = [this, file] { return inode_.mark_dirty(file); };
  while (!nodes_.empty()) {
    if (state_ == State::kRequested) {
      state_ = State::kWriting;
      const int error = co_await thread.run(mark_dirty);
      if (error != 0) co_return error;
      if (state_ == State::kWriting) state_ = State::kDirty;
      state_changed_.notify_all();
    } else if (!co_await state_changed_.wait(loop_.get_monotonic_time() + kClosePollInterval)) {
      for (auto node = nodes_.begin(); node != nodes_.end() && !has_unstored_writes(*node);) {
        nodes_.erase(node++);
      }
    }
  }
  co_return 0;
}

// The kernel ignores an error in the reply. It also writes the marker back periodically.
Task<void> SyncMarker::serve_write_back(fuse_in_header upcall) {
  const absl::Cleanup send_reply = [&] { inode_.try_serve_upcall(upcall); };
  state_ = State::kClean;
  state_changed_.notify_all();
  absl::erase_if(nodes_, [this](fuse_ino_t node) { return !has_unstored_writes(node); });
  std::vector<Task<Result<void>>> drains;
  std::vector<fuse_ino_t> mapped_nodes;
  for (const fuse_ino_t node : nodes_) {
    drains.push_back(client_.drain_writes({.timeout = std::nullopt}, page_cache_.get_file(node)));
    if (page_cache_.may_be_modified(node)) mapped_nodes.push_back(node);
  }
  // No upcall precedes a later store through a mapping.
  if (!mapped_nodes.empty()) co_await make_dirty();
  co_await runtime::when_all(loop_, std::move(drains));
  for (const fuse_ino_t node : mapped_nodes) {
    if (page_cache_.may_be_modified(node)) co_await inode_control_.store_pages(node);
  }
}

}  // namespace tetherfs::mount
