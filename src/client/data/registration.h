#pragma once

#include <cstdint>

#include "client/data/callback_poller.h"
#include "client/data/file_change.h"

namespace tetherfs::proto {
class SavedFile;
}

namespace tetherfs::client {

// What one client knows of its registration as a writer of one file. It builds the WriterUpdates
// that its owner sends, one at a time, and keeps the partition polled.
class Registration {
 public:
  enum class State : std::uint8_t {
    kAbsent,
    kChanging,  // An update other than KEEP is in progress.
    kHeld,      // The servers may have revoked it unnoticed.
    kRevoked,   // The file has its abandoned mark, which a RELEASE or a REPORT_LOSS removes.
    kUnknown,   // An update has had no answer, so a RELEASE must follow.
  };

  // The references must outlive the Registration.
  Registration(runtime::EventLoop& loop, CallbackPoller& poller, ObjectId file)
      : loop_(loop), poller_(poller), partition_(get_partition(file)) {}
  Registration(const Registration&) = delete;
  Registration& operator=(const Registration&) = delete;
  ~Registration() { set_state(State::kAbsent); }

  [[nodiscard]] State get_state() const { return state_; }
  [[nodiscard]] bool is_held() const { return state_ == State::kHeld; }
  [[nodiscard]] bool is_absent() const { return state_ == State::kAbsent; }
  [[nodiscard]] bool may_exist() const {
    return state_ != State::kAbsent && state_ != State::kRevoked;
  }
  // Returns whether a REGISTER has been sent. Every other update names the latest one.
  [[nodiscard]] bool has_number() const { return number_ != 0; }
  [[nodiscard]] std::uint64_t get_number() const { return number_; }
  // Returns until when a held registration cannot have been revoked for silence. A clock that
  // misses a pause only delays the notice until the next commit, which the servers refuse.
  [[nodiscard]] runtime::MonotonicTime get_expiry_time() const {
    return poller_.get_expiry_time(partition_, confirmation_);
  }
  // Also covers a registration whose end is in progress.
  [[nodiscard]] bool is_expired() const {
    const State state = state_ == State::kChanging ? previous_state_ : state_;
    return state == State::kHeld && loop_.get_monotonic_time() >= get_expiry_time();
  }

  // A loss counts only against the content since this FileChange::truncation_time. It is that of
  // the last reply that showed the registration to exist, or of the client's own later truncation.
  [[nodiscard]] Timestamp get_truncation_time() const { return truncation_time_; }
  void set_truncation_time(Timestamp time) { truncation_time_ = time; }

  // Returns WriterUpdate.follows_revocation for a loss whose cause is `error`.
  [[nodiscard]] bool follows_revocation(Error error) const {
    return covers_all_writes_ &&
           (state_ == State::kHeld || state_ == State::kRevoked || error == Error::kWriterRevoked ||
            (state_ == State::kUnknown && error == Error::kOutcomeUnknown));
  }
  // Call for a write that may come from a File that was opened after an unnoticed revocation.
  void record_uncovered_write() { covers_all_writes_ = false; }

  [[nodiscard]] proto::WriterUpdate start_update(proto::WriterUpdate::Action action);
  // Call with the outcome of each update, and with Error::kOutcomeUnknown if it is cancelled.
  void finish_update(const proto::WriterUpdate& update, const Result<FileChange>& result);
  // Call before finish_update for a REGISTER from CallbackPoller::make_registration.
  void adopt_update(CallbackPoller::Confirmation confirmation) {
    pending_confirmation_ = confirmation;
  }

  // In recovery/saved_files.cpp. A restored registration is unconfirmed.
  void encode(proto::SavedFile& saved) const;
  void restore(const proto::SavedFile& saved);
  // For an update of a predecessor that has succeeded.
  void apply_inherited_update(const proto::WriterUpdate& update);

 private:
  void set_state(State state);

  runtime::EventLoop& loop_;
  CallbackPoller& poller_;
  const GroupId partition_;
  State state_ = State::kAbsent;
  State previous_state_ = State::kAbsent;  // Before the update in progress.
  std::uint64_t session_ = 0;
  std::uint64_t number_ = 0;
  Timestamp truncation_time_;
  CallbackPoller::Confirmation confirmation_;
  CallbackPoller::Confirmation pending_confirmation_;  // Of the update in progress.
  // The servers have confirmed the latest registration, and it has not been released.
  bool covers_all_writes_ = false;
  bool is_polled_ = false;
};

}  // namespace tetherfs::client
