#pragma once

#include <cstdint>
#include <list>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include "client/data/outage_tracker.h"
#include "client/data/write_buffer.h"
#include "client/locks/lock_leases.h"
#include "client/open_reporter.h"
#include "tetherfs/file.h"

namespace tetherfs::client {

struct CommittedAttributes {
  Attributes attributes;
  std::uint64_t sequence = 0;  // FileTable::get_sequence after their arrival.
};

// What the Files of one client share for one object. It exists while the object is open, has
// buffered writes, or has lost some and still has a name.
struct FileState {
  struct WriteFailure {
    Error error{};
    std::uint64_t sequence = 0;  // `failure_count` after this failure.
    bool is_reported = false;    // A File has returned it.
    // An fsync(2) has returned it, or a write(2) as ENOSPC. Later descriptors then ignore it.
    bool is_acknowledged = false;
    Timestamp write_time;  // Of the last lost write.
    // Another client has rewritten the file. Only the Files that were open still get the error.
    bool is_superseded = false;
  };

  const ObjectId id;
  CommittedAttributes committed;  // The newest that the client has seen.
  WriteBuffer buffer;
  OpenReporter::Guard retention;
  OutageTracker outage_tracker;
  Timestamp read_change_time{};  // In the latest reply to a read, which `committed` may lack.
  // `committed`, without what arrived while a lock of the client may have expired.
  Attributes confirmed_attributes = committed.attributes;
  Attributes base_attributes{};  // `confirmed_attributes` before the buffered writes.
  bool is_writing_back = false;
  const FileState* awaited_input = nullptr;  // Set while its next commit waits in drain_inputs.
  std::uint64_t write_sequence = 0;     // FileTable::get_sequence after the last buffered write.
  LockLeases::Pin lease_pin;            // For the buffered writes.
  std::optional<WriteFailure> failure;  // Cleared when this client truncates the file to zero.
  std::uint64_t failure_count = 0;      // Includes cleared failures.
  bool is_watching_failure = false;
  Timestamp write_time{};         // The estimated server time of the last buffered write.
  std::uint64_t cache_epoch = 0;  // Increases whenever cached extents may be out of date.
  Timestamp write_back_time{};    // Set by FileTable::record_write_back.
  std::list<ExternalCache> external_caches;
  // No byte in them is older than this. It is the epoch if they may hold lost writes.
  Timestamp cache_change_time = committed.attributes.change_time;
  std::size_t eviction_count = 0;  // Of the evictions in progress.
  // Identifies the latest FileTable::record_cache_fill. It is 0 once those bytes are evicted.
  std::uint64_t cache_fill_number = 0;
};

// The files that one client has open or is writing, and their write-back.
class FileTable {
 public:
  using CacheRegistration = std::list<ExternalCache>::iterator;

  FileTable(Session& session, ContentReader& content, OpenReporter& open_reporter)
      : session_(session), content_(content), open_reporter_(open_reporter) {}

  // File locks

  // Call after a lock on `file` is granted and before one is released. Stores the bytes that are
  // modified in external caches or buffered, and drops what is cached. Fails only at the deadline:
  // a write error is kept for flush and rename.
  Task<Result<void>> synchronize(const Call& call, ObjectId file);
  // Call after synchronize if a lock was granted.
  Task<void> refresh_external_cache(ObjectId file) const;
  // Call after a lock is granted, which may guard any file. Evicts the writable external caches of
  // the files that have changed since their last eviction.
  Task<void> revalidate_caches();
  // Moves the modified bytes in the external caches of all files to their buffers.
  Task<void> write_back_caches();
  // Waits until the buffered writes of all files are committed or lost.
  Task<void> drain_buffers() const;
  [[nodiscard]] LockLeases& get_lock_leases() { return lock_leases_; }

  // Attributes

  // Increases whenever attributes of a file arrive or a write is buffered. Change times alone
  // cannot order replies, because a forced recovery lowers them.
  [[nodiscard]] std::uint64_t get_sequence() const { return sequence_; }
  // Call for all attributes that a query returns, with the result of get_sequence at its start.
  // Adds the effect of this client's writes that are buffered or that overtook the query, and drops
  // cached extents if the object has changed.
  void merge_attributes(Attributes& attributes, std::uint64_t start_sequence);
  // Returns whether `file` has been truncated to zero since it had `change_time`. Returns false
  // before Feature::kBufferReports.
  Task<Result<bool>> check_truncated(ObjectId file, Timestamp change_time,
                                     runtime::MonotonicTime deadline = runtime::kNoDeadline);
  // Returns whether a truncation to zero follows the last lost write, or false if that is unknown.
  // `state.failure` must be set.
  Task<bool> check_truncated_after_loss(const FileState& state);

  // Content

  [[nodiscard]] std::shared_ptr<FileState> open(const Attributes& file);
  // Returns null if `file` has no state.
  [[nodiscard]] std::shared_ptr<FileState> find(ObjectId file) const;
  [[nodiscard]] CacheRegistration add_external_cache(FileState& state, ExternalCache cache);
  void remove_external_cache(FileState& state, CacheRegistration registration);
  // Call before bytes enter an external cache. write_back_caches skips empty caches.
  void record_cache_fill(FileState& state);
  // Call when modified bytes of an external cache arrive, before they can be refused. The time of
  // their stores is unknown, so their loss counts against every truncation so far.
  void record_write_back(FileState& state);
  // Returns the files with buffered or lost writes, or with a writable external cache.
  [[nodiscard]] const absl::btree_set<ObjectId>& get_unflushed_files() const { return unflushed_; }

  // Returns how often writes to any file were lost.
  [[nodiscard]] std::uint64_t get_failure_count() const { return failure_count_; }
  // Records that accepted writes to `file` were lost. Does nothing if `file` has no state.
  // `write_time` is that of the last of them, by default the current time.
  void record_failure(ObjectId file, Error error,
                      std::optional<Timestamp> write_time = std::nullopt);

  // Buffers `data` as WriteBuffer::write does. Fails at the deadline, with Error::kLockLost for
  // kExpiredLease, or with the error of an earlier write that is lost meanwhile. If `data` is from
  // an external cache, which does not keep it, a failure counts as a lost write.
  Task<Result<void>> write(const Call& call, std::shared_ptr<FileState> state,
                           std::shared_ptr<Writer> writer, std::uint64_t offset,
                           std::string_view data, std::string_view baseline,
                           std::optional<Timestamp> max_truncation_time);
  // Each waits until earlier writes are committed or lost, and fails only at the deadline.
  Task<Result<void>> drain(const Call& call, ObjectId file) const;
  Task<Result<void>> drain_all(const Call& call);  // Includes the writes in external caches.
  // Buffered bytes get their time at the commit, and an output must not be older than an input.
  // So if they are read, drain_inputs stores them before any later write or creation.
  void record_buffered_read(ObjectId file) { buffered_inputs_.insert(file); }
  Task<void> drain_inputs(runtime::MonotonicTime deadline, FileState* output = nullptr);
  // Stores the writes in external caches and buffers. Fails if any write to `file` was lost, or its
  // locks have expired.
  Task<Result<void>> flush_for_publication(const Call& call, ObjectId file);
  // When a rename or link last failed after waiting for another client's buffered writes.
  [[nodiscard]] runtime::MonotonicTime get_barrier_failure_time() const {
    return barrier_failure_time_;
  }
  void set_barrier_failure_time(runtime::MonotonicTime time) { barrier_failure_time_ = time; }
  // Runs `mutation`, which changes `file` without buffering, after the writes that are buffered.
  Task<Result<Attributes>> mutate(const Call& call, ObjectId file,
                                  Task<Result<Attributes>> mutation);
  // Implements Client::set_attributes, in one mutation with the last buffered writes if possible.
  Task<Result<Attributes>> set_attributes(Call call, ObjectId object, AttributeChanges changes,
                                          Via via);

 private:
  // With kNone, the caches only write back, and nothing is drained.
  enum class EvictedCaches : std::uint8_t { kAll, kWritable, kNone };

  Task<Result<void>> evict_and_drain(const Call& call, ObjectId file, EvictedCaches caches);
  Task<void> revalidate_cache(std::shared_ptr<FileState> state);
  Task<Result<void>> buffer_write(const Call& call, std::shared_ptr<FileState> state,
                                  std::shared_ptr<Writer> writer, std::uint64_t offset,
                                  std::string_view data, std::string_view baseline,
                                  std::optional<Timestamp> max_truncation_time);
  Task<void> wait_for_report(FileState& state, runtime::MonotonicTime deadline);
  void update_attributes(FileState& state, const Attributes& attributes,
                         std::uint64_t start_sequence);
  void record_commit(FileState& state, const Attributes& attributes, std::uint64_t start_sequence);
  void update_unflushed(const FileState& state);
  Task<void> write_back(std::shared_ptr<FileState> state);
  Task<void> watch_failure(std::shared_ptr<FileState> state);

  Session& session_;
  ContentReader& content_;
  OpenReporter& open_reporter_;
  LockLeases& lock_leases_ = session_.get_lock_leases();
  LockFence& fence_ = session_.get_lock_fence();
  BufferBudget budget_{Notifier(session_.get_loop())};
  absl::flat_hash_map<ObjectId, std::weak_ptr<FileState>> states_;
  absl::btree_set<ObjectId> unflushed_;
  // Those with buffered writes, or with a writable external cache that is not empty.
  absl::btree_set<ObjectId> possibly_dirty_files_;
  absl::btree_set<ObjectId> buffered_inputs_;  // Read after their last write, which is buffered.
  // The last file of each partition whose BufferReport has timed out.
  absl::flat_hash_map<GroupId, ObjectId> overdue_reports_;
  // The replies to the latest commits, in two generations. They outlive their FileStates.
  absl::flat_hash_map<ObjectId, CommittedAttributes> new_commits_;
  absl::flat_hash_map<ObjectId, CommittedAttributes> old_commits_;
  runtime::MonotonicTime barrier_failure_time_ = runtime::MonotonicTime::min();
  std::uint64_t sequence_ = 0;
  std::uint64_t failure_count_ = 0;
  std::uint64_t cache_fill_count_ = 0;
  runtime::TaskScope scope_;
};

}  // namespace tetherfs::client
