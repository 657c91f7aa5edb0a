#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <utility>

#include "client/data/cached_file.h"
#include "client/data/write_services.h"

namespace tetherfs::proto {
class SavedFile;
}

namespace tetherfs::client {

// The fence that a client holds on one file, from a writable open until the last writer is closed
// and its writes are stored. It keeps a change that waits in the client from altering the output of
// a rerun. specs/fences.pml is its model.
//
//   1. Each change names the fence that the client had when the change began.
//   2. Another client's truncation to zero calls the client back, which finishes those changes.
//   3. If the client does not answer, the leader revokes the fence, and refuses those changes.
//
// It is used only on the client's event loop.
class WriterFence {
 public:
  // Exists while one call changes the file. It must not outlive the WriterFence.
  class Change {
   public:
    // With `may_await_truncation`, the call may wait for the client that causes a callback, as a
    // truncation to zero does. The callback then waits for it only for a limited time.
    explicit Change(WriterFence& fence, bool may_await_truncation = false);
    Change(const Change&) = delete;
    Change& operator=(const Change&) = delete;
    ~Change();

    // Without a fence, only the caller can tell that it has waited through a rerun.
    [[nodiscard]] bool is_fenced() const { return fence_number_ != 0; }
    [[nodiscard]] std::uint64_t get_fence_number() const { return fence_number_; }
    [[nodiscard]] runtime::MonotonicTime get_start_time() const { return start_time_; }
    // Returns the change time that the client had seen of the file at the start.
    [[nodiscard]] Timestamp get_change_time() const { return change_time_; }

   private:
    friend class WriterFence;

    WriterFence& fence_;
    const bool may_await_truncation_;
    const std::uint64_t index_ = ++fence_.change_count_;
    const std::uint64_t fence_number_ = fence_.get_number();
    const runtime::MonotonicTime start_time_ = fence_.loop_.get_monotonic_time();
    const Timestamp change_time_ = fence_.cache_.get_attributes().change_time;
  };

  // `start` must run `run` in the background, and keep the WriterFence alive until that ends.
  // `on_revocation` must fail the open descriptors. The references must outlive the WriterFence.
  WriterFence(WriteServices& services, CachedFile& cache, std::function<void()> start,
              std::function<void()> on_revocation)
      : services_(services),
        cache_(cache),
        start_(std::move(start)),
        on_revocation_(std::move(on_revocation)) {}
  WriterFence(const WriterFence&) = delete;
  WriterFence& operator=(const WriterFence&) = delete;
  ~WriterFence() { set_polled(false); }

  // Sends the acquisitions and releases. Returns when none is needed.
  Task<void> run();

  // The fence is released after its last user, unless another is added before the event loop
  // continues. A mount's release waits in the FenceReleaseQueue for a mutation to carry it.
  void add_user() { ++user_count_; }
  void remove_user();
  [[nodiscard]] bool has_users() const { return user_count_ > 0; }
  // Call for each File that writes. If it has no fence, its next change requests one.
  void enable(const Credentials& credentials);

  // Returns the number that a change names, which may be revoked, or 0.
  [[nodiscard]] std::uint64_t get_number() const {
    return is_held() || state_ == State::kRevoked ? number_ : 0;
  }
  [[nodiscard]] bool is_held() const { return state_ == State::kHeld; }
  // True if it is held, and has not been confirmed since the client learned of a forced recovery.
  [[nodiscard]] bool predates_recovery() const {
    return is_held() && !is_restoring_ &&
           confirmation_.recovery_version != services_.session.get_recovery_version();
  }
  // Returns the latest reply to an acquisition.
  [[nodiscard]] const FileChange& get_last_reply() const { return last_reply_; }

  // Requires a user. Returns once the fence is certain to be valid, or the servers have refused
  // one. Fails only at the deadline, and with Error::kHostEvicted.
  Task<Result<void>> acquire(const Call& call);
  // For the fence that the creation of the file has carried.
  void adopt(std::uint64_t number, CallbackPoller::Confirmation confirmation);
  // Call when a mutation that has named `number` fails with Error::kWriterRevoked.
  void record_revocation(std::uint64_t number);
  // Returns whether a Change without `may_await_truncation` exists.
  [[nodiscard]] bool has_ordinary_changes() const;
  // True while a truncation to zero carries the client's REGISTER. A change that begins meanwhile
  // may wait for it, and so counts as `may_await_truncation`. True requires no ordinary changes.
  void set_registration_in_truncation(bool is_in_truncation) {
    is_registration_in_truncation_ = is_in_truncation;
    changed_.notify_all();
  }
  // Implements WriterCallback.awaits_changes.
  Task<void> wait_for_changes();
  // Sends no request while the fence is certain to be valid. Fails only at the deadline.
  Task<Result<void>> detect_revocation(runtime::MonotonicTime deadline);
  // Each sends a queued release at once, and fails only at the deadline. The second releases the
  // fence whatever users it has.
  Task<Result<void>> wait_for_release(runtime::MonotonicTime deadline);
  Task<Result<void>> shut_down(runtime::MonotonicTime deadline);

  // Recovery, in recovery/saved_files.cpp. Nothing is sent from `restore` to `resume`.
  void encode(proto::SavedFile& saved) const;
  void restore(const proto::SavedFile& saved);
  void resume();

 private:
  // With kUnknown, an acquisition or a release has had no answer.
  enum class State : std::uint8_t { kAbsent, kHeld, kRevoked, kUnknown };

  void wake();
  [[nodiscard]] bool is_confirmed() const;
  [[nodiscard]] bool needs_release() const;
  Task<void> release();
  Task<void> wait_for_carrier();
  void hasten_release();
  Task<Result<FileChange>> send_action(proto::WriterFence::Action action);
  // Each returns false if the servers have refused it for good.
  Task<bool> send_acquisition();
  Task<bool> send_confirmation();
  void set_state(State state);
  void set_polled(bool is_polled);

  WriteServices& services_;
  runtime::EventLoop& loop_ = services_.session.get_loop();
  CachedFile& cache_;
  const ObjectId file_ = cache_.get_attributes().id;
  const std::function<void()> start_;
  const std::function<void()> on_revocation_;
  Notifier changed_{loop_};

  State state_ = State::kAbsent;
  std::uint64_t number_ = 0;
  CallbackPoller::Confirmation confirmation_;
  FileChange last_reply_;
  Credentials credentials_;
  std::shared_ptr<FenceReleaseQueue::Release> queued_release_;
  std::size_t user_count_ = 0;
  bool is_enabled_ = false;
  bool is_requested_ = false;
  bool is_running_ = false;
  bool is_release_urgent_ = false;
  bool is_host_evicted_ = false;  // According to the reply to the last acquisition.
  bool is_polled_ = false;
  bool is_restoring_ = false;
  bool is_shut_down_ = false;
  bool is_registration_in_truncation_ = false;

  std::map<std::uint64_t, const Change*> running_changes_;  // By index.
  std::uint64_t change_count_ = 0;
};

}  // namespace tetherfs::client
