#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "control/cluster_monitor.h"
#include "control/membership_change.h"
#include "control/options.h"

namespace tetherfs::control {

// Servers and groups that follow the planner's maps. A group has a leader while a majority of its
// members runs, and completes a move in one round if the new server runs. Each round fails the test
// if the planner breaks an invariant.
class ModelCluster {
 public:
  // Server i + 1 is in domains[i]. Each server leads 8 partitions.
  explicit ModelCluster(const std::vector<std::string>& domains, std::uint32_t replica_count = 3);
  explicit ModelCluster(std::size_t server_count, std::uint32_t replica_count = 3)
      : ModelCluster(std::vector<std::string>(server_count), replica_count) {}

  // Advances the time by `elapsed`, polls and plans. Returns whether the map changed.
  bool run_round(runtime::Duration elapsed = std::chrono::seconds(1));
  // Runs rounds until the map has been unchanged for longer than any timeout. Returns the number of
  // rounds that changed it.
  int run_until_steady();

  // Each returns the reason for a refusal, or "".
  std::string change_membership(const proto::MembershipRequest& request);
  std::string remove_server(std::uint32_t server);
  std::string drain_server(std::uint32_t server);
  std::string undrain_server(std::uint32_t server);
  // Returns the id of the new server, which runs.
  std::uint32_t add_server(const std::string& domain = "");

  void stop_server(std::uint32_t server) { stopped_servers_.insert(server); }
  void start_server(std::uint32_t server);

  [[nodiscard]] const proto::ClusterMap& get_map() const { return map_; }
  [[nodiscard]] proto::ServerInfo::State get_state(std::uint32_t server) const;
  [[nodiscard]] std::vector<const proto::GroupPlacement*> list_moving_groups() const;
  [[nodiscard]] int count_replicas(std::uint32_t server) const;
  [[nodiscard]] std::size_t get_max_peer_count() const;

  ControlOptions options;
  bool are_moves_stalled = false;
  // By group. Absent values are 0.
  std::map<std::uint32_t, std::uint64_t> stored_bytes;
  std::map<std::uint32_t, double> request_rates;
  // By server. An absent value is the highest version.
  std::map<std::uint32_t, std::uint32_t> feature_versions;
  // By server. An absent value is not reported.
  std::map<std::uint32_t, std::uint64_t> available_bytes;
  std::map<std::uint32_t, std::uint64_t> chunk_capacities;  // Likewise. All of it is available.
  std::set<std::uint32_t> stalled_servers;                  // No move to one of them completes.
  // Since construction.
  int move_count = 0;
  int leader_change_count = 0;

 private:
  const ClusterObservation& poll_servers(runtime::Duration elapsed);
  GroupHealth poll_group(const proto::GroupPlacement& group, runtime::Duration elapsed);
  void check_invariants(const proto::ClusterMap& next);
  bool commit_map(proto::ClusterMap next);

  proto::ClusterMap map_;
  ClusterMonitor monitor_{options};
  runtime::MonotonicTime now_;
  std::set<std::uint32_t> stopped_servers_;
  std::map<std::uint32_t, std::uint64_t> start_counts_;
  std::map<std::uint32_t, std::uint64_t> request_counts_;
};

// Returns `server_count` domain names, which cycle through `domain_count` values.
[[nodiscard]] std::vector<std::string> make_domains(int server_count, int domain_count);

}  // namespace tetherfs::control
