#include "storage/store/rocksdb_table_builder.h"

#include <string>
#include <system_error>
#include <utility>

#include <fmt/format.h>
#include <rocksdb/sst_file_writer.h>

namespace tetherfs::storage {
namespace {

// RocksDB ignores such files.
constexpr std::string_view kExtension = ".incoming";

class RocksDbTableBuilder final : public TableBuilder {
 public:
  RocksDbTableBuilder(std::shared_ptr<rocksdb::DB> database, std::uint64_t table_number,
                      std::function<void(const rocksdb::Status&)> check_status)
      : database_(std::move(database)),
        path_(fmt::format("{}/{}{}", database_->GetName(), table_number, kExtension)),
        check_status_(std::move(check_status)),
        writer_({}, database_->GetOptions(), database_->DefaultColumnFamily(),
                /*invalidate_page_cache=*/false) {
    check_status_(writer_.Open(path_));
  }
  RocksDbTableBuilder(const RocksDbTableBuilder&) = delete;
  RocksDbTableBuilder& operator=(const RocksDbTableBuilder&) = delete;
  ~RocksDbTableBuilder() override {
    std::error_code ignored_error;
    std::filesystem::remove(path_, ignored_error);
  }

  void add_value(std::string_view key, std::string_view value) override {
    check_status_(writer_.Put(key, value));
  }

  void finish() override { check_status_(writer_.Finish()); }

  void ingest() override {
    rocksdb::IngestExternalFileOptions options;
    options.move_files = true;
    options.write_global_seqno = false;  // The manifest has it, so the synced file stays unchanged.
    check_status_(database_->IngestExternalFile({path_}, options));
  }

 private:
  std::shared_ptr<rocksdb::DB> database_;
  std::string path_;
  std::function<void(const rocksdb::Status&)> check_status_;
  rocksdb::SstFileWriter writer_;
};

}  // namespace

std::unique_ptr<TableBuilder> create_rocksdb_table(
    std::shared_ptr<rocksdb::DB> database, std::uint64_t table_number,
    std::function<void(const rocksdb::Status&)> check_status) {
  return std::make_unique<RocksDbTableBuilder>(std::move(database), table_number,
                                               std::move(check_status));
}

// A crash during an ingestion can leave a second link to a live table, which must not be reused.
void remove_unfinished_tables(const std::filesystem::path& directory) {
  for (const std::filesystem::path& path : std::filesystem::directory_iterator(directory)) {
    if (path.extension() == kExtension) std::filesystem::remove(path);
  }
}

}  // namespace tetherfs::storage
