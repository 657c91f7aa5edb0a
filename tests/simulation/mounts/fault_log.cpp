#include "simulation/mounts/fault_log.h"

#include <algorithm>

namespace tetherfs::simulation::mounts {

namespace {

using namespace std::chrono_literals;

// docs/writers.md promises that a shorter silence revokes no writer.
constexpr Duration kMinRevocationSilence = 10s;

bool has_overlap(TimeRange first, TimeRange second) {
  return first.begin <= second.end && second.begin <= first.end;
}

// A server's clock may be 5% fast, and a client's 5% slow.
bool may_exceed_timeout(TimeRange range, Duration timeout) {
  return range.end - range.begin >= timeout * 9 / 10;
}

}  // namespace

void FaultLog::record_restart(std::size_t host_index) {
  restarts_.push_back({host_index, {get_time(), get_time()}});
}

void FaultLog::record_silence(std::size_t host_index, Duration duration) {
  silences_.push_back({host_index, {get_time(), get_time() + duration}});
}

void FaultLog::record_lock(std::size_t host_index, Duration request_time) {
  const TimeRange range{request_time, get_time()};
  if (may_exceed_timeout(range, configuration_.get_lock_lease()))
    expirable_locks_.push_back({host_index, range});
}

bool FaultLog::permits_host_error(std::size_t host_index, Error error, TimeRange range) const {
  switch (error) {
    case Error::kWriterRevoked:
      return may_be_revoked(host_index, range);
    case Error::kOutcomeUnknown:
      return may_exceed_timeout(range, configuration_.server.metadata.session_timeout);
    case Error::kLockLost:
      return std::ranges::any_of(expirable_locks_, [&](const HostEvent& lock) {
        return lock.host_index == host_index && has_overlap(lock.range, range);
      });
    default:
      return false;
  }
}

bool FaultLog::may_have_lost_session(std::size_t host_index, TimeRange range) const {
  return std::ranges::any_of(silences_, [&](const HostEvent& silence) {
    return silence.host_index == host_index && has_overlap(silence.range, range) &&
           may_exceed_timeout(silence.range, configuration_.server.metadata.session_timeout);
  });
}

bool FaultLog::may_have_abandoned_file(TimeRange range) const {
  const auto is_in_range = [&](const HostEvent& event) { return has_overlap(event.range, range); };
  const auto is_long = [&](const HostEvent& event) {
    return may_be_revoked(event.host_index, range);
  };
  return std::ranges::any_of(restarts_, is_in_range) || std::ranges::any_of(silences_, is_long);
}

// Silences add up, because the host may not reach the servers between two of them.
bool FaultLog::may_be_revoked(std::size_t host_index, TimeRange range) const {
  Duration total_silence{};
  for (const HostEvent& silence : silences_) {
    if (silence.host_index == host_index && has_overlap(silence.range, range))
      total_silence += std::min(silence.range.end, range.end) - silence.range.begin;
  }
  return total_silence >= kMinRevocationSilence;
}

}  // namespace tetherfs::simulation::mounts
