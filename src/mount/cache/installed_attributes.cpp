#include "mount/cache/installed_attributes.h"

#include "mount/threads/thread_tracker.h"

namespace tetherfs::mount {

std::size_t hash_attributes(const struct stat& attributes) {
  const auto to_pair = [](timespec time) { return std::pair(time.tv_sec, time.tv_nsec); };
  return absl::HashOf(attributes.st_mode, attributes.st_uid, attributes.st_gid, attributes.st_nlink,
                      attributes.st_size, attributes.st_blocks, to_pair(attributes.st_atim),
                      to_pair(attributes.st_mtim), to_pair(attributes.st_ctim));
}

void InstalledAttributes::record_reply(pid_t thread) {
  ++reply_count_;
  if (thread == kUnknownThread) return;
  Caller& caller = callers_[thread];
  if (const auto record = inodes_.find(caller.node); record != inodes_.end()) {
    Inode& inode = record->second;
    if (inode.missing_request_count > 0 && caller.previous_reply_time >= inode.min_start_time) {
      --inode.missing_request_count;
      inode.min_start_time = reply_count_;
      caller.reply_time = reply_count_;  // Its present request also follows the finished one.
    }
  }
  caller = {.previous_reply_time = caller.reply_time, .reply_time = reply_count_};
}

bool InstalledAttributes::record_attributes(pid_t thread, fuse_ino_t node, std::size_t hash) {
  Inode& inode = inodes_.try_emplace(node, Inode{.hash = hash}).first->second;
  if (inode.hash != hash) inode = {hash, kRequiredRequestCount, reply_count_};
  if (inode.missing_request_count == 0) return true;
  if (thread != kUnknownThread) callers_[thread].node = node;
  return false;
}

}  // namespace tetherfs::mount
