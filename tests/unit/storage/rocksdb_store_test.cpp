#include "storage/store/rocksdb_store.h"

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <memory>
#include <string>
#include <tuple>

#include <gmock/gmock.h>

#include "storage/store/store_keys.h"
#include "tetherfs/result.h"
#include "unit/storage/scratch_directory.h"

namespace tetherfs::storage {
namespace {

namespace fs = std::filesystem;

std::string make_key(std::uint64_t row_id) {
  return KeySpace{}.encode_key({{1, row_id}, "column"});
}

class RocksDbStoreTest : public testing::Test {
 protected:
  void put_value(std::uint64_t row_id, const std::string& value) {
    store->write({{Mutation::Type::kPut, make_key(row_id), value}});
  }

  fs::path find_table_file() const {
    for (const fs::path& file : fs::directory_iterator(path)) {
      if (file.extension() == ".sst") return file;
    }
    abort_process("the store has a table file");
  }

  void expect_open_error() const {
    EXPECT_THAT([&] { return open_rocksdb_store(path, {}); },
                testing::ThrowsMessage<SetupError>(testing::HasSubstr(path.string())));
  }

  ScratchDirectory directory;
  const fs::path path = directory.get_path() / "store";
  std::unique_ptr<KeyValueStore> store = open_rocksdb_store(path, {});
};

TEST_F(RocksDbStoreTest, FilesHoldExactlyTheSyncedBatches) {
  put_value(1, "synced");
  store->sync();
  put_value(2, "unsynced");
  const fs::path copy_path = directory.get_path() / "copy";
  fs::copy(path, copy_path);

  const std::unique_ptr<KeyValueStore> copy = open_rocksdb_store(copy_path, {});
  EXPECT_EQ(copy->get(make_key(1)), "synced");
  EXPECT_EQ(copy->get(make_key(2)), std::nullopt);
}

TEST_F(RocksDbStoreTest, SnapshotIgnoresLaterWritesAndOutlivesTheStore) {
  put_value(1, "value");
  const std::shared_ptr<const KeyValueReader> snapshot = store->create_snapshot();
  store->write({{Mutation::Type::kEraseRange, make_key(0), make_key(2)}});
  EXPECT_EQ(store->get(make_key(1)), std::nullopt);
  store.reset();
  EXPECT_EQ(snapshot->get(make_key(1)), "value");
}

TEST_F(RocksDbStoreTest, IngestedTableIsDurableAndNewerThanAnErasedRange) {
  put_value(1, "erased");
  store->write({{Mutation::Type::kEraseRange, make_key(0), make_key(9)}});
  store->sync();
  const std::unique_ptr<TableBuilder> table = store->create_table();
  table->add_value(make_key(2), "ingested");
  table->finish();
  EXPECT_EQ(store->get(make_key(2)), std::nullopt);
  table->ingest();
  for (const std::string& table_path : store->verify_manifest()) store->verify_table(table_path);
  const fs::path copy_path = directory.get_path() / "copy";
  fs::copy(path, copy_path);

  const std::unique_ptr<KeyValueStore> copy = open_rocksdb_store(copy_path, {});
  copy->purge_erased_ranges(make_key(0), make_key(9));
  EXPECT_EQ(copy->get(make_key(1)), std::nullopt);
  EXPECT_EQ(copy->get(make_key(2)), "ingested");
}

TEST_F(RocksDbStoreTest, UnfinishedTableIsRemovedByItsBuilderOrByARestart) {
  const auto count_unfinished_tables = [](const fs::path& store_path) {
    return std::count_if(fs::directory_iterator(store_path), {},
                         [](const fs::path& file) { return file.extension() == ".incoming"; });
  };
  std::unique_ptr<TableBuilder> table = store->create_table();
  table->add_value(make_key(1), "value");
  const fs::path copy_path = directory.get_path() / "copy";
  fs::copy(path, copy_path);
  table.reset();
  EXPECT_EQ(count_unfinished_tables(path), 0);

  EXPECT_EQ(count_unfinished_tables(copy_path), 1);
  EXPECT_EQ(open_rocksdb_store(copy_path, {})->get(make_key(1)), std::nullopt);
  EXPECT_EQ(count_unfinished_tables(copy_path), 0);
}

TEST_F(RocksDbStoreTest, SecondOpenIsRefused) { expect_open_error(); }

TEST_F(RocksDbStoreTest, MissingTableFileIsRefused) {
  put_value(1, "value");
  store->sync();
  store.reset();
  fs::remove(find_table_file());
  expect_open_error();
}

TEST_F(RocksDbStoreTest, MissingCurrentFileIsRefused) {
  put_value(1, "value");
  store->sync();
  store.reset();
  fs::remove(path / "CURRENT");
  expect_open_error();
}

TEST_F(RocksDbStoreTest, CorruptBlockIsReported) {
  put_value(1, "value");
  store->sync();
  store.reset();
  std::fstream(find_table_file()) << "damage";
  store = open_rocksdb_store(path, {});

  const auto reports_corruption = [](const char* cause) {
    return testing::ThrowsMessage<SetupError>(testing::HasSubstr(cause));
  };
  EXPECT_THAT([&] { std::ignore = store->get(make_key(1)); },
              reports_corruption("get failed: Corruption"));
  EXPECT_THAT([&] { store->scan(make_key(0), make_key(2), [](auto, auto) { return true; }); },
              reports_corruption("scan failed: Corruption"));
}

}  // namespace
}  // namespace tetherfs::storage
