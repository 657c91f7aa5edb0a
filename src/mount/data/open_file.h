#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "mount/data/page_cache.h"
#include "mount/data/writer_set.h"
#include "mount/fuse.h"
#include "tetherfs/client.h"

namespace tetherfs::mount {

// One open file description of a regular file: a File, kept coherent with the page cache.
class OpenFile {
 public:
  // `file` must have been read during the open(2) of `node` with `flags` by `thread`.
  OpenFile(Client& client, PageCache& page_cache, fuse_ino_t node, const Attributes& file,
           int flags, pid_t thread);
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
  [[nodiscard]] File& get_file() const { return *file_; }
  [[nodiscard]] bool was_opened_with_setgid() const { return was_opened_with_setgid_; }

  // Each serves an upcall. `request` has the flags that the description has now.
  Task<Result<std::string>> read(Context context, std::uint64_t offset, std::uint32_t length,
                                 fuse_file_info request);
  Task<Result<void>> write(Context context, pid_t thread, std::uint64_t offset, std::string data,
                           fuse_file_info request);
  // Runs for the close(2) of every duplicate of the descriptor.
  Task<Result<void>> close(Context context, pid_t thread);

 private:
  Task<Result<std::string>> fill_pages(Context context, std::uint64_t offset, std::uint32_t length);
  Task<Result<void>> write_back_pages(Context context, std::uint64_t offset, std::string data);
  Task<Result<void>> write_through_pages(Context context, std::uint64_t offset, std::string data,
                                         fuse_file_info request);
  Task<Result<void>> write_directly(Context context, std::uint64_t offset, std::string data,
                                    fuse_file_info request);
  Task<Result<void>> store(Context context, std::uint64_t offset, std::string data,
                           fuse_file_info request);
  void confirm_version();

  Client& client_;
  PageCache& page_cache_;
  const ObjectId id_;
  const bool was_opened_with_setgid_;
  const bool is_writable_;
  const bool uses_direct_io_;
  const bool uses_page_cache_;  // For reads and writes, or only for mappings.
  bool keeps_pages_ = false;
  bool has_written_ = false;
  bool has_been_closed_ = false;
  // The file at the open, until an upcall proves that the kernel has dropped older pages.
  std::optional<Attributes> unconfirmed_version_;
  WriterSet writers_;
  std::unique_ptr<File> file_;
};

}  // namespace tetherfs::mount
