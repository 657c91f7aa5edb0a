#include "client/sessions/lapse_guard.h"

#include <algorithm>

#include "base/error_table.h"
#include "base/logger.h"
#include "base/planted_bug.h"
#include "base/probe.h"
#include "protocol/conversions.h"
#include "protocol/saved_state.pb.h"
#include "protocol/session.h"

namespace tetherfs::client {
namespace {

using protocol::kLapseTimeout;
using runtime::Duration;
using runtime::MonotonicTime;

// Leaders may answer a client whose heartbeats do not reach any relay.
constexpr std::chrono::seconds kDecisionTimeout{5};
constexpr std::size_t kMaxOwnTruncationCount = 65536;
// Each commit of a truncation during the guard encodes all of them.
constexpr std::size_t kMaxSavedTruncationCount = 1024;

// Returns the part of `silence` in which the leader that has sent `response` was idle for the call.
Duration measure_lapse(const rpc::ContactObserver::Silence& silence,
                       const proto::Response& response, MonotonicTime now) {
  const auto subtract_age = [now](std::uint32_t milliseconds) {
    return now - std::chrono::milliseconds(milliseconds);
  };
  if (is_planted(PlantedBug::kOutageCountsAsLapse)) return now - silence.start_time;
  const MonotonicTime end_time =
      std::min(silence.end_time.value_or(now), subtract_age(response.handling_milliseconds()));
  const Duration outage_duration =
      std::min(end_time, subtract_age(response.outage_end_milliseconds())) -
      std::max(silence.start_time, subtract_age(response.outage_start_milliseconds()));
  return end_time - silence.start_time - std::max(outage_duration, Duration());
}

}  // namespace

LapseGuard::LapseGuard(runtime::EventLoop& loop, rpc::Router& router, HeartbeatClient& heartbeats)
    : loop_(loop), router_(router), heartbeats_(heartbeats) {
  router.set_contact_observer(*this);
  heartbeats.set_lapse_handler(
      [this](MonotonicTime contact_time) { record_lapse(make_silence_since(contact_time)); });
  heartbeats.add_source([this](proto::SessionHeartbeatRequest& /*request*/) {
    return [this](const HeartbeatClient::Exchange& /*exchange*/) {
      if (!heartbeats_.may_have_lapsed()) last_answer_ = start_silence();
    };
  });
}

std::optional<LapseGuard::Lapse> LapseGuard::find_lapse(MonotonicTime start_time) const {
  return lapse_ && start_time < lapse_->end_time + kGuardDuration ? lapse_ : std::nullopt;
}

Task<Result<std::optional<LapseGuard::Lapse>>> LapseGuard::wait_for_lapse(MonotonicTime start_time,
                                                                          MonotonicTime deadline) {
  if (heartbeats_.may_have_lapsed()) {
    const MonotonicTime decision_time = loop_.get_monotonic_time() + kDecisionTimeout;
    const bool has_contact =
        co_await heartbeats_.wait_for_contact(std::min(deadline, decision_time));
    if (!has_contact && deadline < decision_time) co_return Error::kUnavailable;
    if (heartbeats_.may_have_lapsed()) heartbeats_.assume_lapse();
  }
  co_return find_lapse(start_time);
}

Timestamp LapseGuard::get_provisional_limit() const {
  if (!heartbeats_.may_have_lapsed()) return router_.estimate_commit_time();
  const Silence silence = make_silence_since(heartbeats_.get_last_contact_time());
  const auto earlier = find_lapse(silence.start_time);
  return earlier ? std::min(silence.commit_time, earlier->truncation_limit) : silence.commit_time;
}

void LapseGuard::record_own_truncation(ObjectId file, Timestamp time) {
  if (own_truncation_times_.size() == kMaxOwnTruncationCount) own_truncation_times_.clear();
  own_truncation_times_[file] = time;
  if (find_lapse(loop_.get_monotonic_time())) saved_.mark_changed(0);
}

Timestamp LapseGuard::exclude_own_truncation(ObjectId file, Timestamp limit) const {
  const auto own_time = own_truncation_times_.find(file);
  return own_time != own_truncation_times_.end() ? std::max(limit, own_time->second) : limit;
}

std::shared_ptr<LapseGuard::Silence> LapseGuard::start_call(const proto::Request& request) {
  // Servers of release 0.3.0 do not report for how long they have held a poll.
  const bool is_awaited_by_job =
      request.has_mutation() || request.has_flush_writers() ||
      (request.has_query() && !request.query().test_file_lock().waits()) ||
      (request.has_get_cluster_map() && router_.get_cluster_map()->partitions().empty());
  if (!is_awaited_by_job) return nullptr;
  std::shared_ptr<Silence>& silence =
      silences_[request.has_get_cluster_map() ? kControlGroup : GroupId{request.group()}];
  if (!silence) silence = std::make_shared<Silence>();
  if (silence.use_count() == 1) *silence = start_silence();
  if (!tick_timer_.is_pending()) {
    tick_time_ = loop_.get_monotonic_time();
    tick_timer_.start_after(protocol::kTickInterval, [this] { record_tick(); });
  }
  return silence;
}

void LapseGuard::record_tick() {
  const MonotonicTime now = loop_.get_monotonic_time();
  if (now - std::exchange(tick_time_, now) >= kLapseTimeout) pause_end_time_ = now;
  if (std::ranges::any_of(silences_,
                          [](const auto& entry) { return entry.second.use_count() > 1; }))
    tick_timer_.start_after(protocol::kTickInterval, [this] { record_tick(); });
}

void LapseGuard::record_response(Silence& silence, const proto::Response& response) {
  const bool is_from_leader = response.error() == 0 || response.handling_milliseconds() != 0 ||
                              get_retry_class(decode_error(response.error())) == RetryClass::kFinal;
  if (!is_from_leader && response.error() != to_underlying(Error::kOverloaded)) return;
  const Silence next_silence = start_silence();
  const MonotonicTime now = next_silence.start_time;
  if (!heartbeats_.may_have_lapsed()) last_answer_ = next_silence;
  heartbeats_.record_answer();
  if (now - silence.start_time >= kLapseTimeout) {
    // A connection or a relay does not know whether the leader was available.
    if (!is_from_leader) {
      if (!silence.end_time) silence.end_time = now;
      return;
    }
    // The ages in a response that has waited for this client are too low.
    const bool was_paused =
        now - tick_time_ >= kLapseTimeout || pause_end_time_ > silence.start_time;
    if (was_paused || measure_lapse(silence, response, now) >= kLapseTimeout) {
      hit_probe<"session.request_lapsed">();
      record_lapse(silence);
    }
  }
  silence = next_silence;
}

LapseGuard::Silence LapseGuard::start_silence() const {
  return {loop_.get_monotonic_time(), router_.estimate_commit_time()};
}

// Heartbeats may have started since the last answer.
LapseGuard::Silence LapseGuard::make_silence_since(MonotonicTime contact_time) const {
  const Duration delay = std::max(contact_time - last_answer_.start_time, Duration());
  return {contact_time,
          last_answer_.commit_time + std::min(delay, Timestamp::max() - last_answer_.commit_time)};
}

LapseGuard::Silence LapseGuard::find_longest_silence() const {
  Silence longest =
      inherited_silence_.value_or(make_silence_since(heartbeats_.get_last_contact_time()));
  for (const auto& [group, silence] : silences_) {
    if (silence.use_count() > 1 && silence->start_time < longest.start_time) longest = *silence;
  }
  return longest;
}

void LapseGuard::record_lapse(const Silence& silence) {
  if (listener_) listener_(silence.start_time);
  if (is_planted(PlantedBug::kLapseStartsNoGuard)) return;
  const MonotonicTime now = loop_.get_monotonic_time();
  const Duration duration = now - silence.start_time;
  // The clocks of the client and the servers may drift apart during the lapse.
  const auto max_drift = std::min<Duration>(duration / 16, std::chrono::seconds(1));
  // The first estimate may have been behind the clock of the server that has now answered. The
  // second is too early if that clock has stood still, as it does after another was ahead.
  Timestamp limit =
      std::max(silence.commit_time, router_.estimate_commit_time() - duration - max_drift);
  if (const auto earlier = find_lapse(silence.start_time)) {
    limit = std::min(limit, earlier->truncation_limit);
  } else {
    get_logger().info(
        "no answer from running servers for {} ms; for {} s, changes fail for the files that other "
        "clients have truncated to zero since",
        duration / std::chrono::milliseconds(1), kGuardDuration.count());
  }
  lapse_ = {limit, now};
  saved_.mark_changed(0);
}

void LapseGuard::attach_store(runtime::StateStore& store) {
  const auto encode = [this](std::uint64_t /*key*/, proto::SavedLapseGuard& saved) {
    const Silence silence = find_longest_silence();
    saved.set_contact_time(silence.start_time.time_since_epoch().count());
    saved.set_contact_commit_time(protocol::encode_time(silence.commit_time));
    // A successor repeats the calls that have begun during the guard.
    if (!lapse_) return true;
    saved.set_lapse_end_time(lapse_->end_time.time_since_epoch().count());
    saved.set_truncation_limit(protocol::encode_time(lapse_->truncation_limit));
    if (!find_lapse(silence.start_time)) return true;
    auto& times = *saved.mutable_own_truncation_times();
    for (const auto& [file, time] : own_truncation_times_) {
      if (time > lapse_->truncation_limit && times.size() < kMaxSavedTruncationCount)
        times[to_underlying(file)] = protocol::encode_time(time);
    }
    return true;
  };
  const auto restore = [this](std::uint64_t /*key*/, const proto::SavedLapseGuard& saved) {
    inherit_contact(MonotonicTime(Duration(saved.contact_time())),
                    protocol::decode_time(saved.contact_commit_time()));
    if (saved.has_lapse_end_time()) {
      lapse_ = {protocol::decode_time(saved.truncation_limit()),
                MonotonicTime(Duration(saved.lapse_end_time()))};
    }
    for (const auto& [file, time] : saved.own_truncation_times())
      own_truncation_times_[ObjectId{file}] = protocol::decode_time(time);
  };
  saved_.attach<proto::SavedLapseGuard>(store, proto::SAVED_LAPSE_GUARD, encode, restore);
}

void LapseGuard::inherit_contact(MonotonicTime time, Timestamp commit_time) {
  if (!inherited_silence_ || time < inherited_silence_->start_time)
    inherited_silence_ = {time, commit_time};
}

void LapseGuard::record_first_contact() {
  const std::optional<Silence> silence = std::exchange(inherited_silence_, std::nullopt);
  if (silence && loop_.get_monotonic_time() - silence->start_time >=
                     protocol::kHeartbeatInterval + kLapseTimeout) {
    record_lapse(*silence);
  }
}

void LapseGuard::save_periodically(runtime::StateStore& store) {
  start_heartbeats();
  saved_.mark_changed(0);
  heartbeats_.add_source([this, &store](proto::SessionHeartbeatRequest& /*request*/) {
    saved_.mark_changed(0);
    store.commit();
    return [](const HeartbeatClient::Exchange& /*exchange*/) {};
  });
}

}  // namespace tetherfs::client
