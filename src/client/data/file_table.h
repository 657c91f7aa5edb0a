#pragma once

#include <cstdint>
#include <list>
#include <memory>
#include <optional>
#include <string_view>

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include "client/data/write_buffer.h"
#include "client/locks/lock_leases.h"
#include "client/open_reporter.h"
#include "tetherfs/file.h"

namespace tetherfs::client {

// What the Files of one client share for one object. It exists while the object is open, has
// buffered writes, or has lost some and still has a name.
struct FileState {
  struct WriteFailure {
    Error error{};
    std::uint64_t sequence = 0;  // Increases with each failure.
    bool is_reported = false;    // A File has returned it.
  };

  Attributes attributes;  // The newest committed ones that the client has seen.
  WriteBuffer buffer;
  OpenReporter::Guard retention;
  bool is_writing_back = false;
  LockLeases::Pin lease_pin;            // For the buffered writes.
  std::optional<WriteFailure> failure;  // Cleared when this client truncates the file to zero.
  bool is_watching_failure = false;
  std::uint64_t cache_epoch = 0;  // Increases whenever cached extents may be out of date.
  std::list<ExternalCache> external_caches;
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
  [[nodiscard]] LockLeases& get_lock_leases() { return lock_leases_; }

  // Attributes

  // Call for all attributes that a query returns. Adds the effect of this client's writes that are
  // buffered or that overtook the query, and drops cached extents if the object has changed.
  void merge_attributes(Attributes& attributes);

  // Content

  [[nodiscard]] std::shared_ptr<FileState> open(const Attributes& file);
  // Returns null if `file` has no state.
  [[nodiscard]] std::shared_ptr<FileState> find(ObjectId file) const;
  [[nodiscard]] CacheRegistration add_external_cache(FileState& state, ExternalCache cache);
  void remove_external_cache(FileState& state, CacheRegistration registration);
  // Returns the files with buffered or lost writes, or with a writable external cache.
  [[nodiscard]] const absl::btree_set<ObjectId>& get_unflushed_files() const { return unflushed_; }

  // Buffers `data` as WriteBuffer::write does. Fails only at the deadline, or with Error::kLockLost
  // for kExpiredLease.
  Task<Result<void>> write(const Call& call, std::shared_ptr<FileState> state, std::uint64_t offset,
                           std::string_view data, std::string_view baseline);
  // Each waits until earlier writes are committed or lost, and fails only at the deadline.
  Task<Result<void>> drain(const Call& call, ObjectId file) const;
  Task<Result<void>> drain_all(const Call& call);  // Includes the writes in external caches.
  // Stores the writes in external caches and buffers. Fails if any write to `file` was lost.
  Task<Result<void>> flush_for_publication(const Call& call, ObjectId file);
  // Runs `mutation`, which changes `file` without buffering, after the writes that are buffered.
  Task<Result<Attributes>> mutate(const Call& call, ObjectId file,
                                  Task<Result<Attributes>> mutation);
  // Implements Client::set_attributes, in one mutation with the last buffered writes if possible.
  Task<Result<Attributes>> set_attributes(Call call, ObjectId object, AttributeChanges changes,
                                          Via via);

 private:
  enum class EvictedCaches : std::uint8_t { kAll, kWritable };

  Task<Result<void>> evict_and_drain(const Call& call, ObjectId file, EvictedCaches caches);
  void record_commit(FileState& state, const Attributes& attributes);
  void record_failure(const std::shared_ptr<FileState>& state, Error error);
  void clear_failure(ObjectId file);
  void update_unflushed(const FileState& state);
  Task<void> write_back(std::shared_ptr<FileState> state);
  Task<void> watch_failure(std::shared_ptr<FileState> state);

  Session& session_;
  ContentReader& content_;
  OpenReporter& open_reporter_;
  LockLeases lock_leases_;
  BufferBudget budget_{Notifier(session_.get_loop())};
  absl::flat_hash_map<ObjectId, std::weak_ptr<FileState>> states_;
  absl::btree_set<ObjectId> unflushed_;
  // The replies to the latest commits, in two generations. They outlive their FileStates.
  absl::flat_hash_map<ObjectId, Attributes> new_commits_;
  absl::flat_hash_map<ObjectId, Attributes> old_commits_;
  std::uint64_t failure_count_ = 0;
  runtime::TaskScope scope_;
};

}  // namespace tetherfs::client
