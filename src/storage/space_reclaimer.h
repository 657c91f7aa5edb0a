#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <thread>
#include <utility>

#include <rocksdb/db.h>

#include "storage/rocksdb_store.h"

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

  // Call before each write to a file of the database. Thread-safe.
  void cancel_compaction_if_full();

 private:
  void poll_database(const std::stop_token& stop_token);
  // Returns whether RocksDB's own compactions are enabled.
  bool update_automatic_compactions();
  // Returns false if the compaction was canceled.
  bool try_compact_database();

  RocksDbOptions options_;
  rocksdb::DB* database_ = nullptr;
  StatusHandler check_status_;
  bool has_automatic_compactions_ = false;
  std::atomic<bool> is_canceled_ = true;  // Also while no compaction runs.
  std::atomic<std::uint64_t> table_bytes_ = 0;
  std::jthread thread_;
};

}  // namespace tetherfs::storage
