#pragma once

#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "client/extended_file.h"
#include "client/locks/lock_fence.h"
#include "client/size_lease.h"
#include "client/size_watch.h"
#include "protocol/features.h"
#include "runtime/tls/key_identity.h"
#include "tetherfs/client.h"

namespace tetherfs::client {

class MetadataCache;
class Recovery;
class TreeSnapshotReader;

// An entry that a mutation removes, replaces or moves.
struct EntryOperand {
  ObjectId directory{};
  std::string name;
  // Only for the entry that is removed or replaced. The mutation fails with Error::kWouldBlock if
  // it would succeed without removing this object.
  std::optional<ObjectId> required_object{};
  // Only for a removal. See RemoveRequest.required_change_time.
  std::optional<Timestamp> required_change_time{};
  // Only for the source of a rename. Unless this is 0, the rename may also fail with that error
  // once it has waited so long for the writers of what it moves.
  std::chrono::milliseconds max_barrier_wait{};
};

// A client that may hold unstored bytes of a file, or has failed to store some.
struct ListedWriter {
  enum class State : std::uint8_t { kRegistered, kAbandoned, kLost };

  State state = State::kRegistered;
  std::string host_name;
  std::string host_id;
};

struct WritableOpen {
  bool is_created = false;  // By this open.
  // The earliest time at which the caller may have begun to resolve the file's path. Empty if it
  // cannot resolve that again.
  std::optional<runtime::MonotonicTime> resolution_time{};
};

// Adds the operations that only the mount needs. They are not part of the public API.
class ExtendedClient : public Client {
 public:
  // For a CacheView.
  [[nodiscard]] virtual MetadataCache& get_cache() = 0;
  // That of the key.
  [[nodiscard]] virtual const runtime::Principal& get_principal() const = 0;
  // False until the client has a cluster map.
  [[nodiscard]] virtual bool is_feature_active(protocol::Feature feature) const = 0;
  // Changes when the client learns of a forced recovery.
  [[nodiscard]] virtual std::uint64_t get_recovery_version() const = 0;
  // For how long a removed object that nobody retains is kept.
  [[nodiscard]] virtual runtime::Duration get_orphan_grace_period() const = 0;
  // While this is true, the times in the attributes of `object` are estimates.
  [[nodiscard]] virtual bool has_buffered_writes(ObjectId object) const = 0;
  // Returns how often the Files of `file` were failed by a loss or a revocation, while any is open.
  [[nodiscard]] virtual std::uint64_t get_loss_count(ObjectId file) const = 0;
  // Returns how often accepted writes to any file were lost.
  [[nodiscard]] virtual std::uint64_t get_lost_write_count() const = 0;

  // Await this in a writable open, with attributes that were read during it, and call
  // open_descriptor before the event loop continues. Acquires the file's fence, and runs
  // wait_for_writers unless the open has created it. Under the guard of a lapse, fails with
  // Error::kStale if open.resolution_time precedes the end of that lapse. The caller must then look
  // its name up again. Otherwise it fails with Error::kWriterRevoked if another client has
  // truncated the file to zero since the last contact.
  virtual Task<Result<Attributes>> prepare_writable_open(Context context, Attributes file,
                                                         WritableOpen open) = 0;
  // The same for a truncation without a descriptor, and without wait_for_writers. Call
  // set_attributes before the event loop continues.
  virtual Task<Result<void>> prepare_truncation(
      Context context, ObjectId file, std::optional<runtime::MonotonicTime> resolution_time) = 0;
  // For EvictionGuard: the operation's caller has waited since `time`. An empty `time` must follow
  // at the operation's end.
  virtual void set_start_time(std::uint64_t operation_id,
                              std::optional<runtime::MonotonicTime> time) = 0;
  // While this is set, a truncation's callback first waits up to 5 s for changes that have yet to
  // reach this client.
  virtual void set_pending_changes(bool has_pending_changes) = 0;
  // Unless the timeout passes, a revocation of the fence on `file` has afterwards failed the
  // descriptors, and fails no other change. Sends no request while the fence is certain to be
  // valid.
  virtual Task<void> confirm_fence(Context context, ObjectId file) = 0;
  // For an unmount. Otherwise the next truncation of each open file waits for a timeout.
  virtual Task<Result<void>> release_fences(Context context) = 0;
  // Returns the attributes after each other client has stored its earlier writes, or has been
  // revoked. `file` must be current.
  virtual Task<Result<Attributes>> wait_for_writers(Context context, Attributes file) = 0;
  // Await this in a read-only open of a file that has writers. Returns the attributes after each
  // reachable mount has stored the pages that were unmapped before the call.
  virtual Task<Result<Attributes>> wait_for_unmapped_pages(Context context, ObjectId file) = 0;

  // While the result is valid, other clients
  // cannot extend `file` beyond the size that a later query returns. Waits without limit for
  // servers.
  virtual Task<Result<SizeLeasePointer>> acquire_size_lease(ObjectId file) = 0;
  // Makes the next truncation of `file` acquire the result atomically. The client does not learn
  // its duration, so SizeLease::is_valid is false.
  [[nodiscard]] virtual SizeLeasePointer prepare_truncation_lease(ObjectId file) = 0;
  // Fetches the uncached entries of `path`, which is relative to `directory`, and the attributes of
  // their objects. That normally takes one request per partition, which also renews its lease.
  // Returns whether an entry was uncached.
  virtual Task<bool> prefetch_path(Context context, ObjectId directory, std::string path) = 0;
  // `refresh` is not called after the result is destroyed.
  [[nodiscard]] virtual std::unique_ptr<SizeWatch> watch_size(ObjectId file,
                                                              SizeWatch::Refresh refresh) = 0;
  // Requires Feature::kHeartbeats. Calls SizeWatch::Refresh for each change from before this call,
  // without awaiting it. Returns the watched files for which it could not do so by `deadline`.
  virtual Task<std::vector<ObjectId>> confirm_size_watches(runtime::MonotonicTime deadline) = 0;

  // Returns until when no client can change the content version of `file`, and no lock of this
  // client on it can expire, unless a Task of `end_use` has finished first. That time may have
  // passed. Fails as a read does after the expiry of such a lock. See GrantPins.
  virtual Task<Result<runtime::MonotonicTime>> pin_grant(Attributes file,
                                                         std::function<Task<void>()> end_use) = 0;
  // Each grant of a lock waits for a Task of `listener`, unless that is empty.
  virtual void set_lock_listener(std::function<Task<void>()> listener) = 0;
  // Client::open_file for the mount. Sends no request.
  [[nodiscard]] virtual std::unique_ptr<ExtendedFile> open_descriptor(
      const Attributes& file, DescriptorOptions options) = 0;

  // Waits until the buffered writes of all files are committed or lost. Evicts no cache.
  virtual Task<void> drain_buffers() = 0;
  // Returns when no server accepts a delayed request of an already cancelled mutation any longer.
  virtual Task<void> wait_for_cancelled_mutations() = 0;

  [[nodiscard]] virtual LockFence& get_lock_fence() = 0;
  [[nodiscard]] virtual Recovery& get_recovery() = 0;
  [[nodiscard]] virtual TreeSnapshotReader& get_snapshot_reader() = 0;
  // Runs while `owner` has locks on `file`, whose unlock it must have requested. Meanwhile each
  // client's test_lock without a timeout waits for that unlock.
  virtual Task<void> announce_unlock(ObjectId file, LockOwner owner) = 0;

  // Client::get_parent, but also for a directory that was removed.
  virtual Task<Result<ObjectId>> get_last_parent(Context context, ObjectId directory) = 0;
  // Client::create_file, whose response also fills the cache with `prefetched_entries`. Those must
  // be valid names in the partition of `entry`, and at most protocol::kMaxPrefetchedEntries.
  virtual Task<Result<CreateResult>> create_file_entry(
      Context context, EntryOperand entry, CreateOptions options,
      std::vector<EntryOperand> prefetched_entries) = 0;
  // Client::unlink. Returns the object whose last name it has removed, or 0 if that is not certain.
  virtual Task<Result<ObjectId>> remove_file_entry(Context context, EntryOperand entry) = 0;
  // Client::remove_directory and Client::rename with a condition.
  virtual Task<Result<void>> remove_directory_entry(Context context, EntryOperand entry) = 0;
  virtual Task<Result<void>> rename_entry(Context context, EntryOperand source, EntryOperand target,
                                          RenameMode mode) = 0;
  // Returns the objects that the rename of `operation_id` has refused to move because they, or
  // files below them, may be incomplete. Valid until set_start_time ends the operation.
  [[nodiscard]] virtual std::vector<ObjectId> list_incomplete_operands(
      std::uint64_t operation_id) const = 0;
  // Waits as the rename of `object` would: for its writers, or those of the files below it.
  virtual Task<Result<void>> wait_for_writers(Context context, ObjectId object) = 0;
  // Updates the change time of `object`. For its owner or root, also clears setuid and setgid as a
  // change of the owner does.
  virtual Task<Result<Attributes>> clear_privilege_bits(Context context, ObjectId object) = 0;

  // Truncates an empty file to zero, which clears its lost and abandoned writes. Fails with
  // Error::kWouldBlock if the file is not empty.
  virtual Task<Result<Attributes>> truncate_empty_file(Context context, ObjectId file) = 0;
  // Returns a bounded number of writers in each state. One that is silent counts as abandoned.
  virtual Task<Result<std::vector<ListedWriter>>> list_writers(Context context, ObjectId file) = 0;
  // Sends an AcceptFileRequest.
  virtual Task<Result<void>> accept_file(Context context, ObjectId file) = 0;
};

}  // namespace tetherfs::client
