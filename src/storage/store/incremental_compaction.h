#pragma once

#include <cstdint>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include <absl/functional/function_ref.h>
#include <rocksdb/db.h>
#include <rocksdb/sst_partitioner.h>

namespace tetherfs::storage {

// Merges all tables of a database into its last level in steps, each of which rewrites about one
// table. RocksDB frees the input of a compaction only at its end, so a single compaction can need
// as much free space as the database has. Must be the database's sst_partitioner_factory.
class IncrementalCompactor final : public rocksdb::SstPartitionerFactory {
 public:
  // Runs steps while the input of one has at most `measure_free_bytes()` bytes. Returns
  // Status::Incomplete if a table remains above the last level.
  [[nodiscard]] rocksdb::Status compact_database(
      rocksdb::DB& database, absl::FunctionRef<std::uint64_t()> measure_free_bytes);

  const char* Name() const override { return "IncrementalCompactor"; }
  std::unique_ptr<rocksdb::SstPartitioner> CreatePartitioner(
      const rocksdb::SstPartitioner::Context& context) const override;

 private:
  void set_split_keys(std::vector<std::string> keys);

  mutable std::mutex mutex_;
  std::vector<std::string> split_keys_;  // Ascending. Each starts a new output table.
};

}  // namespace tetherfs::storage
