#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include <absl/container/fixed_array.h>

#include "base/ids.h"
#include "metadata/state/tables.h"
#include "protocol/tree_snapshot.pb.h"

namespace tetherfs::metadata {

// A column of kPreservedTable or kLateStepTable. The cells of one object number are adjacent, and
// its creation marker follows them.
class EpochColumn {
 public:
  static constexpr char kCellTag = 1;
  static constexpr char kMarkerTag = 2;
  static constexpr std::size_t kPrefixBytes = sizeof(std::uint64_t) + 1;

  // For the cell `column` of the object row `number`.
  EpochColumn(std::uint64_t number, std::string_view column)
      : EpochColumn(number, kCellTag, column) {}
  // For the creation marker of `number`.
  explicit EpochColumn(std::uint64_t number) : EpochColumn(number, kMarkerTag, {}) {}

  operator std::string_view() const { return {bytes_.data(), bytes_.size()}; }

  [[nodiscard]] static bool is_marker(std::string_view column) {
    return column[kPrefixBytes - 1] == kMarkerTag;
  }
  [[nodiscard]] static std::string_view get_object_column(std::string_view column) {
    return column.substr(kPrefixBytes);
  }

 private:
  EpochColumn(std::uint64_t number, char tag, std::string_view column);

  absl::FixedArray<char, 2 * kPrefixBytes + kMaxNameBytes> bytes_;
};

// These convert between a cell of an object, which may be absent, and the value that preserves it.
[[nodiscard]] std::string encode_epoch_value(std::optional<std::string_view> value);
[[nodiscard]] inline std::optional<std::string_view> decode_epoch_value(std::string_view bytes) {
  return bytes.empty() ? std::nullopt : std::optional(bytes.substr(1));
}

// Returns whether the cell of kPreservedTable at `column` is a reference to a chunk.
[[nodiscard]] inline bool is_chunk_reference(std::string_view column, std::string_view value) {
  return !value.empty() && EpochColumn::get_object_column(column).starts_with(kChunkUsePrefix);
}

// The epochs of a partition in the order of their cuts, mirrored in memory, and their cells. An
// epoch lasts from the cut of one snapshot to the next cut, and has the id of that snapshot.
class EpochTable {
 public:
  // `store` is below the PreservingStore.
  explicit EpochTable(storage::RowStore& store) : store_(store) {}

  void load();

  [[nodiscard]] storage::RowStore& get_store() const { return store_; }
  [[nodiscard]] const std::vector<proto::EpochRecord>& get_records() const { return records_; }
  [[nodiscard]] std::size_t get_count() const { return records_.size(); }
  // Counts the epochs that are not deleted.
  [[nodiscard]] std::size_t get_snapshot_count() const { return snapshot_count_; }
  [[nodiscard]] std::optional<std::size_t> find_snapshot(std::uint64_t id) const;
  [[nodiscard]] std::optional<std::size_t> find_oldest_deleted() const;
  [[nodiscard]] proto::TreeSnapshotUsage sum_usage() const;

  [[nodiscard]] storage::RowKey get_row(std::uint8_t table, std::size_t index) const {
    return {table, records_[index].id()};
  }
  // The result is valid until the next call to the store.
  [[nodiscard]] std::optional<std::string_view> find_preserved(std::size_t index,
                                                               std::string_view column) const {
    return store_.get(get_row(kPreservedTable, index), column);
  }
  [[nodiscard]] bool has_marker(std::size_t index, std::uint64_t number) const {
    return find_preserved(index, EpochColumn(number)).has_value();
  }
  // Returns whether an epoch from `first_index` on has a value for that cell of object `number`.
  [[nodiscard]] bool has_preserved_value(std::size_t first_index, std::uint64_t number,
                                         std::string_view column) const;

  // Stores or erases a cell of epoch `index`, and updates its usage.
  void set_cell(std::uint8_t table, std::size_t index, std::string_view column,
                std::optional<std::string_view> value);

  void append_epoch(std::uint64_t id, LogIndex cut_index);
  void mark_deleted(std::size_t index);
  void mark_damaged(std::size_t index) { change_record(index).set_is_damaged(true); }
  void set_next_merged_number(std::size_t index, std::uint64_t number) {
    change_record(index).set_next_merged_number(number);
  }
  // The epoch must be deleted, and have no cell.
  void erase_epoch(std::size_t index);

  // Call at the end of each command.
  void store_changed_records() {
    if (!changed_ids_.empty()) put_changed_records();
  }

 private:
  proto::EpochRecord& change_record(std::size_t index);
  void put_changed_records();

  storage::RowStore& store_;
  std::vector<proto::EpochRecord> records_;
  std::size_t snapshot_count_ = 0;
  std::vector<std::uint64_t> changed_ids_;
};

}  // namespace tetherfs::metadata
