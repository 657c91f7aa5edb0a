#include "bench/cluster_meter.h"

#include <utility>

namespace tetherfs::bench {

std::uint64_t ClusterUsage::get_counter(const std::string& name) const {
  const auto counter = counters.find(name);
  return counter == counters.end() ? 0 : counter->second;
}

ClusterUsage ClusterUsage::subtract(const ClusterUsage& earlier) const {
  ClusterUsage difference{.cpu_time = cpu_time - earlier.cpu_time};
  for (const auto& [name, count] : counters) {
    difference.counters[name] = count - earlier.get_counter(name);
  }
  return difference;
}

ClusterMeter::ClusterMeter(Collector collect) : collect_(std::move(collect)) {
  sample();
  total_ = {};
}

void ClusterMeter::sample() {
  health_ = collect_();
  for (const control::ServerHealth& server : health_.servers) {
    const ServerId id{server.info.id()};
    if (!server.error) {
      add_server_sample(id, server.status);
    } else if (samples_.contains(id)) {
      failed_servers_.insert(id);
    }
  }
}

void ClusterMeter::add_server_sample(ServerId server, const proto::ShardStatus& status) {
  ServerSample& previous =
      samples_.try_emplace(server, ServerSample{.start_id = status.start_id()}).first->second;
  if (previous.start_id != status.start_id()) {
    failed_servers_.insert(server);
    previous = {.start_id = status.start_id()};
  }
  ClusterUsage usage{.cpu_time = std::chrono::microseconds(status.process_cpu_microseconds()),
                     .counters = {status.counters().begin(), status.counters().end()}};
  const ClusterUsage increase = usage.subtract(previous.usage);
  total_.cpu_time += increase.cpu_time;
  for (const auto& [name, count] : increase.counters) total_.counters[name] += count;
  previous.usage = std::move(usage);
}

}  // namespace tetherfs::bench
