#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string_view>

#include "client/data/cached_file.h"
#include "client/data/descriptor_errors.h"
#include "client/data/registration.h"
#include "client/data/write_buffer.h"
#include "client/data/writer_fence.h"
#include "client/locks/lock_leases.h"

namespace tetherfs::client {

// Identifies the File of a write.
struct Descriptor {
  std::uint64_t id = 0;
  std::uint64_t error_count_at_open = 0;  // As in DescriptorErrors.
  bool is_synchronous = false;            // As in WriteSource.
  // The kernel has chosen it for the write-back of pages, which any descriptor may have modified.
  bool shares_pages = false;
};

// What keeps a mutation that names no registration from changing the output of a rerun.
struct RerunGuard {
  const proto::WriterFence* fence = nullptr;
  std::optional<Timestamp> max_truncation_time{};  // As in WriteRequest.
};

// Stores one client's writes to one file, and holds its registration while any may be unstored.
//
//   1. A write, or a fill of a writable cache, waits until the registration is confirmed.
//   2. Each commit names the registration, so the servers refuse it after a revocation.
//   3. A refused commit discards the buffer. The loss is reported, which marks the file as
//      incomplete, before any call that meets it returns.
//   4. Otherwise the last commit of a flush, or a second without writes, releases the registration.
//
// Only `run` sends commits and updates of the registration, and it waits only for servers. The
// FileWriter is used only on the client's event loop. See docs/file-data.md.
class FileWriter {
 public:
  // What a drain does with the registration, if no cache needs it.
  enum class Release : std::uint8_t { kNever, kAfterWrites, kAlways };

  // `start` must run `run` in the background, and keep the FileWriter alive until that ends. The
  // references must outlive the FileWriter.
  FileWriter(WriteServices& services, CachedFile& cache, WriterFence& fence,
             std::function<void()> start)
      : services_(services), cache_(cache), fence_(fence), start_(std::move(start)) {}

  // Returns when the client holds neither a registration nor unstored bytes.
  Task<void> run();

  [[nodiscard]] const WriteBuffer& get_buffer() const { return buffer_; }
  [[nodiscard]] bool needs_drain() const { return !buffer_.is_empty() || unreported_loss_; }
  [[nodiscard]] const DescriptorErrors& get_errors() const { return errors_; }

  // Writes. `baseline` is empty, or as in File::write_changes.

  // After a failure, a prefix of `data` may be buffered.
  Task<Result<void>> write(const Call& call, Descriptor descriptor, std::uint64_t offset,
                           std::string_view data, std::string_view baseline);
  // Reports a refusal by the servers as a loss, because a job may ignore it and publish the file.
  Task<void> handle_failed_write(const Call& call, Descriptor descriptor, Error error);
  // For the modified bytes of an external cache, which does not keep them. A failure is a loss,
  // which the next drain reports to the servers.
  Task<Result<void>> write_back(const Call& call, Descriptor descriptor, std::uint64_t offset,
                                std::string_view data, std::string_view baseline);
  // Each runs a mutation that names no registration, and gives it the fence of `change`.
  using UnbufferedMutation = std::function<Task<Result<FileChange>>(RerunGuard)>;
  Task<Result<FileChange>> commit_fenced(const WriterFence::Change& change,
                                         UnbufferedMutation mutation);
  // Without a fence, this revokes the open Files if an outage delays `mutation` and another client
  // has truncated the file to zero. `mutation` must have no other cause of Error::kWouldBlock.
  Task<Result<FileChange>> commit_unbuffered(const Call& call, const WriterFence::Change& change,
                                             UnbufferedMutation mutation);
  // For the first change of a library File, which must be a user of the fence. No fence has covered
  // this wait, so it revokes the open Files in the same case as commit_unbuffered.
  Task<Result<void>> acquire_fence(const Call& call, runtime::MonotonicTime start_time);
  // With `is_local`, the servers still have the fence, and no failure mark.
  void handle_fence_revocation(bool is_local = false);
  // Call before bytes enter an external cache.
  Task<Result<void>> prepare_fill(runtime::MonotonicTime deadline);
  // Implements ExtendedFile::record_lost_pages.
  void record_lost_pages() {
    if (external_caches_.needs_registration()) record_loss(Error::kOutcomeUnknown, {});
  }
  // Call after an external cache is added or removed.
  void handle_cache_change() { wake(); }

  // Each waits until the earlier writes are committed, or lost and reported. It fails only at the
  // deadline.

  Task<Result<void>> drain(runtime::MonotonicTime deadline, Release release = Release::kNever);
  // Lets writes that arrive during a commit share the next one.
  Task<Result<void>> drain_with_later_writes(runtime::MonotonicTime deadline);
  // Unlike drain, this also waits while the servers refuse the report of a loss.
  Task<void> drain_for_callback();

  // The registration

  // Call with the credentials of each writer. Updates of the registration carry them, but a held
  // registration keeps those that the servers have accepted.
  void record_credentials(const Credentials& credentials) {
    if (!credentials_ || !registration_.is_held()) credentials_ = credentials;
  }
  // Returns whether a write has soon followed each of the last releases, as in a database's log.
  [[nodiscard]] bool expects_more_writes() const {
    return reregistration_count_ >= kMinReregistrationCount;
  }
  // Returns whether the servers may have revoked it without this client having noticed.
  [[nodiscard]] bool is_unconfirmed() const;
  // Returns whether buffered blocks may be committed already, and so may have been replaced.
  [[nodiscard]] bool is_committing() const { return running_commit_.has_value(); }
  // Returns whether `file` may show a truncation that has followed the commit of the buffer.
  [[nodiscard]] bool may_be_truncated_after_commit(const Attributes& file) const;
  // Waits until each revocation so far has failed the open Files. Fails only at the deadline.
  Task<Result<void>> wait_until_confirmed(runtime::MonotonicTime deadline);
  // Stores the buffered writes and releases the registration, in the background.
  void request_release();
  // Returns a REGISTER for a truncation to zero to carry, if the writer is idle and no ordinary
  // change is running.
  [[nodiscard]] std::optional<proto::WriterUpdate> start_registration();
  // As Registration::finish_update, for such a REGISTER.
  void finish_registration(const proto::WriterUpdate& update, const Result<FileChange>& result);
  // For the REGISTER that the creation of the file has carried.
  void adopt_registration(const proto::WriterUpdate& update, const FileChange& creation,
                          CallbackPoller::Confirmation confirmation);
  // Call after this client's truncation to zero. `error_count` is that of get_errors before it.
  void record_truncation(const FileChange& change, std::uint64_t error_count);

  // Recovery, in recovery/saved_files.cpp. The writer sends no mutation from `restore` to `resume`.

  [[nodiscard]] std::uint64_t get_registration_number() const { return registration_.get_number(); }
  void encode(proto::SavedFile& saved) const;
  void restore(const proto::SavedFile& saved);
  // For an update of a predecessor that has succeeded.
  void apply_inherited_update(const proto::WriterUpdate& update, const Credentials& credentials);
  // `bytes` are the data and the baseline in `record`.
  void restore_write(const proto::SavedWrite& saved, std::string_view bytes,
                     runtime::StateStore::Record record, bool is_lost);
  // Call after the Files of the predecessor are open again.
  void resume();

 private:
  using State = Registration::State;

  struct RestoredCaches {
    bool has_writable_pages = false;
    bool has_revoked_pages = false;
  };

  // Call after a change of anything that `encode` saves.
  void mark_changed() { services_.saved_files.mark_changed(to_underlying(file_)); }

  // A registration is released this long after its last write.
  static constexpr std::chrono::seconds kIdleTimeout{1};
  // A kept registration costs a commit at the close. A rollback journal is synced twice.
  static constexpr std::size_t kMinReregistrationCount = 2;

  // In file_writer.cpp: the callers' side.
  Task<Result<void>> buffer_write(const Call& call, Descriptor descriptor, std::uint64_t offset,
                                  std::string_view data, std::string_view baseline,
                                  bool is_write_back);
  Task<Result<void>> wait_for_admission(const Call& call, const WriterFence::Change& change,
                                        Descriptor descriptor, std::uint64_t sequence,
                                        bool is_write_back);
  void record_arrival();
  [[nodiscard]] bool can_accept_bytes(bool is_write_back) const;
  Task<Result<void>> wait_for_registration(runtime::MonotonicTime deadline,
                                           const WriterFence::Change& change, bool is_write_back);
  // Checks the fence after a forced recovery, and records its revocation as a loss.
  Task<Result<void>> detect_lost_commits(runtime::MonotonicTime deadline);
  Task<Result<void>> wait_for_blocks(runtime::MonotonicTime deadline, bool awaits_release);

  // In file_writer_loop.cpp: the steps of `run`, and the failures.
  void wake();
  [[nodiscard]] Credentials get_credentials() const { return credentials_.value_or(Credentials{}); }
  [[nodiscard]] bool has_work() const;
  [[nodiscard]] bool needs_registration() const;
  [[nodiscard]] bool can_release() const;
  [[nodiscard]] runtime::MonotonicTime get_release_time() const;
  [[nodiscard]] std::optional<Task<void>> select_step();
  Task<void> wait_for_event();
  Task<void> commit_batch();
  Task<Result<FileChange>> send_update(proto::WriterUpdate::Action action);
  Task<void> register_writer();
  Task<void> write_back_before_expiry();
  void record_refusal(Error error);
  Task<void> confirm_registration();
  Task<void> release_registration();
  Task<void> report_loss();
  Task<Result<void>> send_report();
  void record_loss(Error error, std::span<const WriteBlock::Range> ranges);
  // Returns the latest FileChange::truncation_time of this client's opens and changes.
  [[nodiscard]] Timestamp get_seen_truncation_time() const;
  // Unlike record_loss, this fails no later call. The next drain reports it.
  void record_refused_write(Error error);
  // A truncation to zero after `change_time` is the start of a rerun. `is_local` means that no
  // server has revoked anything.
  void revoke_descriptors(Timestamp change_time, bool is_local = false);
  Task<void> evict_revoked_caches();

  WriteServices& services_;
  Session& session_ = services_.session;
  runtime::EventLoop& loop_ = session_.get_loop();
  CachedFile& cache_;
  WriterFence& fence_;
  ExternalCaches& external_caches_ = cache_.get_external_caches();
  const ObjectId file_ = cache_.get_attributes().id;
  const std::function<void()> start_;
  Notifier changed_{loop_};
  runtime::Timer wake_timer_{loop_};
  bool is_running_ = false;
  std::optional<RestoredCaches> restored_;  // Until `resume`.

  WriteBuffer buffer_{services_, changed_, file_};
  LockLeases::Pin lease_pin_;                 // For the buffered writes.
  std::uint64_t requested_block_number_ = 0;  // Sealed as soon as no earlier block remains.

  Registration registration_{loop_, services_.poller, file_};
  std::optional<Credentials> credentials_;
  std::size_t waiter_count_ = 0;  // Of the writes and fills that have yet to use it.
  bool has_writes_ = false;       // Under this registration.
  bool is_release_requested_ = false;
  struct RunningCommit {
    Timestamp earlier_change_time;  // The file's newest known one at the start.
    bool releases_registration = false;
  };
  std::optional<RunningCommit> running_commit_;
  // A buffered or lost byte has arrived while the registration was not certain to be valid. It may
  // therefore follow another client's truncation, which then does not supersede its loss.
  bool has_unordered_bytes_ = false;
  runtime::MonotonicTime release_time_;
  std::size_t reregistration_count_ = 0;  // The consecutive ones before `release_time_`.
  Timestamp own_truncation_time_;
  Timestamp unbuffered_truncation_time_;  // FileChange::truncation_time of the last such change.

  DescriptorErrors errors_;
  std::optional<Error> unreported_loss_;
  // The registration or the fence was revoked without a loss, so the first write that fails is one.
  bool is_revoked_without_loss_ = false;
  // Of the last detect_lost_commits. 0 for a restored writer, whose predecessor may have made none.
  std::uint64_t checked_recovery_version_ = session_.get_recovery_version();
  // The servers have refused the last update of the registration. It is repeated at `retry_time_`.
  std::optional<Error> update_error_;
  runtime::MonotonicTime retry_time_;
  runtime::TaskScope evictions_;
};

}  // namespace tetherfs::client
