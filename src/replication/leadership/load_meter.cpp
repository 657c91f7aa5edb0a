#include "replication/leadership/load_meter.h"

#include <algorithm>
#include <chrono>
#include <cmath>
#include <utility>

namespace tetherfs::replication {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr Seconds kAveragingTime{0.5};

std::uint32_t round_to_percent(double fraction) {
  return std::lround(100 * std::min(fraction, 1.0));
}

}  // namespace

double get_utilization(const proto::LoopLoad& load, double added_percent) {
  return std::max(
      load.busy_percent() + added_percent,
      load.machine_busy_percent() + added_percent / std::max(load.processor_count(), 1U));
}

void LoadMeter::record_sample(const Sample& sample) {
  const std::optional<Sample> previous = std::exchange(last_sample_, sample);
  if (!previous || sample.time <= previous->time) return;
  const Seconds period = sample.time - previous->time;
  const double weight = period / (period + kAveragingTime);
  busy_fraction_ += ((sample.busy_time - previous->busy_time) / period - busy_fraction_) * weight;
  cpu_fraction_ += ((sample.cpu_time - previous->cpu_time) / period - cpu_fraction_) * weight;
  machine_percent_ += (sample.machine.busy_percent - machine_percent_) * weight;

  load_.set_busy_percent(round_to_percent(busy_fraction_));
  load_.set_speed_percent(
      round_to_percent(cpu_fraction_ < busy_fraction_ ? cpu_fraction_ / busy_fraction_ : 1));
  load_.set_machine_busy_percent(std::lround(machine_percent_));
  load_.set_processor_count(sample.machine.processor_count);
}

}  // namespace tetherfs::replication
