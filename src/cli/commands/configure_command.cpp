#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <tuple>

#include <fmt/format.h>

#include "cli/coding_report.h"
#include "cli/commands.h"
#include "cli/membership.h"
#include "cli/options.h"
#include "cli/projects/project_client.h"
#include "control/placement/placement.h"
#include "control/placement/topology.h"
#include "protocol/stripe.h"

namespace tetherfs::cli {
namespace {

struct ConfigureArguments {
  std::filesystem::path config_path;
  std::optional<std::uint32_t> lost_server_seconds;
  std::optional<std::uint32_t> replica_count;
  std::string leases;
  std::string acls;
  std::string erasure_code;
  std::optional<std::uint32_t> encode_after_seconds;
  std::string fragment_collection;
  std::optional<std::uint32_t> trash_purge_percent;
};

constexpr double kMapTimeoutSeconds = 60;

proto::ClusterMap apply_setting(const client::ClientConfig& config,
                                const proto::MembershipRequest& request,
                                const std::string& action) {
  proto::ClusterMap map = change_membership(config, request, action, kMaxTimeoutSeconds);
  wait_for_map_version(config, map.version(), kMapTimeoutSeconds);
  return map;
}

void set_lost_server_seconds(const client::ClientConfig& config, std::uint32_t seconds) {
  proto::MembershipRequest request;
  request.set_lost_server_seconds(seconds);
  const proto::ClusterMap map = apply_setting(config, request, "configure the cluster");
  fmt::print("A server is lost after {} s.\n", map.policy().lost_server_seconds());
}

void raise_replica_count(const client::ClientConfig& config, std::uint32_t replica_count) {
  proto::MembershipRequest request;
  request.set_replica_count(replica_count);
  const proto::ClusterMap map = apply_setting(config, request, "change the replica count");
  fmt::print("Each group grows to {} replicas. `status --wait` returns when they are copied.\n",
             control::get_group_size(map));
  if (control::get_group_size(map) < replica_count) {
    print_error(fmt::format("warning: {0} replicas need {0} failure domains; run add-server",
                            replica_count));
  }
}

void set_leases(const client::ClientConfig& config, const std::string& setting) {
  proto::MembershipRequest request;
  request.set_are_leases_disabled(setting == "off");
  const proto::ClusterMap map = apply_setting(config, request, "turn leases " + setting);
  fmt::print("Leases are {}.\n", map.are_leases_disabled() ? "off" : "on");
}

void set_acls(const client::ClientConfig& config, const std::string& setting) {
  proto::MembershipRequest request;
  request.set_are_acls_enabled(setting == "on");
  const proto::ClusterMap map = apply_setting(config, request, "turn ACLs " + setting);
  wait_for_cluster(config, kMaxTimeoutSeconds, [&](const ClusterHealth& health) {
    return describe_map_distribution(health, map.version());
  });
  fmt::print("ACLs are {}. A mount follows this setting when it is mounted again.\n", setting);
}

// A CLI::Validator.
std::string check_erasure_code(const std::string& text) {
  const std::optional<proto::ErasureCode> code = protocol::parse_code(text);
  if (text == "off" || (code && protocol::is_code_valid(*code))) return "";
  return fmt::format(
      "the value is \"{}\"; expected off, or K+M with K from {} to {} and M from {} to {}", text,
      protocol::kMinDataFragmentCount, protocol::kMaxDataFragmentCount,
      protocol::kMinParityFragmentCount, protocol::kMaxParityFragmentCount);
}

void change_coding_policy(const client::ClientConfig& config, const ConfigureArguments& arguments) {
  proto::MembershipRequest request;
  if (!arguments.erasure_code.empty()) {
    *request.mutable_coding()->mutable_code() =
        protocol::parse_code(arguments.erasure_code).value_or(proto::ErasureCode());
  }
  if (arguments.encode_after_seconds) {
    request.mutable_coding()->set_encode_after_seconds(*arguments.encode_after_seconds);
  }
  if (!arguments.fragment_collection.empty())
    request.mutable_coding()->set_resumes_fragment_collection(true);
  if (!request.has_coding()) return;
  const proto::ClusterMap map = apply_setting(config, request, "configure erasure coding");
  fmt::print("{}\n", describe_coding_policy(map));
  if (request.coding().resumes_fragment_collection())
    fmt::print("Unlisted fragments are being deleted.\n");
}

void set_trash_purge_percent(const std::filesystem::path& config_path, std::uint32_t percent) {
  proto::ChangeProjectsRequest change;
  change.set_set_trash_eviction_percent(percent);
  std::ignore = ProjectClient{config_path}.apply_change(change);
  fmt::print("The oldest trash is purged while the file system is over {}% full.\n", percent);
}

int configure_cluster(const ConfigureArguments& arguments) {
  const client::ClientConfig config = client::load_client_config(arguments.config_path);
  change_coding_policy(config, arguments);
  if (arguments.lost_server_seconds)
    set_lost_server_seconds(config, *arguments.lost_server_seconds);
  if (arguments.replica_count) raise_replica_count(config, *arguments.replica_count);
  if (!arguments.leases.empty()) set_leases(config, arguments.leases);
  if (!arguments.acls.empty()) set_acls(config, arguments.acls);
  if (arguments.trash_purge_percent)
    set_trash_purge_percent(arguments.config_path, *arguments.trash_purge_percent);
  return kExitSuccess;
}

}  // namespace

void add_configure_command(CLI::App& app) {
  const auto arguments = std::make_shared<ConfigureArguments>();
  CLI::App& command = *app.add_subcommand("configure", "Change a setting of a running cluster");
  add_config_option(command, arguments->config_path, "Admin config file");
  CLI::App& settings = *command.add_option_group("Settings");
  settings.require_option();
  settings
      .add_option("--lost-server-seconds", arguments->lost_server_seconds,
                  "How long a server may be unreachable before its replicas are replaced")
      ->type_name("N");
  settings
      .add_option("--replicas", arguments->replica_count,
                  "Replicas of each group, from 3 to 5; the count can only rise")
      ->check(CLI::Range(control::kDefaultReplicaCount, control::kMaxReplicaCount).description(""))
      ->type_name("N");
  settings
      .add_option("--leases", arguments->leases,
                  "Whether leaders and client caches use leases, which assume bounded clock drift")
      ->check(CLI::IsMember({"on", "off"}));
  settings
      .add_option(
          "--erasure-code", arguments->erasure_code,
          "Convert file data to stripes of K data and M parity fragments, or stop converting")
      ->check(check_erasure_code)
      ->type_name("K+M|off");
  settings
      .add_option("--encode-after-seconds", arguments->encode_after_seconds,
                  "The age at which file data is converted; 21600 at first")
      ->type_name("N");
  settings
      .add_option("--fragment-collection", arguments->fragment_collection,
                  "Declare a forced recovery final: delete the chunks and fragments that it has "
                  "left unlisted, and convert and repack the earlier data again")
      ->check(CLI::IsMember({"on"}));
  settings
      .add_option("--trash-purge-percent", arguments->trash_purge_percent,
                  "How full the file system may be before the oldest trash is purged; 90 at first")
      ->check(CLI::Range(1, 100).description(""))
      ->type_name("N");
  settings
      .add_option("--acls", arguments->acls,
                  "Whether POSIX ACLs can be set; existing ones are enforced either way")
      ->check(CLI::IsMember({"on", "off"}));
  set_examples(command, {"tetherfs configure --config admin.toml --lost-server-seconds 600",
                         "tetherfs configure --config admin.toml --replicas 3",
                         "tetherfs configure --config admin.toml --erasure-code 11+4",
                         "tetherfs configure --config admin.toml --leases off"});
  set_action(command, [arguments] { return configure_cluster(*arguments); });
}

}  // namespace tetherfs::cli
