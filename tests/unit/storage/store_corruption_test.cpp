// Corruption to any part of a table file is reported, and never looks like absent or older cells.
#include <cstdint>
#include <filesystem>
#include <fstream>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <rocksdb/convenience.h>
#include <rocksdb/db.h>
#include <rocksdb/utilities/options_util.h>

#include "protocol/storage.pb.h"
#include "storage/store/rocksdb_store.h"
#include "unit/storage/scratch_directory.h"
#include "unit/storage/store_server.h"

namespace tetherfs::storage {
namespace {

namespace fs = std::filesystem;
using Contents = std::map<std::string, std::string>;

constexpr KeySpace kKeys{GroupId{0}, 1};
constexpr std::uintmax_t kMinBlockBytes = 23;

std::string make_key(std::uint64_t row_id) { return kKeys.encode_key({{1, row_id}, "column"}); }

void flip_bit(const fs::path& path, std::streamoff offset) {
  std::fstream file(path);
  const int byte = file.seekg(offset).get();
  file.seekp(offset).put(static_cast<char>(byte ^ (1 << offset % 8)));
}

// Opens the database with the options that open_rocksdb_store has recorded in it.
std::unique_ptr<rocksdb::DB> open_database(const fs::path& path) {
  rocksdb::DBOptions options;
  std::vector<rocksdb::ColumnFamilyDescriptor> families;
  check(rocksdb::LoadLatestOptions(rocksdb::ConfigOptions(), path, &options, &families).ok(),
        "the options load");
  rocksdb::DB* database = nullptr;
  check(rocksdb::DB::Open({options, families.front().options}, path, &database).ok(),
        "the database opens");
  return std::unique_ptr<rocksdb::DB>(database);
}

class StoreCorruptionTest : public testing::Test {
 protected:
  // Writes one table file of about three data blocks.
  void write_table(std::uint64_t first_row_id, std::uint64_t row_step, char filler) {
    WriteBatch batch;
    for (std::uint64_t index = 0; index < kRowsPerTable; ++index) {
      const std::string key = make_key(first_row_id + index * row_step);
      expected_contents[key] = std::string(1500, filler);
      batch.push_back({Mutation::Type::kPut, key, expected_contents[key]});
    }
    const auto store = open_rocksdb_store(path, {});
    store->write(batch);
    store->sync();
  }

  // Leaves two table files in the last level, and above them one with a range deletion.
  void write_levels() {
    write_table(0, 1, 'a');
    ASSERT_TRUE(open_database(path)->CompactRange({}, nullptr, nullptr).ok());
    write_table(kRowsPerTable, 1, 'b');
    ASSERT_TRUE(open_database(path)->CompactRange({}, nullptr, nullptr).ok());
    const auto store = open_rocksdb_store(path, {});
    const KeySpace erased_keys{kKeys.group, 2};
    expected_contents[make_key(1)] = "newer";
    store->write(
        {{Mutation::Type::kPut, make_key(1), "newer"},
         {Mutation::Type::kEraseRange, erased_keys.get_first_key(), erased_keys.get_end_key()}});
    store->sync();
  }

  // Flips a bit at each multiple of `offset_step` in every table file, one at a time. Then
  // `use_store` and a scan must either report corruption or return every cell.
  void expect_report_or_all_cells(std::uintmax_t offset_step,
                                  absl::FunctionRef<void(KeyValueStore&)> use_store) {
    write_levels();
    int table_count = 0;
    int report_count = 0;
    for (const fs::path& table : fs::directory_iterator(path)) {
      if (table.extension() != ".sst") continue;
      ++table_count;
      for (std::uintmax_t offset = 0; offset < fs::file_size(table); offset += offset_step) {
        const ScratchDirectory copy;
        fs::copy(path, copy.get_path());
        flip_bit(copy.get_path() / table.filename(), static_cast<std::streamoff>(offset));
        try {
          const auto store = open_rocksdb_store(copy.get_path(), {});
          use_store(*store);
          const Contents contents = scan_store(*store);
          EXPECT_TRUE(contents == expected_contents)
              << contents.size() << " cells after corruption to " << table << " at offset "
              << offset;
        } catch (const SetupError&) {
          ++report_count;
        }
      }
    }
    EXPECT_EQ(table_count, 3);
    EXPECT_GT(report_count, 20);
  }

  static Contents scan_store(const KeyValueStore& store) {
    Contents contents;
    store.scan(kKeys.get_first_key(), kKeys.get_end_key(),
               [&](auto key, auto value) { return contents.emplace(key, value).second; });
    return contents;
  }

  static constexpr std::uint64_t kRowsPerTable = 8;
  ScratchDirectory directory;
  const fs::path path = directory.get_path() / "store";
  Contents expected_contents;
};

TEST_F(StoreCorruptionTest, ScanReportsAFlippedBitInAnyBlock) {
  expect_report_or_all_cells(kMinBlockBytes, [](KeyValueStore&) {});
}

TEST_F(StoreCorruptionTest, PointAndRowReadsReportAFlippedBitInAnyBlock) {
  expect_report_or_all_cells(kMinBlockBytes, [&](KeyValueStore& store) {
    for (const auto& [key, value] : expected_contents) {
      int cell_count = 0;
      store.scan(key, kKeys.get_row_end_key(decode_key(key).row),
                 [&](auto, auto) { return ++cell_count; });
      EXPECT_EQ(cell_count, 1);
      EXPECT_TRUE(store.get(key) == value);
    }
  });
}

TEST_F(StoreCorruptionTest, CompactionReportsAFlippedBit) {
  expect_report_or_all_cells(3 * kMinBlockBytes, [](KeyValueStore& store) {
    store.purge_erased_ranges(kKeys.get_first_key(), kKeys.get_end_key());
  });
}

// Release 0.1.0 receives a snapshot into the generation of an abandoned one.
TEST(ErasedRangeTest, CellsThatAnEarlierReleaseErasedStayErased) {
  const ScratchDirectory directory;
  const auto store = open_rocksdb_store(directory.get_path(), {});
  store->write({{Mutation::Type::kPut, make_key(1), "abandoned"}});
  store->sync();
  proto::StoreManifest manifest;
  manifest.set_format_version(1);
  manifest.set_generation(kKeys.generation);
  store->write({{Mutation::Type::kEraseRange, kKeys.get_first_key(), kKeys.get_end_key()},
                {Mutation::Type::kPut, make_key(2), "installed"},
                {Mutation::Type::kPut, KeySpace{}.get_first_key(), manifest.SerializeAsString()}});
  store->sync();

  simulation::Simulation simulation;
  StoreServer server(simulation, *store, {});
  EXPECT_EQ(read_all_cells(server.get_group()), (Cells{{{{1, 2}, "column"}, "installed"}}));
}

TEST(ErasedRangeTest, GroupThatIsErasedAndCreatedAgainIsEmpty) {
  constexpr GroupId kGroup{StoreServer::kGroupCount};
  const ScratchDirectory directory;
  const auto store = open_rocksdb_store(directory.get_path(), {});
  simulation::Simulation simulation;
  for (int round = 0; round < 3; ++round) {
    StoreServer server(simulation, *store, {});
    {
      GroupStore group(server.get_shard(), kGroup);
      EXPECT_THAT(read_all_cells(group), testing::IsEmpty());
      group.put({1, 1}, "column", "value");
      finish_command(group);
      simulation.run_task(group.sync_applied_state());
    }
    simulation.run_task(GroupStore::erase_group(server.get_shard(), kGroup));
  }
}

}  // namespace
}  // namespace tetherfs::storage
