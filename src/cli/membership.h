#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>

#include <CLI/CLI.hpp>

#include "base/ids.h"
#include "cli/cluster_health.h"
#include "client/config.h"
#include "protocol/rpc.pb.h"

namespace tetherfs::cli {

// The arguments that the commands for one server share.
struct MembershipArguments {
  std::filesystem::path config_path;
  std::uint32_t server = 0;
  double timeout_seconds = 60;
  bool is_json = false;
};

// Adds --config, --timeout-seconds and --json.
void add_membership_options(CLI::App& command, MembershipArguments& arguments);
// Adds the positional argument I.
void add_server_argument(CLI::App& command, MembershipArguments& arguments);

// Prints `message`, or with --json an object that describes the server as `map` has it.
void print_outcome(const MembershipArguments& arguments, const proto::ClusterMap& map,
                   const std::string& message);

// Returns "active", "drained" and so on.
[[nodiscard]] std::string get_state_name(proto::ServerInfo::State state);

// Parses HOST:PORT or HOST:PORT@DOMAIN. Throws SetupError.
[[nodiscard]] proto::ServerInfo parse_server(const std::string& text);

// The following throw UnavailableError if the control group does not answer in time.

// Throws SetupError for any other error.
proto::Response call_control_group(const client::ClientConfig& config, proto::Request request,
                                   double timeout_seconds);

[[nodiscard]] proto::ClusterMap fetch_cluster_map(const client::ClientConfig& config,
                                                  double timeout_seconds);

// Returns a committed map that includes the change. A refusal throws SetupError with the message
// "cannot `action`: reason"; a transient one does so only if it persists for a few seconds.
proto::ClusterMap change_membership(const client::ClientConfig& config,
                                    const proto::MembershipRequest& request,
                                    const std::string& action, double timeout_seconds);

// Returns once `status` would use at least `version` of the map, or would report a stalled disk
// while another server has that version. A server reports a map only after it has stored it.
void wait_for_map_version(const client::ClientConfig& config, std::uint64_t version,
                          double timeout_seconds);

// Returns "" if every server that answered follows at least `version`, else a progress message.
[[nodiscard]] std::string describe_map_distribution(const ClusterHealth& health,
                                                    std::uint64_t version);

}  // namespace tetherfs::cli
