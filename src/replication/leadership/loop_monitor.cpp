#include "replication/leadership/loop_monitor.h"

#include <algorithm>
#include <chrono>

namespace tetherfs::replication {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr Seconds kAveragingTime{0.6};
// One pause of any length must not make the loop slow.
constexpr runtime::Duration kMaxCountedLateness = std::chrono::milliseconds(100);
constexpr runtime::Duration kLastingDuration = std::chrono::seconds(2);
constexpr std::uint32_t kSlowPercent = 40;
constexpr std::uint32_t kHealthyPercent = 20;
// A slow loop whose thread runs for a smaller share of the time is starved.
constexpr double kMinSaturatedCpuShare = 0.4;

}  // namespace

bool LoopMonitor::record_tick(runtime::Duration interval, runtime::Duration lateness,
                              runtime::Duration cpu_time) {
  const bool was_slow = is_slow();
  const double cpu_share =
      std::min(Seconds(cpu_time) / std::max(interval + lateness, interval), 1.0);
  lateness = std::clamp(lateness, {}, kMaxCountedLateness);
  const Seconds period = interval + lateness;
  const double weight = std::min(period / kAveragingTime, 1.0);
  delay_fraction_ += (lateness / period - delay_fraction_) * weight;
  running_delay_fraction_ += (lateness / period * cpu_share - running_delay_fraction_) * weight;
  slow_duration_ = is_slow() ? slow_duration_ + interval + lateness : runtime::Duration();
  return is_slow() != was_slow;
}

std::uint32_t LoopMonitor::get_delay_percent() const {
  return static_cast<std::uint32_t>(100 * delay_fraction_);
}

std::uint32_t LoopMonitor::get_lasting_delay_percent() const {
  return slow_duration_ >= kLastingDuration ? get_delay_percent() : 0;
}

bool LoopMonitor::is_slow() const { return get_delay_percent() >= kSlowPercent; }

bool LoopMonitor::is_saturated() const {
  return is_slow() && running_delay_fraction_ >= kMinSaturatedCpuShare * delay_fraction_;
}

bool LoopMonitor::is_healthy() const { return get_delay_percent() < kHealthyPercent; }

bool LoopMonitor::is_slower_than(std::uint32_t peer_percent) const {
  return is_slow() && peer_percent <= get_delay_percent() / 2;
}

bool LoopMonitor::is_faster_than(std::uint32_t peer_percent) const {
  return peer_percent >= std::max(kHealthyPercent, get_delay_percent() * 3 / 2);
}

}  // namespace tetherfs::replication
