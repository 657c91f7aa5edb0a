#include "cluster/server/linearizability_load.h"

#include <stdexcept>
#include <utility>

#include "base/namespace_limits.h"
#include "client/factory.h"

namespace tetherfs::cluster_test {
namespace {

constexpr int kRoutingWorkerCount = 4;

simulation::Configuration make_configuration(const simulation::WorkloadOptions& options) {
  constexpr int kPartitionChoiceCount = 8;  // Servers reduce a choice modulo their partition count.
  simulation::Configuration configuration{.workload = options};
  configuration.cluster_map.mutable_parameters()->set_object_number_bits(kDefaultObjectNumberBits);
  for (int index = 0; index < kPartitionChoiceCount; ++index) {
    configuration.cluster_map.add_partitions();
  }
  return configuration;
}

}  // namespace

RecordedLoad::RecordedLoad(const TestCluster& cluster, const simulation::WorkloadOptions& options)
    : network_(loop_, load_client_key(cluster)), workload_(random_, make_configuration(options)) {
  const client::ClientConfig config = client::load_client_config(cluster.get_client_config());
  for (int server = kAnyServer; server <= cluster.get_server_count(); ++server) {
    ClientOptions client_options;
    if (server != kAnyServer) client_options.pinned_server = server;
    clients_.emplace_back(client::create_client(loop_, network_, config, client_options), recorder_,
                          server);
  }
  loop_.start("recorded-load");
}

RecordedLoad::~RecordedLoad() {
  loop_.stop();
  loop_.join();
}

void RecordedLoad::add_workers(ConcurrentLoad& load) {
  for (int server = kAnyServer; server < std::ssize(clients_); ++server) {
    for (int index = 0; index < (server == kAnyServer ? kRoutingWorkerCount : 1); ++index) {
      load.add_worker([this, server](BlockingClient&, std::uint64_t) { run_scenario(server); },
                      server);
    }
  }
}

void RecordedLoad::run_scenario(int server) {
  std::promise<void> finished;
  const std::future<void> future = finished.get_future();
  loop_.post([this, server, finished = std::move(finished)]() mutable {
    scope_.spawn(run_scenario_on_loop(clients_[server].recording, std::move(finished)));
  });
  if (future.wait_for(kDefaultTimeout) == std::future_status::timeout) {
    throw std::runtime_error("a scenario did not finish within the timeout");
  }
}

Task<void> RecordedLoad::run_scenario_on_loop(Client& client, std::promise<void> finished) {
  co_await workload_.run_scenario({loop_, client});
  finished.set_value();
}

}  // namespace tetherfs::cluster_test
