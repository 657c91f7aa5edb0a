#include "storage/store/rocksdb_store.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdarg>
#include <cstdio>
#include <utility>

#include <fmt/format.h>
#include <rocksdb/cache.h>
#include <rocksdb/convenience.h>
#include <rocksdb/db.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/slice_transform.h>
#include <rocksdb/table.h>
#include <rocksdb/utilities/table_properties_collectors.h>
#include <rocksdb/write_batch.h>
#include <spdlog/spdlog.h>

#include "base/check.h"
#include "base/corruption.h"
#include "base/units.h"
#include "runtime/disk/pinned_directory.h"
#include "storage/store/retrying_env.h"
#include "storage/store/rocksdb_table_builder.h"
#include "storage/store/space_reclaimer.h"
#include "tetherfs/result.h"

namespace tetherfs::storage {
namespace {

// Passes errors to the debug log; a fatal one also fails a call. RocksDB's own log file asserts
// that no write has failed.
class ErrorLogger final : public rocksdb::Logger {
 public:
  ErrorLogger() : Logger(rocksdb::ERROR_LEVEL) {}

  using Logger::Logv;
  void Logv(const char* format, va_list arguments) override {
    std::array<char, kKibibyte> message{};
    std::vsnprintf(message.data(), message.size(), format, arguments);
    spdlog::debug("store: {}", message.data());
  }
  void LogHeader(const char* /*format*/, va_list /*arguments*/) override {}
};

rocksdb::BlockBasedTableOptions make_table_options(const RocksDbOptions& options) {
  constexpr double kFilterBitsPerKey = 10;
  rocksdb::BlockBasedTableOptions table;
  table.block_cache = rocksdb::NewLRUCache(options.block_cache_bytes);
  // A newer library's defaults could write tables that an older one rejects as corrupt.
  table.format_version = 5;
  table.checksum = rocksdb::kXXH3;
  table.filter_policy.reset(rocksdb::NewBloomFilterPolicy(kFilterBitsPerKey));
  table.whole_key_filtering = false;  // Cells are read by scans of their rows.
  // Memory stays bounded at any number of keys, and a miss loads a few KiB of a filter or index.
  table.cache_index_and_filter_blocks = true;
  table.pin_l0_filter_and_index_blocks_in_cache = true;
  table.index_type = rocksdb::BlockBasedTableOptions::kTwoLevelIndexSearch;
  table.partition_filters = true;
  return table;
}

rocksdb::Options make_database_options(const RocksDbOptions& options, rocksdb::Env& env) {
  rocksdb::Options database;
  database.create_if_missing = true;
  database.allow_fallocate = false;  // Otherwise an empty database occupies megabytes.
  database.env = &env;
  database.info_log = std::make_shared<ErrorLogger>();
  database.disable_auto_compactions = true;  // Until SpaceReclaimer has measured the disk.
  database.max_open_files = options.max_open_files;
  database.write_buffer_size = options.memtable_bytes;
  database.max_write_buffer_number = kMaxMemtableCount;
  database.max_background_jobs = 4;
  // Bounds the dirty pages that a sync of the write-ahead log may have to wait for.
  database.bytes_per_sync = kMebibyte;
  database.level_compaction_dynamic_level_bytes = true;
  // New objects have adjacent keys, so small files let a compaction skip most of the old ones.
  database.target_file_size_base = 8 * kMebibyte;
  // Each compaction of level 0 rewrites the whole next level.
  database.level0_file_num_compaction_trigger = 8;
  database.compression = rocksdb::kLZ4Compression;
  // Nearly every row that misses the cache exists, so the last level needs no filter.
  database.optimize_filters_for_hits = true;
  database.prefix_extractor.reset(rocksdb::NewFixedPrefixTransform(kKeyPrefixBytes));
  database.table_factory.reset(rocksdb::NewBlockBasedTableFactory(make_table_options(options)));

  // A scan steps over every deletion marker in its range until a compaction drops it.
  constexpr std::size_t kWindowKeyCount = 32768;
  database.table_properties_collector_factories.push_back(
      rocksdb::NewCompactOnDeletionCollectorFactory(kWindowKeyCount, kWindowKeyCount / 2));
  return database;
}

// A corrupt CURRENT can name a missing file. NotSupported is no corruption: RocksDB returns it for
// a block that has passed its checksum and needs a compression that this build lacks.
bool is_corruption(const rocksdb::Status& status) {
  return status.IsCorruption() || status.IsPathNotFound();
}

void check_status(const rocksdb::DB& database, const rocksdb::Status& status,
                  std::string_view operation) {
  if (status.ok()) return;
  const std::string cause =
      fmt::format("{}: {} failed: {}", database.GetName(), operation, status.ToString());
  if (is_corruption(status)) report_corruption(cause);
  abort_process(runtime::translate_pinned_paths(cause));
}

// A null `snapshot` reads the current state.
std::optional<std::string> read_value(rocksdb::DB& database, const rocksdb::Snapshot* snapshot,
                                      std::string_view key) {
  rocksdb::ReadOptions options;
  options.snapshot = snapshot;
  std::string value;
  const rocksdb::Status status = database.Get(options, key, &value);
  if (status.IsNotFound()) return std::nullopt;
  check_status(database, status, "get");
  return value;
}

void scan_range(rocksdb::DB& database, const rocksdb::Snapshot* snapshot,
                std::string_view first_key, const rocksdb::Slice end_key,
                KeyValueReader::Visitor visitor) {
  rocksdb::ReadOptions options;
  options.snapshot = snapshot;
  options.fill_cache = snapshot == nullptr;  // A snapshot is read once.
  options.iterate_upper_bound = &end_key;
  options.auto_prefix_mode = true;  // Uses the prefix filter if the range is within one prefix.
  // Otherwise RocksDB before 8.5.2 drops some read errors and reports a short scan as complete.
  // The only effect is that erased keys may show, which KeyValueStore's contract permits. See
  // journal/store-damage.md.
  options.ignore_range_deletions = true;
  const std::unique_ptr<rocksdb::Iterator> iterator(database.NewIterator(options));
  for (iterator->Seek(first_key); iterator->Valid(); iterator->Next()) {
    if (!visitor(iterator->key().ToStringView(), iterator->value().ToStringView())) break;
  }
  check_status(database, iterator->status(), "scan");
}

bool has_range_deletions(rocksdb::DB& database, const rocksdb::Range& range) {
  rocksdb::TablePropertiesCollection tables;
  check_status(
      database,
      database.GetPropertiesOfTablesInRange(database.DefaultColumnFamily(), &range, 1, &tables),
      "reading table properties");
  return std::ranges::any_of(
      tables, [](const auto& table) { return table.second->num_range_deletions > 0; });
}

rocksdb::Status add_mutation(rocksdb::WriteBatch& batch, Mutation::Type type, std::string_view key,
                             std::string_view operand) {
  switch (type) {
    case Mutation::Type::kPut:
      return batch.Put(key, operand);
    case Mutation::Type::kErase:
      return batch.Delete(key);
    case Mutation::Type::kEraseRange:
      return batch.DeleteRange(key, operand);
  }
  abort_process("a mutation has a valid type");
}

class RocksDbSnapshot final : public KeyValueReader {
 public:
  explicit RocksDbSnapshot(std::shared_ptr<rocksdb::DB> database)
      : database_(std::move(database)), snapshot_(database_->GetSnapshot()) {}
  RocksDbSnapshot(const RocksDbSnapshot&) = delete;
  RocksDbSnapshot& operator=(const RocksDbSnapshot&) = delete;
  ~RocksDbSnapshot() override { database_->ReleaseSnapshot(snapshot_); }

  std::optional<std::string> get(std::string_view key) const override {
    return read_value(*database_, snapshot_, key);
  }

  void scan(std::string_view first_key, std::string_view end_key, Visitor visitor) const override {
    scan_range(*database_, snapshot_, first_key, end_key, visitor);
  }

 private:
  std::shared_ptr<rocksdb::DB> database_;
  const rocksdb::Snapshot* snapshot_;
};

// RocksDB's log is off. A crash still keeps a prefix of the batches, because there is one column
// family, a batch never spans memtables, and memtables are committed in order.
class RocksDbStore final : public KeyValueStore {
 public:
  RocksDbStore(std::shared_ptr<rocksdb::DB> database, std::shared_ptr<SpaceReclaimer> reclaimer)
      : database_(std::move(database)), reclaimer_(std::move(reclaimer)) {
    reclaimer_->start_thread(*database_, [this](const rocksdb::Status& status) {
      check_status(*database_, status, "compaction");
    });
  }
  RocksDbStore(const RocksDbStore&) = delete;
  RocksDbStore& operator=(const RocksDbStore&) = delete;
  ~RocksDbStore() override { reclaimer_->stop_thread(); }

  std::optional<std::string> get(std::string_view key) const override {
    return read_value(*database_, nullptr, key);
  }

  void scan(std::string_view first_key, std::string_view end_key, Visitor visitor) const override {
    scan_range(*database_, nullptr, first_key, end_key, visitor);
  }

  void write_batch(absl::FunctionRef<void(BatchWriter)> build_batch,
                   std::size_t expected_bytes) override {
    rocksdb::WriteBatch encoded(expected_bytes);
    build_batch([&](Mutation::Type type, std::string_view key, std::string_view operand) {
      check_status(*database_, add_mutation(encoded, type, key, operand), "encoding a batch");
    });
    rocksdb::WriteOptions options;
    options.disableWAL = true;
    check_status(*database_, database_->Write(options, &encoded), "write");
  }

  std::unique_ptr<TableBuilder> create_table() override {
    return create_rocksdb_table(database_, ++table_count_,
                                [&database = *database_](const rocksdb::Status& status) {
                                  check_status(database, status, "adding a table");
                                });
  }

  void sync() override { check_status(*database_, database_->Flush({}), "flush"); }

  void purge_erased_ranges(std::string_view first_key, std::string_view end_key) override {
    const rocksdb::Range range(first_key, end_key);
    if (!has_range_deletions(*database_, range)) return;
    rocksdb::CompactRangeOptions options;
    options.bottommost_level_compaction = rocksdb::BottommostLevelCompaction::kForceOptimized;
    check_status(*database_, database_->CompactRange(options, &range.start, &range.limit),
                 "compaction");
  }

  std::uint64_t estimate_stored_bytes(std::string_view first_key,
                                      std::string_view end_key) override {
    const rocksdb::Range range(first_key, end_key);
    rocksdb::SizeApproximationOptions options;
    options.include_memtables = true;
    std::uint64_t byte_count = 0;
    check_status(*database_,
                 database_->GetApproximateSizes(options, database_->DefaultColumnFamily(), &range,
                                                1, &byte_count),
                 "estimating a size");
    return byte_count;
  }

  std::vector<std::string> verify_manifest() override {
    // Otherwise a compaction could remove a table that the manifest listed when it was read.
    check_status(*database_, database_->DisableFileDeletions(), "verification");
    rocksdb::DB* copy = nullptr;
    rocksdb::Status status = prepare_manifest_verification();
    if (status.ok())
      status =
          rocksdb::DB::OpenForReadOnly(make_verification_options(), database_->GetName(), &copy);
    delete copy;
    check_status(*database_, database_->EnableFileDeletions(/*force=*/false), "verification");
    report_verification(status);
    return list_tables();
  }

  void verify_table(const std::string& path) override {
    rocksdb::Status status = drop_cached_pages(path);
    if (status.ok()) status = rocksdb::VerifySstFileChecksum(make_verification_options(), {}, path);
    if (!status.ok() && std::ranges::count(list_tables(), path) > 0) report_verification(status);
  }

  std::shared_ptr<const KeyValueReader> create_snapshot() override {
    return std::make_shared<RocksDbSnapshot>(database_);
  }

 private:
  [[nodiscard]] rocksdb::Status drop_cached_pages(const std::string& path) const {
    std::unique_ptr<rocksdb::RandomAccessFile> file;
    const rocksdb::Status status = database_->GetEnv()->NewRandomAccessFile(path, &file, {});
    return status.ok() ? file->InvalidateCache(0, 0) : status;
  }

  // Drops the cached pages of CURRENT and the manifest, and checks the manifest's size: RocksDB
  // accepts a truncated one as the result of a crash.
  [[nodiscard]] rocksdb::Status prepare_manifest_verification() const {
    std::vector<std::string> names;
    std::uint64_t expected_bytes = 0;
    rocksdb::Status status =
        database_->GetLiveFiles(names, &expected_bytes, /*flush_memtable=*/false);
    for (const std::string& name : names) {
      if (!status.ok() || !name.starts_with("/MANIFEST-")) continue;
      const std::string path = database_->GetName() + name;
      std::uint64_t file_bytes = 0;
      status = drop_cached_pages(path);
      if (status.ok()) status = database_->GetEnv()->GetFileSize(path, &file_bytes);
      if (status.ok() && file_bytes < expected_bytes) {
        return rocksdb::Status::Corruption(
            fmt::format("{} has {} bytes, expected at least {}", path, file_bytes, expected_bytes));
      }
    }
    return status.ok() ? drop_cached_pages(database_->GetName() + "/CURRENT") : status;
  }

  [[nodiscard]] rocksdb::Options make_verification_options() const {
    constexpr int kMaxOpenFileCount = 20;
    rocksdb::Options options =
        make_database_options({.block_cache_bytes = kMebibyte, .max_open_files = kMaxOpenFileCount},
                              *database_->GetEnv());
    options.create_if_missing = false;
    return options;
  }

  [[nodiscard]] std::vector<std::string> list_tables() const {
    std::vector<rocksdb::LiveFileMetaData> tables;
    database_->GetLiveFilesMetaData(&tables);
    std::vector<std::string> paths;
    paths.reserve(tables.size());
    for (const rocksdb::LiveFileMetaData& table : tables) {
      paths.push_back(table.directory + "/" + table.relative_filename);
    }
    return paths;
  }

  // A lack of descriptors must not stop the server.
  void report_verification(const rocksdb::Status& status) const {
    if (is_corruption(status)) {
      return report_latent_corruption(
          fmt::format("{}: verification failed: {}", database_->GetName(), status.ToString()));
    }
    if (!status.ok())
      spdlog::error("{}: cannot verify the store: {}", database_->GetName(), status.ToString());
  }

  std::shared_ptr<rocksdb::DB> database_;
  std::shared_ptr<SpaceReclaimer> reclaimer_;
  std::atomic<std::uint64_t> table_count_ = 0;
};

}  // namespace

std::unique_ptr<KeyValueStore> open_rocksdb_store(const std::filesystem::path& directory,
                                                  const RocksDbOptions& options) {
  const auto reclaimer = std::make_shared<SpaceReclaimer>(options);
  const std::shared_ptr<rocksdb::Env> env = make_retrying_env(
      options.release_reserved_space,
      [reclaimer](std::uint64_t byte_count) { return reclaimer->admit_table_write(byte_count); });
  rocksdb::Options database_options = make_database_options(options, *env);
  database_options.sst_partitioner_factory = reclaimer->get_compactor();
  rocksdb::DB* database = nullptr;
  const rocksdb::Status status = rocksdb::DB::Open(database_options, directory.string(), &database);
  if (!status.ok()) {
    const std::string cause =
        fmt::format("{}: cannot open the store: {}", directory.string(), status.ToString());
    if (is_corruption(status)) report_corruption(cause);
    throw SetupError(cause);
  }
  const auto close_database = [env](rocksdb::DB* open_database) { delete open_database; };
  std::shared_ptr<rocksdb::DB> owned_database(database, close_database);
  remove_unfinished_tables(directory);
  return std::make_unique<RocksDbStore>(std::move(owned_database), reclaimer);
}

}  // namespace tetherfs::storage

#if __has_feature(thread_sanitizer)
// The packaged library is not instrumented, so ThreadSanitizer cannot see its atomic operations.
// Its pooled decompression contexts are written by libzstd, whose stacks omit the caller.
// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" const char* __tsan_default_suppressions() {
  return "race:librocksdb.so\nrace:libzstd.so\n";
}
#endif
