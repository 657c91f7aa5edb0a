#include <sys/xattr.h>

#include <algorithm>
#include <cerrno>
#include <filesystem>
#include <memory>
#include <string>
#include <system_error>
#include <vector>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "base/error_table.h"
#include "base/escape.h"
#include "cli/commands.h"
#include "cli/mounted_writers.h"
#include "cli/options.h"
#include "cli/partition_caller.h"
#include "client/process_credentials.h"
#include "mount/operations/accept_xattr.h"
#include "protocol/conversions.h"
#include "tetherfs/blocking_client.h"

namespace tetherfs::cli {
namespace {

using Writer = proto::ListWritersReply::Writer;

struct IncompleteArguments {
  std::filesystem::path config_path;
  // Longer than the wait for a writer that makes no progress.
  double timeout_seconds = 90;
  bool is_json = false;
  std::vector<std::string> paths;
};

struct Row {
  std::string path;
  std::string state;
  std::string host;
  std::string host_id;

  auto operator<=>(const Row&) const = default;
};

// A silent registration fails a rename as an abandoned mark does.
const char* get_state_name(Writer::State state) {
  return state == Writer::LOST ? mount::kLostStateName : mount::kAbandonedStateName;
}

Task<Result<void>> add_rows(PartitionCaller& caller, proto::ListWritersReply page,
                            std::vector<Row>& rows) {
  proto::Request request;
  for (const auto& file : page.files()) request.mutable_resolve_paths()->add_objects(file.id());
  if (page.files().empty()) co_return {};
  const auto response = co_await caller.call(std::move(request));
  if (!response) co_return response.error();
  const auto& paths = response->resolve_paths().items();
  for (int index = 0; index < std::min(page.files_size(), paths.size()); ++index) {
    const Result<void> status = decode_status(paths[index].error());
    if (status.has_error(Error::kStale)) continue;
    if (!status && status.error() != Error::kNameTooLong) co_return status;
    const std::string path =
        status ? escape_name(paths[index].path())
               : fmt::format("object {}, whose path is too long", page.files(index).id());
    for (const Writer& writer : page.files(index).writers()) {
      if (writer.state() == Writer::REGISTERED) continue;
      rows.push_back({path, get_state_name(writer.state()), escape_name(writer.host().name()),
                      escape_name(writer.host().id())});
    }
  }
  co_return {};
}

Task<Result<std::vector<Row>>> list_rows(PartitionCaller& caller) {
  std::vector<Row> rows;
  for (const proto::GroupPlacement& partition : caller.get_map().partitions()) {
    proto::Request request;
    request.set_group(partition.group());
    request.mutable_list_writers();
    do {
      const auto response = co_await caller.call(request);
      if (!response) co_return response.error();
      const auto status = co_await add_rows(caller, response->list_writers(), rows);
      if (!status) co_return status.error();
      request.mutable_list_writers()->set_first_file(response->list_writers().next_file());
    } while (request.list_writers().first_file() != 0);
  }
  co_return rows;
}

void print_rows(std::vector<Row> rows, bool is_json) {
  std::ranges::sort(rows);
  rows.erase(std::ranges::unique(rows).begin(), rows.end());
  auto json = nlohmann::ordered_json::array();
  for (const Row& row : rows) {
    if (is_json) {
      json.push_back(
          {{"path", row.path}, {"state", row.state}, {"host", row.host}, {"host_id", row.host_id}});
    } else {
      fmt::print("{}\t{}\t{}\n", row.state, row.host.empty() ? "-" : row.host, row.path);
    }
  }
  if (is_json) fmt::print("{}\n", json.dump(2));
}

int list_mounted_files(const IncompleteArguments& arguments) {
  std::vector<Row> rows;
  const auto add_file = [&rows](const auto& file, const std::vector<MountedWriter>& writers) {
    for (const MountedWriter& writer : writers) {
      if (writer.state != mount::kRegisteredStateName)
        rows.push_back({escape_name(file.native()), writer.state, writer.host, writer.host_id});
    }
  };
  int exit_status = kExitSuccess;
  for (const std::string& path : arguments.paths) {
    if (!visit_written_files(path, add_file)) exit_status = kExitFailure;
  }
  print_rows(std::move(rows), arguments.is_json);
  return exit_status;
}

int list_files(const IncompleteArguments& arguments) {
  if (!arguments.paths.empty()) return list_mounted_files(arguments);
  if (arguments.config_path.empty()) throw SetupError("expected --config, or a PATH on a mount");
  PartitionCaller caller(arguments.config_path, arguments.timeout_seconds,
                         protocol::Feature::kRegisteredWriters);
  const auto rows = caller.run_task(list_rows(caller));
  if (rows.has_error(Error::kNotPermitted)) {
    throw SetupError("this command needs a key that does not squash root and has no project");
  }
  if (rows.has_error(Error::kUnavailable)) {
    throw UnavailableError("a partition has no leader, or is still indexing after an upgrade");
  }
  if (!rows) throw std::runtime_error(std::string(get_message(rows.error())));
  print_rows(*rows, arguments.is_json);
  return kExitSuccess;
}

Task<Result<void>> accept_file(PartitionCaller& caller, ObjectId file) {
  proto::Request request;
  request.set_group(to_underlying(get_partition(file)));
  proto::Mutation& mutation = *request.mutable_mutation();
  mutation.mutable_id()->set_client(caller.get_loop().generate_random());
  mutation.mutable_id()->set_sequence(1);
  mutation.mutable_id()->set_first_send_time(
      protocol::encode_time(caller.get_loop().get_wall_time()));
  protocol::encode(client::get_process_credentials(), *mutation.mutable_credentials());
  mutation.mutable_accept_file()->set_object(to_underlying(file));
  const auto response = co_await caller.call(std::move(request));
  if (!response) co_return response.error();
  co_return {};
}

Task<int> accept_files(PartitionCaller& caller, const std::vector<std::string>& paths,
                       std::vector<Result<Attributes>> files) {
  int exit_status = kExitSuccess;
  for (std::size_t index = 0; index < paths.size(); ++index) {
    Result<void> status;
    if (files[index]) {
      status = co_await accept_file(caller, files[index]->id);
    } else {
      status = files[index].error();
    }
    if (status) continue;
    print_error(fmt::format("{}: {}", escape_name(paths[index]), get_message(status.error())));
    exit_status = status.has_error(Error::kUnavailable) ? kExitUnavailable : kExitFailure;
  }
  co_return exit_status;
}

// Returns false after it has printed an error.
bool accept_mounted_file(const std::string& path) {
  if (setxattr(path.c_str(), mount::kAcceptXattrName, "", /*size=*/0, /*flags=*/0) == 0)
    return true;
  const std::string reason = errno == EOPNOTSUPP ? "not on a TetherFS mount; use --config"
                                                 : std::generic_category().message(errno);
  print_error(fmt::format("{}: {}", escape_name(path), reason));
  return false;
}

// A registered writer may have crashed just now. The acceptance waits for it, or revokes it.
bool accept_mounted_directory(const std::string& directory) {
  bool has_accepted_all = true;
  const bool is_search_complete =
      visit_written_files(directory, [&](const auto& file, const auto& /*writers*/) {
        if (accept_mounted_file(file)) {
          fmt::print("Accepted {}\n", escape_name(file.native()));
        } else {
          has_accepted_all = false;
        }
      });
  return is_search_complete && has_accepted_all;
}

int accept_mounted_paths(const std::vector<std::string>& paths) {
  int exit_status = kExitSuccess;
  for (const std::string& path : paths) {
    std::error_code error;
    const bool is_directory = std::filesystem::is_directory(path, error);
    if (!(is_directory ? accept_mounted_directory(path) : accept_mounted_file(path)))
      exit_status = kExitFailure;
  }
  return exit_status;
}

int accept_paths(const IncompleteArguments& arguments) {
  if (arguments.config_path.empty()) return accept_mounted_paths(arguments.paths);
  PartitionCaller caller(arguments.config_path, arguments.timeout_seconds,
                         protocol::Feature::kRegisteredWriters);
  BlockingClient client(arguments.config_path, {.credentials = client::get_process_credentials()},
                        {.cache_bytes = 0});
  std::vector<Result<Attributes>> files;
  files.reserve(arguments.paths.size());
  for (const std::string& path : arguments.paths) files.push_back(client.lookup_path(path));
  return caller.run_task(accept_files(caller, arguments.paths, std::move(files)));
}

}  // namespace

void add_incomplete_command(CLI::App& fs_command) {
  const auto arguments = std::make_shared<IncompleteArguments>();
  CLI::App& command = *fs_command.add_subcommand(
      "incomplete", "Find and accept the files that may lack writes, and so cannot be renamed");
  command.require_subcommand(1);
  set_examples(command, {"tetherfs fs incomplete list --config client.toml",
                         "tetherfs fs incomplete list /mnt/runs/42",
                         "tetherfs fs incomplete accept /mnt/runs/42",
                         "tetherfs fs incomplete accept --config client.toml /runs/42/out.tmp"});

  CLI::App& list = *command.add_subcommand("list", "Print the state, host and path of each");
  add_config_option(list, arguments->config_path);
  add_json_flag(list, arguments->is_json);
  add_timeout_option(list, arguments->timeout_seconds);
  list.add_option("PATH", arguments->paths, "Files or directories on a mount. Needs no key")
      ->excludes(list.get_option("--config")->required(false))
      ->excludes("--timeout-seconds");
  set_action(list, [arguments] { return list_files(*arguments); });

  CLI::App& accept = *command.add_subcommand(
      "accept", "Allow renames and links of files with their present bytes");
  add_config_option(accept, arguments->config_path);
  add_timeout_option(accept, arguments->timeout_seconds);
  accept.get_option("--timeout-seconds")->needs(accept.get_option("--config")->required(false));
  accept
      .add_option("PATH", arguments->paths,
                  "Files or directories on a mount or, with --config, files from the root of the "
                  "file system")
      ->required();
  set_action(accept, [arguments] { return accept_paths(*arguments); });
}

}  // namespace tetherfs::cli
