#include "metadata/state/content/extent_table.h"

#include <algorithm>
#include <utility>

#include "base/content_limits.h"
#include "base/planted_bug.h"
#include "base/units.h"
#include "protocol/extent.h"
#include "storage/wire_record.h"

namespace tetherfs::metadata {
namespace {

using protocol::clip_extent;
using protocol::get_end_offset;

constexpr int kMaxPageExtents = 1024;
constexpr std::size_t kMaxPageInlineBytes = kMebibyte;

ColumnBuffer make_extent_column(std::uint64_t end_offset) {
  return {kExtentPrefix, {end_offset, {}}};
}

}  // namespace

void ExtentTable::visit(ObjectId file, std::uint64_t offset, Visitor visitor) const {
  store_.scan_row(objects_.get_row(file), make_extent_column(offset + 1),
                  [&](std::string_view column, std::string_view value) {
                    return column.starts_with(kExtentPrefix) &&
                           visitor(parse_record<proto::ExtentRecord>(value));
                  });
}

proto::ExtentPage ExtentTable::read(const Object& file, std::uint64_t offset,
                                    std::uint64_t length) const {
  offset = std::min(offset, file.size);
  return read_version(file.id, offset, offset + std::min(length, file.size - offset), {});
}

proto::ExtentPage ExtentTable::read_version(
    ObjectId file, std::uint64_t offset, std::uint64_t end_offset,
    const ExtentSnapshots::PreviousCells& previous_cells) const {
  proto::ExtentPage page;
  page.set_end_offset(end_offset);
  if (offset == end_offset) return page;

  std::size_t inline_bytes = 0;
  // Returns whether the page needs further extents.
  const auto add_extent = [&](proto::Extent extent) {
    if (extent.offset() >= end_offset) return false;
    if (page.extents_size() == kMaxPageExtents || inline_bytes >= kMaxPageInlineBytes) {
      page.set_end_offset(extent.offset());
      return false;
    }
    clip_extent(extent, offset, end_offset);
    inline_bytes += extent.data().size();
    const bool is_range_covered = get_end_offset(extent) == end_offset;
    *page.add_extents() = std::move(extent);
    return !is_range_covered;
  };
  bool needs_extents = true;
  auto previous = previous_cells.upper_bound(offset);
  const auto add_previous_extents = [&](std::uint64_t max_end_offset) {
    for (; needs_extents && previous != previous_cells.end() && previous->first <= max_end_offset;
         ++previous) {
      if (const auto& extent = previous->second) needs_extents = add_extent(*extent);
    }
  };
  visit(file, offset, [&](proto::ExtentRecord record) {
    if (record.extent().offset() >= end_offset) return false;
    const std::uint64_t cell_key = get_end_offset(record.extent());
    add_previous_extents(cell_key);
    if (needs_extents && !previous_cells.contains(cell_key)) {
      needs_extents = add_extent(std::move(*record.mutable_extent()));
    }
    return needs_extents;
  });
  add_previous_extents(kMaxFileBytes);
  return page;
}

void ExtentTable::write(Object& file, const ExtentList& extents, std::uint64_t base_offset,
                        LogIndex index) {
  // Counted first, so that a chunk is not taken for garbage when one of these overwrites another.
  for (const proto::Extent& extent : extents) chunks_.add_reference(file.id, extent);
  for (proto::Extent extent : extents) {
    extent.set_offset(base_offset + extent.offset());
    if (extent.length() > 0) place(file, std::move(extent), index);
    if (is_planted(PlantedBug::kOnlyFirstExtentStored)) return;
  }
}

void ExtentTable::write_initial_content(Object& object, std::string_view data, LogIndex index) {
  if (data.empty()) return;
  object.size = object.allocated_bytes = data.size();
  storage::RecordWriter extent(proto::Extent::kDataFieldNumber, data.size());
  extent.add_varint(proto::Extent::kLengthFieldNumber, data.size());
  extent.add_bytes(proto::Extent::kDataFieldNumber, data);
  storage::RecordWriter record(proto::ExtentRecord::kVersionFieldNumber, extent.get_bytes().size());
  record.add_bytes(proto::ExtentRecord::kExtentFieldNumber, extent.get_bytes());
  record.add_varint(proto::ExtentRecord::kVersionFieldNumber, index);
  store_.put(objects_.get_row(object.id), make_extent_column(data.size()), record.get_bytes());
}

void ExtentTable::place(Object& file, proto::Extent extent, LogIndex index) {
  std::vector<proto::ExtentRecord> overlapping;
  visit(file.id, extent.offset(), [&](proto::ExtentRecord record) {
    if (record.extent().offset() >= get_end_offset(extent)) return false;
    overlapping.push_back(std::move(record));
    return true;
  });
  punch_hole(file, extent.offset(), get_end_offset(extent), overlapping, index);
  if (extent.source_case() == proto::Extent::SOURCE_NOT_SET) return;

  file.allocated_bytes += extent.length();
  if (extent.has_data()) merge_inline_neighbors(file.id, extent);
  // An extent that is the whole file has nothing to merge with.
  if (extent.length() < kShortExtentBytes && extent.length() < file.size) {
    mark_window(file, extent, index);
  }
  proto::ExtentRecord record;
  *record.mutable_extent() = std::move(extent);
  record.set_version(index);
  put(file.id, record);
}

void ExtentTable::punch_hole(Object& file, std::uint64_t begin_offset, std::uint64_t end_offset,
                             std::span<proto::ExtentRecord> overlapping, LogIndex index) {
  for (const proto::ExtentRecord& record : overlapping) {
    const proto::Extent& extent = record.extent();
    std::uint64_t removed_bytes = extent.length();
    const auto keep_part = [&](std::uint64_t part_begin, std::uint64_t part_end) {
      if (part_begin >= part_end) return;
      proto::ExtentRecord part = record;
      clip_extent(*part.mutable_extent(), part_begin, part_end);
      removed_bytes -= part.extent().length();
      if (extent.has_slice()) mark_window(file, part.extent(), index);
      put(file.id, part);
    };
    erase(file.id, extent);
    keep_part(extent.offset(), begin_offset);
    keep_part(end_offset, get_end_offset(extent));
    file.allocated_bytes -= removed_bytes;
    chunks_.remove_reference(file.id, extent, removed_bytes);
  }
}

void ExtentTable::merge_inline_neighbors(ObjectId file, proto::Extent& extent) {
  std::vector<proto::Extent> neighbors;
  visit(file, std::max<std::uint64_t>(extent.offset(), 1) - 1, [&](proto::ExtentRecord record) {
    const bool is_right = record.extent().offset() >= get_end_offset(extent);
    if (record.extent().has_data() && record.extent().offset() <= get_end_offset(extent)) {
      neighbors.push_back(std::move(*record.mutable_extent()));
    }
    return !is_right;
  });
  for (const proto::Extent& neighbor : neighbors) {
    if (extent.length() + neighbor.length() > kMaxInlineBytes) continue;
    erase(file, neighbor);
    const bool is_left = neighbor.offset() < extent.offset();
    extent.mutable_data()->insert(is_left ? 0 : extent.length(), neighbor.data());
    extent.set_offset(std::min(extent.offset(), neighbor.offset()));
    extent.set_length(extent.length() + neighbor.length());
  }
}

std::size_t ExtentTable::trim(Object& file, LogIndex index) {
  std::vector<proto::ExtentRecord> dead;
  visit(file.id, file.size, [&](proto::ExtentRecord record) {
    dead.push_back(std::move(record));
    return dead.size() < kMaxTrimmedCells;
  });
  punch_hole(file, file.size, kMaxFileBytes, dead, index);
  file.has_dead_extents = dead.size() == kMaxTrimmedCells;
  return dead.size();
}

bool ExtentTable::contains(const Object& file, const proto::ExtentRecord& expected) const {
  const std::uint64_t end_offset = get_end_offset(expected.extent());
  const auto stored = find_record<proto::ExtentRecord>(store_, objects_.get_row(file.id),
                                                       make_extent_column(end_offset));
  return end_offset <= file.size && stored && stored->version() == expected.version() &&
         stored->extent().offset() == expected.extent().offset();
}

void ExtentTable::put(ObjectId file, const proto::ExtentRecord& record) {
  snapshots_.record_change(file, record.extent(), /*is_erased=*/false);
  put_record(store_, objects_.get_row(file), make_extent_column(get_end_offset(record.extent())),
             record);
}

void ExtentTable::erase(ObjectId file, const proto::Extent& extent) {
  snapshots_.record_change(file, extent, /*is_erased=*/true);
  store_.erase(objects_.get_row(file), make_extent_column(get_end_offset(extent)));
}

void ExtentTable::mark_window(const Object& file, const proto::Extent& extent, LogIndex index) {
  if (extent.has_data() && file.size <= kMaxInlineBytes) return;
  window_marks_.set({file.id, (get_end_offset(extent) - 1) / kWindowBytes, index});
}

}  // namespace tetherfs::metadata
