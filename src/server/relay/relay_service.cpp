#include "server/relay/relay_service.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "protocol/cluster_map.h"
#include "protocol/features.h"
#include "protocol/relay.h"
#include "server/dispatcher.h"
#include "server/relay/partition_relay.h"

namespace tetherfs::server {
namespace {

Task<proto::Response> answer_with_error(Error error) {
  proto::Response response;
  response.set_error(to_underlying(error));
  co_return response;
}

}  // namespace

bool is_relay_request(const proto::Request& request) {
  return is_partition(GroupId{request.group()}) && protocol::find_relay(request) != ServerId{};
}

RelayService::RelayService(metadata::Service& metadata, Dispatcher& dispatcher, ServerId server)
    : context_(std::make_unique<RelayContext>(
          metadata.get_context(), server,
          std::bind_front(&Dispatcher::dispatch_request, &dispatcher))) {}

RelayService::~RelayService() = default;

Task<proto::Response> RelayService::handle_request(proto::Request& request) {
  auto& leases = *request.mutable_leases();
  const auto position = std::ranges::find(leases, request.group(), &proto::LeaseRequest::partition);
  if (std::cmp_greater(leases.size(), protocol::kMaxLeaseRequests) ||
      std::ranges::count(leases, request.group(), &proto::LeaseRequest::partition) != 1 ||
      std::cmp_greater(position->released_items_size(), protocol::kMaxReleasedItems)) {
    return answer_with_error(Error::kInvalidArgument);
  }
  proto::LeaseRequest lease = std::move(*position);
  leases.erase(position);
  const GroupId partition{request.group()};
  const proto::ClusterMap& map = context_->shard.cluster_map;
  // The client may have a later map than this server.
  if (protocol::find_group(map, partition) == nullptr ||
      !protocol::is_feature_active(map, protocol::Feature::kRelayCaches)) {
    return context_->call_leader(request);
  }
  std::unique_ptr<PartitionRelay>& relay = relays_[partition];
  if (!relay) relay = std::make_unique<PartitionRelay>(*context_, partition);
  return relay->handle_request(request, std::move(lease));
}

void RelayService::handle_notification(std::string_view payload) {
  proto::LeaseUpdate update;
  if (!update.ParseFromArray(payload.data(), static_cast<int>(payload.size()))) return;
  if (const auto relay = relays_.find(GroupId{update.partition()}); relay != relays_.end()) {
    relay->second->handle_notification(update);
  }
}

std::map<std::string, std::uint64_t> RelayService::get_counters() const {
  const RelayCounters& counters = context_->counters;
  return {{"relay_hits", counters.hits},
          {"relay_combined_queries", counters.combined_queries},
          {"relay_subleases", counters.subleases},
          {"relay_revalidated_items", counters.revalidated_items},
          {"relay_pending_responses", counters.pending_responses}};
}

}  // namespace tetherfs::server
