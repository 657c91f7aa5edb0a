#pragma once

#include <deque>
#include <functional>
#include <vector>

#include <gtest/gtest.h>

#include "client/factory.h"
#include "protocol/conversions.h"
#include "protocol/features.h"
#include "rpc/rpc_server.h"
#include "simulation/runtime/process.h"
#include "unit/rpc/consistent_map.h"

namespace tetherfs::client {

inline constexpr FileSystemId kFileSystem{0xabcd};
inline constexpr const char* kAddress = "server-1:1";
inline constexpr std::chrono::seconds kOrphanGrace{30};
inline constexpr Timestamp kServerEpoch{std::chrono::hours(100'000)};

inline proto::Response make_error(Error error) {
  proto::Response response;
  response.set_error(to_underlying(error));
  return response;
}

// One server with two partitions and a chunk group. It records each request other than for the map
// or for callbacks, and answers with the next element of `script`, or else with the result of
// `answer`.
class ClientTest : public testing::Test, public rpc::InboundHandler {
 protected:
  Task<proto::Response> handle_request(proto::Request& request) override {
    proto::Response response;
    if (request.has_get_cluster_map()) {
      ++map_request_count;
      *response.mutable_cluster_map() = make_cluster_map();
      response.mutable_cluster_map()->set_feature_version(feature_version);
    } else if (request.has_poll_writer_callbacks()) {
      co_await runtime::sleep_for(server_process.get_loop(), std::chrono::seconds(3));
    } else {
      requests.push_back(request);
      response = script.empty() ? answer(request) : script.front();
      if (!script.empty()) script.pop_front();
    }
    response.set_time(protocol::encode_time(get_server_time()));
    co_return response;
  }

  bool handle_peer_batch(rpc::Endpoint /*sender*/, std::string_view /*payload*/) override {
    return false;
  }

  static proto::ClusterMap make_cluster_map() {
    proto::ClusterMap map;
    map.set_version(1);
    map.mutable_parameters()->set_orphan_grace_milliseconds(
        std::chrono::milliseconds(kOrphanGrace).count());
    map.add_servers()->set_id(1);
    map.mutable_servers(0)->set_address(kAddress);
    for (int index = 0; index < 2; ++index) map.add_partitions()->add_servers(1);
    rpc::complete_cluster_map(map);
    return map;
  }

  Timestamp get_server_time() { return kServerEpoch + simulation.get_time(); }

  Task<Result<void>> unlink(ObjectId directory = kRootId, Context context = {}) {
    return client->unlink(std::move(context), directory, "name");
  }

  template <typename T>
  static Task<void> store_result(Task<T> task, std::optional<T>& result) {
    result = co_await task;
  }

  [[nodiscard]] const proto::RequestId& get_last_id() const {
    return requests.back().mutation().id();
  }

  std::vector<proto::Request> requests;
  std::uint32_t feature_version = protocol::kMinFeatureVersion;
  std::size_t map_request_count = 0;
  std::deque<proto::Response> script;
  std::function<proto::Response(const proto::Request&)> answer = [](const proto::Request&) {
    return proto::Response();
  };

  simulation::Simulation simulation;
  simulation::Process server_process{simulation, kAddress};
  rpc::RpcServer server{server_process.get_loop(),
                        server_process.get_network(),
                        {to_underlying(kFileSystem), {ServerId{1}, 0}, 1},
                        *this};
  simulation::Process client_process{simulation, "client:1"};
  const ClientConfig config{.file_system = kFileSystem, .servers = {{ServerId{1}, kAddress}}};
  std::unique_ptr<ExtendedClient> client =
      create_client(client_process.get_loop(), client_process.get_network(), config);
  std::optional<Result<void>> background_result;
  runtime::TaskScope scope;
};

}  // namespace tetherfs::client
