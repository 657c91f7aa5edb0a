#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <thread>
#include <utility>

#include <rocksdb/db.h>

#include "storage/store/incremental_compaction.h"
#include "storage/store/rocksdb_store.h"

namespace tetherfs::storage {

// Runs the compactions of a database whose disk is nearly full. RocksDB by itself frees deleted
// values only after enough further writes, which a full disk refuses. It also cannot cancel one of
// its own compactions, which would then hold the last free space while it waits for more.
class SpaceReclaimer {
 public:
  using StatusHandler = std::function<void(const rocksdb::Status&)>;

  explicit SpaceReclaimer(RocksDbOptions options) : options_(std::move(options)) {}

  // Starts a thread that uses `database` until stop_thread.
  void start_thread(rocksdb::DB& database, StatusHandler check_status);
  void stop_thread();

  // Must be the sst_partitioner_factory of the database.
  [[nodiscard]] std::shared_ptr<IncrementalCompactor> get_compactor() const { return compactor_; }

  // Call before each write of `byte_count` bytes to a table. Returns false if that write must fail,
  // to cancel its compaction. Thread-safe.
  [[nodiscard]] bool admit_table_write(std::uint64_t byte_count);

 private:
  void cancel_compaction_if_full();
  rocksdb::Status compact_incrementally();
  void remove_unused_tables();
  void poll_database(const std::stop_token& stop_token);
  // Returns whether RocksDB's own compactions are enabled.
  bool update_automatic_compactions();
  // Returns false if the compaction was canceled.
  bool try_compact_database();

  RocksDbOptions options_;
  std::shared_ptr<IncrementalCompactor> compactor_ = std::make_shared<IncrementalCompactor>();
  // Set during compact_incrementally, whose compactions write on the calling thread.
  std::atomic<std::thread::id> incremental_thread_id_;
  rocksdb::DB* database_ = nullptr;
  StatusHandler check_status_;
  bool has_automatic_compactions_ = false;
  std::atomic<bool> is_canceled_ = true;  // Also while no compaction runs.
  std::atomic<std::uint64_t> table_bytes_ = 0;
  std::jthread thread_;
};

}  // namespace tetherfs::storage
