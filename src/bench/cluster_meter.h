#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <map>
#include <set>
#include <string>

#include "control/cluster_health.h"

namespace tetherfs::bench {

// What all servers together did in some interval.
struct ClusterUsage {
  // Returns 0 for a counter that no server has reported.
  [[nodiscard]] std::uint64_t get_counter(const std::string& name) const;
  // Returns the usage since `earlier`, a previous total of the same meter.
  [[nodiscard]] ClusterUsage subtract(const ClusterUsage& earlier) const;

  std::chrono::microseconds cpu_time{};
  std::map<std::string, std::uint64_t> counters;
};

// Sums the servers' CPU time and counters across their restarts. What a server did between its last
// sample and its exit is lost.
class ClusterMeter {
 public:
  using Collector = std::function<control::ClusterHealth()>;

  // Takes the first sample, from which the total counts.
  explicit ClusterMeter(Collector collect);

  void sample();

  [[nodiscard]] const ClusterUsage& get_total() const { return total_; }
  // Returns the last sample.
  [[nodiscard]] const control::ClusterHealth& get_health() const { return health_; }
  // Returns the servers that answered one sample and then missed one or restarted.
  [[nodiscard]] const std::set<ServerId>& get_failed_servers() const { return failed_servers_; }

 private:
  struct ServerSample {
    std::uint64_t start_id = 0;
    ClusterUsage usage;
  };

  void add_server_sample(ServerId server, const proto::ShardStatus& status);

  Collector collect_;
  control::ClusterHealth health_;
  std::map<ServerId, ServerSample> samples_;
  std::set<ServerId> failed_servers_;
  ClusterUsage total_;
};

}  // namespace tetherfs::bench
