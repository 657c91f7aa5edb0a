#pragma once

#include <cstdint>

#include "runtime/event_loop.h"

namespace tetherfs::replication {

// Measures the *loop delay*: the share of the recent time in which a tick of one shard was overdue.
// A high delay means that the loop is saturated, or that its thread is denied processor time.
class LoopMonitor {
 public:
  // The tick was due `interval` after the previous one, and ran `lateness` after that. The thread
  // has used `cpu_time` between the two. Returns true if the result of is_slow has changed.
  [[nodiscard]] bool record_tick(runtime::Duration interval, runtime::Duration lateness,
                                 runtime::Duration cpu_time);

  [[nodiscard]] std::uint32_t get_delay_percent() const;
  // Returns 0 unless the loop has been slow for some seconds.
  [[nodiscard]] std::uint32_t get_lasting_delay_percent() const;
  [[nodiscard]] bool is_slow() const;
  // True if the loop is slow because of its own work.
  [[nodiscard]] bool is_saturated() const;
  // False from a lower delay on, which the rare ticks of an idle shard could no longer measure.
  [[nodiscard]] bool is_healthy() const;

  // Whether this loop should give its leaderships to one with `peer_percent`.
  [[nodiscard]] bool is_slower_than(std::uint32_t peer_percent) const;
  // Whether it should withhold them. The gap to is_slower_than keeps them from moving back and
  // forth.
  [[nodiscard]] bool is_faster_than(std::uint32_t peer_percent) const;

 private:
  double delay_fraction_ = 0;
  double running_delay_fraction_ = 0;  // The part in which the thread was running.
  runtime::Duration slow_duration_{};
};

}  // namespace tetherfs::replication
