#pragma once

#include <cstdint>
#include <optional>

#include "base/content_limits.h"
#include "base/ids.h"
#include "metadata/state/tables.h"

namespace tetherfs::metadata {

// Files are compacted one window at a time. An extent belongs to the window of its last byte.
inline constexpr std::uint64_t kWindowBytes = kMaxChunkBytes;

struct WindowMark {
  ObjectId object{};
  std::uint64_t window = 0;
  LogIndex index = 0;  // Of the last write that may have fragmented the window.
};

// The windows that may be worth compacting.
class WindowMarks {
 public:
  explicit WindowMarks(storage::RowStore& store) : store_(store) {}

  void set(WindowMark mark) { store_.put(kWindowRow, get_column(mark), make_column({mark.index})); }

  // Does nothing if the window was marked again since.
  void clear(WindowMark mark) {
    if (store_.get(kWindowRow, get_column(mark)) == make_column({mark.index})) {
      store_.erase(kWindowRow, get_column(mark));
    }
  }

  // Returns the first mark from window `window` of `object` on.
  [[nodiscard]] std::optional<WindowMark> find_first(ObjectId object, std::uint64_t window) const {
    std::optional<WindowMark> mark;
    store_.scan_row(kWindowRow, get_column({object, window}),
                    [&](std::string_view column, std::string_view value) {
                      mark = {ObjectId{get_column_number(column, 0)}, get_column_number(column, 1),
                              read_big_endian(value)};
                      return false;
                    });
    return mark;
  }

 private:
  [[nodiscard]] static std::string get_column(WindowMark mark) {
    return make_column({to_underlying(mark.object), mark.window});
  }

  storage::RowStore& store_;
};

}  // namespace tetherfs::metadata
