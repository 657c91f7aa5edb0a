#pragma once

#include <memory>
#include <string>
#include <utility>

#include "client/factory.h"
#include "protocol/cluster.pb.h"
#include "simulation/runtime/process.h"

namespace tetherfs::simulation {

// A machine with one client that no fault restarts.
class ClientHost {
 public:
  ClientHost(Simulation& simulation, std::string address, const proto::ClusterMap& map,
             const runtime::Principal& principal = {})
      : process_(simulation, std::move(address)) {
    simulation.get_network().set_principal(process_.get_address(), principal);
    client::ClientConfig config{.file_system = FileSystemId{map.parameters().file_system_id()}};
    for (const proto::ServerInfo& server : map.servers()) {
      config.servers.push_back({ServerId{server.id()}, server.address()});
    }
    client_ = client::create_client(process_.get_loop(), process_.get_network(), config);
  }
  ~ClientHost() { process_.crash(); }

  [[nodiscard]] client::ExtendedClient& get_client() { return *client_; }
  [[nodiscard]] runtime::EventLoop& get_loop() { return process_.get_loop(); }

 private:
  Process process_;
  std::unique_ptr<client::ExtendedClient> client_;
};

}  // namespace tetherfs::simulation
