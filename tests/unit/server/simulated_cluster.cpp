#include "unit/server/simulated_cluster.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include <fmt/format.h>

#include "base/namespace_limits.h"
#include "control/placement/placement.h"
#include "protocol/conversions.h"
#include "server/message_file.h"

namespace tetherfs::server {
namespace {

using namespace std::chrono_literals;

constexpr int kMaxRefusalCount = 100;

proto::ClusterMap make_map(std::uint32_t server_count, const GroupLayout& layout) {
  std::vector<proto::ServerInfo> servers(server_count);
  for (std::uint32_t id = 1; id <= servers.size(); ++id) {
    servers[id - 1].set_id(id);
    servers[id - 1].set_address(SimulatedCluster::get_address(id));
    if (layout.domain_count != 0)
      servers[id - 1].set_failure_domain(std::to_string(id % layout.domain_count));
  }
  proto::FileSystemParameters parameters;
  parameters.set_format_time(protocol::encode_time(simulation::SimulatedClock::kWallEpoch));
  parameters.set_object_number_bits(kDefaultObjectNumberBits);
  parameters.set_orphan_grace_milliseconds(60'000);
  return control::make_initial_map(servers, layout.replica_count.value_or(server_count),
                                   layout.partition_count, parameters);
}

proto::ClusterMap read_map(runtime::Disk& disk) {
  proto::ClusterMap map;
  read_message_file(disk, kClusterMapFileName, map);
  return map;
}

}  // namespace

SimulatedCluster::SimulatedCluster(std::uint64_t seed, const ServerOptions& options,
                                   std::uint32_t server_count, const GroupLayout& layout)
    : simulation_(seed), options_(options) {
  proto::ClusterMap map = make_map(server_count, layout);
  map.set_feature_version(std::min(map.feature_version(), options.feature_version));
  for (std::uint32_t id = 1; id <= server_count; ++id) create_server(id, map);
  simulation_.run_for(5s);
}

SimulatedCluster::~SimulatedCluster() {
  for (const std::uint32_t server : list_running_servers()) stop_server(server);
}

std::string SimulatedCluster::get_address(std::uint32_t server) {
  return fmt::format("server-{}:1", server);
}

std::unique_ptr<Client> SimulatedCluster::create_client() {
  client::ClientConfig config;
  for (std::uint32_t id = 1; id <= kInitialServerCount; ++id) {
    config.servers.push_back({ServerId{id}, get_address(id)});
  }
  return client::create_client(client_.get_loop(), client_.get_network(), config);
}

void SimulatedCluster::create_server(std::uint32_t server, const proto::ClusterMap& map) {
  Machine& machine = machines_.try_emplace(server, simulation_.get_random()).first->second;
  write_message_file(machine.disk, kClusterMapFileName, map);
  restart_server(server);
}

void SimulatedCluster::stop_server(std::uint32_t server) {
  Machine& machine = machines_.at(server);
  if (!machine.process) return;
  machine.process->crash(simulation::CrashKind::kPowerLoss);
  machine.server.reset();
  machine.process.reset();
  machine.store.crash(simulation_.get_random().generate_bits());
  machine.disk.crash();
}

void SimulatedCluster::restart_server(std::uint32_t server, std::string old_disk_evidence) {
  stop_server(server);
  Machine& machine = machines_.at(server);
  const std::uint32_t shard_count = simulation_.get_random().generate_between(1U, 2U);
  simulation::Process& process = machine.process.emplace(
      simulation_, get_address(server), simulation::ProcessOptions{.loop_count = shard_count});
  process.get_clock().set_wall_offset(machine.wall_offset);
  runtime::Executor& store_executor = process.create_executor();
  auto& chunk_executors = machine.chunk_executors;
  chunk_executors = {&process.create_executor(), &process.create_executor(),
                     &process.create_executor()};
  ServerRuntime runtime{.disk = machine.disk,
                        .store = machine.store,
                        .log_executor = process.create_executor(),
                        .store_write_executor = store_executor,
                        .store_sync_executor = store_executor,
                        .chunk_executors = {.writers = {chunk_executors[0], chunk_executors[1]},
                                            .readers = {chunk_executors[2]}}};
  if (machine.is_snapshot_executor_stalled) {
    simulation::SimulatedExecutor& executor = process.create_executor();
    executor.set_paused(true);
    runtime.store_snapshot_executor = &executor;
  }
  runtime.get_disk_space = [&machine] { return machine.space; };
  runtime.last_run_time = machine.last_run_time;
  runtime.old_disk_evidence = std::move(old_disk_evidence);
  runtime.restart_server = [this, server, &process] {
    process.crash();
    simulation_.schedule_after(10ms, [this, server] { restart_server(server); });
  };
  for (ShardIndex shard = 0; shard < shard_count; ++shard) {
    runtime.shards.push_back({process.get_loop(shard), process.get_network(shard)});
  }
  machine.server.emplace(std::move(runtime), ServerId{server}, read_map(machine.disk), options_);
}

void SimulatedCluster::set_space(std::uint32_t server, std::uint64_t total_bytes,
                                 std::uint64_t available_bytes) {
  proto::Space& space = machines_.at(server).space;
  space.set_volume_id(server);
  space.set_total_bytes(total_bytes);
  space.set_available_bytes(available_bytes);
}

std::vector<std::uint32_t> SimulatedCluster::list_running_servers() const {
  std::vector<std::uint32_t> servers;
  for (const auto& [id, machine] : machines_) {
    if (machine.server) servers.push_back(id);
  }
  return servers;
}

MachineImage SimulatedCluster::capture_image(std::uint32_t server) {
  Machine& machine = machines_.at(server);
  return {machine.disk.capture_image(), machine.store.get_contents()};
}

void SimulatedCluster::restore_image(std::uint32_t server, const MachineImage& image) {
  stop_server(server);
  machines_.at(server).disk.restore_image(image.files);
  machines_.at(server).store.restore_contents(image.store_contents);
}

Result<proto::Response> SimulatedCluster::call_leader(GroupId group, proto::Request request) {
  rpc::Router router(client_.get_loop(), admin_pool_,
                     std::make_shared<const proto::ClusterMap>(get_map()));
  request.set_group(to_underlying(group));
  return simulation_.run_task(router.call(std::move(request), runtime::kNoDeadline));
}

std::uint32_t SimulatedCluster::add_server() {
  const std::uint32_t server = machines_.size() + 1;
  proto::MembershipRequest change;
  change.mutable_add_server()->set_address(get_address(server));
  create_server(server, change_membership(change));
  return server;
}

void SimulatedCluster::remove_server(std::uint32_t server) {
  proto::MembershipRequest change;
  change.set_remove_server(server);
  change_membership(change);
}

void SimulatedCluster::drain_server(std::uint32_t server) {
  proto::MembershipRequest change;
  change.set_drain_server(server);
  change_membership(change);
}

proto::ClusterMap SimulatedCluster::change_membership(const proto::MembershipRequest& change) {
  proto::Request request;
  *request.mutable_change_membership() = change;
  for (int refusal_count = 0;; ++refusal_count) {
    const proto::MembershipReply reply =
        call_leader(kControlGroup, request).value().change_membership();
    if (reply.has_map()) return reply.map();
    check(refusal_count < kMaxRefusalCount, reply.refusal());
    simulation_.run_for(500ms);
  }
}

proto::ClusterMap SimulatedCluster::get_map() {
  const std::uint32_t server = std::ranges::max(
      list_running_servers(), {}, [this](std::uint32_t id) { return get_map_version(id); });
  return read_map(machines_.at(server).disk);
}

std::uint64_t SimulatedCluster::get_map_version(std::uint32_t server) const {
  return machines_.at(server).server->get_shard_status(0).map_version();
}

std::vector<proto::ReplicaStatus> SimulatedCluster::get_replicas(std::uint32_t server) const {
  return machines_.at(server).server->get_replica_statuses();
}

std::uint64_t SimulatedCluster::get_counter(std::uint32_t server, const std::string& name) const {
  const Machine& machine = machines_.at(server);
  std::uint64_t sum = 0;
  for (ShardIndex shard = 0; shard < machine.process->get_loop_count(); ++shard) {
    sum += machine.server->get_shard_status(shard).counters().at(name);
  }
  return sum;
}

std::vector<std::string> SimulatedCluster::list_chunk_files(std::uint32_t server, GroupId group) {
  const auto chunks = machines_.at(server).disk.open_subdirectory(kChunkDirectoryName);
  return chunks->open_subdirectory(std::to_string(to_underlying(group)))->list_files();
}

}  // namespace tetherfs::server
