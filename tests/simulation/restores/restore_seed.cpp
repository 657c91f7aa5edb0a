#include "simulation/restores/restore_seed.h"

#include <algorithm>
#include <optional>
#include <set>
#include <vector>

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "base/namespace_limits.h"
#include "base/probe.h"
#include "control/placement/placement.h"
#include "protocol/features.h"
#include "server/message_file.h"
#include "simulation/cluster.h"
#include "simulation/restores/file_checker.h"
#include "simulation/restores/recovery_operator.h"
#include "simulation/restores/wait_until.h"
#include "simulation/trace.h"

namespace tetherfs::simulation {

namespace {

using namespace std::chrono_literals;
using protocol::get_history_id;
using protocol::HistoryId;

constexpr int kRoundCount = 8;

// Each server has a replica of every group.
Configuration generate_restore_configuration(Random& random) {
  Configuration configuration = generate_configuration(random);
  proto::ClusterMap& map = configuration.cluster_map;
  const std::uint32_t server_count = random.choose_value({2, 3, 3});
  const std::vector servers(map.servers().begin(), map.servers().begin() + server_count);
  proto::FileSystemParameters parameters = map.parameters();
  parameters.set_object_number_bits(kDefaultObjectNumberBits);
  map = control::make_initial_map(servers, server_count, random.generate_between(1, 3), parameters);
  return configuration;
}

// The checks do not use protocol::descends_from, which they test.
bool has_in_chain(const proto::History& history, HistoryId id) {
  return id == protocol::kFirstHistoryId || std::ranges::count(history.chain(), id) > 0;
}

struct Backup {
  std::vector<ServerNode::Image> disks;  // By server index.
  std::vector<proto::ServerBackup> backup_files;
  HistoryId history_id = protocol::kFirstHistoryId;
  FileChecker::FileSet files;
};

class RestoreScenario {
 public:
  RestoreScenario(Simulation& simulation, Counters& counters)
      : simulation_(simulation), counters_(counters) {}

  void run_rounds() {
    wait_until_settled();
    checker_.create_directories(create_client(), configuration_.get_partition_count());
    for (int round = 0; round < kRoundCount; ++round) {
      for (int count = random_.generate_between(1, 2); count > 0; --count) {
        restart_with_wrong_clocks();
        checker_.create_files(create_client(), files_);
        create_backup();
      }
      check_running_client();
      if (nodes_.size() == 3 && random_.generate_bool(0.25)) {
        lose_majority();
      } else {
        restore_backup(random_.choose_element(backups_));
      }
      wait_until_settled();
      checker_.check_files(create_client(), files_);
      check_running_client();
    }
  }

  [[nodiscard]] std::string format_replicas() { return cluster_.format_replicas(); }

 private:
  // Replaces the previous result.
  Client& create_client() {
    return new_client_.emplace(simulation_, "client-0", configuration_.cluster_map, wall_offset_)
        .get_client();
  }

  void restart_with_wrong_clocks() {
    for (ServerNode& node : nodes_) node.crash(CrashKind::kPowerLoss);
    change_clocks();
    for (ServerNode& node : nodes_) node.ensure_running();
    wait_until_settled();
  }

  void change_clocks() {
    wall_offset_ = random_.choose_value<Duration>(
        {0h, 0h, -2h, 2h, std::chrono::days(30), std::chrono::years(-20), std::chrono::years(57)});
    spdlog::info("the clocks are wrong by {} s", wall_offset_ / 1s);
    for (ServerNode& node : nodes_) node.set_wall_offset(wall_offset_);
    if (running_client_) running_client_->set_wall_offset(wall_offset_);
  }

  void create_backup() {
    wait_until_settled();
    Backup backup{.history_id = history_id_, .files = files_};
    for (ServerNode& node : nodes_) {
      // The daemon stores the map at a start, which the node omits.
      server::write_message_file(node.get_disk(), server::kClusterMapFileName,
                                 node.get_backup_map());
      backup.disks.push_back(node.capture_image());
      backup.disks.back().data_disks = node.get_data_disks().capture_images();
      backup.backup_files.push_back(node.get_backup_file());
    }
    backups_.push_back(std::move(backup));
  }

  // Restores some or all servers. Only a majority needs the operator.
  void restore_backup(const Backup& backup) {
    const bool is_sibling = !has_in_chain(cluster_.get_newest_map().history(), backup.history_id);
    const bool restores_backup_files = random_.generate_bool(0.5);
    const std::size_t restored_count = random_.generate_between<std::size_t>(1, nodes_.size());
    const std::size_t first_index = random_.generate_below(nodes_.size());
    spdlog::info("restoring {} servers from server {} on to history {}, with server.backup: {}",
                 restored_count, first_index + 1, backup.history_id, restores_backup_files);
    change_clocks();
    for (std::size_t offset = 0; offset < restored_count; ++offset) {
      nodes_[(first_index + offset) % nodes_.size()].crash(CrashKind::kPowerLoss);
    }
    for (std::size_t offset = 0; offset < restored_count; ++offset) {
      const std::size_t index = (first_index + offset) % nodes_.size();
      if (restores_backup_files) nodes_[index].set_backup_file(backup.backup_files[index]);
      nodes_[index].restart_on_image(backup.disks[index], "the disk was restored");
    }
    const bool is_minority = 2 * restored_count < nodes_.size();
    const bool is_complete = restored_count == nodes_.size();
    ++counters_[fmt::format("restore.{}.{}", is_sibling ? "sibling" : "ancestor",
                            is_minority ? "minority" : (is_complete ? "all" : "majority"))];
    if (is_minority) return check_only_restored_server_recovers(nodes_[first_index]);
    if (is_complete || (is_sibling && random_.generate_bool(0.5))) {
      history_id_ = backup.history_id;
      files_ = backup.files;
    }
    simulation_.run_for(random_.generate_duration({0s, 3s}));
    force_recovery({});
  }

  // The survivor lacks the last files. The lost servers return, with or without their data.
  void lose_majority() {
    ServerNode& survivor = nodes_[random_.generate_below(nodes_.size())];
    spdlog::info("only {} will survive", survivor.get_address());
    ++counters_["restore.lost_majority"];
    for (ServerNode& node : nodes_) node.disable();
    change_clocks();
    for (ServerNode& node : nodes_) {
      if (&node != &survivor) node.enable();
    }
    FileChecker::FileSet discarded_files = files_;
    checker_.create_files(create_client(), discarded_files);
    std::set<std::uint32_t> lost_servers;
    for (ServerNode& node : nodes_) {
      if (&node != &survivor) lost_servers.insert(to_underlying(node.get_id()));
      node.disable();
    }
    change_clocks();
    survivor.enable();
    force_recovery(lost_servers);
    checker_.create_files(create_client(), files_);
    for (const std::uint32_t id : lost_servers) {
      if (random_.generate_bool(0.5)) nodes_[id - 1].restart_on_image({}, "the disk is empty");
      nodes_[id - 1].enable();
    }
  }

  // The operator's first run may end after phase 1.
  void force_recovery(const std::set<std::uint32_t>& lost_servers) {
    RecoveryOperator recovery_operator(simulation_, configuration_.cluster_map);
    for (int run_count = random_.choose_value({1, 1, 2}); run_count > 0; --run_count) {
      const auto child = recovery_operator.start_history(history_id_, lost_servers);
      if (!child) return;
      history_id_ = *child;
      ++counters_["restore.histories"];
    }
    recovery_operator.recover_groups(history_id_, lost_servers);
  }

  void wait_until_settled() {
    const auto follows_history = [&](const ServerNode& node) {
      const proto::ClusterMap& map = node.get_backup_map();
      return get_history_id(map.history()) == history_id_ &&
             map.feature_version() == protocol::kMaxFeatureVersion;
    };
    try {
      wait_until(simulation_, "every group is fully replicated", [&] {
        return std::ranges::all_of(nodes_, follows_history) && cluster_.is_fully_replicated() &&
               cluster_.is_converged();
      });
    } catch (const SeedFailure&) {
      check_no_diverged_replica();
      throw;
    }
    // A replica may apply an entry before its own copy is durable.
    simulation_.run_for(200ms);
    cluster_.check_current_digests();
  }

  void check_only_restored_server_recovers(const ServerNode& restored) {
    const auto is_disturbed = [&](const ServerNode& node) {
      return &node != &restored && !node.is_running();
    };
    if (simulation_.run_until([&] { return std::ranges::any_of(nodes_, is_disturbed); }, 3s)) {
      throw SeedFailure(Outcome::kViolation, "a restored minority made an intact server restart");
    }
  }

  void check_no_diverged_replica() {
    for (const ServerNode& node : nodes_) {
      if (!node.is_running()) continue;
      for (const proto::ReplicaStatus& status : node.get_server().get_replica_statuses()) {
        if (!status.has_diverged()) continue;
        throw SeedFailure(Outcome::kViolation, fmt::format("group {} stays diverged on {}",
                                                           status.group(), node.get_address()));
      }
    }
  }

  // A client follows a history that descends from its own or has discarded it. Any other history
  // refuses the client.
  void check_running_client() {
    const proto::History& history = cluster_.get_newest_map().history();
    if (running_client_ && !has_in_chain(history, client_history_id_) &&
        !protocol::has_discarded(history, client_history_id_)) {
      ++counters_["restore.refused_clients"];
      const Result<Attributes> result =
          simulation_.run_task(running_client_->get_client().lookup({}, kRootId, "absent"));
      if (!result.has_error(Error::kIncompatible)) {
        throw SeedFailure(
            Outcome::kViolation,
            fmt::format("a client of the unknown history {} got \"{}\"", client_history_id_,
                        result ? "success" : get_message(result.error())));
      }
      running_client_.reset();
    }
    if (!running_client_) {
      running_client_.emplace(simulation_, "client-1", configuration_.cluster_map, wall_offset_);
    }
    checker_.check_files(running_client_->get_client(), files_);
    simulation_.run_for(1s);  // The client fetches the newest map in the background.
    client_history_id_ = history_id_;
  }

  Simulation& simulation_;
  Counters& counters_;
  Random& random_ = simulation_.get_random();
  const Configuration configuration_ = generate_restore_configuration(random_);
  Cluster cluster_{simulation_, configuration_};
  std::deque<ServerNode>& nodes_ = cluster_.get_nodes();
  FileChecker checker_{simulation_};
  std::optional<ClientMachine> new_client_;
  std::optional<ClientMachine> running_client_;  // Outlives restores.
  HistoryId client_history_id_ = protocol::kFirstHistoryId;
  Duration wall_offset_{};
  // The history that the operator has chosen, and its files.
  HistoryId history_id_ = protocol::kFirstHistoryId;
  FileChecker::FileSet files_;
  std::vector<Backup> backups_;
};

}  // namespace

SeedResult run_restore_seed(std::uint64_t seed, bool is_verbose) {
  Simulation simulation(seed);
  const Trace trace(simulation, is_verbose);
  SeedResult result;
  RestoreScenario scenario(simulation, result.counters);
  try {
    scenario.run_rounds();
  } catch (const SeedFailure& failure) {
    fmt::print("{}\n{}{}", failure.what(), scenario.format_replicas(), trace.format_tail());
    result.outcome = failure.get_outcome();
  }
  result.trace_hash = simulation.get_trace_hash();
  result.probe_hit_counts = Probe::get_hit_counts();
  return result;
}

}  // namespace tetherfs::simulation
