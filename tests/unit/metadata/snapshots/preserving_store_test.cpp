// Compares each snapshot with a copy of the cells at its cut, under random changes and merges.

#include <map>
#include <string>
#include <utility>

#include <gmock/gmock.h>

#include "metadata/snapshots/epoch_commands.h"
#include "metadata/snapshots/snapshot_state.h"
#include "metadata/state/cell_validation.h"
#include "simulation/runtime/random.h"
#include "unit/metadata/fake_replica.h"

namespace tetherfs::metadata {
namespace {

constexpr std::uint64_t kNumberCount = 6;
constexpr int kColumnCount = 12;

using Cells = std::map<std::pair<std::uint64_t, std::string>, std::string>;

Cells read_table(storage::RowStore& store) {
  Cells cells;
  store.scan_table({kObjectTable, 0}, {}, [&](std::uint64_t number, auto column, auto value) {
    EXPECT_TRUE(cells.empty() || cells.rbegin()->first < Cells::key_type(number, column));
    cells[{number, std::string(column)}] = value;
    return true;
  });
  return cells;
}

Cells read_rows(storage::RowStore& store) {
  Cells cells;
  for (std::uint64_t number = 0; number < kNumberCount; ++number) {
    store.scan_row({kObjectTable, number}, {}, [&](auto column, auto value) {
      cells[{number, std::string(column)}] = value;
      return true;
    });
  }
  return cells;
}

class PreservingStoreTest : public testing::TestWithParam<int> {
 protected:
  static proto::FileSystemParameters make_parameters() {
    proto::FileSystemParameters parameters;
    parameters.set_object_number_bits(kDefaultObjectNumberBits);
    return parameters;
  }

  void change_object() {
    const storage::RowKey row{kObjectTable, random_.generate_below(kNumberCount)};
    const std::string column = "a" + std::to_string(random_.generate_below(kColumnCount));
    if (!state_.store.get(row, kRecordColumn)) {
      state_.store.declare_row_empty(row);
      Object object;
      object.id = ObjectId{row.id};
      object.link_count = 1;
      object.uid = ++index_;
      return state_.objects.put_with_same_charge(object);
    }
    if (random_.generate_bool(0.7))
      return state_.store.put(row, column, std::string(random_.generate_below(3), 'v'));
    if (random_.generate_bool(0.8)) return state_.store.erase(row, column);
    for (const auto& [key, value] : read_table(store_)) {
      if (key.first == row.id) state_.store.erase(row, key.second);
    }
    state_.store.release_row(row);
  }

  void run_step() {
    proto::EpochCommand command;
    if (random_.generate_bool(0.8)) return change_object();
    if (random_.generate_bool(0.7)) {
      command.set_merge_cell_count(random_.generate_between(1, 8));
    } else if (expected_cells_.size() < 4) {
      command.set_cut(++index_);
      expected_cells_[index_] = read_table(store_);
    } else {
      command.set_remove(random_.choose_element(expected_cells_).first);
      expected_cells_.erase(command.remove());
    }
    apply_epoch_command(state_, command, index_);
  }

  void check_snapshots() {
    for (const auto& [id, expected] : expected_cells_) {
      SnapshotStore snapshot(state_.epochs, state_.epochs.find_snapshot(id).value());
      ASSERT_EQ(read_table(snapshot), expected);
      ASSERT_EQ(read_rows(snapshot), expected);
      for (const auto& [key, value] : expected)
        ASSERT_EQ(snapshot.get({kObjectTable, key.first}, key.second), value);
    }
    std::uint64_t byte_count = 0;
    store_.scan_table({kPreservedTable, 0}, {}, [&](std::uint64_t id, auto column, auto value) {
      EXPECT_TRUE(is_cell_valid({kPreservedTable, id}, column, value));
      byte_count += column.size() + value.size();
      return true;
    });
    ASSERT_EQ(state_.epochs.sum_usage().metadata_bytes(), byte_count);
  }

  simulation::Random random_{static_cast<std::uint64_t>(GetParam())};
  MapRowStore store_;
  EntryHistory history_{{}};
  PartitionState state_{kRootPartition, store_, make_parameters(), history_};
  std::map<std::uint64_t, Cells> expected_cells_;  // By snapshot id.
  std::uint32_t index_ = 0;
};

INSTANTIATE_TEST_SUITE_P(Seeds, PreservingStoreTest, testing::Range(1, 4));

TEST_P(PreservingStoreTest, NoSnapshotChangesAndNoCellOutlivesTheLast) {
  for (int step = 0; step < 4000; ++step) {
    run_step();
    state_.epochs.store_changed_records();
    if (random_.generate_bool(0.01)) state_.load();
    ASSERT_NO_FATAL_FAILURE(check_snapshots()) << "step " << step;
  }
  proto::EpochCommand command;
  for (const auto& [id, cells] : std::exchange(expected_cells_, {})) {
    command.set_remove(id);
    apply_epoch_command(state_, command, index_);
  }
  command.set_merge_cell_count(8);
  while (state_.epochs.get_count() > 0) apply_epoch_command(state_, command, index_);
  check_snapshots();
  EXPECT_EQ(store_.count_cells(kEpochRow), 0);
}

TEST(EpochCellValidationTest, MalformedCellOfAPeerIsRefused) {
  const storage::RowKey row{kPreservedTable, 1};
  EXPECT_TRUE(is_cell_valid(row, EpochColumn(7), ""));
  EXPECT_TRUE(is_cell_valid(row, EpochColumn(7, kRecordColumn), ""));
  EXPECT_FALSE(is_cell_valid(row, "short", ""));
  EXPECT_FALSE(is_cell_valid(row, EpochColumn(7), "value"));
  EXPECT_FALSE(is_cell_valid(row, EpochColumn(7, kChunkUsePrefix), encode_epoch_value("")));
  EXPECT_FALSE(is_cell_valid(kEpochRow, NumericColumn(std::uint64_t{1}), "\xff"));
  EXPECT_FALSE(can_effects_change_row(row));
  EXPECT_FALSE(can_effects_change_row(kEpochRow));
}

}  // namespace
}  // namespace tetherfs::metadata
