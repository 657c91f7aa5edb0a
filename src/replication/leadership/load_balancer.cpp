#include "replication/leadership/load_balancer.h"

#include <algorithm>
#include <chrono>

#include "replication/leadership/load_meter.h"

namespace tetherfs::replication {
namespace {

// Utilizations, in percent.
constexpr double kOverloadedPercent = 70;
constexpr double kMaxReturnPercent = 60;
constexpr double kMinReliefPercent = 5;
constexpr double kMinMachineDifferencePercent = 20;
constexpr double kMinReservedReturnPercent = 30;
// The predicted utilization of the target, over the present one of the source. The gap between the
// two exceeds the error of a prediction.
constexpr double kMaxMoveRatio = 0.8;
constexpr double kMaxReturnRatio = 1.15;

constexpr runtime::Duration kMinOverloadDuration = std::chrono::seconds(1);
constexpr runtime::Duration kMoveInterval = std::chrono::seconds(3);

// An upper bound, because it includes the loop's work as a follower.
double get_cost_percent(const proto::LoopLoad& own_load, const LeadershipMove& move) {
  return own_load.busy_percent() * move.request_share;
}

// A loop with little work is rarely preempted, so its speed is too high even on an equal machine.
// The target counts as faster only if other work also keeps its machine less busy.
double predict_target_utilization(const proto::LoopLoad& own_load, const LeadershipMove& move) {
  const double cost_percent = get_cost_percent(own_load, move);
  const double cpu_percent = cost_percent * own_load.speed_percent() / 100;
  const bool is_machine_busier =
      own_load.machine_busy_percent() - cpu_percent / std::max(own_load.processor_count(), 1U) >=
      move.target_load.machine_busy_percent() + kMinMachineDifferencePercent;
  const double scaled_percent = 100 * cpu_percent / std::max(move.target_load.speed_percent(), 1U);
  return get_utilization(move.target_load, is_machine_busier
                                               ? scaled_percent
                                               : std::max(scaled_percent, cost_percent));
}

// A server of an earlier release reports none.
bool has_target_load(const LeadershipMove& move) { return move.target_load.speed_percent() > 0; }

}  // namespace

bool overloads_target(const proto::LoopLoad& own_load, const LeadershipMove& move) {
  return has_target_load(move) && move.request_share > 0 &&
         predict_target_utilization(own_load, move) >
             std::max(kMaxReturnPercent, kMaxReturnRatio * get_utilization(own_load));
}

bool needs_reservation(const LeadershipMove& move) {
  return move.request_share > 0 && get_utilization(move.target_load) >= kMinReservedReturnPercent;
}

bool LoadBalancer::record_load(const proto::LoopLoad& load, runtime::MonotonicTime now) {
  if (get_utilization(load) < kOverloadedPercent) {
    next_move_time_.reset();
    return false;
  }
  if (!next_move_time_) next_move_time_ = now + kMinOverloadDuration;
  return now >= *next_move_time_;
}

void LoadBalancer::record_move(runtime::MonotonicTime now) {
  next_move_time_ = now + kMoveInterval;
}

const LeadershipMove* LoadBalancer::choose_move(const proto::LoopLoad& own_load,
                                                std::span<const LeadershipMove> moves) {
  const double own_percent = get_utilization(own_load);
  const LeadershipMove* best_move = nullptr;
  double best_percent = own_percent - kMinReliefPercent;
  for (const LeadershipMove& move : moves) {
    const double target_percent = predict_target_utilization(own_load, move);
    const double max_percent =
        std::max(target_percent, get_utilization(own_load, -get_cost_percent(own_load, move)));
    if (has_target_load(move) && target_percent <= kMaxMoveRatio * own_percent &&
        max_percent < best_percent) {
      best_move = &move;
      best_percent = max_percent;
    }
  }
  return best_move;
}

}  // namespace tetherfs::replication
