#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <utility>

#include <absl/functional/function_ref.h>

#include "base/ids.h"
#include "chunk/options.h"
#include "protocol/disk.pb.h"
#include "runtime/disk/disk.h"
#include "runtime/rate_limiter.h"
#include "runtime/threads/monitored_executor.h"
#include "tetherfs/result.h"

namespace tetherfs::chunk {

using DiskId = std::uint64_t;
// The *built-in disk*: the chunk directory within the data directory. It shares the fate of the
// log, so an I/O error stops the server and a stall moves its leaderships.
inline constexpr DiskId kBuiltinDisk = 0;

// The period of DataDisk::tick.
inline constexpr runtime::Duration kDiskTickInterval = std::chrono::milliseconds(250);

// What a server uses of one disk. The functions block, and throw std::system_error.
struct DiskRuntime {
  DiskId id = kBuiltinDisk;
  std::string path;  // For messages.
  // Has the directories of the groups. Released when the disk is detached and its operations end.
  std::shared_ptr<runtime::Disk> directory;
  Executors executors;  // Must outlive the server.
  // Without `total_bytes`, the space is unlimited. `repair_bytes` is left to DataDisk.
  std::function<proto::Space()> measure_space = [] { return proto::Space(); };
  // Throws unless the disk can still write and sync. A lack of space is no failure.
  std::function<void()> probe_disk = [] {};
  proto::Space initial_space;
  bool is_empty = false;  // It has no chunk files.
};

// Which space a write may use. The last 5% of a data disk are for kRepair.
enum class WriteKind : std::uint8_t { kNewChunk, kConversion, kRepair };

// A group has one directory on a disk for each kind.
enum class FileKind : std::uint8_t { kChunk, kFragment };

[[nodiscard]] std::string get_directory_name(GroupId group, FileKind kind);

// One attachment of a disk to a running server. A disk that returns gets a new object. Thread-safe,
// except for `tick`.
class DataDisk : public std::enable_shared_from_this<DataDisk> {
 public:
  enum class Role : std::uint8_t { kReadOnly, kWritable, kRemoving };
  enum class Queue : std::uint8_t { kRead, kWrite, kBackground };
  enum class DirectoryMode : std::uint8_t { kOpen, kCreate };
  // Called on a thread of the disk, with the cause. It must detach the disk.
  using FailureHandler = std::function<void(DataDisk&, const std::string&)>;

  DataDisk(DiskRuntime runtime, const ServiceOptions& options, FailureHandler on_failure);

  [[nodiscard]] DiskId get_id() const { return id_; }
  [[nodiscard]] bool is_builtin() const { return id_ == kBuiltinDisk; }
  [[nodiscard]] const std::string& get_path() const { return path_; }
  // In rendezvous hashing.
  [[nodiscard]] double get_weight() const { return weight_; }

  [[nodiscard]] Role get_role() const { return role_; }
  void set_role(Role role) { role_ = role; }
  // Operations that have not started then have no effect.
  void detach();
  [[nodiscard]] bool is_detached() const { return is_detached_; }
  [[nodiscard]] bool is_writable() const { return role_ == Role::kWritable && !is_detached_; }
  [[nodiscard]] bool is_stalled() const { return blocked_duration_.load() >= stall_delay_; }
  [[nodiscard]] runtime::Duration get_blocked_duration() const { return blocked_duration_; }
  // True if no operation is queued or running.
  [[nodiscard]] bool is_idle() const;

  // Returns the last measurement, with the reserve for repairs moved to `repair_bytes`.
  [[nodiscard]] proto::Space get_space() const;
  void record_space(proto::Space space);
  // According to the last measurement.
  [[nodiscard]] bool has_space(std::size_t byte_count, WriteKind kind) const;

  // Counts bytes as waiting to be written until the result is released.
  [[nodiscard]] std::shared_ptr<void> reserve_queue(std::size_t byte_count);
  [[nodiscard]] bool has_long_queue() const { return queued_bytes_ >= max_queue_bytes_; }
  [[nodiscard]] bool has_queued_writes() const { return queued_bytes_ > 0; }

  // Both return how long the caller must wait to stay within DiskRates.
  [[nodiscard]] runtime::Duration reserve_repair_bandwidth(runtime::MonotonicTime now,
                                                           std::size_t byte_count);
  [[nodiscard]] runtime::Duration reserve_scrub_bandwidth(runtime::MonotonicTime now,
                                                          std::size_t byte_count);
  // Both return the same without reserving anything.
  [[nodiscard]] runtime::Duration get_repair_delay(runtime::MonotonicTime now) {
    return repair_limiter_.reserve_bandwidth(now, 0);
  }
  [[nodiscard]] runtime::Duration get_scrub_delay(runtime::MonotonicTime now) {
    return scrub_limiter_.reserve_bandwidth(now, 0);
  }

  // Posts `callback` to the least busy thread of `queue`.
  void post_callback(Queue queue, runtime::Callback callback);

  // The next two block, and belong in such a callback.

  // Calls `operation` with the directory of `group`. Gives Error::kNotFound if that is absent, if
  // the disk is detached, or if `operation` throws, which fails the disk. A failed sync is thus
  // never retried.
  Result<void> access_directory(GroupId group, FileKind kind, DirectoryMode mode,
                                absl::FunctionRef<void(runtime::Disk&)> operation);
  // For the `operation` of access_directory. Calls `write` if the disk takes `byte_count` bytes of
  // `kind`, and otherwise gives Error::kNoSpace, or Error::kUnavailable if it is not writable.
  Result<void> run_write(std::size_t byte_count, WriteKind kind,
                         absl::FunctionRef<Result<void>()> write);

  // Detects stalls, and starts the periodic measurement and probe. Call it on one thread, once per
  // kDiskTickInterval. Counting calls makes a pause of the process no stall.
  void tick();

 private:
  struct Thread {
    explicit Thread(runtime::Executor& target) : executor(target) {}
    [[nodiscard]] std::uint64_t get_pending_count() const;

    runtime::MonitoredExecutor executor;
    std::uint64_t finished_count = 0;  // At the last tick.
    runtime::Duration blocked_duration{};
  };

  // Everything that keeps the file system of the disk busy.
  struct Volume {
    std::shared_ptr<runtime::Disk> directory;
    std::function<proto::Space()> measure_space;
    std::function<void()> probe_disk;
    std::mutex mutex;  // Held while a directory is created, until that is durable.
    std::map<std::pair<GroupId, FileKind>, std::unique_ptr<runtime::Disk>> group_directories;
  };

  [[nodiscard]] std::shared_ptr<Volume> get_volume() const;
  Result<void> access_volume(absl::FunctionRef<Result<void>(Volume&)> operation);
  static Result<runtime::Disk*> open_group_directory(Volume& volume, GroupId group, FileKind kind,
                                                     DirectoryMode mode);
  void start_measurement(bool includes_probe);

  const DiskId id_;
  const std::string path_;
  const double weight_;
  const std::size_t max_queue_bytes_;
  const runtime::Duration stall_delay_;
  const DiskRates rates_;
  const FailureHandler on_failure_;
  runtime::RateLimiter repair_limiter_{rates_.repair_bytes_per_second};
  runtime::RateLimiter scrub_limiter_{rates_.scrub_bytes_per_second};
  std::deque<Thread> writers_;
  std::deque<Thread> readers_;
  std::deque<Thread> background_threads_;
  std::uint64_t tick_count_ = 0;

  std::atomic<Role> role_ = Role::kReadOnly;
  std::atomic<bool> is_detached_ = false;
  std::atomic<bool> is_measuring_ = false;
  std::atomic<runtime::Duration> blocked_duration_{};
  std::atomic<std::size_t> queued_bytes_ = 0;
  std::atomic<std::size_t> writing_bytes_ = 0;  // A measurement may not include them yet.

  mutable std::mutex mutex_;  // Guards the rest. Never held during I/O.
  std::shared_ptr<Volume> volume_;
  proto::Space space_;
};

}  // namespace tetherfs::chunk
