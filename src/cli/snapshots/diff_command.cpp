#include <array>
#include <cstdio>
#include <memory>
#include <stdexcept>
#include <system_error>

#include <absl/strings/escaping.h>
#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "base/escape.h"
#include "cli/commands.h"
#include "cli/snapshots/snapshot_report.h"
#include "cli/snapshots/snapshot_session.h"
#include "cli/tree/tree_command.h"
#include "client/snapshots/tree_diff.h"
#include "protocol/tree_snapshots.h"

namespace tetherfs::cli {
namespace {

using client::TreeChange;
using Json = nlohmann::ordered_json;

constexpr std::array kChangeNames{"removed", "added", "moved", "modified"};

struct DiffArguments {
  std::filesystem::path config_path;
  double timeout_seconds = 30;
  std::string old_name;
  std::string new_name;
  std::string path = "/";
  bool is_json = false;
};

Task<client::SnapshotTree> find_tree(SnapshotSession& session,
                                     const proto::TreeSnapshotCatalog& catalog,
                                     const std::string& name, const std::string& path) {
  const proto::TreeSnapshot* snapshot = protocol::find_tree_snapshot(catalog, name);
  if (snapshot == nullptr) throw std::runtime_error(describe_unknown_snapshot(name));
  const auto top = co_await session.get_objects().lookup_path({snapshot->id(), kRootId}, path);
  co_return client::SnapshotTree{*snapshot, require_snapshot_read(top)};
}

Task<void> find_changes(SnapshotSession& session, const DiffArguments& arguments,
                        std::uint64_t& read_count, std::vector<TreeChange>& changes) {
  const auto catalog = co_await session.fetch_catalog(/*includes_usage=*/false);
  const auto old_tree = co_await find_tree(session, catalog, arguments.old_name, arguments.path);
  const auto new_tree = co_await find_tree(session, catalog, arguments.new_name, arguments.path);
  if (!old_tree.top && !new_tree.top) {
    throw std::runtime_error(
        fmt::format("{}: neither snapshot has this path", escape_name(arguments.path)));
  }
  changes = client::list_changes(require_snapshot_read(
      co_await client::compare_trees(session.get_objects(), old_tree, new_tree, read_count)));
}

std::string format_json(const Json& json, Json::error_handler_t invalid_byte_handler) {
  return json.dump(-1, ' ', /*ensure_ascii=*/false, invalid_byte_handler);
}

// JSON text is Unicode, so a path with other bytes also gets an exact form.
void add_path(Json& line, const std::string& key, const std::string& path) {
  line[key] = path;
  if (format_json(path, Json::error_handler_t::replace) !=
      format_json(path, Json::error_handler_t::ignore)) {
    line[key + "_base64"] = absl::Base64Escape(path);
  }
}

void print_change(const TreeChange& change, const std::string& top_path, bool is_json) {
  const auto make_path = [&](const std::string& path) {
    return top_path.empty() && path.empty() ? "/" : top_path + path;
  };
  const char* name = kChangeNames.at(static_cast<std::size_t>(change.kind));
  const bool is_moved = change.kind == TreeChange::Kind::kMoved;
  if (!is_json) {
    return fmt::print("{:<8}  {}{}\n", name,
                      is_moved ? escape_name(make_path(change.old_path)) + " -> " : "",
                      escape_name(make_path(change.path)));
  }
  Json line{{"change", name}};
  add_path(line, "path", make_path(change.path));
  if (is_moved) add_path(line, "old_path", make_path(change.old_path));
  fmt::print("{}\n", format_json(line, Json::error_handler_t::replace));
}

int run_diff(const DiffArguments& arguments) {
  validate_tree_path(arguments.path);
  std::string top_path;
  for (const auto& name : std::filesystem::path(arguments.path).relative_path()) {
    if (!name.empty()) top_path.append("/").append(name);
  }
  SnapshotSession session(arguments.config_path, arguments.timeout_seconds);
  std::uint64_t read_count = 0;
  std::vector<TreeChange> changes;
  session.run_command(find_changes(session, arguments, read_count, changes),
                      [&] { return fmt::format("{} objects compared", read_count); });
  for (const TreeChange& change : changes) print_change(change, top_path, arguments.is_json);
  if (std::fflush(stdout) != 0)
    throw std::system_error(errno, std::generic_category(), "cannot write standard output");
  return kExitSuccess;
}

}  // namespace

void add_diff_command(CLI::App& snapshot_command) {
  const auto arguments = std::make_shared<DiffArguments>();
  CLI::App& command =
      *snapshot_command.add_subcommand("diff", "List the changes between two snapshots");
  add_config_option(command, arguments->config_path, "Config file with a key without limits");
  add_timeout_option(command, arguments->timeout_seconds);
  command.add_option("OLD", arguments->old_name, "A name from snapshot list")->required();
  command.add_option("NEW", arguments->new_name, "A name from snapshot list")->required();
  command.add_option("PATH", arguments->path, "Only this tree, by its path from the root");
  command.add_flag("--json", arguments->is_json, "Print one JSON object per line");
  set_examples(command, {"tetherfs snapshot diff --config admin.toml hourly-40 hourly-41 /labs"});
  set_action(command, [arguments] { return run_diff(*arguments); });
}

}  // namespace tetherfs::cli
