#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>

#include "tetherfs/file.h"

namespace tetherfs::client {

// Describes a descriptor of the mount.
struct DescriptorOptions {
  bool is_writable = false;
  Credentials credentials{};  // Of the open.
  // The kernel's page cache, which all descriptors of a file share. The client calls the functions
  // of only one of them. `cache.is_writable` means that this one can modify pages.
  ExternalCache cache{};
  // Optional. Called for each descriptor after a change of the file's size or bytes by this client.
  // `previous_version` is the content version before it. It is empty if that is unknown, or if
  // writes were lost, whose bytes the pages may still show.
  std::function<void(std::optional<std::uint64_t> previous_version, const Attributes& file)>
      on_change{};
  // Set for a descriptor of a predecessor, to its ExtendedFile::get_error_count_at_open.
  std::optional<std::uint64_t> restored_error_count{};
};

// The File behind a descriptor of the mount. It is not part of the public API.
class ExtendedFile : public File {
 public:
  [[nodiscard]] virtual std::uint64_t get_error_count_at_open() const = 0;

  // File::flush, which starts again after each timeout in which some bytes were stored. A slow link
  // needs several timeouts for a full buffer.
  virtual Task<Result<void>> flush_while_progressing(Context context) = 0;

  // Await this before bytes enter the page cache through any descriptor, and at an open that can
  // modify pages which are already cached. If any descriptor can modify pages, it registers the
  // client as a writer. It waits only for servers.
  virtual Task<Result<void>> prepare_page_fill(Context context) = 0;

  // File::write_changes for pages that the kernel writes back. A failure is recorded as a lost
  // write, which a later close(2) or fsync(2) reports. Waits for the commit, because no upcall
  // follows a munmap(2). Concurrent calls share a commit.
  virtual Task<void> write_back(Context context, std::uint64_t offset, std::string baseline,
                                std::string data) = 0;

  // File::write and commit_writes. After a failure, `data` does not count as accepted.
  virtual Task<Result<void>> write_synchronously(Context context, std::uint64_t offset,
                                                 std::string data) = 0;

  struct WriteCondition {
    std::optional<std::uint64_t> expected_size{};
    std::optional<Timestamp> expected_change_time{};
    std::optional<Timestamp> max_truncation_time{};  // As in WriteRequest.
  };
  // An unbuffered write. Fails with Error::kWouldBlock unless the file meets `condition`.
  virtual Task<Result<void>> write_conditionally(Context context, std::uint64_t offset,
                                                 std::string data, WriteCondition condition) = 0;
  // Returns where this File's last append has ended, unless an earlier call has returned that.
  virtual std::optional<std::uint64_t> take_append_end_offset() = 0;

  // File::flush for close(2). It reports only a loss that happened while this File was open, and
  // leaves it to be reported by the first File::flush too. If no unstored byte can be from this
  // File, it stops waiting after 2 s.
  virtual Task<Result<void>> commit_writes(Context context) = 0;

  // Call if the kernel may have discarded modified pages. The next drain marks the file.
  virtual void record_lost_pages() = 0;

  // For a library File that is opened for writing. Call it after
  // ExtendedClient::prepare_writable_open, before the event loop continues.
  virtual void keep_fence(const Credentials& credentials) = 0;
  // Await this just before the destruction of a library File, because its process may exit at once.
  // The next truncation of the file would then wait for a timeout. It takes at most 500 ms.
  virtual Task<void> release_fence() = 0;

  // Await this before ftruncate(2). Fails with Error::kWriterRevoked if the client's registration
  // was revoked while this File was open, because the file may then hold the output of a rerun.
  virtual Task<Result<void>> prepare_truncation(Context context) = 0;
  // Returns whether the client knows of such a revocation.
  [[nodiscard]] virtual bool is_revoked() const = 0;
};

}  // namespace tetherfs::client
