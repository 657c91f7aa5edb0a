#include "storage/store/space_reclaimer.h"

#include <algorithm>
#include <chrono>
#include <condition_variable>
#include <mutex>

#include "base/units.h"
#include "runtime/threads/thread_main.h"

namespace tetherfs::storage {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::chrono::milliseconds kPollInterval(100);
// The delay after a compaction is the sum of the minimum and this multiple of its duration.
constexpr std::chrono::seconds kMinCompactionDelay(1);
constexpr int kCompactionDelayFactor = 3;

// Replicas compact at about the same time, and their servers may share a disk.
constexpr std::uint64_t kAssumedStoreCount = 3;
// A canceled compaction still writes about 2 MiB in each store.
constexpr std::uint64_t kMinFreeBytes = 8 * kMebibyte;

}  // namespace

void SpaceReclaimer::start_thread(rocksdb::DB& database, StatusHandler check_status) {
  database_ = &database;
  check_status_ = std::move(check_status);
  update_automatic_compactions();
  thread_ = std::jthread([this](const std::stop_token& stop_token) {
    runtime::set_thread_name("store-space");
    runtime::run_or_exit([&] { poll_database(stop_token); });
  });
}

void SpaceReclaimer::stop_thread() {
  thread_.request_stop();
  database_->DisableManualCompaction();
  thread_.join();
}

// CompactFiles has no cancellation flag, and must not wait for space while it holds some.
bool SpaceReclaimer::admit_table_write(std::uint64_t byte_count) {
  cancel_compaction_if_full();
  return incremental_thread_id_.load() != std::this_thread::get_id() ||
         options_.measure_free_bytes() >= kAssumedStoreCount * byte_count;
}

void SpaceReclaimer::cancel_compaction_if_full() {
  if (!is_canceled_ && options_.measure_free_bytes() < std::min(table_bytes_.load(), kMinFreeBytes))
    is_canceled_ = true;
}

void SpaceReclaimer::poll_database(const std::stop_token& stop_token) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any stop_signal;
  rocksdb::SequenceNumber compacted_sequence = 0;
  Clock::time_point next_compaction_time;
  while (!stop_signal.wait_for(lock, stop_token, kPollInterval,
                               [&] { return stop_token.stop_requested(); })) {
    const bool needs_compaction = !update_automatic_compactions() || options_.is_disk_full();
    const Clock::time_point start_time = Clock::now();
    const rocksdb::SequenceNumber sequence = database_->GetLatestSequenceNumber();
    if (!needs_compaction || start_time < next_compaction_time || sequence == compacted_sequence)
      continue;
    if (try_compact_database()) compacted_sequence = sequence;
    const Clock::time_point end_time = Clock::now();
    next_compaction_time =
        end_time + kMinCompactionDelay + kCompactionDelayFactor * (end_time - start_time);
  }
}

bool SpaceReclaimer::update_automatic_compactions() {
  std::uint64_t table_bytes = 0;
  database_->GetIntProperty(rocksdb::DB::Properties::kLiveSstFilesSize, &table_bytes);
  table_bytes_ = table_bytes;
  std::uint64_t memtable_bytes = 0;
  database_->GetIntProperty(rocksdb::DB::Properties::kCurSizeAllMemTables, &memtable_bytes);
  // A memtable needs space for its flush, and again for its compaction.
  options_.reserve_bytes(std::min(table_bytes + 2 * memtable_bytes, kMaxCompactionBytes));
  const bool has_space = options_.measure_free_bytes() >=
                         std::min(kAssumedStoreCount * table_bytes, kMaxCompactionBytes);
  if (std::exchange(has_automatic_compactions_, has_space) != has_space) {
    check_status_(
        database_->SetOptions({{"disable_auto_compactions", has_space ? "false" : "true"}}));
  }
  return has_space;
}

// Of the last level, this rewrites only the files that newer keys overlap.
bool SpaceReclaimer::try_compact_database() {
  is_canceled_ = false;
  cancel_compaction_if_full();
  rocksdb::CompactRangeOptions compaction;
  compaction.exclusive_manual_compaction = false;
  compaction.canceled = &is_canceled_;
  rocksdb::Status status = database_->CompactRange(compaction, nullptr, nullptr);
  is_canceled_ = true;
  if (status.IsIncomplete()) {
    remove_unused_tables();
    status = compact_incrementally();
  }
  if (!status.IsIncomplete()) check_status_(status);
  return status.ok();
}

rocksdb::Status SpaceReclaimer::compact_incrementally() {
  incremental_thread_id_ = std::this_thread::get_id();
  rocksdb::Status status = compactor_->compact_database(*database_, options_.measure_free_bytes);
  incremental_thread_id_ = std::thread::id();
  if (status.IsIncomplete()) remove_unused_tables();
  return status;
}

// RocksDB would keep the output of a canceled compaction for hours.
void SpaceReclaimer::remove_unused_tables() {
  check_status_(database_->DisableFileDeletions());
  check_status_(database_->EnableFileDeletions(/*force=*/false));
}

}  // namespace tetherfs::storage
