#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>

#include "tetherfs/result.h"
#include "tetherfs/task.h"
#include "tetherfs/types.h"

namespace tetherfs {

struct ListingOptions {
  std::uint64_t after_cookie = 0;  // Resumes after the entry with this cookie.
  std::uint32_t max_page_entries = 4096;
  // The memory for pages that wait for the caller. Further pages go to an unnamed temporary file in
  // `spill_directory`. Reading ahead pauses if that reaches `max_spill_bytes` or cannot be written.
  // The value 0 limits reading ahead to one page.
  std::size_t max_read_ahead_bytes = std::size_t{64} << 20;
  std::uint64_t max_spill_bytes = std::uint64_t{1} << 40;
  std::string spill_directory = "/var/tmp";
  // Continues the snapshot of another reader, one of whose pages had this version.
  std::optional<std::uint64_t> version{};
};

// One listing of a directory, as it was at an instant during the first successful read_page.
// Servers keep that version only within a memory budget. So that call waits for all pages that fit
// in `max_read_ahead_bytes`, and the reader fetches the others ahead of its caller.
//
// A reader must outlive its Tasks, and the Client must outlive the reader.
class DirectoryReader {
 public:
  virtual ~DirectoryReader() = default;

  // Returns the next page, which is empty only if it is the last. After an error, the next call
  // continues at the same position. Error::kSnapshotLost means that the directory has changed and
  // its leader no longer has the version of the first page, so the caller needs a new reader.
  virtual Task<Result<DirectoryPage>> read_page() = 0;

  // Makes the next page start after the entry with `cookie`, in the same snapshot. No read_page may
  // be in progress.
  virtual void seek_after(std::uint64_t cookie) = 0;

  // Always true, because read_page fails instead of returning a page of another instant.
  [[nodiscard]] virtual bool is_snapshot() const { return true; }
};

}  // namespace tetherfs
