#include "metadata/state/epochs/snapshot_store.h"

#include <algorithm>
#include <limits>
#include <map>
#include <string>
#include <utility>

#include <absl/container/flat_hash_set.h>

#include "base/check.h"
#include "metadata/state/object.h"

namespace tetherfs::metadata {

namespace {

// The cells that a scan reads from each source at a time. Most scans end within the first batch.
constexpr std::size_t kMinBatchCellCount = 4;
constexpr std::size_t kMaxBatchCellCount = 512;

// An object number and a column.
using Position = std::pair<std::uint64_t, std::string>;

// The cells of a snapshot from one position on. A visitor of the store must not call the store, so
// the sources are read one after another, each up to the first position at which any was cut off.
class ScanBatch {
 public:
  using Cells = std::map<Position, std::optional<std::string>>;

  ScanBatch(storage::RowStore& store, Position start, std::uint64_t last_number,
            std::size_t max_cell_count)
      : store_(store),
        start_(std::move(start)),
        last_number_(last_number),
        max_cell_count_(max_cell_count) {}

  // Returns whether no later source can add a cell.
  [[nodiscard]] bool is_final() const {
    return start_.first == last_number_ && marked_numbers_.contains(last_number_);
  }

  void add_epoch_row(storage::RowKey row) {
    std::size_t cell_count = 0;
    store_.scan_row(row, EpochColumn(start_.first, start_.second),
                    [&](std::string_view column, std::string_view value) {
                      const std::uint64_t number = read_big_endian(column);
                      if (EpochColumn::is_marker(column)) return add_marker(number, cell_count);
                      return add_cell({number, std::string(EpochColumn::get_object_column(column))},
                                      decode_epoch_value(value), cell_count);
                    });
    // The scan has stopped before this marker.
    if (end_ && store_.get(row, EpochColumn(end_->first))) marked_numbers_.insert(end_->first);
  }

  void add_live_rows() {
    std::size_t cell_count = 0;
    const auto add_live_cell = [&](std::uint64_t number, std::string_view column,
                                   std::string_view value) {
      return add_cell({number, std::string(column)}, value, cell_count);
    };
    const storage::RowKey row{kObjectTable, start_.first};
    if (start_.first != last_number_) return store_.scan_table(row, start_.second, add_live_cell);
    store_.scan_row(row, start_.second, [&](std::string_view column, std::string_view value) {
      return add_live_cell(row.id, column, value);
    });
  }

  // Only the cells before get_end are valid. Without an end, the batch is the last.
  [[nodiscard]] const Cells& get_cells() const { return cells_; }
  [[nodiscard]] const std::optional<Position>& get_end() const { return end_; }

 private:
  // These return whether the scan of the source continues.
  bool add_cell(Position position, std::optional<std::string_view> value, std::size_t& cell_count) {
    if (position.first > last_number_ || (end_ && position >= *end_)) return false;
    if (cell_count++ == max_cell_count_) {
      end_ = std::move(position);
      return false;
    }
    if (!marked_numbers_.contains(position.first)) cells_.try_emplace(std::move(position), value);
    return true;
  }

  bool add_marker(std::uint64_t number, std::size_t& cell_count) {
    if (number > last_number_ || (end_ && number >= end_->first)) return false;
    marked_numbers_.insert(number);
    if (number == last_number_) return false;
    if (cell_count++ < max_cell_count_) return true;
    end_.emplace(number + 1, "");
    return false;
  }

  storage::RowStore& store_;
  Position start_;
  std::uint64_t last_number_;
  std::size_t max_cell_count_;
  Cells cells_;
  absl::flat_hash_set<std::uint64_t> marked_numbers_;
  std::optional<Position> end_;
};

}  // namespace

bool is_shown_in_snapshots(std::optional<std::string_view> record) {
  if (!record) return false;
  Object object;
  decode_record(*record, ObjectId{}, /*number_bits=*/0, object);
  return !object.is_deleted && !object.is_trashed &&
         (!object.is_orphan() || (object.is_directory() && object.size > 0));
}

std::optional<std::string_view> SnapshotStore::get(storage::RowKey row, std::string_view column) {
  if (row == kHeaderRow) return base_.get(row, column);
  if (row.table != kObjectTable) return std::nullopt;
  const std::optional<std::string_view> value = find_cell(row, column);
  const bool is_hidden =
      column == kRecordColumn && changed_epochs_ == nullptr && !is_shown_in_snapshots(value);
  return is_hidden ? std::nullopt : value;
}

std::optional<std::string_view> SnapshotStore::find_cell(storage::RowKey row,
                                                         std::string_view column) {
  const EpochColumn epoch_column(row.id, column);
  if (const auto late = base_.get(epochs_.get_row(kLateStepTable, index_), epoch_column))
    return decode_epoch_value(*late);
  for (std::size_t index = index_; index < epochs_.get_count(); ++index) {
    if (const auto preserved = epochs_.find_preserved(index, epoch_column))
      return decode_epoch_value(*preserved);
    if (epochs_.has_marker(index, row.id)) return std::nullopt;
  }
  return base_.get(row, column);
}

void SnapshotStore::scan_row(storage::RowKey row, std::string_view first_column,
                             CellVisitor visitor) {
  if (row.table != kObjectTable) return;
  scan_objects(row.id, first_column, row.id,
               [&](std::uint64_t /*number*/, std::string_view column, std::string_view value) {
                 return visitor(column, value);
               });
}

void SnapshotStore::scan_table(storage::RowKey first_row, std::string_view first_column,
                               TableVisitor visitor) {
  if (first_row.table != kObjectTable) return;
  std::optional<std::uint64_t> shown_number;
  if (get(first_row, kRecordColumn)) shown_number = first_row.id;
  scan_objects(first_row.id, first_column, std::numeric_limits<std::uint64_t>::max(),
               [&](std::uint64_t number, std::string_view column, std::string_view value) {
                 if (column == kRecordColumn && is_shown_in_snapshots(value)) shown_number = number;
                 return number != shown_number || visitor(number, column, value);
               });
}

void SnapshotStore::scan_objects(std::uint64_t first_number, std::string_view first_column,
                                 std::uint64_t last_number, TableVisitor visitor) {
  std::optional<Position> start = Position(first_number, first_column);
  for (std::size_t cell_count = kMinBatchCellCount; start;
       cell_count = std::min(4 * cell_count, kMaxBatchCellCount)) {
    ScanBatch batch(base_, *std::move(start), last_number, cell_count);
    batch.add_epoch_row(epochs_.get_row(kLateStepTable, index_));
    for (std::size_t index = index_; index < epochs_.get_count() && !batch.is_final(); ++index) {
      batch.add_epoch_row(epochs_.get_row(kPreservedTable, index));
    }
    if (!batch.is_final()) batch.add_live_rows();
    start = batch.get_end();
    for (const auto& [position, value] : batch.get_cells()) {
      if (start && position >= *start) break;
      if (value && !visitor(position.first, position.second, *value)) return;
    }
  }
}

bool SnapshotStore::prefetch_cells(storage::RowKey row, std::string_view column,
                                   std::size_t cell_count) {
  if (row.table != kObjectTable) return true;
  const EpochColumn epoch_column(row.id, column);
  bool are_cached = base_.prefetch_cells(epochs_.get_row(kLateStepTable, index_), epoch_column, 0);
  for (std::size_t index = index_; index < epochs_.get_count(); ++index) {
    const storage::RowKey epoch_row = epochs_.get_row(kPreservedTable, index);
    are_cached &= base_.prefetch_cells(epoch_row, epoch_column, cell_count);
    if (!base_.prefetch_cells(epoch_row, EpochColumn(row.id), 0)) {
      are_cached = false;
    } else if (epochs_.has_marker(index, row.id)) {
      return are_cached;
    }
  }
  return base_.prefetch_cells(row, column, cell_count) && are_cached;
}

void SnapshotStore::set_late_cell(storage::RowKey row, std::string_view column,
                                  std::optional<std::string_view> value) {
  check(changed_epochs_ != nullptr, "only a late step changes a snapshot");
  if (row.table != kObjectTable) return;
  changed_epochs_->set_cell(kLateStepTable, index_, EpochColumn(row.id, column),
                            encode_epoch_value(value));
}

}  // namespace tetherfs::metadata
