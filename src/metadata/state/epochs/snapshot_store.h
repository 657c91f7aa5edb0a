#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string_view>

#include "metadata/state/epochs/epoch_table.h"

namespace tetherfs::metadata {

// Returns whether a snapshot shows the object that has the ObjectRecord `record` in it. It shows no
// orphan, except a removed sealed directory that still has entries.
[[nodiscard]] bool is_shown_in_snapshots(std::optional<std::string_view> record);

// The rows of a partition in one snapshot. A cell of kObjectTable comes from the late steps of that
// snapshot, else from the first epoch from its own on that has the cell or a creation marker, else
// from the live row. The header is the live one. Every other row is empty and discards writes.
//
// It must not be used after a command has added or erased an epoch.
class SnapshotStore final : public storage::RowStore {
 public:
  // For reads of the snapshot of epoch `index`. Objects that it does not show have no record.
  SnapshotStore(const EpochTable& epochs, std::size_t index)
      : base_(epochs.get_store()), epochs_(epochs), index_(index) {}

  // For a late step, which may give an orphan its first link. `epochs` is that of the constructor.
  void accept_late_steps(EpochTable& epochs) { changed_epochs_ = &epochs; }

  std::optional<std::string_view> get(storage::RowKey row, std::string_view column) override;
  void scan_row(storage::RowKey row, std::string_view first_column, CellVisitor visitor) override;
  // Omits the rows of objects that are not shown, which may be incomplete.
  void scan_table(storage::RowKey first_row, std::string_view first_column,
                  TableVisitor visitor) override;
  bool prefetch_cells(storage::RowKey row, std::string_view column,
                      std::size_t cell_count) override;

  void put(storage::RowKey row, std::string_view column, std::string_view value) override {
    set_late_cell(row, column, value);
  }
  void erase(storage::RowKey row, std::string_view column) override {
    set_late_cell(row, column, std::nullopt);
  }
  void declare_row_empty(storage::RowKey /*row*/) override {}

 private:
  std::optional<std::string_view> find_cell(storage::RowKey row, std::string_view column);
  void scan_objects(std::uint64_t first_number, std::string_view first_column,
                    std::uint64_t last_number, TableVisitor visitor);
  void set_late_cell(storage::RowKey row, std::string_view column,
                     std::optional<std::string_view> value);

  storage::RowStore& base_;
  const EpochTable& epochs_;
  std::size_t index_;
  EpochTable* changed_epochs_ = nullptr;
};

}  // namespace tetherfs::metadata
