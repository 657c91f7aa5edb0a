#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <mutex>

#include "protocol/space.pb.h"
#include "runtime/disk/disk.h"
#include "storage/log/write_ahead_log.h"
#include "storage/store/rocksdb_store.h"

namespace tetherfs::server {

// Returns the proto::Space::volume_id of the file system of `directory`.
[[nodiscard]] std::uint64_t compute_volume_id(const std::filesystem::path& directory);

// Keeps space on a server's disk for the log and the store, so that reads and deletions work when
// the disk is full. Thread-safe.
//
// Chunks may not use the last 1/32 of the bytes (16 MiB to 1 GiB) or of the inodes (128 to 8,192),
// and metadata may not grow in the last half of that. As many bytes as the store has, up to 1 GiB,
// are kept for its compactions and do not count as free. Since another program can take any free
// space, ballast files hold those bytes and some more. The server shrinks or removes them when a
// write of the log or the store fails.
class DiskReserve {
 public:
  explicit DiskReserve(std::filesystem::path directory);

  // Measures the disk, and restores the ballast if there is space. Call it periodically.
  void refresh();
  // Returns to the ballast what it has released in the last seconds, as far as that is free, so
  // that another program cannot take it. refresh does so too.
  void reallocate_released_bytes();
  // Returns the last measurement. Does no I/O.
  [[nodiscard]] proto::Space get_space() const;
  // The same, from a new measurement.
  [[nodiscard]] proto::Space measure_space() const;
  // Returns the bytes that the store could write without waiting at the last measurement.
  [[nodiscard]] std::uint64_t get_store_free_bytes() const { return store_free_bytes_; }

  // Makes the log and the store follow this object, which must outlive them.
  void configure_storage(storage::LogOptions& log, storage::RocksDbOptions& store);

  // Determines what a write does if the ballast is used up: it waits in Phase::kServing, and
  // otherwise ends the process, which for the data is a crash. RocksDB would abort after an error.
  enum class Phase : std::uint8_t { kStarting, kServing, kStopping };
  void set_phase(Phase phase) { phase_ = phase; }

  // Returns a view of `disk`, the data directory. Its own files draw on the reserve, and wait for
  // space rather than fail. Files of its subdirectories get ENOSPC instead of using the reserve.
  // This object and `disk` must outlive the result.
  [[nodiscard]] std::unique_ptr<runtime::Disk> wrap_disk(runtime::Disk& disk);

  // Measures the disk.
  [[nodiscard]] bool has_space_for_chunk(std::uint64_t byte_count) const;

 private:
  // Call after ENOSPC, and then try again. Frees some ballast, or pauses if none is left.
  void release_reserved_space();
  // Leaves the second half of the ballast to the log, which alone suffices to delete chunks.
  void release_reserved_space_for_store();
  [[nodiscard]] std::uint64_t measure_space_for_store() const;
  void throttle_write(std::uint64_t byte_count);

  std::filesystem::path directory_;
  std::uint64_t volume_id_;
  std::atomic<std::uint64_t> total_bytes_ = 0;
  std::atomic<std::uint64_t> available_bytes_ = 0;
  std::atomic<std::uint64_t> used_bytes_ = 0;
  std::atomic<std::uint64_t> quarantined_bytes_ = 0;
  std::atomic<std::uint64_t> store_free_bytes_ = UINT64_MAX;
  std::atomic<bool> lacks_inodes_ = false;
  std::atomic<bool> is_full_ = false;
  // The log and the store free space promptly. Begins when there is no space for a chunk.
  std::atomic<bool> is_reclaiming_ = false;
  std::atomic<std::uint64_t> compaction_bytes_ = 0;
  std::atomic<std::uint64_t> remaining_bytes_ = 0;  // Free bytes and ballast.
  // When the bytes so far would have been written at the permitted rate.
  std::atomic<std::chrono::steady_clock::time_point> throttle_time_;
  std::atomic<Phase> phase_ = Phase::kStarting;

  std::mutex ballast_mutex_;
  bool is_ballast_exhausted_ = false;
  std::uint64_t released_bytes_ = 0;  // Recently released, and not reallocated.
  std::chrono::steady_clock::time_point release_time_;
};

}  // namespace tetherfs::server
