#pragma once

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <mutex>

#include "protocol/space.pb.h"
#include "runtime/disk.h"

namespace tetherfs::server {

// Keeps room on a server's disk for the log and the store, so that reads and deletions work when
// the disk is full. Thread-safe.
//
// Chunks may not use the last 1/32 of the bytes (16 MiB to 1 GiB) or of the inodes (128 to 8,192),
// and metadata may not grow in the last half of that. Since another program can still take the
// rest, the server also owns ballast files, which it shrinks or removes when a write of the log or
// the store fails.
class DiskReserve {
 public:
  explicit DiskReserve(std::filesystem::path directory);

  // Measures the disk, and restores the ballast if there is room. Call it periodically.
  void refresh();
  // Returns the last measurement. Does no I/O.
  [[nodiscard]] proto::Space get_space() const;

  // Call after ENOSPC. Frees some ballast, or pauses if none is left, and returns true if the
  // caller should try again.
  [[nodiscard]] bool make_room();
  // Waiting is off at first, so that a server reports a full disk when it starts or stops.
  void set_waiting(bool may_wait) { may_wait_ = may_wait; }

  // Returns a view of `disk`, the data directory. Its own files draw on the reserve, and wait for
  // space rather than fail. Files of its subdirectories get ENOSPC instead of using the reserve.
  // This object and `disk` must outlive the result.
  [[nodiscard]] std::unique_ptr<runtime::Disk> wrap_disk(runtime::Disk& disk);

  // Measures the disk.
  [[nodiscard]] bool has_room_for_chunk(std::uint64_t byte_count) const;

 private:
  std::filesystem::path directory_;
  std::uint64_t volume_id_;
  std::atomic<std::uint64_t> total_bytes_ = 0;
  std::atomic<std::uint64_t> available_bytes_ = 0;
  std::atomic<bool> lacks_inodes_ = false;
  std::atomic<bool> is_full_ = false;
  std::atomic<bool> may_wait_ = false;

  std::mutex ballast_mutex_;
  bool is_ballast_used_up_ = false;
};

}  // namespace tetherfs::server
