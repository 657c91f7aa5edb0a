#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "mount/data/inode_sizes.h"
#include "mount/fuse.h"
#include "tetherfs/client.h"

namespace tetherfs::mount {

// One open file description of a regular file: a File, kept coherent with the page cache.
class OpenFile {
 public:
  struct Services {
    runtime::EventLoop& loop;
    client::ExtendedClient& client;
    PageCache& page_cache;
    InodeControl& inode_control;
    InodeSizes& sizes;
  };

  // `file` must have been read during the open(2) of `node` with `flags` by `thread`, and
  // `credentials` must have permitted it.
  OpenFile(const Services& services, fuse_ino_t node, const Attributes& file, int flags,
           pid_t thread, Credentials credentials);
  OpenFile(const OpenFile&) = delete;
  OpenFile& operator=(const OpenFile&) = delete;
  ~OpenFile();

  // Sets the caching flags of the reply to OPEN or CREATE.
  void set_cache_flags(fuse_file_info& reply) const;

  // Only a READ into a process's own buffer names a lock owner.
  [[nodiscard]] static bool is_page_read(const fuse_file_info& request) {
    return request.lock_owner == 0;
  }

  [[nodiscard]] ObjectId get_id() const { return id_; }
  [[nodiscard]] client::ExtendedFile& get_file() const { return *file_; }
  [[nodiscard]] std::uint32_t get_mode_at_open() const { return mode_at_open_; }
  [[nodiscard]] runtime::MonotonicTime get_open_time() const { return open_time_; }
  // Read-ahead and write-back name no user, and no upcall has the supplementary groups.
  [[nodiscard]] Context get_context() const {
    return {.credentials = credentials_, .timeout = std::nullopt};
  }

  // Each serves an upcall. `request` has the flags that the description has now.
  Task<Result<std::string>> read(pid_t thread, std::uint64_t offset, std::uint32_t length,
                                 fuse_file_info request);
  // With `may_be_append`, a direct write fails with Error::kWouldBlock instead of replacing bytes
  // that another client has stored beyond the kernel's size.
  Task<Result<void>> write(Context context, pid_t thread, std::uint64_t offset, std::string data,
                           fuse_file_info request, bool may_be_append);
  // Runs for the close(2) of every duplicate of the descriptor.
  Task<Result<void>> close(Context context, pid_t thread);
  Task<Result<void>> sync_file(Context context);

 private:
  Task<Result<std::string>> fill_pages(pid_t thread, std::uint64_t offset, std::uint32_t length);
  Task<Result<void>> write_back_pages(std::uint64_t offset, std::string data);
  Task<Result<void>> write_through_pages(Context context, pid_t thread, std::uint64_t offset,
                                         std::string data, fuse_file_info request);
  Task<Result<void>> write_directly(Context context, pid_t thread, std::uint64_t offset,
                                    std::string data, fuse_file_info request, bool may_be_append);
  Task<Result<void>> store_at_end(Context context, pid_t thread, std::uint64_t offset,
                                  std::string data);
  Task<Result<void>> store(Context context, std::uint64_t offset, std::string data,
                           fuse_file_info request);
  void confirm_version();

  client::ExtendedClient& client_;
  PageCache& page_cache_;
  InodeControl& inode_control_;
  InodeSizes& sizes_;
  const fuse_ino_t node_;
  const ObjectId id_;
  const Credentials credentials_;
  const std::uint32_t mode_at_open_;
  const runtime::MonotonicTime open_time_;
  const bool is_writable_;
  const bool can_modify_pages_;
  const bool uses_direct_io_;
  bool keeps_pages_ = false;
  bool has_written_ = false;
  std::uint64_t write_back_count_ = 0;   // Of those in progress.
  std::uint64_t single_page_count_ = 0;  // Of consecutive write-backs, each alone and of one page.
  // The file at the open, until an upcall proves that the kernel has dropped older pages.
  std::optional<Attributes> unconfirmed_version_;
  std::unique_ptr<client::ExtendedFile> file_;
};

}  // namespace tetherfs::mount
