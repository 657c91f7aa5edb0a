#include "client/data/registration.h"

#include <utility>

#include "base/planted_bug.h"

namespace tetherfs::client {

using Update = proto::WriterUpdate;

Update Registration::start_update(Update::Action action) {
  Update update;
  // The loss of an append may be the first update.
  if (action == Update::REGISTER || !has_number()) {
    update = poller_.make_registration();
  } else {
    update.set_session(session_);
    update.set_registration(number_);
  }
  update.set_action(action);
  if (action == Update::REPORT_LOSS)
    update.set_truncation_version(protocol::encode_time(truncation_time_));
  pending_confirmation_ = poller_.start_confirmation();
  previous_state_ = state_;
  if (action != Update::KEEP) state_ = State::kChanging;
  return update;
}

void Registration::finish_update(const Update& update, const Result<FileChange>& result) {
  session_ = update.session();
  number_ = update.registration();
  const bool keeps_registration =
      update.action() == Update::REGISTER || update.action() == Update::KEEP;
  if (result ? update.action() != Update::REPORT_LOSS : update.action() == Update::REGISTER)
    covers_all_writes_ = result && keeps_registration;
  if (result && keeps_registration) {
    truncation_time_ = result->truncation_time;
    confirmation_ = pending_confirmation_;
    set_state(State::kHeld);
  } else if (result || result.has_error(Error::kStale)) {
    set_state(State::kAbsent);
  } else if (result.has_error(Error::kWriterRevoked)) {
    set_state(State::kRevoked);
  } else if (result.has_error(Error::kOutcomeUnknown) && update.action() != Update::KEEP) {
    set_state(State::kUnknown);
  } else {
    set_state(previous_state_);
  }
}

void Registration::set_state(State state) {
  state_ = state;
  const bool needs_polls = (state == State::kHeld || state == State::kUnknown) &&
                           !is_planted(PlantedBug::kWriterNeverPolls);
  if (std::exchange(is_polled_, needs_polls) == needs_polls) return;
  if (needs_polls) {
    poller_.add_registration(partition_);
  } else {
    poller_.remove_registration(partition_);
  }
}

}  // namespace tetherfs::client
