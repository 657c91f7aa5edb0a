#include "simulation/writers/writer_node.h"

#include <utility>

#include <fmt/core.h>

#include "base/units.h"
#include "client/factory.h"

namespace tetherfs::simulation::writers {

WriterNode::WriterNode(Simulation& simulation, const Configuration& configuration,
                       std::size_t index)
    : simulation_(simulation), configuration_(configuration), index_(index) {
  start();
}

void WriterNode::kill_client() {
  stop(CrashKind::kKill);
  start();
}

void WriterNode::reboot() {
  stop(CrashKind::kPowerLoss);
  ++boot_count_;
  start();
}

void WriterNode::start_task(std::function<Task<void>()> create_task) {
  ++pending_count_;
  process_->get_loop().post([this, create_task = std::move(create_task)] {
    --pending_count_;
    tasks_.spawn(create_task());
  });
}

void WriterNode::start() {
  const proto::ClusterMap& map = configuration_.cluster_map;
  const std::string name = fmt::format("writer-{}", index_);
  client::ClientConfig config{
      .file_system = FileSystemId{map.parameters().file_system_id()},
      .host = {.name = name, .id = name, .boot_id = std::to_string(boot_count_)}};
  config.description.emplace().set_host(name);
  for (const proto::ServerInfo& server : map.servers())
    config.servers.push_back({ServerId{server.id()}, server.address()});
  Random& random = simulation_.get_random();
  const double clock_rate = 1 + configuration_.max_clock_drift * random.generate_between(-1, 1);
  process_.emplace(simulation_, name, ProcessOptions{.clock_rate = clock_rate});
  client_ = client::create_client(
      process_->get_loop(), process_->get_network(), config,
      {.cache_bytes = random.choose_value<std::size_t>({0, kMebibyte, kMebibyte})});
}

void WriterNode::stop(CrashKind kind) {
  process_->crash(kind);
  ++crash_count_;
  pending_count_ = 0;
  tasks_.cancel_all();
  client_.reset();
}

}  // namespace tetherfs::simulation::writers
