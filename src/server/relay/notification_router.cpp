#include "server/relay/notification_router.h"

#include <tuple>

#include "base/probe.h"
#include "replication/leadership/lease_timing.h"
#include "runtime/timer.h"

namespace tetherfs::server {

void NotificationRouter::send_notification(rpc::ClientAddress client, std::string payload) {
  const ServerId server = client.server == ServerId{} ? identity_.endpoint.server : client.server;
  const auto [batch, is_first] = batches_.try_emplace(server);
  proto::NotifyClientsRequest::Notification& notification = *batch->second.add_notifications();
  notification.set_connection_id(to_underlying(client.connection));
  notification.set_payload(std::move(payload));
  if (is_first) tasks_.spawn(send_batch(server));
}

void NotificationRouter::deliver_batch(proto::NotifyClientsRequest batch) {
  std::map<ShardIndex, proto::NotifyClientsRequest> shard_batches;
  for (proto::NotifyClientsRequest::Notification& notification : *batch.mutable_notifications()) {
    const rpc::ConnectionId connection{notification.connection_id()};
    ShardIndex shard = rpc::get_connection_shard(connection);
    if (rpc::is_relay_connection(connection)) {
      shard = get_shard(static_cast<GroupId>(shard), identity_.shard_count);
    }
    // The connection may be from before a restart with fewer shards.
    if (shard < identity_.shard_count) {
      *shard_batches[shard].add_notifications() = std::move(notification);
    }
  }
  for (auto& [shard, shard_batch] : shard_batches) send_on_shard_(shard, std::move(shard_batch));
}

void NotificationRouter::connect_to_server(ServerId server) {
  if (server != identity_.endpoint.server) pool_.connect(get_endpoint(server));
}

// Returns the shard to which this one is most likely connected for replication.
rpc::Endpoint NotificationRouter::get_endpoint(ServerId server) const {
  return {server, identity_.endpoint.shard % pool_.get_shard_count(server).value_or(1)};
}

Task<void> NotificationRouter::send_batch(ServerId server) {
  co_await runtime::sleep_for(loop_, {});
  proto::NotifyClientsRequest batch = std::move(batches_.extract(server).mapped());
  if (server == identity_.endpoint.server) co_return deliver_batch(std::move(batch));
  hit_probe<"lease.notification_relayed">();
  proto::Request request;
  *request.mutable_notify_clients() = std::move(batch);
  // A change waits for a lost notification only until the lease ends.
  std::ignore = co_await pool_.call(get_endpoint(server), request,
                                    loop_.get_monotonic_time() + replication::kMaxLeaseDuration);
}

}  // namespace tetherfs::server
