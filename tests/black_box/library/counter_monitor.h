#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <utility>

#include "black_box/library/checker.h"

namespace tetherfs::black_box::library {

// Samples one counter of `tetherfs status` on all servers. The result is a lower bound, because a
// restart resets a server's counters.
class CounterMonitor {
 public:
  CounterMonitor(const Checker& checker, std::string counter_name)
      : checker_(checker), counter_name_(std::move(counter_name)) {}

  // Returns the increase since the previous call, and adds it to the checker's counts.
  Task<std::uint64_t> record_increase();

 private:
  const Checker& checker_;
  std::string counter_name_;
  std::map<int, std::uint64_t> previous_values_;  // By server id.
  WallTime previous_sample_time_ = get_wall_time();
};

}  // namespace tetherfs::black_box::library
