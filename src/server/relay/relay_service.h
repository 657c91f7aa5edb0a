#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <string_view>

#include "metadata/service.h"
#include "protocol/rpc.pb.h"

namespace tetherfs::server {

class Dispatcher;
class PartitionRelay;
struct RelayContext;

// Returns whether the client of `request` has its session for request.group() with a relay.
[[nodiscard]] bool is_relay_request(const proto::Request& request);

// The relays of one shard: one for each of its partitions that a client has asked it to relay.
class RelayService {
 public:
  // The references must outlive the service.
  RelayService(metadata::Service& metadata, Dispatcher& dispatcher, ServerId server);
  RelayService(const RelayService&) = delete;
  RelayService& operator=(const RelayService&) = delete;
  ~RelayService();

  // Requires is_relay_request. `request` is untrusted, and must outlive the Task.
  Task<proto::Response> handle_request(proto::Request& request);
  // For a notification from a leader to rpc::make_relay_connection_id.
  void handle_notification(std::string_view payload);

  [[nodiscard]] std::map<std::string, std::uint64_t> get_counters() const;

 private:
  const std::unique_ptr<RelayContext> context_;
  std::map<GroupId, std::unique_ptr<PartitionRelay>> relays_;
};

}  // namespace tetherfs::server
