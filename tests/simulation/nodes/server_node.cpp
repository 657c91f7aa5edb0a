#include "simulation/nodes/server_node.h"

#include <utility>

#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "protocol/history.h"
#include "server/data_directory.h"
#include "server/message_file.h"

namespace tetherfs::simulation {

namespace {

constexpr std::size_t kExecutorCount = 8;

}  // namespace

ServerNode::ServerNode(Simulation& simulation, const Configuration& configuration, ServerId id,
                       proto::ClusterMap cluster_map, ElectionChecker& elections)
    : simulation_(simulation),
      configuration_(configuration),
      elections_(elections),
      id_(id),
      address_(format_server_address(to_underlying(id))),
      disk_(simulation.get_random()) {
  *backup_file_.mutable_cluster_map() = std::move(cluster_map);
  for (std::uint32_t index = 0; index < configuration.data_disk_count; ++index)
    data_disks_.add_disk();
}

ServerNode::~ServerNode() { crash(CrashKind::kKill); }

void ServerNode::ensure_running() {
  if (is_running() || is_disabled_) return;
  if (server_) destroy_server();
  if (std::exchange(is_storage_discarded_, false)) erase_storage();

  Random& random = simulation_.get_random();
  ProcessOptions options = configuration_.process;
  options.loop_count = random.generate_between(1U, configuration_.max_shard_count);
  options.has_transfer_loops = true;
  options.clock_rate = 1 + configuration_.max_clock_drift * random.generate_between(-1, 1);
  spdlog::info("{} starts with {} shards", get_address(), options.loop_count);
  Process& process = process_.emplace(simulation_, get_address(), options);
  process.get_clock().set_wall_offset(wall_offset_);

  executors_.resize(kExecutorCount);
  for (SimulatedExecutor*& executor : executors_) executor = &process.create_executor();
  server::ServerRuntime runtime{
      .disk = disk_,
      .store = store_,
      .log_executor = *executors_[0],
      .store_write_executor = *executors_[1],
      .store_sync_executor = *executors_[2],
      .store_read_executors = {executors_[6], executors_[7]},
      .chunk_executors = {.writers = {executors_[3], executors_[4]}, .readers = {executors_[5]}},
      .old_disk_evidence = old_disk_evidence_,
      .restart_server = [this] { restart_after_rollback(); },
      .on_map_stored = [this](const proto::ClusterMap& map) { update_backup_file(map); },
      .discard_storage = [this] { is_storage_discarded_ = true; }};
  *runtime.backup.mutable_history_ids() = backup_file_.history_ids();
  for (ShardIndex shard = 0; shard < options.loop_count; ++shard) {
    runtime.shards.push_back({process.get_loop(shard), process.get_network(shard),
                              &process.get_transfer_loop(shard),
                              &process.get_transfer_network(shard)});
  }
  proto::ClusterMap cluster_map = get_backup_map();
  if (disk_.has_file(server::kClusterMapFileName)) {
    server::read_message_file(disk_, server::kClusterMapFileName, cluster_map);
  }
  server::ServerOptions server_options = configuration_.server;
  server_options.replication.on_election_won = [this](GroupId group, Term term) {
    if (is_running()) elections_.record_winner(group, term, id_);
  };
  server_.emplace(std::move(runtime), get_id(), cluster_map, server_options);
  if (is_running()) old_disk_evidence_.clear();
  update_data_disks();
}

void ServerNode::update_data_disks() {
  if (is_running()) data_disks_.update_disks(*process_, *server_);
}

void ServerNode::disable() {
  is_disabled_ = true;
  crash(CrashKind::kPowerLoss);
}

void ServerNode::enable() {
  is_disabled_ = false;
  ensure_running();
}

void ServerNode::restart_on_image(const Image& image, std::string evidence) {
  crash(CrashKind::kPowerLoss);
  if (server_) destroy_server();
  disk_.restore_image(image.files);
  if (image.data_disks) data_disks_.restore_images(*image.data_disks);
  store_.restore_contents(image.store_contents);
  old_disk_evidence_ = std::move(evidence);
  ensure_running();
}

void ServerNode::crash(CrashKind kind) {
  if (!process_) return;
  has_lost_power_ |= kind == CrashKind::kPowerLoss;
  process_->crash(kind);
}

void ServerNode::stall_log_after_next_write() {
  disk_.call_after_next_write([this] { executors_[0]->set_paused(true); });
}

void ServerNode::stall_executors(double probability) {
  for (SimulatedExecutor* executor : executors_) {
    if (simulation_.get_random().generate_bool(probability)) executor->set_paused(true);
  }
}

void ServerNode::resume() {
  disk_.call_after_next_write(nullptr);
  process_->resume();
}

Duration ServerNode::get_clock_error() {
  return process_->get_clock().get_wall_time() - SimulatedClock::kWallEpoch -
         simulation_.get_time();
}

void ServerNode::set_wall_offset(Duration offset) {
  wall_offset_ = offset;
  if (process_) process_->get_clock().set_wall_offset(offset);
}

void ServerNode::set_executor_latency(DurationRange latency) {
  for (SimulatedExecutor* executor : executors_) executor->set_latency(latency);
}

void ServerNode::add_counters(Counters& counters) const {
  for (const auto& [name, count] : previous_counters_) counters[name] += count;
  if (server_) add_current_counters(counters);
  counters["disk.torn_writes"] += disk_.get_torn_write_count();
  counters["store.reads"] += store_.get_read_count();
  counters["store.syncs"] += store_.get_sync_count();
}

void ServerNode::update_backup_file(const proto::ClusterMap& map) {
  if (!is_running()) return;
  if (map.version() > get_backup_map().version() ||
      protocol::are_siblings(map.history(), get_backup_map().history())) {
    *backup_file_.mutable_cluster_map() = map;
  }
  server::record_history_ids(map.history(), backup_file_);
}

// As a quarantine does, this keeps the map and the chunks.
void ServerNode::erase_storage() {
  SimulatedDisk::Image files = disk_.capture_image();
  std::erase_if(files, [](const auto& file) { return file.first.starts_with("wal-"); });
  disk_.restore_image(files);
  store_.restore_contents({});
  old_disk_evidence_ = "the logs are of a discarded history";
}

void ServerNode::restart_after_rollback() {
  hit_probe<"simulator.rollback_detected_by_peer">();
  crash(CrashKind::kKill);
  simulation_.schedule_after(std::chrono::milliseconds(10), [this] { ensure_running(); });
}

void ServerNode::destroy_server() {
  add_current_counters(previous_counters_);
  server_.reset();
  process_.reset();
  disk_.call_after_next_write(nullptr);
  // The store has no log of its own, so even a kill loses its unsynced batches.
  store_.crash(simulation_.get_random().generate_bits());
  data_disks_.record_crash(has_lost_power_);
  if (std::exchange(has_lost_power_, false)) disk_.crash();
}

void ServerNode::add_current_counters(Counters& counters) const {
  for (ShardIndex shard = 0; shard < process_->get_loop_count(); ++shard) {
    const proto::ShardStatus status = server_->get_shard_status(shard);
    for (const auto& [name, count] : status.counters()) counters["server." + name] += count;
  }
}

}  // namespace tetherfs::simulation
