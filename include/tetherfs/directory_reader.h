#pragma once

#include <cstddef>
#include <cstdint>

#include "tetherfs/result.h"
#include "tetherfs/task.h"
#include "tetherfs/types.h"

namespace tetherfs {

struct ListingOptions {
  std::uint64_t after_cookie = 0;  // Resumes after the entry with this cookie.
  // Servers keep earlier versions only of directories with at least 1024 entries, so a listing with
  // smaller pages may not be a snapshot.
  std::uint32_t max_page_entries = 4096;
  // Reading ahead pauses while the pages that wait for the caller take this much memory.
  std::size_t max_read_ahead_bytes = std::size_t{64} << 20;
};

// One listing of a directory, as it was at an instant during the first successful read_page. From
// then on the reader fetches pages ahead of its caller, because servers keep that version only for
// a limited time.
//
// A reader must outlive its Tasks, and the Client must outlive the reader.
class DirectoryReader {
 public:
  virtual ~DirectoryReader() = default;

  // Returns the next page, which is empty only if it is the last. After an error, the next call
  // continues at the same position.
  virtual Task<Result<DirectoryPage>> read_page() = 0;

  // Returns whether all pages returned so far show one instant. If not, the guarantee is that of
  // POSIX: an entry that exists throughout the listing appears exactly once.
  [[nodiscard]] virtual bool is_snapshot() const = 0;
};

}  // namespace tetherfs
