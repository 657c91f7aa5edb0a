#pragma once

#include "unit/server/simulated_cluster.h"

namespace tetherfs::server {

// A client of servers 1 to 3 on a host of its own, which a test can pause or disconnect.
class RemoteClient {
 public:
  explicit RemoteClient(SimulatedCluster& cluster)
      : process_(cluster.get_simulation(), "client:1") {
    client::ClientConfig config;
    for (std::uint32_t id = 1; id <= SimulatedCluster::kInitialServerCount; ++id) {
      config.servers.push_back({ServerId{id}, SimulatedCluster::get_address(id)});
    }
    config.description.emplace().set_host("remote");
    client_ = client::create_client(process_.get_loop(), process_.get_network(), config);
  }

  [[nodiscard]] simulation::Process& get_process() { return process_; }
  client::ExtendedClient& operator*() const { return *client_; }
  client::ExtendedClient* operator->() const { return client_.get(); }

 private:
  simulation::Process process_;
  std::unique_ptr<client::ExtendedClient> client_;
};

}  // namespace tetherfs::server
