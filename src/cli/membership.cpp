#include "cli/membership.h"

#include <chrono>
#include <thread>
#include <utility>

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "base/escape.h"
#include "cli/admin_connection.h"
#include "cli/options.h"
#include "protocol/cluster_map.h"
#include "rpc/routing/router.h"
#include "runtime/net/tcp_address.h"

namespace tetherfs::cli {
namespace {

using namespace std::chrono_literals;

// Covers an election, or a restarted server's catching up.
constexpr auto kTransientRefusalTimeout = 3s;
constexpr auto kRetryDelay = 200ms;

Task<Result<proto::Response>> route_request(AdminConnection& connection,
                                            const client::ClientConfig& config,
                                            proto::Request request, runtime::Duration timeout) {
  const runtime::MonotonicTime deadline = connection.loop.get_monotonic_time() + timeout;
  rpc::Router router(connection.loop, connection.pool, rpc::make_seed_map(config.servers));
  if (const Result<void> status = co_await router.refresh_cluster_map(deadline); !status)
    co_return status.error();
  co_return co_await router.call(std::move(request), deadline);
}

}  // namespace

proto::Response call_control_group(const client::ClientConfig& config, proto::Request request,
                                   double timeout_seconds) {
  // An election takes far less, and a long wait for the change itself may follow.
  const std::chrono::duration<double> timeout(std::min(timeout_seconds, 10.0));
  request.set_group(to_underlying(kControlGroup));
  AdminConnection connection(config);
  Result<proto::Response> response =
      connection.run_task(route_request(connection, config, std::move(request),
                                        std::chrono::duration_cast<runtime::Duration>(timeout)));
  if (response) return std::move(*response);
  if (response.has_error(Error::kNotPermitted)) {
    throw SetupError(fmt::format("{}: this command needs an admin key", config.key_file.string()));
  }
  if (!response.has_error(Error::kUnavailable) && !response.has_error(Error::kOutcomeUnknown)) {
    throw SetupError(fmt::format("the control group failed: {}", get_message(response.error())));
  }
  throw UnavailableError(
      fmt::format("no majority of the control group answered within {} s", timeout.count()));
}

void add_membership_options(CLI::App& command, MembershipArguments& arguments) {
  add_config_option(command, arguments.config_path, "Admin config file");
  add_timeout_option(command, arguments.timeout_seconds, "How long to wait");
  add_json_flag(command, arguments.is_json);
}

void add_server_argument(CLI::App& command, MembershipArguments& arguments) {
  command.add_option("I", arguments.server, "Server id")->required();
}

void print_outcome(const MembershipArguments& arguments, const proto::ClusterMap& map,
                   const std::string& message) {
  const proto::ServerInfo* server = protocol::find_server(map, ServerId{arguments.server});
  const nlohmann::ordered_json json = {
      {"server", arguments.server},
      {"state", server == nullptr ? "removed" : get_state_name(server->state())},
      {"map_version", map.version()}};
  fmt::print("{}\n", arguments.is_json ? json.dump(2) : message);
}

std::string get_state_name(proto::ServerInfo::State state) {
  return absl::AsciiStrToLower(proto::ServerInfo::State_Name(state));
}

proto::ServerInfo parse_server(const std::string& text) {
  const std::size_t separator_index = text.find('@');
  proto::ServerInfo server;
  server.set_address(text.substr(0, separator_index));
  if (separator_index != std::string::npos)
    server.set_failure_domain(text.substr(separator_index + 1));
  const std::optional<runtime::TcpAddress> parsed = runtime::parse_tcp_address(server.address());
  if (!parsed || parsed->port == 0) {
    throw SetupError(fmt::format("--address: expected a distinct HOST:PORT, got \"{}\"", text));
  }
  if (escape_name(text) != text) {
    throw SetupError(
        fmt::format("--address: expected printable UTF-8, got \"{}\"", escape_name(text)));
  }
  return server;
}

proto::ClusterMap fetch_cluster_map(const client::ClientConfig& config, double timeout_seconds) {
  proto::Request request;
  request.mutable_get_cluster_map()->set_from_control_group(true);
  return call_control_group(config, std::move(request), timeout_seconds).cluster_map();
}

proto::ClusterMap change_membership(const client::ClientConfig& config,
                                    const proto::MembershipRequest& request,
                                    const std::string& action, double timeout_seconds) {
  proto::Request message;
  *message.mutable_change_membership() = request;
  const auto refusal_deadline = std::chrono::steady_clock::now() + kTransientRefusalTimeout;
  for (;; std::this_thread::sleep_for(kRetryDelay)) {
    const proto::MembershipReply reply =
        call_control_group(config, message, timeout_seconds).change_membership();
    if (reply.refusal().empty()) return reply.map();
    if (!reply.is_refusal_transient() || std::chrono::steady_clock::now() > refusal_deadline) {
      throw SetupError(fmt::format("cannot {}: {}", action, reply.refusal()));
    }
  }
}

void wait_for_map_version(const client::ClientConfig& config, std::uint64_t version,
                          double timeout_seconds) {
  wait_for_cluster(config, timeout_seconds, [version](const ClusterHealth& health) {
    // `health.map` is from the servers of `config`, whose disks may all be stalled.
    const auto is_stalled = [](const ServerHealth& server) {
      return server.status.is_disk_stalled();
    };
    const auto has_version = [version](const ServerHealth& server) {
      return server.status.map_version() >= version;
    };
    const bool is_stored =
        health.map->version() >= version || (std::ranges::any_of(health.servers, is_stalled) &&
                                             std::ranges::any_of(health.servers, has_version));
    return is_stored
               ? ""
               : fmt::format("waiting until a server has stored version {} of the map", version);
  });
}

std::string describe_map_distribution(const ClusterHealth& health, std::uint64_t version) {
  const bool is_distributed = health.map->version() >= version &&
                              std::ranges::all_of(health.servers, [&](const ServerHealth& server) {
                                return server.error || server.status.is_disk_stalled() ||
                                       server.status.map_version() >= version;
                              });
  return is_distributed
             ? ""
             : fmt::format("waiting until the servers have version {} of the map", version);
}

}  // namespace tetherfs::cli
