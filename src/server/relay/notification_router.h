#pragma once

#include <functional>
#include <map>
#include <string>
#include <utility>

#include "protocol/rpc.pb.h"
#include "rpc/connections/connection_pool.h"
#include "rpc/notification.h"
#include "runtime/task_scope.h"

namespace tetherfs::server {

// Takes the notifications of one shard to the connections of their clients. Those of one iteration
// of the loop cost one request per server, and one callback per shard of that server.
class NotificationRouter final : public rpc::NotificationSender {
 public:
  // Sends notifications on connections of one shard of this server. Must be thread-safe.
  using ShardSender = std::function<void(ShardIndex, proto::NotifyClientsRequest)>;

  // `loop` and `pool` must outlive the router.
  NotificationRouter(runtime::EventLoop& loop, rpc::ConnectionPool& pool,
                     const rpc::ServerIdentity& identity, ShardSender send_on_shard)
      : loop_(loop), pool_(pool), identity_(identity), send_on_shard_(std::move(send_on_shard)) {}

  void send_notification(rpc::ClientAddress client, std::string payload) override;
  // Sends `batch` on connections of this server.
  void deliver_batch(proto::NotifyClientsRequest batch);
  // Connects to `server` now, so that a later notification does not wait for a handshake.
  void connect_to_server(ServerId server);

 private:
  [[nodiscard]] rpc::Endpoint get_endpoint(ServerId server) const;
  Task<void> send_batch(ServerId server);

  runtime::EventLoop& loop_;
  rpc::ConnectionPool& pool_;
  const rpc::ServerIdentity identity_;
  const ShardSender send_on_shard_;
  std::map<ServerId, proto::NotifyClientsRequest> batches_;  // Each has a send_batch task.
  runtime::TaskScope tasks_;
};

}  // namespace tetherfs::server
