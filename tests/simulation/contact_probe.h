#pragma once

#include <algorithm>

#include "runtime/task_scope.h"
#include "runtime/timer.h"
#include "simulation/contact_history.h"
#include "simulation/workload.h"

namespace tetherfs::simulation {

// Bounds from above how long a client was unable to reach the leader of a partition, by sending it
// queries that no cache answers.
class ContactProbe {
 public:
  // `file` is in that partition.
  ContactProbe(Session session, ObjectId file, Duration interval, Duration lock_lease)
      : session_(session), history_(start_time_, lock_lease) {
    scope_.spawn(send_queries(file, interval));
  }

  // For a reply that was delayed while the queries were answered.
  void record_gap(Duration gap) { max_gap_ = std::max(max_gap_, gap); }
  void record_renewal_delay(bool is_response, Duration delay) {
    if (is_response) return history_.record_response_delay(get_time(), delay);
    history_.record_renewal_delay(get_time(), delay);
  }

  [[nodiscard]] Duration get_age() const { return get_time() - start_time_; }
  [[nodiscard]] Duration get_max_gap() const {
    return std::max(max_gap_, get_time() - contact_time_);
  }
  [[nodiscard]] Duration get_max_renewal_gap() const {
    return std::max(get_max_gap(), history_.get_max_renewal_gap(get_time()));
  }

 private:
  [[nodiscard]] runtime::MonotonicTime get_time() const {
    return session_.loop.get_monotonic_time();
  }

  Task<void> send_queries(ObjectId file, Duration interval) {
    const Context context{.timeout = std::nullopt};
    while (true) {
      co_await runtime::sleep_for(session_.loop, interval);
      const runtime::MonotonicTime send_time = get_time();
      if (!co_await session_.client.test_lock(context, file, {}, {LockMode::kShared})) continue;
      max_gap_ = get_max_gap();
      contact_time_ = send_time;
      history_.record_answered_query(send_time, get_time());
    }
  }

  Session session_;
  runtime::MonotonicTime start_time_ = get_time();
  runtime::MonotonicTime contact_time_ = start_time_;  // When the last answered query was sent.
  Duration max_gap_{};
  ContactHistory history_;
  runtime::TaskScope scope_;
};

}  // namespace tetherfs::simulation
