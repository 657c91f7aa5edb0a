#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include "client/data/file_writer.h"
#include "client/data/recent_outputs.h"
#include "client/extended_client.h"
#include "client/open_reporter.h"
#include "client/operations/mutations.h"

namespace tetherfs::client {

// How long the close of a library File or Client waits for the release of a fence.
inline constexpr std::chrono::milliseconds kFenceReleaseTimeout{500};

// What the Files of one client share for one object. It exists while the object is open, or its
// writer or its fence is running.
struct FileState {
  FileState(OpenReporter& open_reporter, WriteServices& services, const Attributes& file,
            std::function<void()> start_fence, std::function<void()> start_writer)
      : retention(open_reporter, file.id),
        cache(services.session.get_loop(), services.history, file),
        fence(services, cache, std::move(start_fence),
              [this] { writer.handle_fence_revocation(); }),
        writer(services, cache, fence, std::move(start_writer)) {}

  OpenReporter::Guard retention;
  CachedFile cache;
  WriterFence fence;
  FileWriter writer;
  std::size_t writable_descriptor_count = 0;  // Only those of the mount.
  bool is_new = false;  // This client has just created the file, and has not yet opened it.

  // For a drain that is no close. A descriptor of the mount will release the registration at its
  // close, so a steady writer can keep it until then.
  [[nodiscard]] FileWriter::Release select_release(FileWriter::Release release) const {
    return writable_descriptor_count > 0 && writer.expects_more_writes()
               ? FileWriter::Release::kNever
               : release;
  }
};

// The files that one client has open or is writing, and the operations that span several of them
// or need no File. It is used only on the client's event loop.
class FileTable {
 public:
  // The references must outlive the FileTable, which must outlive its FileStates.
  FileTable(Session& session, ContentReader& content, OpenReporter& open_reporter);

  [[nodiscard]] std::shared_ptr<FileState> open(const Attributes& file);
  // Returns null if `file` has no state.
  [[nodiscard]] std::shared_ptr<FileState> find(ObjectId file) const;
  [[nodiscard]] Descriptor make_descriptor(const FileState& state);
  [[nodiscard]] LockLeases& get_lock_leases() { return session_.get_lock_leases(); }
  [[nodiscard]] LostWrites& get_lost_writes() { return lost_writes_; }
  [[nodiscard]] const LostWrites& get_lost_writes() const { return lost_writes_; }
  [[nodiscard]] RecentOutputs& get_recent_outputs() { return recent_outputs_; }
  [[nodiscard]] InputTracker& get_inputs() { return inputs_; }
  [[nodiscard]] CallbackPoller& get_poller() { return poller_; }
  // For Recovery, after the inherited mutations have their results. Does not commit `store`. The
  // caller must call FileWriter::resume for each result.
  [[nodiscard]] std::vector<std::shared_ptr<FileState>> attach_store(runtime::StateStore& store);

  void mark_as_mount() { services_.is_mount = true; }
  [[nodiscard]] bool is_mount() const { return services_.is_mount || services_.store != nullptr; }
  // Returns whether this is no mount, and has opened a File.
  [[nodiscard]] bool is_library_job() const { return !is_mount() && descriptor_count_ > 0; }

  // Attributes

  // Increases whenever attributes of a file arrive.
  [[nodiscard]] std::uint64_t get_sequence() const { return history_.get_sequence(); }
  // Call for all attributes that a query returns, with the result of get_sequence at its start.
  // Adds the effect of this client's writes that are buffered or that overtook the query, and drops
  // cached extents if the object has changed.
  void merge_attributes(Attributes& attributes, std::uint64_t start_sequence);
  // Returns whether merge_attributes must wait for a drain of the file, because `attributes` may be
  // newer than a commit of the buffered writes whose reply has not arrived.
  [[nodiscard]] bool needs_drain_before_merge(const Attributes& attributes) const;

  // Each of the following waits until earlier writes are committed or lost, and fails only at the
  // deadline. A write error is kept for flush and rename.

  [[nodiscard]] bool has_running_writer() const { return !running_files_.empty(); }
  Task<Result<void>> drain(const Call& call, ObjectId file) const;
  // Includes the writes in external caches, and releases each registration that it can.
  Task<Result<void>> drain_all(const Call& call) const;

  // File locks

  // Implements ExtendedClient::set_lock_listener.
  void set_lock_listener(std::function<Task<void>()> listener) {
    lock_listener_ = std::move(listener);
  }
  // Call after a lock on `file` is granted and before one is released. Stores the bytes that are
  // modified in external caches or buffered, and drops what is cached.
  Task<Result<void>> synchronize(const Call& call, ObjectId file) const;
  // Call after synchronize if a lock was granted.
  Task<void> refresh_external_cache(ObjectId file) const;
  // Call after a lock is granted, which may guard any file. Evicts the writable external caches of
  // the files that another client has changed since their last eviction.
  Task<void> revalidate_caches();
  [[nodiscard]] std::uint64_t get_revalidation_count() const { return revalidation_count_; }
  // Moves the modified bytes in the external caches of all files to their buffers.
  Task<void> write_back_caches() const;
  // Waits until the buffered writes of all files are committed or lost.
  Task<void> drain_buffers() const;

  // Registrations

  // Stores this client's writes to `file`, which spares the servers a callback. Fails as
  // LostWrites::check_publication does.
  Task<Result<void>> prepare_publication(const Call& call, ObjectId file);
  // Implements ExtendedClient::prepare_writable_open.
  Task<Result<Attributes>> prepare_writable_open(Call call, Attributes file, WritableOpen open);
  // Implements ExtendedClient::prepare_truncation.
  Task<Result<void>> prepare_truncation(Call call, ObjectId file,
                                        std::optional<runtime::MonotonicTime> resolution_time);
  // The second implements the method of ExtendedClient with that name. The third must follow.
  void record_incomplete_operand(const Call& call, ObjectId object);
  [[nodiscard]] std::vector<ObjectId> list_incomplete_operands(std::uint64_t operation_id) const;
  void remove_incomplete_operands(std::uint64_t operation_id) {
    incomplete_operands_.erase(operation_id);
  }
  // Implements ExtendedClient::confirm_fence.
  Task<void> confirm_fence(runtime::MonotonicTime deadline, ObjectId file) const;
  // Implements ExtendedClient::release_fences.
  Task<Result<void>> release_fences(const Call& call) const;
  // Fails each File that writes, because this host was evicted.
  void revoke_writers() const;
  // Makes LostWrites know of each fence that was revoked unnoticed. Fails only at the deadline.
  Task<Result<void>> detect_revocations(runtime::MonotonicTime deadline) const;
  // Implements ExtendedClient::wait_for_writers.
  Task<Result<Attributes>> wait_for_writers(Call call, Attributes file);
  // Implements ExtendedClient::wait_for_unmapped_pages.
  Task<Result<Attributes>> wait_for_unmapped_pages(Call call, ObjectId file);

  // Mutations

  // Runs `mutation`, which changes `file` without buffering, after the writes that are buffered.
  Task<Result<Attributes>> mutate(const Call& call, ObjectId file,
                                  Task<Result<FileChange>> mutation);
  // As mutate, but it returns the whole reply.
  Task<Result<FileChange>> apply_change(const Call& call, ObjectId file,
                                        Task<Result<FileChange>> mutation);
  // Each implements the method of Client with that name.
  Task<Result<CreateResult>> create_file(Call call, ObjectId directory, std::string name,
                                         CreateOptions options);
  Task<Result<Attributes>> set_attributes(Call call, ObjectId object, AttributeChanges changes,
                                          Via via);
  Task<Result<Attributes>> truncate_empty_file(Call call, ObjectId file);
  // An empty `value` implements remove_xattr.
  Task<Result<void>> set_xattr(Call call, ObjectId object, std::string name,
                               std::optional<std::string> value, XattrCondition condition, Via via);

 private:
  // Call once the fence of an open or a truncation that began at `start_time` is acquired.
  Task<Result<void>> check_guarded_open(const Call& call, FileState& state,
                                        runtime::MonotonicTime start_time, WritableOpen open);
  // Runs `action` on all fences concurrently.
  using FenceAction = Task<Result<void>> (WriterFence::*)(runtime::MonotonicTime);
  Task<Result<void>> run_on_fences(FenceAction action, runtime::MonotonicTime deadline) const;
  Task<void> run_writer(std::shared_ptr<FileState> state);
  Task<void> drain_input(ObjectId file, runtime::MonotonicTime deadline) const;
  Task<void> handle_callback(proto::WriterCallback callback) const;
  Task<void> revalidate_cache(std::shared_ptr<FileState> state);
  [[nodiscard]] bool should_register_early(const Call& call) const;
  void restore_writes(runtime::StateStore& store);
  Task<void> release_unknown_creation(EntryOperand entry, Credentials credentials,
                                      proto::WriterUpdate update);
  // Runs `send`, which takes either a fence or a TruncationLimit, after a drain with `release`.
  template <typename T, typename Send>
  Task<Result<T>> change_metadata(const Call& call, ObjectId object, Via via,
                                  FileWriter::Release release, Send send);
  Task<Result<FileChange>> resize(const Call& call, ObjectId file, AttributeChanges changes,
                                  Via via, TruncationOptions options);

  Session& session_;
  OpenReporter& open_reporter_;
  absl::flat_hash_map<ObjectId, std::weak_ptr<FileState>> states_;
  // Those whose FileWriter::run is in progress. No other file has unstored bytes that may be
  // stored.
  absl::btree_map<ObjectId, std::weak_ptr<FileState>> running_files_;
  // By operation id.
  absl::flat_hash_map<std::uint64_t, std::vector<ObjectId>> incomplete_operands_;
  std::uint64_t descriptor_count_ = 0;
  std::uint64_t revalidation_count_ = 0;
  CommitHistory history_;
  RecentOutputs recent_outputs_;
  InputTracker inputs_;
  std::function<Task<void>()> lock_listener_;
  CallbackPoller poller_;
  LostWrites lost_writes_{session_, poller_};
  WriteServices services_;
  runtime::TaskScope scope_;
};

}  // namespace tetherfs::client
