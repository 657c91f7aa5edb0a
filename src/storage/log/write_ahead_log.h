#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/units.h"
#include "runtime/disk/disk.h"
#include "runtime/event_loop.h"
#include "runtime/future.h"
#include "storage/log/log_batch.h"
#include "storage/log/log_types.h"

namespace tetherfs::storage {

class SegmentedLog;
struct SegmentVerification;

struct LogOptions {
  // A segment ends with the first frame that reaches this offset.
  std::size_t segment_bytes = 32 * kMebibyte;
  // Entries in segments beyond this total are reported by get_compaction_requests. It also bounds
  // the work of a restart.
  std::size_t budget_bytes = 256 * kMebibyte;
  // is_backlogged holds while this many bytes wait for a sync.
  std::size_t backlog_bytes = 64 * kMebibyte;
  // Returns the bytes that are free above the disk's reserve, without blocking. The budget is at
  // most a quarter of them. With none, get_compaction_requests reports every entry.
  std::function<std::uint64_t()> get_available_bytes = [] { return UINT64_MAX; };
};

// The Raft logs and hard states of all groups of a server, with group commit. Every method is
// thread-safe. A failed read, write or sync stops the process.
//
// PlantedBug::kAcknowledgeBeforeSync is implemented here.
class WriteAheadLog {
 public:
  // Recovers the files named "wal-*" on the calling thread, and makes what it found durable. Calls
  // report_corruption, naming the file and offset, for an unknown format or for corruption to
  // synced data.
  //
  // All later I/O runs on `executor`, which should run nothing else, except that reads use
  // `read_executor` if it is not null. `random_seed` must be fresh for each start
  // (EventLoop::generate_random). `on_position_durable`, if set, runs with the recovered position,
  // and then with each new durable position before any batch up to it is reported durable.
  WriteAheadLog(runtime::Disk& disk, runtime::Executor& executor, const LogOptions& options,
                std::uint64_t random_seed, runtime::Executor* read_executor = nullptr,
                std::function<void(std::uint64_t)> on_position_durable = {});
  ~WriteAheadLog();

  // Returns, in ascending order, the recovered groups that have not been taken.
  [[nodiscard]] std::vector<GroupId> list_recovered_groups() const;

  // `group` is one of list_recovered_groups.
  [[nodiscard]] HardState get_recovered_hard_state(GroupId group) const;

  // Moves out what recovery found for `group`: the log of a new group if it found nothing.
  //
  // The store and the log become durable independently. If the store's applied position is not in
  // this log, the caller must write reset_log(applied position) before it appends.
  [[nodiscard]] RecoveredLog take_recovered_log(GroupId group);

  // Copies the records of `batch`, and posts `on_durable` to `loop` once they and all earlier
  // batches are durable. Callbacks are posted in the order of the calls. `batch` may be empty.
  void write_batch(const LogBatch& batch, runtime::EventLoop& loop, runtime::Callback on_durable);

  // Announces that batches arrive at the multiples of `interval` on the wall clock, or at any time
  // if it is 0. Syncs then wait for those of all shards.
  void set_commit_interval(runtime::Duration interval) { commit_interval_ = interval; }
  // As in runtime::Executor.
  void poll_until(runtime::MonotonicTime end_time) { executor_.poll_until(end_time); }

  // Covers every batch that was reported durable. It never decreases, even across a crash.
  [[nodiscard]] std::uint64_t get_durable_position() const { return durable_position_; }
  [[nodiscard]] std::uint64_t get_sync_count() const { return sync_count_; }

  // Callers must stop accepting proposals and entries while this holds.
  [[nodiscard]] bool is_backlogged() const;

  // Reads consecutive entries from `first_index` up to at most `last_index`. Stops early after
  // about `max_bytes`, but returns at least one entry unless the log does not hold `first_index`.
  // Call on `loop`.
  //
  // Sees every batch that was reported durable before the call, and possibly later ones, so a
  // caller whose log may have been overwritten meanwhile must discard the result.
  runtime::Future<std::vector<LogEntry>> read_entries(runtime::EventLoop& loop, GroupId group,
                                                      LogIndex first_index, LogIndex last_index,
                                                      std::size_t max_bytes);

  // Cheap enough to poll on every tick. For each of its own groups, a shard calls
  // GroupStore::request_sync(index), then compact_log once the durable position has advanced.
  // Segments are freed only by compaction, and a group without entries holds none.
  [[nodiscard]] std::vector<CompactionRequest> get_compaction_requests() const;
  // True while the log is intact and small enough that these requests may be postponed.
  [[nodiscard]] bool can_retain_entries() const { return can_retain_entries_; }
  // True if the log was using the disk's reserve at its last commit.
  [[nodiscard]] bool is_disk_full() const { return is_disk_full_; }
  // For a group that cannot compact beyond `base_index`. Once it is compacted that far, and while
  // its entries keep the log above its budget, copies them to the newest segment. May do nothing,
  // so repeat the call with each compaction request.
  void request_relocation(GroupId group, LogIndex base_index);

  // Verifies all segments in the background, unless a request was accepted less than `min_interval`
  // before `now`. The entries of a corrupt segment get compaction requests, and it is then deleted.
  // A restart would instead discard the whole log, and the applied state in memory.
  // Returns whether it accepted the request.
  bool request_verification(runtime::MonotonicTime now, runtime::Duration min_interval);
  // Call these two in this order, or a verification may end between them.
  [[nodiscard]] bool is_verifying() const { return verification_request_count_ > 0; }
  [[nodiscard]] bool has_corrupt_segment() const { return has_corrupt_segment_; }

 private:
  struct Waiter {
    runtime::EventLoop* loop;
    runtime::Callback on_durable;
  };

  // The batches of one group commit.
  struct Commit {
    std::string records;
    std::vector<Waiter> waiters;
    std::map<GroupId, LogIndex> relocations;  // The arguments of request_relocation.
  };

  struct ReadRequest {
    GroupId group;
    LogIndex first_index;
    LogIndex last_index;
    std::size_t max_bytes;
    absl::AnyInvocable<void(std::vector<LogEntry>)> on_read;
  };

  void write_commit();
  void sync_commit();
  void notify_waiters();
  void continue_committing();
  void start_next_read();
  void publish_state();
  // A pass serves `request_count` requests, and visits the segments in descending order.
  void verify_segments_below(std::uint64_t end_number, std::size_t request_count);
  void continue_verification(SegmentVerification verification, std::size_t request_count);

  runtime::Executor& executor_;
  runtime::Executor& read_executor_;
  const std::size_t backlog_bytes_;
  const std::function<void(std::uint64_t)> on_position_durable_;
  std::atomic<std::size_t> unsynced_bytes_ = 0;
  std::atomic<std::uint64_t> durable_position_ = 0;
  std::atomic<std::uint64_t> sync_count_ = 0;
  std::atomic<runtime::Duration> commit_interval_{};
  std::atomic<bool> can_retain_entries_ = true;
  std::atomic<bool> is_disk_full_ = false;
  std::atomic<bool> has_corrupt_segment_ = false;
  std::atomic<std::size_t> verification_request_count_ = 0;  // Those not yet served.

  mutable std::mutex mutex_;  // Guards the next five members.
  runtime::MonotonicTime last_verification_time_ = runtime::MonotonicTime::min();
  std::map<GroupId, RecoveredLog> recovered_logs_;
  std::vector<CompactionRequest> compaction_requests_;
  Commit next_commit_;
  bool is_committing_ = false;

  // Used only on `executor_`.
  std::unique_ptr<SegmentedLog> log_;
  Commit current_commit_;
  int empty_commit_count_ = 0;  // Consecutive ones.
  // The first is active. Raft starts at most one per group and member.
  std::deque<ReadRequest> reads_;
};

}  // namespace tetherfs::storage
