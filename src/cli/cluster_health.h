#pragma once

#include <functional>
#include <string>
#include <vector>

#include "client/config.h"
#include "control/cluster_health.h"

namespace tetherfs::cli {

using control::ClusterHealth;
using control::GroupHealth;
using control::ServerHealth;

// Takes the newest map of any server in `config`, and asks each of its servers once. It prefers the
// maps of the history that is named `history_name`. A server that accepts connections but does not
// answer delays the result by about two seconds.
[[nodiscard]] ClusterHealth collect_cluster_health(const client::ClientConfig& config,
                                                   const std::string& history_name = "");

// Returns the name of `history`, which belongs to the file system of `map`.
[[nodiscard]] std::string get_history_name(const proto::ClusterMap& map,
                                           const proto::History& history);

// As collect_cluster_health, but asks again for up to two seconds about each group that has an
// answering majority and no leader. The servers answer at different instants, so one poll can miss
// both leaders of a handover.
[[nodiscard]] ClusterHealth confirm_cluster_health(const client::ClientConfig& config);

// Returns one sentence per server or set of groups that needs attention.
[[nodiscard]] std::vector<std::string> describe_problems(const ClusterHealth& health);

// Returns "" unless replicas must move and no server has space for them.
[[nodiscard]] std::string describe_space_shortage(const ClusterHealth& health);

// Returns the number of groups with a pending move.
[[nodiscard]] std::size_t count_moves(const ClusterHealth& health);

// Returns what is still to happen, or "" once nothing is.
using ProgressFunction = std::function<std::string(const ClusterHealth&)>;

// Polls until `describe_progress` returns "", and prints its other results to standard error, at
// most one per second. Throws UnavailableError after `timeout_seconds`.
ClusterHealth wait_for_cluster(const client::ClientConfig& config, double timeout_seconds,
                               const ProgressFunction& describe_progress,
                               const std::string& history_name = "");

// Returns whether `server` has a lasting loop delay, and most servers have none.
[[nodiscard]] bool is_server_slow(const ClusterHealth& health, const ServerHealth& server);

}  // namespace tetherfs::cli
