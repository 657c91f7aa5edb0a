#include "replication/leadership/leadership_lease.h"

#include <algorithm>
#include <chrono>
#include <tuple>
#include <utility>

#include "base/planted_bug.h"
#include "replication/leadership/lease_timing.h"

namespace tetherfs::replication {
namespace {

using runtime::Duration;
using runtime::MonotonicTime;

// A round that is not recorded proves nothing, which only shortens leases.
constexpr std::size_t kMaxUnconfirmedRounds = 256;

}  // namespace

bool LeadershipLease::is_enabled() const {
  return replica_.placement.are_leases_enabled && is_partition(replica_.group);
}

// This and the waits ignore is_enabled, because the leader's map may have been newer.
void LeadershipLease::assume_new_leases() {
  if (!is_partition(replica_.group)) return;
  known_lease_expiry_ = get_time() + add_drift_margin(kMaxLeaseDuration);
}

void LeadershipLease::observe_message(const proto::RaftMessage& message) {
  if (message.term() < replica_.node.get_term()) return;
  if (message.extends_leases()) assume_new_leases();
  if (!message.has_vote_response() && !message.has_timeout_now()) return;
  const MonotonicTime expiry =
      get_time() +
      std::min<Duration>(std::chrono::microseconds(message.remaining_lease_microseconds()),
                         add_drift_margin(kMaxLeaseDuration));
  if (message.has_timeout_now()) {
    handover_ = {message.term() + 1, expiry};
  } else {
    known_lease_expiry_ = std::max(known_lease_expiry_, expiry);
  }
}

void LeadershipLease::begin_term() {
  is_handed_over_ = handover_.term == replica_.node.get_term();
  earlier_lease_expiry_ = is_handed_over_ ? handover_.expiry : known_lease_expiry_;
  is_serving_ = false;
  end_time_.reset();
  last_round_ = 0;
  unconfirmed_rounds_.clear();
  confirmed_round_.reset();
}

void LeadershipLease::record_round() {
  const raft::ReadRound round = replica_.node.get_sent_read_round();
  if (round <= last_round_) return;
  last_round_ = round;
  if (!is_enabled() || end_time_) return;
  collect_confirmed_rounds();
  if (unconfirmed_rounds_.size() == kMaxUnconfirmedRounds) return;
  unconfirmed_rounds_.push_back({round, get_time(), replica_.shard.loop.get_wall_time()});
  assume_new_leases();
}

void LeadershipLease::stamp_message(proto::RaftMessage& message) const {
  if (message.has_append_request() || message.has_heartbeat_request()) {
    // This also covers the leases of earlier rounds for a member that joins.
    message.set_extends_leases(is_enabled() || get_time() < known_lease_expiry_);
  } else if (message.has_vote_response() || message.has_timeout_now()) {
    const MonotonicTime expiry =
        message.has_timeout_now() ? successor_lease_expiry_ : known_lease_expiry_;
    const Duration remaining_time = std::max(expiry - get_time(), Duration::zero());
    message.set_remaining_lease_microseconds(
        std::chrono::ceil<std::chrono::microseconds>(remaining_time).count());
  }
}

void LeadershipLease::collect_confirmed_rounds() {
  if (unconfirmed_rounds_.empty()) return;
  const raft::ReadRound round = replica_.node.get_confirmed_read_round();
  while (!unconfirmed_rounds_.empty() && unconfirmed_rounds_.front().round <= round) {
    confirmed_round_ = unconfirmed_rounds_.front();
    unconfirmed_rounds_.pop_front();
  }
}

// The wall clock may reveal a pause of the machine that the monotonic clock did not count.
MonotonicTime LeadershipLease::get_proof_time() {
  collect_confirmed_rounds();
  if (!confirmed_round_ || end_time_ || !is_enabled()) return MonotonicTime::min();
  const MonotonicTime now = get_time();
  const Duration wall_age = replica_.shard.loop.get_wall_time() - confirmed_round_->wall_time;
  return std::min(confirmed_round_->monotonic_time, now - wall_age);
}

MonotonicTime LeadershipLease::get_earlier_lease_expiry() const {
  return is_planted(PlantedBug::kNoLeaseWait) ? MonotonicTime() : earlier_lease_expiry_;
}

MonotonicTime LeadershipLease::get_earlier_read_lease_expiry() const {
  if (is_handed_over_) return {};
  return get_earlier_lease_expiry() - add_drift_margin(kMaxLeaseDuration - kReadLeaseDuration);
}

bool LeadershipLease::use_read_lease() {
  const MonotonicTime proof_time = get_proof_time();
  if (is_planted(PlantedBug::kReadLeaseNeverExpires) && confirmed_round_) return true;
  const MonotonicTime now = get_time();
  if (proof_time + kReadLeaseDuration <= now) return false;
  const MonotonicTime last_send_time =
      unconfirmed_rounds_.empty() ? proof_time : unconfirmed_rounds_.back().monotonic_time;
  if (last_send_time + kReadLeaseDuration / 2 <= now) {
    std::ignore = replica_.node.request_read_round();
    replica_.shard.schedule_output(replica_.group);
  }
  return true;
}

bool LeadershipLease::end_leases(StateMachine& state_machine) {
  if (!end_time_) end_time_ = get_time();
  const MonotonicTime expiry = is_serving_ ? state_machine.end_leases() : MonotonicTime();
  const MonotonicTime now = get_time();
  if (now < get_earlier_read_lease_expiry() ||
      (now < expiry && !state_machine.hands_over_leases())) {
    return false;
  }
  successor_lease_expiry_ =
      std::max(earlier_lease_expiry_, now + add_drift_margin(std::max(expiry, now) - now));
  handover_ = {replica_.node.get_term() + 1, successor_lease_expiry_};
  return true;
}

}  // namespace tetherfs::replication
