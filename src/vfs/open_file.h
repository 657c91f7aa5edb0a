#pragma once

#include <fcntl.h>

#include <cstdint>
#include <memory>

#include "client/extended_file.h"
#include "vfs/page_cache.h"
#include "vfs/requests.h"
#include "vfs/services.h"

namespace tetherfs::proto {
class SavedDescriptor;
}

namespace tetherfs::vfs {

// One open file description of a regular file. It counts as a descriptor of its inode while it
// exists, and connects the inode's pages to the client's locks and write barriers.
class OpenFile {
 public:
  // `services` must outlive it.
  OpenFile(Services& services, InodePointer inode, const Attributes& file,
           const OpenRequest& request);
  OpenFile(const OpenFile&) = delete;
  OpenFile& operator=(const OpenFile&) = delete;
  ~OpenFile();

  [[nodiscard]] const InodePointer& get_inode() const { return inode_; }
  [[nodiscard]] client::ExtendedFile& get_file() const { return *file_; }
  // Read-ahead and write-back name no user, and no upcall has the supplementary groups.
  [[nodiscard]] Context get_context() const {
    return {.credentials = credentials_, .timeout = std::nullopt};
  }
  // Call right before the reply to the open.
  void finish_open() { open_sequence_ = inode_->size.get_sequence(); }
  // Returns KernelSize::get_sequence at that time.
  [[nodiscard]] std::uint64_t get_open_sequence() const { return open_sequence_; }
  [[nodiscard]] bool is_writable() const { return is_writable_; }
  [[nodiscard]] bool is_readable() const { return (open_flags_ & O_ACCMODE) != O_WRONLY; }
  [[nodiscard]] bool is_for_execution() const { return (open_flags_ & kOpenForExecution) != 0; }
  [[nodiscard]] bool can_modify_pages() const { return can_modify_pages_; }
  [[nodiscard]] bool needs_reader_watch() const { return needs_reader_watch_; }
  void mark_released() { is_released_ = true; }
  [[nodiscard]] bool uses_direct_io() const { return uses_direct_io_; }

  // See write_back_file. The Task may outlive this descriptor.
  Task<void> write_back_pages() const { return write_back_file(services_, inode_->file); }

  // See FileSystem::start_cached_write.
  void start_cached_write(std::uint64_t offset, std::uint64_t length);
  void finish_cached_write();

  // Call around each write-back. The first returns true after a long run of single pages.
  [[nodiscard]] bool start_write_back(bool is_single_page);
  void finish_write_back() { --write_back_count_; }

  // In saved_inodes.cpp.
  void encode(proto::SavedDescriptor& saved) const;

 private:
  Services& services_;
  const InodePointer inode_;
  const Credentials credentials_;
  const int open_flags_;
  const bool is_writable_;
  const bool uses_direct_io_;
  const bool can_modify_pages_;
  const bool is_sealed_;  // At the open.
  const bool needs_reader_watch_;
  bool is_released_ = false;
  std::uint64_t open_sequence_ = 0;
  std::uint64_t write_back_count_ = 0;   // Of those in progress.
  std::uint64_t single_page_count_ = 0;  // Of consecutive write-backs, each alone and of one page.
  std::unique_ptr<client::ExtendedFile> file_;
};

// Returns the functions with which the client writes back, evicts and refreshes the pages of
// `file`.
[[nodiscard]] ExternalCache make_external_cache(Services& services, ObjectId file);

// Gives each open inode of `file` its size.
Task<void> synchronize_open_inodes(Services& services, Attributes file);

}  // namespace tetherfs::vfs
