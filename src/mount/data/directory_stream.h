#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "tetherfs/directory_reader.h"

namespace tetherfs::proto {
class SavedListing;
}

namespace tetherfs::mount {

inline constexpr std::uint64_t kDotCookie = 1;
inline constexpr std::uint64_t kDotDotCookie = 2;

// The listing of one open directory. The kernel asks for a few entries at a time, and asks again
// for those that did not fit into the caller's buffer, so the stream keeps its latest page. The
// first can be extended to the whole listing, which then depends on no server and on no daemon's
// memory.
class DirectoryStream {
 public:
  // Returns whether `after_cookie` continues the snapshot, as it does after seekdir(3). 0 never
  // does, because rewinddir(3) must show the current entries.
  [[nodiscard]] bool can_continue(std::uint64_t after_cookie) const;

  // Replaces the listing with that of `reader`, which starts after `after_cookie`. The entries of
  // `prefix` come first.
  void restart(std::uint64_t after_cookie, std::unique_ptr<DirectoryReader> reader,
               std::vector<DirectoryEntry> prefix);

  // Returns entries with a cookie above `after_cookie`, and none only at the end of the directory.
  // They are valid until the next call. Requires can_continue, or a restart at `after_cookie`.
  Task<Result<std::span<const DirectoryEntry>>> read_entries(std::uint64_t after_cookie);

  // Appends the reader's next page to the current one, which invalidates the result of
  // read_entries. Requires that has_last_page is false. Returns false after an error.
  Task<bool> extend_page();
  [[nodiscard]] bool has_last_page() const { return page_.is_last; }
  [[nodiscard]] std::size_t get_page_byte_count() const { return page_byte_count_; }

  // Takeover. A restored stream has its page, and needs a reader before read_entries.

  // Returns whether the result of `encode` has changed since the last call.
  [[nodiscard]] bool take_page_change() { return std::exchange(has_page_change_, false); }
  // Returns false if there is no snapshot to continue.
  [[nodiscard]] bool encode(proto::SavedListing& saved) const;
  void restore(const proto::SavedListing& saved);
  // Returns the options of the reader that the stream needs.
  [[nodiscard]] std::optional<ListingOptions> find_missing_reader() const;
  void set_reader(std::unique_ptr<DirectoryReader> reader) { reader_ = std::move(reader); }

 private:
  [[nodiscard]] bool is_in_page(std::uint64_t after_cookie) const;
  void append_entries(std::vector<DirectoryEntry> entries);
  void clear_page();

  std::unique_ptr<DirectoryReader> reader_;
  std::vector<DirectoryEntry> prefix_;
  std::uint64_t page_start_ = 0;  // The cookie that precedes `page_`.
  DirectoryPage page_;
  std::size_t page_byte_count_ = 0;
  bool has_snapshot_ = false;  // `reader_` has returned a page.
  std::uint64_t version_ = 0;  // Of that snapshot.
  bool has_page_change_ = false;
};

}  // namespace tetherfs::mount
