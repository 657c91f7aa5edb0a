#include <algorithm>
#include <array>
#include <chrono>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "base/units.h"
#include "simulation/runtime/simulated_key_value_store.h"
#include "storage/store/rocksdb_store.h"
#include "unit/storage/scratch_directory.h"
#include "unit/storage/store_server.h"

namespace tetherfs::storage {
namespace {

using ScannedCells = std::vector<std::pair<Cells::key_type, std::string>>;

// Compares two GroupStores with std::map under random commands, syncs, snapshots and crashes.
class StoreModel {
 public:
  // `crash_store` makes `store` lose unsynced writes.
  StoreModel(std::uint64_t seed, KeyValueStore& store,
             absl::AnyInvocable<void(std::uint64_t)> crash_store)
      : simulation_(seed), store_(store), crash_store_(std::move(crash_store)) {
    start_server();
  }

  void run_step() {
    const std::uint32_t index = random_.generate_below(StoreServer::kGroupCount);
    GroupStore& group = server_->get_group(index);
    const int choice = random_.generate_below(1000);
    if (choice < 350) {
      apply_command(index);
    } else if (choice < 450) {
      start_prefetch(group);
    } else if (choice < 650) {
      check_get(index);
    } else if (choice < 830) {
      check_scan(index);
    } else if (choice < 960) {
      simulation_.run_for(random_.generate_duration({{}, std::chrono::microseconds(500)}));
    } else if (choice < 980) {
      group.request_sync(random_.generate_below(last_index_ + 1));
    } else if (choice < 990) {
      start_snapshot(index);
    } else if (choice < 996) {
      EXPECT_EQ(read_all_cells(group), get_cells(index));
    } else {
      crash_server();
    }
  }

 private:
  // The state at each index that a restart may still return. Indexes are never reused.
  using History = std::map<LogIndex, Cells>;

  const Cells& get_cells(std::uint32_t index) { return histories_.at(index).rbegin()->second; }

  // Includes the neighbours of the table and group boundaries.
  RowKey generate_row() {
    if (random_.generate_bool(0.4)) return {1, 0};
    return {random_.choose_value<std::uint8_t>({1, 2, 255}),
            random_.choose_value<std::uint64_t>({0, 1, 255, 256, UINT64_MAX})};
  }

  std::string generate_column() {
    const int number = random_.generate_below(random_.choose_value({3, 40}));
    return number == 0 ? "" : fmt::format("{:\xff>{}}", number, number % 3 * 10);
  }

  void start_server() {
    const auto generate_budget = [&] {
      return random_.choose_value<std::size_t>({0, 500, 4000, 30000, kMebibyte});
    };
    const StoreOptions options{generate_budget(), generate_budget(), generate_budget(),
                               std::chrono::milliseconds(1)};
    server_.emplace(simulation_, store_, options);
  }

  void apply_command(std::uint32_t index) {
    GroupStore& group = server_->get_group(index);
    Cells cells = get_cells(index);
    for (int count = random_.generate_below(5); count > 0; --count) {
      const RowKey row = generate_row();
      const std::string column = generate_column();
      const auto first_cell = cells.lower_bound({row, ""});
      const bool is_row_empty = first_cell == cells.end() || first_cell->first.first != row;
      if (is_row_empty && random_.generate_bool(0.5)) group.declare_row_empty(row);

      if (random_.generate_bool(0.45)) {
        group.erase(row, column);
        cells.erase({row, column});
      } else {
        const std::string value(random_.choose_value({0, 1, 1, 30, 30, 600, 1700, 4100, 9000}),
                                static_cast<char>(random_.generate_bits()));
        group.put(row, column, value);
        cells[{row, column}] = value;
      }
    }
    group.set_replica_metadata(std::to_string(++last_index_));
    group.set_applied_position({last_index_, 1});
    add_state(index, std::move(cells));
  }

  void add_state(std::uint32_t index, Cells cells) {
    History& history = histories_.at(index);
    history[last_index_] = std::move(cells);
    const LogIndex durable_index = server_->get_group(index).get_durable_position().index;
    history.erase(history.begin(), history.lower_bound(durable_index));
  }

  // The read races with the commands, flushes and evictions of later steps.
  void start_prefetch(GroupStore& group) {
    if (!group.prefetch_cells(generate_row(), generate_column(),
                              random_.choose_value({0, 1, 30}))) {
      prefetch_tasks_.spawn(group.wait_for_prefetches());
    }
  }

  void check_get(std::uint32_t index) {
    const Cells::key_type key{generate_row(), generate_column()};
    const auto cell = get_cells(index).find(key);
    const auto expected =
        cell == get_cells(index).end() ? std::nullopt : std::optional(cell->second);
    EXPECT_EQ(server_->get_group(index).get(key.first, key.second), expected);
  }

  void check_scan(std::uint32_t index) {
    const RowKey row = generate_row();
    const std::string first_column = generate_column();
    const std::size_t limit = random_.choose_value({1, 4, 1000});
    const bool is_table_scan = random_.generate_bool(0.3);

    ScannedCells expected;
    const RowKey last_row{row.table, is_table_scan ? UINT64_MAX : row.id};
    const Cells& cells = get_cells(index);
    for (auto cell = cells.lower_bound({row, first_column});
         cell != cells.end() && cell->first.first <= last_row && expected.size() < limit; ++cell) {
      expected.emplace_back(*cell);
    }

    ScannedCells actual;
    const auto add_cell = [&](std::uint64_t id, std::string_view column, std::string_view value) {
      actual.emplace_back(Cells::key_type{{row.table, id}, std::string(column)}, value);
      return actual.size() < limit;
    };
    if (is_table_scan) {
      server_->get_group(index).scan_table(row, first_column, add_cell);
    } else {
      server_->get_group(index).scan_row(row, first_column, std::bind_front(add_cell, row.id));
    }
    EXPECT_EQ(actual, expected);
  }

  // Abandons any snapshot in progress. Both groups keep applying commands during the transfer.
  void start_snapshot(std::uint32_t source_index) {
    snapshot_task_.cancel_all();
    snapshot_task_.spawn(install_snapshot(source_index, 1 - source_index));
  }

  Task<void> install_snapshot(std::uint32_t source_index, std::uint32_t target_index) {
    GroupStore& target = server_->get_group(target_index);
    Cells cells = get_cells(source_index);
    const std::uint64_t digest = server_->get_group(source_index).compute_digest();
    const auto reader = server_->get_group(source_index).create_snapshot_reader();
    co_await transfer_snapshot(*reader, target, random_.choose_value({2000, 100000}));

    const LogIndex snapshot_index = ++last_index_;
    target.commit_snapshot({snapshot_index, 1}, std::to_string(snapshot_index));
    add_state(target_index, std::move(cells));
    EXPECT_EQ(target.compute_digest(), digest);
    co_await target.sync_applied_state();
    EXPECT_GE(target.get_durable_position().index, snapshot_index);
  }

  void crash_server() {
    snapshot_task_.cancel_all();
    prefetch_tasks_.cancel_all();
    server_.reset();
    crash_store_(random_.generate_bits());
    start_server();
    for (std::uint32_t index = 0; index < StoreServer::kGroupCount; ++index) {
      GroupStore& group = server_->get_group(index);
      History& history = histories_.at(index);
      const LogIndex applied_index = group.get_applied_position().index;
      ASSERT_TRUE(history.contains(applied_index));
      history = {{applied_index, history.at(applied_index)}};
      EXPECT_EQ(read_all_cells(group), get_cells(index));
      EXPECT_EQ(group.get_replica_metadata(),
                applied_index == 0 ? "" : std::to_string(applied_index));
    }
  }

  simulation::Simulation simulation_;
  simulation::Random& random_ = simulation_.get_random();
  KeyValueStore& store_;
  absl::AnyInvocable<void(std::uint64_t)> crash_store_;
  std::optional<StoreServer> server_;
  std::array<History, StoreServer::kGroupCount> histories_{History{{0, {}}}, History{{0, {}}}};
  LogIndex last_index_ = 0;
  runtime::TaskScope snapshot_task_;
  runtime::TaskScope prefetch_tasks_;
};

void run_steps(StoreModel& model, std::uint64_t seed) {
  for (int step = 0; step < 3000 && !testing::Test::HasFailure(); ++step) {
    model.run_step();
    EXPECT_FALSE(testing::Test::HasFailure()) << "seed " << seed << ", step " << step;
  }
}

TEST(GroupStoreModelTest, MatchesAMapThroughFlushesSnapshotsAndCrashes) {
  for (std::uint64_t seed = 1; seed <= 60; ++seed) {
    simulation::SimulatedKeyValueStore store;
    StoreModel model(seed, store, [&](std::uint64_t random_value) { store.crash(random_value); });
    run_steps(model, seed);
  }
}

TEST(GroupStoreModelTest, MatchesAMapOnRocksDb) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    const ScratchDirectory directory;
    const auto store = open_rocksdb_store(directory.get_path(), {.memtable_bytes = kMebibyte});
    StoreModel model(seed, *store, [](std::uint64_t) {});
    run_steps(model, seed);
  }
}

}  // namespace
}  // namespace tetherfs::storage
