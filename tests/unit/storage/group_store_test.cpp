#include "storage/group_store.h"

#include <chrono>
#include <optional>
#include <string>

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "base/units.h"
#include "protocol/storage.pb.h"
#include "simulation/runtime/simulated_key_value_store.h"
#include "unit/storage/store_server.h"

namespace tetherfs::storage {
namespace {

constexpr RowKey kRow{1, 7};
// The manifest and the last generation of each group.
constexpr std::size_t kBookkeepingKeyCount = std::size_t{2} * StoreServer::kGroupCount;
constexpr StoreOptions kOptions{
    .cache_bytes = 256 * kKibibyte, .dirty_bytes = 64 * kKibibyte, .flush_bytes = 16 * kKibibyte};

std::string make_column(int number) { return fmt::format("column {:06}", number); }

Task<SnapshotChunk> read_chunk(SnapshotReader& reader, std::size_t max_bytes) {
  co_return co_await reader.read_chunk(max_bytes);
}

class GroupStoreTest : public testing::Test {
 protected:
  GroupStoreTest() { restart_server(); }

  // Keeps every write. Call store.crash first to lose some.
  void restart_server() { server.emplace(simulation, store, kOptions); }
  GroupStore& get_group(std::uint32_t index = 0) { return server->get_group(index); }
  void run_background_work() { simulation.run_for(std::chrono::seconds(1)); }

  void put_cells(GroupStore& group, int cell_count) {
    for (int number = 0; number < cell_count; ++number) {
      group.put(kRow, make_column(number), "value");
      finish_command(group);
      if (server->get_shard().is_backlogged()) run_background_work();
    }
  }

  void sync_group(std::uint32_t index = 0) {
    simulation.run_task(get_group(index).sync_applied_state());
  }

  // Leaves group 0 with 3 durable cells and the uncommitted snapshot of group 1, which has 100.
  std::shared_ptr<SnapshotReader> receive_snapshot() {
    put_cells(get_group(0), 3);
    put_cells(get_group(1), 100);
    sync_group(0);
    std::shared_ptr<SnapshotReader> reader = get_group(1).create_snapshot_reader();
    simulation.run_task(transfer_snapshot(*reader, get_group(0), 200));
    store.sync();
    return reader;
  }

  simulation::Simulation simulation;
  simulation::SimulatedKeyValueStore store;
  std::optional<StoreServer> server;
};

TEST_F(GroupStoreTest, RowWithFourKibibytesOfContentNeedsNoIndex) {
  get_group().declare_row_empty(kRow);
  get_group().put(kRow, "", "record");
  get_group().put(kRow, "x", std::string(4 * kKibibyte, 'c'));
  get_group().put(kRow, "l", "link");
  finish_command(get_group());
  EXPECT_EQ(server->get_shard().get_dirty_bytes(), 5 * kKibibyte);  // One allocation.
}

TEST_F(GroupStoreTest, LargeCellIsNotCopiedWhenOthersAreAdded) {
  const std::string value(5000, 'c');
  get_group().put(kRow, "", "record");
  get_group().put(kRow, "x1", value);
  const void* const address = get_group().get(kRow, "x1")->data();
  get_group().put(kRow, "x2", value);
  get_group().put(kRow, "l", std::string(500, 'l'));
  finish_command(get_group());
  EXPECT_EQ(static_cast<const void*>(get_group().get(kRow, "x1")->data()), address);
  EXPECT_EQ(get_group().get(kRow, "x2"), value);
}

TEST_F(GroupStoreTest, CellErasedBeforeAFlushIsNeverWritten) {
  run_background_work();
  const std::uint64_t mutation_count = store.get_mutation_count();
  for (int number = 0; number < 1000; ++number) {
    get_group().put(kRow, make_column(number), "value");
    finish_command(get_group());
    get_group().erase(kRow, make_column(number));
    finish_command(get_group());
  }
  sync_group();
  EXPECT_EQ(store.get_mutation_count(), mutation_count + 1);  // The manifest.
}

TEST_F(GroupStoreTest, ErasingAGroupMakesTheErasureOfItsAbandonedSnapshotDurable) {
  constexpr GroupId kReceiver{StoreServer::kGroupCount};
  put_cells(get_group(), 1);
  {
    GroupStore receiver(server->get_shard(), kReceiver);
    simulation.run_task(
        transfer_snapshot(*get_group().create_snapshot_reader(), receiver, kKibibyte));
    put_cells(get_group(), 2);
    sync_group();
    receiver.abandon_snapshot();
  }
  simulation.run_task(GroupStore::erase_group(server->get_shard(), kReceiver));
  server.reset();
  store.crash(0);
  store.scan(KeySpace{kReceiver, 1}.get_first_key(),
             KeySpace{GroupId{to_underlying(kReceiver) + 1}}.get_first_key(),
             [](std::string_view /*key*/, std::string_view /*value*/) {
               ADD_FAILURE() << "a cell of the snapshot has survived";
               return false;
             });
}

TEST_F(GroupStoreTest, ReleasedRowsLeaveTheCache) {
  const auto erase_row = [&] {
    get_group().erase(kRow, make_column(0));
    get_group().release_row(kRow);
    finish_command(get_group());
  };
  put_cells(get_group(), 1);
  erase_row();
  EXPECT_EQ(server->get_shard().get_cached_bytes(), 0);

  put_cells(get_group(), 1);
  sync_group();
  erase_row();
  // The flush of the erasure is in progress while the row is used and released again.
  get_group().request_sync(get_group().get_applied_position().index);
  put_cells(get_group(), 1);
  erase_row();
  EXPECT_EQ(get_group().get(kRow, make_column(0)), std::nullopt);
  sync_group();
  EXPECT_EQ(server->get_shard().get_cached_bytes(), 0);
  EXPECT_EQ(server->get_shard().get_dirty_bytes(), 0);
}

TEST_F(GroupStoreTest, RowsStayReachableWhenOthersLeaveTheCache) {
  constexpr std::uint64_t kRowCount = 20000;
  server.emplace(simulation, store, StoreOptions());
  for (std::uint64_t id = 0; id < kRowCount; ++id) get_group().put({1, id}, "", "value");
  for (std::uint64_t id = 0; id < kRowCount; id += 2) {
    get_group().erase({1, id}, "");
    get_group().release_row({1, id});
  }
  for (std::uint64_t id = 0; id < kRowCount; ++id) {
    ASSERT_EQ(get_group().get({1, id}, "").has_value(), id % 2 == 1);
  }
}

TEST_F(GroupStoreTest, RowDeclaredEmptyIsNeverRead) {
  run_background_work();
  const std::uint64_t read_count = store.get_read_count();
  get_group().declare_row_empty(kRow);
  put_cells(get_group(), 500);
  sync_group();

  EXPECT_EQ(get_group().get(kRow, "absent"), std::nullopt);
  int cell_count = 0;
  get_group().scan_row(kRow, "", [&](std::string_view, std::string_view) { return ++cell_count; });
  EXPECT_EQ(cell_count, 500);
  EXPECT_EQ(store.get_read_count(), read_count);
}

TEST_F(GroupStoreTest, OneMissLoadsASmallRow) {
  put_cells(get_group(), 20);
  sync_group();
  restart_server();

  const std::uint64_t read_count = store.get_read_count();
  EXPECT_EQ(get_group().get(kRow, "absent"), std::nullopt);
  EXPECT_EQ(get_group().get(kRow, "also absent"), std::nullopt);
  EXPECT_EQ(get_group().get(kRow, make_column(19)), "value");
  EXPECT_EQ(store.get_read_count(), read_count + 1);
}

TEST_F(GroupStoreTest, PrefetchedCellsNeedNoBlockingRead) {
  put_cells(get_group(), 2000);
  sync_group();
  restart_server();
  run_background_work();

  const std::uint64_t read_count = store.get_read_count();
  EXPECT_FALSE(get_group().prefetch_cells(kRow, make_column(1000), 500));
  EXPECT_FALSE(get_group().prefetch_cells({2, 1}, "absent", 1));
  EXPECT_EQ(store.get_read_count(), read_count);
  simulation.run_task(get_group().wait_for_prefetches());

  EXPECT_TRUE(get_group().prefetch_cells(kRow, make_column(1000), 500));
  EXPECT_EQ(get_group().get({2, 1}, "absent"), std::nullopt);
  for (int number = 1000; number < 1500; ++number) {
    EXPECT_EQ(get_group().get(kRow, make_column(number)), "value");
  }
  EXPECT_EQ(server->get_shard().get_counters().at("store_blocking_loads"), 0);
}

TEST_F(GroupStoreTest, LoadThatALaterFlushOvertakesIsDropped) {
  put_cells(get_group(), 1);
  sync_group();
  restart_server();
  run_background_work();

  // The changed row is flushed and evicted between the read and the delivery of its result.
  store.call_after_next_scan([&] {
    get_group().put(kRow, make_column(0), "new value");
    finish_command(get_group());
    sync_group();
    for (std::uint64_t id = 0; id < 20000; ++id) get_group().declare_row_empty({2, id});
  });
  EXPECT_FALSE(get_group().prefetch_cells(kRow, "", 1));
  simulation.run_task(get_group().wait_for_prefetches());
  EXPECT_EQ(get_group().get(kRow, make_column(0)), "new value");
}

TEST_F(GroupStoreTest, RowThatIsUsedAsAQueueKeepsFewPages) {
  constexpr int kQueueLength = 200;
  for (int number = 0; number < 20000; ++number) {
    get_group().put(kRow, make_column(number), "value");
    if (number >= kQueueLength) get_group().erase(kRow, make_column(number - kQueueLength));
    finish_command(get_group());
    if (number % 100 == 0) run_background_work();
  }
  sync_group();
  EXPECT_LT(server->get_shard().get_cached_bytes(), 32 * kKibibyte);
}

TEST_F(GroupStoreTest, RowLargerThanTheCacheStaysWithinTheBudget) {
  constexpr int kCellCount = 20000;
  put_cells(get_group(), kCellCount);
  for (int number = 0; number < kCellCount; ++number) {
    ASSERT_EQ(get_group().get(kRow, make_column(number)), "value");
    ASSERT_LE(server->get_shard().get_cached_bytes(), kOptions.cache_bytes + kKibibyte);
  }
}

TEST_F(GroupStoreTest, RowInUseSurvivesAStreamOfColdRows) {
  put_cells(get_group(), 1);
  sync_group();
  const std::uint64_t read_count = store.get_read_count();
  for (std::uint64_t id = 0; id < 20000; ++id) {
    get_group().declare_row_empty({2, id});
    ASSERT_EQ(get_group().get(kRow, make_column(0)), "value");
  }
  EXPECT_EQ(store.get_read_count(), read_count);
  EXPECT_LE(server->get_shard().get_cached_bytes(), kOptions.cache_bytes + kKibibyte);
}

TEST_F(GroupStoreTest, BacklogEndsWithoutFurtherCalls) {
  ShardStore& shard = server->get_shard();
  int drain_count = 0;
  shard.set_drain_callback([&] { ++drain_count; });
  for (int number = 0; !shard.is_backlogged(); ++number) {
    ASSERT_LT(shard.get_dirty_bytes(), kOptions.dirty_bytes);
    get_group().put(kRow, make_column(number), "value");
    finish_command(get_group());
  }
  run_background_work();
  EXPECT_FALSE(shard.is_backlogged());
  EXPECT_EQ(drain_count, 1);
}

TEST_F(GroupStoreTest, ChangesDuringAFlushAreCombined) {
  constexpr int kCommandCount = 3;
  run_background_work();
  const std::uint64_t mutation_count = store.get_mutation_count();
  for (int number = 0; number < kCommandCount; ++number) {
    get_group().put(kRow, "column", std::string(kOptions.flush_bytes, 'x'));
    finish_command(get_group());
  }
  sync_group();
  // Two batches of the cell and the manifest.
  EXPECT_EQ(store.get_mutation_count(), mutation_count + 4);
}

TEST_F(GroupStoreTest, RequestsOfAllGroupsShareOneSync) {
  put_cells(get_group(0), 3);
  put_cells(get_group(1), 5);
  get_group(0).request_sync(3);
  simulation.run_for(kOptions.sync_interval / 2);
  get_group(1).request_sync(100);
  EXPECT_EQ(get_group(0).get_durable_position().index, 0);

  run_background_work();
  EXPECT_EQ(get_group(0).get_durable_position().index, 3);
  EXPECT_EQ(get_group(1).get_durable_position().index, 5);
  EXPECT_EQ(store.get_sync_count(), 1);
}

TEST_F(GroupStoreTest, CheckpointCoversEveryGroupOfTheShard) {
  server.emplace(simulation, store, StoreOptions{.checkpoint_entry_count = 8});
  put_cells(get_group(0), 3);
  put_cells(get_group(1), 4);
  run_background_work();
  EXPECT_EQ(store.get_sync_count(), 0);

  put_cells(get_group(1), 2);
  run_background_work();
  EXPECT_EQ(get_group(0).get_durable_position().index, 3);
  EXPECT_EQ(get_group(1).get_durable_position().index, 5);
}

TEST_F(GroupStoreTest, DigestDependsOnlyOnTheCells) {
  put_cells(get_group(0), 10);
  put_cells(get_group(1), 10);
  sync_group(0);
  EXPECT_EQ(get_group(0).compute_digest(), get_group(1).compute_digest());
  get_group(1).put(kRow, make_column(9), "other value");
  EXPECT_NE(get_group(0).compute_digest(), get_group(1).compute_digest());
}

TEST_F(GroupStoreTest, SnapshotChunksAreBounded) {
  put_cells(get_group(), 100);
  const std::shared_ptr<SnapshotReader> reader = get_group().create_snapshot_reader();
  const SnapshotChunk chunk = simulation.run_task(read_chunk(*reader, 200));
  EXPECT_FALSE(chunk.is_last);
  EXPECT_LT(chunk.data.size(), 250);
}

TEST_F(GroupStoreTest, CommittedSnapshotReplacesTheOldCells) {
  const std::shared_ptr<SnapshotReader> reader = receive_snapshot();
  get_group().commit_snapshot(reader->get_position(), "metadata");
  sync_group();
  store.crash(0);
  restart_server();

  EXPECT_EQ(get_group().get_applied_position(), reader->get_position());
  EXPECT_EQ(get_group().get_replica_metadata(), "metadata");
  EXPECT_EQ(read_all_cells(get_group(0)), read_all_cells(get_group(1)));
  EXPECT_EQ(store.get_contents().size(), 100 + 100 + kBookkeepingKeyCount);
}

TEST_F(GroupStoreTest, CrashBeforeTheSyncRestoresTheOldCellsAndDeletesTheReceivedOnes) {
  const std::shared_ptr<SnapshotReader> reader = receive_snapshot();
  get_group().commit_snapshot(reader->get_position(), "metadata");
  run_background_work();
  store.crash(0);
  restart_server();
  run_background_work();

  EXPECT_EQ(get_group().get_applied_position().index, 3);
  EXPECT_EQ(read_all_cells(get_group()).size(), 3);
  EXPECT_EQ(store.get_contents().size(), 3 + 100 + kBookkeepingKeyCount);
}

TEST_F(GroupStoreTest, CrashOfANewReplicaDiscardsItsIngestedTables) {
  put_cells(get_group(1), 100);
  simulation.run_task(transfer_snapshot(*get_group(1).create_snapshot_reader(), get_group(), 200));
  const KeySpace received_keys = read_last_generation(store, GroupId{0});
  store.crash(0);
  EXPECT_EQ(read_last_generation(store, GroupId{0}).generation, received_keys.generation);

  restart_server();
  run_background_work();
  EXPECT_TRUE(read_all_cells(get_group()).empty());
  EXPECT_LE(store.get_contents().size(), 100 + kBookkeepingKeyCount);
}

TEST_F(GroupStoreTest, UncompressedChunkIsAStoreCellsMessage) {
  put_cells(get_group(), 1);
  proto::StoreCells cells;
  proto::StoreCell& cell = *cells.add_cells();
  cell.set_table(kRow.table);
  cell.set_row(kRow.id);
  cell.set_column(make_column(0));
  cell.set_value("value");
  EXPECT_EQ(simulation.run_task(read_chunk(*get_group().create_snapshot_reader(), 200)).data,
            cells.SerializeAsString());
}

TEST_F(GroupStoreTest, MalformedSnapshotChunkIsRejected) {
  const auto encode_cells = [](std::initializer_list<std::uint32_t> tables) {
    proto::StoreCells cells;
    for (const std::uint32_t table : tables) cells.add_cells()->set_table(table);
    return cells.SerializeAsString();
  };
  const auto write_chunk = [&](const SnapshotChunk& chunk) {
    get_group().begin_snapshot();
    return simulation.run_task(get_group().write_snapshot_chunk(chunk));
  };
  const std::string valid_data = encode_cells({1, 2});
  for (const bool is_last : {false, true}) {
    EXPECT_TRUE(write_chunk({valid_data, is_last}));
    EXPECT_FALSE(write_chunk({valid_data, is_last, /*is_compressed=*/true}));
    for (const std::string& data :
         {std::string("\xff"), encode_cells({256}), encode_cells({1, 1}), encode_cells({2, 1}),
          valid_data.substr(0, valid_data.size() - 1)}) {
      EXPECT_TRUE(write_chunk({data, is_last}).has_error(Error::kInvalidArgument));
    }
  }
}

TEST_F(GroupStoreTest, OversizedColumnIsTruncated) {
  const std::string column(2 * kMaxColumnBytes, 'c');
  get_group().put(kRow, column, "value");
  finish_command(get_group());
  EXPECT_EQ(get_group().get(kRow, column), "value");
  EXPECT_EQ(get_group().get(kRow, column.substr(0, kMaxColumnBytes)), "value");
}

TEST_F(GroupStoreTest, RowThatIsWronglyDeclaredEmptyKeepsItsCells) {
  put_cells(get_group(), 1);
  get_group().declare_row_empty(kRow);
  EXPECT_EQ(get_group().get(kRow, make_column(0)), "value");
}

TEST_F(GroupStoreTest, NewerFormatIsRefused) {
  proto::StoreManifest manifest;
  manifest.set_format_version(2);
  store.write({{Mutation::Type::kPut, KeySpace{}.get_first_key(), manifest.SerializeAsString()}});
  EXPECT_THAT([&] { restart_server(); },
              testing::ThrowsMessage<SetupError>(testing::HasSubstr("format version 2")));
}

}  // namespace
}  // namespace tetherfs::storage
