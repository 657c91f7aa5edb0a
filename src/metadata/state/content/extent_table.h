#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "base/content_limits.h"
#include "metadata/state/content/chunk_table.h"
#include "metadata/state/content/extent_snapshots.h"
#include "metadata/state/content/window_marks.h"

namespace tetherfs::metadata {

using ExtentList = google::protobuf::RepeatedPtrField<proto::Extent>;

// The content of files and symbolic links: disjoint extents, one cell each, so that no record or
// command grows with the file. A small file is a single inline extent. Cells are keyed by their end
// offset, so a forward scan from any offset starts at the extent that contains it.
//
// Functions that take an Object& change the caller's copy, which the caller then stores.
class ExtentTable {
 public:
  using Visitor = absl::FunctionRef<bool(proto::ExtentRecord)>;

  ExtentTable(storage::RowStore& store, ObjectTable& objects, ChunkTable& chunks,
              WindowMarks& window_marks)
      : store_(store), objects_(objects), chunks_(chunks), window_marks_(window_marks) {}

  // Visits the stored extents that end after `offset`, dead ones included, until `visitor` returns
  // false. `visitor` must not call the store.
  void visit(ObjectId file, std::uint64_t offset, Visitor visitor) const;
  [[nodiscard]] proto::ExtentPage read(const Object& file, std::uint64_t offset,
                                       std::uint64_t length) const;
  // Reads the version in which the cells that have changed since were `previous_cells`.
  [[nodiscard]] proto::ExtentPage read_version(
      ObjectId file, std::uint64_t offset, std::uint64_t end_offset,
      const ExtentSnapshots::PreviousCells& previous_cells) const;
  // They see only the changes that are made through this table, so each leader must reset them.
  [[nodiscard]] ExtentSnapshots& get_snapshots() const { return snapshots_; }

  // Stores `extents`, each moved by `base_offset`. Does not change the size, which must already
  // cover every extent that is not a hole.
  void write(Object& file, const ExtentList& extents, std::uint64_t base_offset, LogIndex index);
  // Gives an empty object the content `data`, of at most kMaxInlineBytes.
  void write_initial_content(Object& object, std::string_view data, LogIndex index);

  // Erases a bounded number of the extents beyond the size, and returns that number. Sets
  // file.has_dead_extents if more may remain.
  std::size_t trim(Object& file, LogIndex index);

  // Returns true if the file still has exactly this extent, with the same bytes.
  [[nodiscard]] bool contains(const Object& file, const proto::ExtentRecord& expected) const;

 private:
  void punch_hole(Object& file, std::uint64_t begin_offset, std::uint64_t end_offset,
                  std::span<proto::ExtentRecord> overlapping, LogIndex index);
  void place(Object& file, proto::Extent extent, LogIndex index);
  void merge_inline_neighbors(ObjectId file, proto::Extent& extent);
  void put(ObjectId file, const proto::ExtentRecord& record);
  void erase(ObjectId file, const proto::Extent& extent);
  void mark_window(const Object& file, const proto::Extent& extent, LogIndex index);

  storage::RowStore& store_;
  ObjectTable& objects_;
  ChunkTable& chunks_;
  WindowMarks& window_marks_;
  mutable ExtentSnapshots snapshots_;
};

// A chunk extent below this length is worth merging with others.
inline constexpr std::uint32_t kShortExtentBytes = kMaxChunkBytes / 8;

// The cells that one command erases beyond what its request wrote.
inline constexpr std::size_t kMaxTrimmedCells = 256;

}  // namespace tetherfs::metadata
