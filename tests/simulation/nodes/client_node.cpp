#include "simulation/nodes/client_node.h"

#include <spdlog/spdlog.h>

#include "base/units.h"
#include "client/factory.h"

namespace tetherfs::simulation {

ClientNode::ClientNode(Simulation& simulation, const Configuration& configuration,
                       Workload& workload, verify::HistoryRecorder& recorder, std::uint32_t index)
    : simulation_(simulation),
      configuration_(configuration),
      workload_(workload),
      recorder_(recorder),
      index_(index) {
  restart();
}

void ClientNode::restart() {
  stop();
  const proto::ClusterMap& map = configuration_.cluster_map;
  client::ClientConfig config{.file_system = FileSystemId{map.parameters().file_system_id()}};
  for (const proto::ServerInfo& server : map.servers()) {
    config.servers.push_back({ServerId{server.id()}, server.address()});
  }
  Random& random = simulation_.get_random();
  // The second size forces evictions.
  ClientOptions options{.cache_bytes = random.choose_value<std::size_t>(
                            {0, 4 * kKibibyte, kMebibyte, kMebibyte, kMebibyte, kMebibyte})};
  if (random.generate_bool(0.35)) options.pinned_server = random.choose_element(map.servers()).id();

  pinned_server_ = ServerId{options.pinned_server.value_or(0)};

  const double clock_rate = 1 + configuration_.max_clock_drift * random.generate_between(-1, 1);
  Process& process = process_.emplace(simulation_, fmt::format("client-{}", index_),
                                      ProcessOptions{.clock_rate = clock_rate});
  spdlog::info("{} starts with pinned server {}", process.get_address(),
               options.pinned_server.value_or(0));
  client_ = client::create_client(process.get_loop(), process.get_network(), config, options);
  unrecorded_client_ =
      client::create_client(process.get_loop(), process.get_network(), config, options);
  const std::uint32_t label = kRunLabelStep * run_count_++ + index_;
  lapses_[label].observe_client(simulation_, process.get_loop(), *client_);
  recording_client_.emplace(*client_, recorder_, label);
}

void ClientNode::queue_scenarios(std::uint32_t count) {
  if (configuration_.workload.worker_count == 0) return;
  queued_count_ = count;
  process_->get_loop().post([this] {
    while (queued_count_ > 0 && workers_.get_task_count() < configuration_.workload.worker_count) {
      workers_.spawn(run_worker());
    }
  });
}

void ClientNode::start_background_task(std::function<Task<void>()> create_task) {
  ++background_task_count_;
  process_->get_loop().post([this, create_task = std::move(create_task)] {
    background_tasks_.spawn(run_background_task(create_task()));
  });
}

void ClientNode::stop() {
  if (process_) process_->crash();
  queued_count_ = 0;
  background_task_count_ = 0;
  workers_.cancel_all();
  background_tasks_.cancel_all();
  recording_client_.reset();
  client_.reset();
  unrecorded_client_.reset();
}

Task<void> ClientNode::run_worker() {
  while (queued_count_ > 0) {
    --queued_count_;
    co_await workload_.run_scenario(get_session());
  }
}

Task<void> ClientNode::run_background_task(Task<void> task) {
  co_await task;
  --background_task_count_;
}

}  // namespace tetherfs::simulation
