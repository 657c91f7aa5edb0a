#include "simulation/nodes/admin_node.h"

#include <memory>
#include <utility>
#include <vector>

#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "runtime/timer.h"
#include "runtime/when_all.h"

namespace tetherfs::simulation {

namespace {

using namespace std::chrono_literals;

constexpr int kMaxRefusalCount = 8;
constexpr Duration kRetryDelay = 300ms;

}  // namespace

AdminNode::AdminNode(Simulation& simulation, const proto::ClusterMap& cluster_map,
                     const std::string& address)
    : process_(simulation, address),
      pool_(process_.get_loop(), process_.get_network(),
            {.file_system_id = cluster_map.parameters().file_system_id()}),
      router_(process_.get_loop(), pool_, std::make_shared<proto::ClusterMap>(cluster_map)) {}

void AdminNode::start_change(const proto::MembershipRequest& change, MapHandler on_accepted) {
  proto::Request request;
  request.set_group(to_underlying(kControlGroup));
  *request.mutable_change_membership() = change;
  requests_.spawn(run_change(std::move(request), std::move(on_accepted)));
}

Task<void> AdminNode::run_change(proto::Request request, MapHandler on_accepted) {
  runtime::EventLoop& loop = process_.get_loop();
  for (int refusal_count = 0; refusal_count < kMaxRefusalCount;) {
    const Result<proto::Response> response = co_await router_.call(request, runtime::kNoDeadline);
    if (response) {
      const proto::MembershipReply& reply = response->change_membership();
      spdlog::info("membership change {}: {}", request.change_membership().ShortDebugString(),
                   reply.has_map() ? "accepted" : reply.refusal());
      if (reply.has_map()) on_accepted(reply.map());
      if (!reply.is_refusal_transient()) co_return;
      ++refusal_count;
    }
    co_await runtime::sleep_for(loop, kRetryDelay);
  }
}

void AdminNode::start_eviction(const std::string& host, std::function<void()> on_return) {
  proto::MembershipRequest change;
  change.set_evict_host(host);
  start_change(change, [this, on_return = std::move(on_return)](const proto::ClusterMap& map) {
    requests_.spawn(apply_host_table(map, on_return));
  });
}

void AdminNode::start_readmission(const std::string& host) {
  proto::MembershipRequest change;
  change.set_readmit_host(host);
  start_change(change, [](const proto::ClusterMap& /*map*/) {});
}

Task<void> AdminNode::apply_host_table(proto::ClusterMap map, std::function<void()> on_return) {
  std::vector<Task<void>> calls;
  for (const proto::GroupPlacement& partition : map.partitions())
    calls.push_back(apply_to_partition(partition.group(), map.version()));
  co_await runtime::when_all(process_.get_loop(), std::move(calls));
  on_return();
}

Task<void> AdminNode::apply_to_partition(std::uint32_t partition, std::uint64_t map_version) {
  proto::Request request;
  request.set_group(partition);
  request.mutable_apply_host_table()->set_map_version(map_version);
  while (!co_await router_.call(request, runtime::kNoDeadline))
    co_await runtime::sleep_for(process_.get_loop(), kRetryDelay);
}

Task<void> AdminNode::request_scrub(GroupId group) {
  proto::Request request;
  request.set_group(to_underlying(group));
  request.mutable_scrub();
  if (co_await router_.call(std::move(request), runtime::kNoDeadline)) {
    hit_probe<"simulator.scrub_started">();
  }
}

}  // namespace tetherfs::simulation
