#include "storage/store/incremental_compaction.h"

#include <algorithm>
#include <optional>
#include <set>
#include <utility>

#include <rocksdb/metadata.h>

#include "base/ids.h"

namespace tetherfs::storage {
namespace {

using Tables = std::vector<rocksdb::SstFileMetaData>;

class KeyPartitioner final : public rocksdb::SstPartitioner {
 public:
  explicit KeyPartitioner(std::vector<std::string> split_keys)
      : split_keys_(std::move(split_keys)) {}

  [[nodiscard]] const char* Name() const override { return "KeyPartitioner"; }

  rocksdb::PartitionerResult ShouldPartition(const rocksdb::PartitionerRequest& request) override {
    return CanDoTrivialMove(*request.prev_user_key, *request.current_user_key)
               ? rocksdb::kNotRequired
               : rocksdb::kRequired;
  }

  bool CanDoTrivialMove(const rocksdb::Slice& first_key, const rocksdb::Slice& last_key) override {
    const auto split_key = std::ranges::upper_bound(split_keys_, first_key.ToStringView());
    return split_key == split_keys_.end() || last_key.ToStringView() < *split_key;
  }

 private:
  std::vector<std::string> split_keys_;
};

struct CompactionStep {
  std::vector<std::string> input_names;
  int output_level = 0;
};

std::uint64_t count_overlapping_bytes(const rocksdb::SstFileMetaData& table, const Tables& others) {
  std::uint64_t byte_count = 0;
  for (const rocksdb::SstFileMetaData& other : others) {
    if (other.smallestkey <= table.largestkey && table.smallestkey <= other.largestkey)
      byte_count += other.size;
  }
  return byte_count;
}

// Tables of level 0 overlap, and the oldest, which are listed last, must leave it first.
std::optional<CompactionStep> plan_level_zero_step(const Tables& tables, int output_level,
                                                   std::uint64_t free_bytes) {
  CompactionStep step{.output_level = output_level};
  for (auto table = tables.rbegin(); table != tables.rend() && table->size <= free_bytes; ++table) {
    step.input_names.push_back(table->name);
    free_bytes -= table->size;
  }
  if (step.input_names.empty()) return std::nullopt;
  return step;
}

// `level` is the deepest with tables, above the last. A table whose merge does not fit is split. A
// range deletion may be indivisible, so `split_ranges` holds the key ranges that were tried.
std::optional<CompactionStep> plan_step(
    const std::vector<rocksdb::LevelMetaData>& levels, int level, std::uint64_t free_bytes,
    std::set<std::pair<std::string, std::string>>& split_ranges) {
  const rocksdb::LevelMetaData& last = levels.back();
  if (level == 0) return plan_level_zero_step(levels[0].files, last.level - 1, free_bytes);
  for (const rocksdb::SstFileMetaData& table : levels[level].files) {
    if (table.size + count_overlapping_bytes(table, last.files) <= free_bytes)
      return CompactionStep{{table.name}, last.level};
    if (table.size <= free_bytes &&
        split_ranges.emplace(table.smallestkey, table.largestkey).second)
      return CompactionStep{{table.name}, last.level - 1};
  }
  return std::nullopt;
}

}  // namespace

rocksdb::Status IncrementalCompactor::compact_database(
    rocksdb::DB& database, absl::FunctionRef<std::uint64_t()> measure_free_bytes) {
  rocksdb::CompactionOptions options;
  options.compression = rocksdb::kDisableCompressionOption;  // Selects that of the database.
  options.output_file_size_limit = database.GetOptions().target_file_size_base;
  std::set<std::pair<std::string, std::string>> split_ranges;
  // Tables that are flushed meanwhile could prolong the loop without bound.
  const auto is_old = [last_sequence = database.GetLatestSequenceNumber()](const auto& table) {
    return table.smallest_seqno <= last_sequence;
  };
  while (true) {
    rocksdb::ColumnFamilyMetaData metadata;
    database.GetColumnFamilyMetaData(&metadata);
    const rocksdb::LevelMetaData& last = metadata.levels.back();
    int level = last.level - 1;
    while (level > 0 && metadata.levels[level].files.empty()) --level;
    if (level == 0 && std::ranges::none_of(metadata.levels[0].files, is_old))
      return rocksdb::Status::OK();
    const auto step = plan_step(metadata.levels, level, measure_free_bytes(), split_ranges);
    if (!step) return rocksdb::Status::Incomplete();

    std::vector<std::string> split_keys;
    if (step->output_level != last.level) {
      for (const rocksdb::SstFileMetaData& table : last.files)
        split_keys.push_back(table.smallestkey);
    }
    set_split_keys(std::move(split_keys));
    rocksdb::Status status = database.CompactFiles(options, step->input_names, step->output_level);
    set_split_keys({});
    // Another compaction is using an input, or has removed it.
    if (status.IsAborted() || status.IsInvalidArgument()) return rocksdb::Status::Incomplete();
    if (!status.ok()) return status;
  }
}

void IncrementalCompactor::set_split_keys(std::vector<std::string> keys) {
  const std::scoped_lock lock(mutex_);
  split_keys_ = std::move(keys);
}

std::unique_ptr<rocksdb::SstPartitioner> IncrementalCompactor::CreatePartitioner(
    const rocksdb::SstPartitioner::Context& /*context*/) const {
  const std::scoped_lock lock(mutex_);
  if (split_keys_.empty()) return nullptr;
  return std::make_unique<KeyPartitioner>(split_keys_);
}

}  // namespace tetherfs::storage
