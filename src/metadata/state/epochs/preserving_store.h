#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "metadata/state/epochs/epoch_table.h"

namespace tetherfs::metadata {

// The store of every table of a partition. While a snapshot exists, it copies each cell of
// kObjectTable into the newest epoch before its first change there. specs/preserved_cells.py models
// these rules.
//
// A *creation marker* says that the epoch has all cells that its object number had at the cut.
// Later changes of that number preserve nothing.
class PreservingStore final : public storage::RowStore {
 public:
  PreservingStore(EpochTable& epochs, GroupId partition, unsigned number_bits)
      : base_(epochs.get_store()),
        epochs_(epochs),
        partition_(partition),
        number_bits_(number_bits) {}

  // Call these around the changes that free the orphan in `row`. Its cells are preserved in the
  // epoch of the last snapshot that shows it, if any, so that no later snapshot retains them.
  void start_freeing(storage::RowKey row);
  void finish_freeing() { freed_object_.reset(); }

  // Call after a change of that cell. Returns whether any snapshot may show an earlier value.
  [[nodiscard]] bool was_preserved(storage::RowKey row, std::string_view column) const;
  // Returns whether any epoch has a value for that cell.
  [[nodiscard]] bool is_in_any_epoch(storage::RowKey row, std::string_view column) const;

  // As prefetch_cells, for what a change of that cell reads in addition.
  [[nodiscard]] bool prefetch_preserved(storage::RowKey row, std::string_view column) const;

  void put(storage::RowKey row, std::string_view column, std::string_view value) override;
  void erase(storage::RowKey row, std::string_view column) override;
  // For an object's row, these two mean that the object is created or freed.
  void declare_row_empty(storage::RowKey row) override;
  void release_row(storage::RowKey row) override;

  std::optional<std::string_view> get(storage::RowKey row, std::string_view column) override {
    return base_.get(row, column);
  }
  void scan_row(storage::RowKey row, std::string_view first_column, CellVisitor visitor) override {
    base_.scan_row(row, first_column, visitor);
  }
  void scan_table(storage::RowKey first_row, std::string_view first_column,
                  TableVisitor visitor) override {
    base_.scan_table(first_row, first_column, visitor);
  }
  void announce_rows(std::span<const storage::RowKey> rows) override { base_.announce_rows(rows); }
  bool prefetch_cells(storage::RowKey row, std::string_view column,
                      std::size_t cell_count) override {
    return base_.prefetch_cells(row, column, cell_count);
  }
  Task<void> wait_for_prefetches() override { return base_.wait_for_prefetches(); }
  std::shared_ptr<storage::SnapshotReader> create_snapshot_reader() override {
    return base_.create_snapshot_reader();
  }

 private:
  struct FreedObject {
    std::uint64_t number = 0;
    std::size_t epoch_index = 0;
  };

  [[nodiscard]] bool is_preserved(storage::RowKey row) const {
    return epochs_.get_snapshot_count() != 0 && row.table == kObjectTable;
  }
  [[nodiscard]] std::size_t get_newest_index() const { return epochs_.get_count() - 1; }
  // Returns the epoch that gets the cells of `row` which it and the later ones lack.
  [[nodiscard]] std::size_t get_target_index(storage::RowKey row) const {
    return freed_object_ && freed_object_->number == row.id ? freed_object_->epoch_index
                                                            : get_newest_index();
  }
  [[nodiscard]] std::optional<std::size_t> find_last_snapshot_showing(storage::RowKey row) const;
  void preserve_cell(storage::RowKey row, std::string_view column,
                     std::optional<std::string_view> new_value);
  // Returns the preserved reference `epoch_value` with its owner and its released bytes.
  [[nodiscard]] std::string update_reference(storage::RowKey row, std::string_view epoch_value,
                                             std::optional<std::string_view> new_value) const;

  storage::RowStore& base_;
  EpochTable& epochs_;
  GroupId partition_;
  unsigned number_bits_;
  std::optional<FreedObject> freed_object_;
};

}  // namespace tetherfs::metadata
