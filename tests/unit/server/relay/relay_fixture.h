#pragma once

#include <deque>
#include <optional>
#include <string>

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "unit/server/simulated_cluster.h"

namespace tetherfs::server {

// A caching client in a process of its own.
struct RelayClient {
  RelayClient(SimulatedCluster& cluster, const std::string& address,
              std::optional<std::uint32_t> pinned_server)
      : process(cluster.get_simulation(), address),
        client(client::create_client(
            process.get_loop(), process.get_network(),
            {.servers = {{ServerId{pinned_server.value_or(2)},
                          SimulatedCluster::get_address(pinned_server.value_or(2))}}},
            {.pinned_server = pinned_server, .cache_bytes = 16 * kMebibyte})) {}

  simulation::Process process;
  std::unique_ptr<client::ExtendedClient> client;
  runtime::TaskScope tasks;
};

// Server 1 leads the root's partition.
class RelayFixture : public testing::Test {
 protected:
  static constexpr std::uint64_t kServerCount = 6;
  static constexpr std::uint32_t kRootServer = 1;

  explicit RelayFixture(const ServerOptions& options = {}, const GroupLayout& layout = {})
      : cluster_(1, options, kServerCount, layout) {
    run_for(std::chrono::seconds(5));
  }

  template <typename T>
  T run(Task<T> task) {
    return cluster_.get_simulation().run_task(std::move(task));
  }
  void run_for(runtime::Duration duration) { cluster_.get_simulation().run_for(duration); }
  runtime::Duration get_time() { return cluster_.get_simulation().get_time(); }
  simulation::SimulatedNetwork& get_network() { return cluster_.get_simulation().get_network(); }

  RelayClient& add_client(std::optional<std::uint32_t> pinned_server = {},
                          const runtime::Principal& principal = {}) {
    const std::string address = fmt::format("reader-{}:1", clients_.size());
    get_network().set_principal(address, principal);
    return clients_.emplace_back(cluster_, address, pinned_server);
  }

  std::uint64_t sum_server_counter(const std::string& name) {
    std::uint64_t sum = 0;
    for (const std::uint32_t server : cluster_.list_running_servers()) {
      sum += cluster_.get_counter(server, name);
    }
    return sum;
  }

  // Returns the increase of a counter of the root's server during `duration`.
  std::uint64_t measure_root_counter(const std::string& name, runtime::Duration duration) {
    const std::uint64_t start_count = cluster_.get_counter(kRootServer, name);
    run_for(duration);
    return cluster_.get_counter(kRootServer, name) - start_count;
  }

  SimulatedCluster cluster_;
  std::unique_ptr<Client> writer_ = cluster_.create_client();
  std::deque<RelayClient> clients_;
};

}  // namespace tetherfs::server
