#pragma once

#include <algorithm>
#include <vector>

#include "runtime/event_loop.h"

namespace tetherfs::simulation {

// Bounds from above how long the renewals of a client's lock lease were unable to reach a leader.
// An answered query proves that they were able to, unless the network lost or delayed a renewal at
// that time.
class ContactHistory {
 public:
  ContactHistory(runtime::MonotonicTime start_time, runtime::Duration lock_lease)
      : start_time_(start_time),
        renewal_interval_(lock_lease / kRenewalsPerLease),
        renewal_timeout_(kIntervalsPerRenewalTimeout * renewal_interval_) {}

  void record_answered_query(runtime::MonotonicTime send_time, runtime::MonotonicTime reply_time) {
    queries_.push_back({send_time, reply_time});
  }

  // A query precedes the next renewal by up to one interval. A leader keeps a lease for 1.1
  // periods, which covers that interval and a delay of half an interval.
  void record_renewal_delay(runtime::MonotonicTime send_time, runtime::Duration delay) {
    if (delay <= renewal_interval_ / 2) return;
    blocked_intervals_.push_back(
        {send_time - renewal_interval_, get_resume_time(send_time, delay)});
  }

  // The leader has received this renewal, so the delay matters only if it postpones the next one.
  void record_response_delay(runtime::MonotonicTime send_time, runtime::Duration delay) {
    if (delay <= renewal_interval_) return;
    blocked_intervals_.push_back({send_time, get_resume_time(send_time, delay)});
  }

  [[nodiscard]] runtime::Duration get_max_renewal_gap(runtime::MonotonicTime now) const {
    runtime::MonotonicTime contact_time = start_time_;
    runtime::Duration max_gap{};
    for (const Interval& query : queries_) {
      const auto contains_query = [&](const Interval& blocked) {
        return blocked.start_time <= query.start_time && query.start_time < blocked.end_time;
      };
      if (std::ranges::any_of(blocked_intervals_, contains_query)) continue;
      max_gap = std::max(max_gap, query.end_time - contact_time);
      contact_time = query.start_time;
    }
    return std::max(max_gap, now - contact_time);
  }

 private:
  // As in client/locks/lock_manager.cpp. They are not shared, so that a client that renews less
  // often fails the check.
  static constexpr int kRenewalsPerLease = 15;
  static constexpr int kIntervalsPerRenewalTimeout = 3;

  struct Interval {
    runtime::MonotonicTime start_time;
    runtime::MonotonicTime end_time;
  };

  // The client sends no other renewal until `delay` has passed or this one has timed out.
  [[nodiscard]] runtime::MonotonicTime get_resume_time(runtime::MonotonicTime send_time,
                                                       runtime::Duration delay) const {
    return send_time + std::min(delay, renewal_timeout_);
  }

  runtime::MonotonicTime start_time_;
  runtime::Duration renewal_interval_;
  runtime::Duration renewal_timeout_;
  std::vector<Interval> queries_;
  std::vector<Interval> blocked_intervals_;
};

}  // namespace tetherfs::simulation
