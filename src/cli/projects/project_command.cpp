#include <chrono>
#include <memory>
#include <string>
#include <tuple>

#include <absl/algorithm/container.h>
#include <fmt/core.h>

#include "base/escape.h"
#include "base/ids.h"
#include "cli/activity/activity_query.h"
#include "cli/commands.h"
#include "cli/options.h"
#include "cli/projects/project_client.h"
#include "protocol/trash.h"
#include "tetherfs/blocking_client.h"

namespace tetherfs::cli {
namespace {

using Json = nlohmann::ordered_json;
using Days = std::chrono::duration<double, std::chrono::days::period>;

struct ProjectArguments {
  ProjectClient client;
  std::string path;
  std::string name;
  double trash_days = protocol::kDefaultTrashRetention.count();
  bool should_wait = false;
  bool is_json = false;
};

ObjectId lookup_root(const ProjectArguments& arguments) {
  const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(
      std::chrono::duration<double>(arguments.client.timeout_seconds));
  BlockingClient client(arguments.client.config_path, {.timeout = timeout}, {.cache_bytes = 0});
  Result<Attributes> root = client.lookup_path(arguments.path);
  if (root && root->type != ObjectType::kDirectory) root = Error::kNotDirectory;
  if (root) return root->id;
  const std::string message =
      fmt::format("{}: {}", escape_name(arguments.path), get_message(root.error()));
  if (root.has_error(Error::kUnavailable)) throw UnavailableError(message);
  throw std::runtime_error(root.has_error(Error::kNotFound)
                               ? message +
                                     " (PATH starts at the file system's root, not at a mountpoint)"
                               : message);
}

std::uint64_t get_retention_seconds(const ProjectArguments& arguments) {
  return std::chrono::ceil<std::chrono::seconds>(Days(arguments.trash_days)).count();
}

int create_project(const ProjectArguments& arguments) {
  proto::ChangeProjectsRequest change;
  change.mutable_create_project()->set_name(arguments.name);
  change.mutable_create_project()->set_root(to_underlying(lookup_root(arguments)));
  change.mutable_create_project()->set_trash_retention_seconds(get_retention_seconds(arguments));
  const std::uint64_t project = arguments.client.apply_change(change).project();
  if (arguments.should_wait) arguments.client.wait_for_retagging(project);
  fmt::print("{} is the root of project {}.{}\n", escape_name(arguments.path), arguments.name,
             arguments.should_wait ? "" : " Its existing files are retagged in the background.");
  return kExitSuccess;
}

int change_project(const ProjectArguments& arguments) {
  proto::ChangeProjectsRequest change;
  proto::TrashPolicy& policy = *change.mutable_set_trash_policy();
  policy.set_project(get_project_id(arguments.client.fetch_state().table(), arguments.name));
  policy.set_retention_seconds(get_retention_seconds(arguments));
  std::ignore = arguments.client.apply_change(change);
  fmt::print("Project {} keeps its trash for {} days.\n", arguments.name, arguments.trash_days);
  return kExitSuccess;
}

int remove_project(const ProjectArguments& arguments) {
  proto::ChangeProjectsRequest change;
  change.set_remove_project(get_project_id(arguments.client.fetch_state().table(), arguments.name));
  std::ignore = arguments.client.apply_change(change);
  fmt::print("Removed project {} and its quotas. Its files remain.\n", arguments.name);
  return kExitSuccess;
}

int list_projects(const ProjectArguments& arguments) {
  const proto::GetUsageReply state = arguments.client.fetch_state();
  const auto paths = arguments.client.resolve_roots(state.table());
  Json rows = Json::array();
  for (const proto::Project& project : state.table().projects()) {
    const char* idle_state = state.is_retag_state_known() ? "ready" : "unknown";
    const bool is_retagging = absl::c_linear_search(state.retagging_projects(), project.id());
    const auto path = paths.find(project.id());
    rows.push_back(
        {{"project", project.name()},
         {"id", project.id()},
         {"state", is_retagging ? "retagging" : idle_state},
         {"trash_days", Days(std::chrono::seconds(project.trash_retention_seconds())).count()},
         {"path", path == paths.end() ? Json() : Json(escape_name(path->second))}});
  }
  if (arguments.is_json) {
    fmt::print("{}\n", rows.dump(2));
  } else {
    print_table(rows);
  }
  return kExitSuccess;
}

CLI::Option* add_trash_days_option(CLI::App& command, ProjectArguments& arguments) {
  return command
      .add_option("--trash-days", arguments.trash_days,
                  "How long removed and replaced files can be restored; 0 keeps none")
      ->check(make_range_validator(0, protocol::kMaxTrashRetention.count()))
      ->type_name("DAYS");
}

}  // namespace

void add_project_command(CLI::App& app) {
  const auto arguments = std::make_shared<ProjectArguments>();
  CLI::App& command =
      *app.add_subcommand("project", "Manage projects: trees with their own usage and quotas");
  command.require_subcommand(1);
  set_examples(command,
               {"tetherfs project create --config admin.toml /labs/oncology oncology --wait",
                "tetherfs project list --config client.toml"});

  CLI::App& create =
      *command.add_subcommand("create", "Make a tree a project, also while it is in use");
  arguments->client.add_options(create, /*needs_admin_key=*/true);
  create.add_option("PATH", arguments->path, "A directory, from the file system's root")
      ->required();
  create.add_option("NAME", arguments->name, "Letters, digits, '.', '_' and '-'")->required();
  create.add_flag("--wait", arguments->should_wait,
                  "Wait until the usage includes all existing files");
  add_trash_days_option(create, *arguments)->capture_default_str();
  set_action(create, [arguments] { return create_project(*arguments); });

  CLI::App& change = *command.add_subcommand(
      "set", "Change how long a project keeps its trash, also that which it has");
  arguments->client.add_options(change, /*needs_admin_key=*/true);
  change.add_option("NAME", arguments->name, "The project")->required();
  add_trash_days_option(change, *arguments)->required();
  set_action(change, [arguments] { return change_project(*arguments); });

  CLI::App& remove = *command.add_subcommand(
      "remove", "Remove a project and its quotas. Its files join the enclosing project");
  arguments->client.add_options(remove, /*needs_admin_key=*/true);
  remove.add_option("NAME", arguments->name, "The project")->required();
  set_action(remove, [arguments] { return remove_project(*arguments); });

  CLI::App& list = *command.add_subcommand("list", "List the projects with their root directories");
  arguments->client.add_options(list, /*needs_admin_key=*/false);
  list.add_flag("--json", arguments->is_json, "Print a JSON array");
  set_action(list, [arguments] { return list_projects(*arguments); });
}

}  // namespace tetherfs::cli
