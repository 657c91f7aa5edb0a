#include "metadata/state/content/extent_snapshots.h"

#include <algorithm>

#include "base/units.h"
#include "protocol/extent.h"

namespace tetherfs::metadata {
namespace {

constexpr std::size_t kMaxSnapshotCount = 1024;
constexpr std::size_t kMaxSnapshotBytes = 16 * kMebibyte;  // Of all snapshots.
constexpr std::size_t kBytesPerCell = 256;

}  // namespace

void ExtentSnapshots::retain_snapshot(const Object& file, std::uint64_t begin_offset,
                                      std::uint64_t end_offset) {
  Snapshot& snapshot =
      snapshots_.try_emplace({file.id, file.change_time}, Snapshot{.begin_offset = begin_offset})
          .first->second;
  snapshot.begin_offset = std::min(snapshot.begin_offset, begin_offset);
  snapshot.end_offset = std::max(snapshot.end_offset, end_offset);
  snapshot.sequence = ++last_sequence_;
  ++snapshot.reader_count;
  // Only a compaction changes cells at one change time, and it deletes their previous chunks.
  snapshot.cells.clear();
  byte_count_ -= std::exchange(snapshot.byte_count, 0);
  enforce_limits();
}

void ExtentSnapshots::release_snapshot(ObjectId file, Timestamp change_time) {
  const auto entry = snapshots_.find({file, change_time});
  if (entry != snapshots_.end() && --entry->second.reader_count == 0) erase_snapshot(entry);
}

const ExtentSnapshots::PreviousCells* ExtentSnapshots::find_snapshot(
    ObjectId file, Timestamp change_time, std::uint64_t begin_offset,
    std::uint64_t end_offset) const {
  const auto entry = snapshots_.find({file, change_time});
  if (entry == snapshots_.end()) return nullptr;
  const Snapshot& snapshot = entry->second;
  const bool is_covered = snapshot.begin_offset <= begin_offset && begin_offset < end_offset &&
                          end_offset <= snapshot.end_offset;
  return is_covered ? &snapshot.cells : nullptr;
}

void ExtentSnapshots::record_change(ObjectId file, const proto::Extent& extent, bool is_erased) {
  const std::uint64_t end_offset = protocol::get_end_offset(extent);
  for (auto entry = snapshots_.lower_bound({file, Timestamp::min()});
       entry != snapshots_.end() && entry->first.first == file; ++entry) {
    Snapshot& snapshot = entry->second;
    if (end_offset <= snapshot.begin_offset || extent.offset() >= snapshot.end_offset) continue;
    const auto [cell, is_first_change] = snapshot.cells.try_emplace(end_offset);
    if (!is_first_change) continue;
    if (is_erased) cell->second = extent;
    const std::size_t byte_count = kBytesPerCell + (is_erased ? extent.data().size() : 0);
    snapshot.byte_count += byte_count;
    byte_count_ += byte_count;
  }
  enforce_limits();
}

void ExtentSnapshots::erase_snapshot(Snapshots::iterator snapshot) {
  byte_count_ -= snapshot->second.byte_count;
  snapshots_.erase(snapshot);
}

void ExtentSnapshots::enforce_limits() {
  while (snapshots_.size() > kMaxSnapshotCount || byte_count_ > kMaxSnapshotBytes) {
    erase_snapshot(std::ranges::min_element(
        snapshots_, {}, [](const auto& entry) { return entry.second.sequence; }));
  }
}

}  // namespace tetherfs::metadata
