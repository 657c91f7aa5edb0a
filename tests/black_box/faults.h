#pragma once

#include <chrono>
#include <cstdint>
#include <deque>
#include <random>
#include <span>
#include <string_view>
#include <vector>

#include "black_box/admin_client.h"
#include "black_box/fault_intervals.h"
#include "black_box/local_mount.h"
#include "black_box/local_servers.h"
#include "black_box/options.h"

namespace tetherfs::black_box {

// A healthy local cluster with its mounts.
struct Testbed {
  Testbed(const Options& test_options, FaultIntervals& fault_intervals,
          const PendingCalls& workload_calls);

  // Throws ViolationError if a server or a mount daemon has crashed.
  void require_running() const;

  const Options& options;
  FaultIntervals& intervals;
  const PendingCalls& pending_calls;
  LocalServers servers;
  AdminClient admin;
  std::deque<LocalMount> mounts;
};

// The parameters of one fault.
struct Fault {
  Testbed& testbed;
  std::vector<int> servers;  // A permutation of all servers. The first is the target.
  std::size_t mount_index = 0;
  std::chrono::milliseconds duration;
  std::mt19937_64 random;

  [[nodiscard]] int get_target() const { return servers.front(); }
  // Returns a uniform integer from `minimum` to `maximum`, inclusive.
  int draw_integer(int minimum, int maximum) {
    return std::uniform_int_distribution(minimum, maximum)(random);
  }
};

// What a fault needs exclusively.
enum class Resource : std::uint8_t {
  kNone,
  kServer,  // The target's process.
  kAllServers,
  kClock,
  kMount,
  kCluster,  // No other fault may be in effect.
};

struct FaultKind {
  std::string_view name;
  Resource resource;
  // Begins the fault, waits for its duration, and ends it.
  void (*inject)(Fault& fault);
  // The cluster must then have recovered from the previous such fault.
  bool loses_data = false;
  bool needs_data_disks = false;
};

[[nodiscard]] std::span<const FaultKind> get_fault_kinds();

}  // namespace tetherfs::black_box
