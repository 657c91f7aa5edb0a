#include <algorithm>
#include <charconv>
#include <chrono>
#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include <fmt/format.h>

#include "base/config_file.h"
#include "cli/commands.h"
#include "cli/disk_report.h"
#include "cli/membership.h"
#include "cli/options.h"
#include "server/disks/disk_addition.h"

namespace tetherfs::cli {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::chrono::seconds kAttachmentTimeout(60);

struct DiskArguments {
  std::filesystem::path config_path;
  std::vector<std::filesystem::path> directories;
  std::string id;
  double timeout_seconds = kMaxTimeoutSeconds;
  bool allows_shared_file_system = false;
  bool is_json = false;
};

std::uint64_t parse_disk_id(std::string_view text) {
  std::uint64_t id = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), id, 16);
  if (error == std::errc{} && end == text.end()) return id;
  throw SetupError(
      fmt::format("ID: expected the 16 hexadecimal digits that disk list shows, got \"{}\"", text));
}

// Returns null unless a server that answered reports the disk.
const proto::DiskStatus* find_disk(const ClusterHealth& health, std::uint64_t id) {
  for (const ServerHealth& server : health.servers) {
    for (const proto::DiskStatus& disk : server.status.disks()) {
      if (disk.record().id() == id) return &disk;
    }
  }
  return nullptr;
}

const proto::DiskRecord* find_record(const proto::ClusterMap& map, std::uint64_t id) {
  for (const proto::ServerInfo& server : map.servers()) {
    const auto record = std::ranges::find(server.disks(), id, &proto::DiskRecord::id);
    if (record != server.disks().end()) return &*record;
  }
  return nullptr;
}

std::string describe_removal(const ClusterHealth& health, std::uint64_t id,
                             std::uint64_t map_version) {
  if (std::string progress = describe_map_distribution(health, map_version); !progress.empty()) {
    return progress;
  }
  const proto::DiskRecord* record = find_record(*health.map, id);
  if (record == nullptr) return "";
  if (record->state() == proto::DiskRecord::FAILED) {
    throw SetupError(
        fmt::format("disk {} has failed during its removal, so its server fetches its chunks "
                    "again; repeat the command",
                    format_config_id(id)));
  }
  const proto::DiskStatus* disk = find_disk(health, id);
  if (disk == nullptr) return "waiting for the disk's server";
  if (disk->record().state() == proto::DiskRecord::REMOVING && !disk->has_space()) {
    return "waiting for the disk, which is missing or stalled";
  }
  return disk->evacuation().remaining_count() == 0 ? "waiting until the disk is unused"
                                                   : describe_transfer(disk->evacuation());
}

int add_disks(const DiskArguments& arguments) {
  using enum server::SharedFileSystem;
  const std::vector<server::AddedDisk> disks =
      server::add_data_disks(arguments.config_path, arguments.directories,
                             arguments.allows_shared_file_system ? kAllow : kRefuse);
  for (const server::AddedDisk& disk : disks) {
    fmt::print("Added disk {} at {}{}.\n", format_config_id(disk.id), disk.path.string(),
               disk.keeps_files ? ", with the chunks that it has" : "");
  }
  if (!server::wait_for_attachment(arguments.config_path, disks, kAttachmentTimeout)) {
    throw UnavailableError(
        fmt::format("the disks are in chunk_directories, but the running server has not attached "
                    "all of them within {} s; see disk list and the server's log",
                    kAttachmentTimeout.count()));
  }
  return kExitSuccess;
}

int print_disk_list(const DiskArguments& arguments) {
  const ClusterHealth health =
      collect_cluster_health(client::load_client_config(arguments.config_path));
  if (health.groups.empty()) throw UnavailableError("no server supplied the cluster map");
  Json json = {{"disks", Json::array()}, {"repairs", Json::array()}};
  std::vector<std::string> problems;
  for (const ServerHealth& server : health.servers) {
    for (Json& disk : encode_disks(server)) json["disks"].push_back(std::move(disk));
    if (Json repair = encode_transfer(server.status.chunk_repair()); !repair.is_null()) {
      repair["server"] = server.info.id();
      json["repairs"].push_back(std::move(repair));
    }
    std::ranges::move(describe_disk_problems(server), std::back_inserter(problems));
    if (server.error)
      problems.push_back(fmt::format("server {} does not answer", server.info.id()));
  }
  json["problems"] = problems;
  if (arguments.is_json) {
    fmt::print("{}\n", json.dump(2));
  } else {
    print_disks(health);
    if (!problems.empty()) fmt::print("\nProblems:\n  {}\n", fmt::join(problems, "\n  "));
  }
  return problems.empty() ? kExitSuccess : kExitFailure;
}

int fail_disk(const DiskArguments& arguments) {
  const client::ClientConfig config = client::load_client_config(arguments.config_path);
  proto::MembershipRequest request;
  request.set_fail_disk(parse_disk_id(arguments.id));
  change_membership(config, request, "fail disk " + arguments.id, arguments.timeout_seconds);
  wait_for_cluster(config, arguments.timeout_seconds, [&](const ClusterHealth& health) {
    const proto::DiskStatus* disk = find_disk(health, request.fail_disk());
    const bool is_in_use = disk != nullptr && disk->record().state() < proto::DiskRecord::FAILED;
    return is_in_use ? "waiting until the server stops using the disk" : "";
  });
  fmt::print("Disk {} has failed. Its server fetches its chunks again.\n", arguments.id);
  return kExitSuccess;
}

int remove_disk(const DiskArguments& arguments) {
  const client::ClientConfig config = client::load_client_config(arguments.config_path);
  proto::MembershipRequest request;
  request.set_remove_disk(parse_disk_id(arguments.id));
  const proto::ClusterMap map =
      change_membership(config, request, "remove disk " + arguments.id, arguments.timeout_seconds);
  wait_for_cluster(config, arguments.timeout_seconds, [&](const ClusterHealth& health) {
    return describe_removal(health, request.remove_disk(), map.version());
  });
  fmt::print("Disk {} is removed, and can be unmounted.\n", arguments.id);
  return kExitSuccess;
}

void add_state_command(CLI::App& parent, const char* name, const char* description,
                       int (*action)(const DiskArguments&)) {
  const auto arguments = std::make_shared<DiskArguments>();
  CLI::App& command = *parent.add_subcommand(name, description);
  add_config_option(command, arguments->config_path, "Admin config file");
  add_timeout_option(command, arguments->timeout_seconds, "How long to wait");
  command.add_option("ID", arguments->id, "Disk id, from disk list")->required();
  set_examples(command,
               {fmt::format("tetherfs disk {} --config admin.toml 5c1e07a9d2b4f368", name)});
  set_action(command, [arguments, action] { return action(*arguments); });
}

}  // namespace

void add_disk_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("disk", "Add, list, fail and remove data disks");
  command.require_subcommand(1);
  set_examples(command, {"tetherfs disk add --config server.toml /srv/disk1",
                         "tetherfs disk list --config admin.toml"});
  const auto arguments = std::make_shared<DiskArguments>();

  CLI::App& add = *command.add_subcommand(
      "add", "Give a server, running or not, the disks mounted at PATH; run it on that server");
  add_config_option(add, arguments->config_path, "Server config file");
  add.add_option("PATH", arguments->directories, "An empty directory on the disk")->required();
  add.add_flag("--allow-shared-file-system", arguments->allows_shared_file_system,
               "Accept a PATH on the file system of /, of the data directory or of another disk");
  set_examples(add, {"tetherfs disk add --config server.toml /srv/disk1 /srv/disk2"});
  set_action(add, [arguments] { return add_disks(*arguments); });

  CLI::App& list = *command.add_subcommand(
      "list", "Show each disk and repair; exit status 0 only if no disk needs attention");
  add_config_option(list, arguments->config_path);
  add_json_flag(list, arguments->is_json);
  set_examples(list, {"tetherfs disk list --config admin.toml"});
  set_action(list, [arguments] { return print_disk_list(*arguments); });

  add_state_command(command, "fail",
                    "Stop using disk ID at once, and fetch its chunks from other servers",
                    fail_disk);
  add_state_command(
      command, "remove",
      "Move the chunks of disk ID to its server's other disks, or forget a failed disk",
      remove_disk);
}

}  // namespace tetherfs::cli
