#include <memory>
#include <optional>
#include <string>

#include "cli/commands.h"
#include "cli/options.h"
#include "cli/projects/project_client.h"
#include "cli/projects/usage_report.h"

namespace tetherfs::cli {
namespace {

using protocol::UsageScope;

struct UsageArguments {
  ProjectClient client;
  std::optional<std::string> project;
  std::string grouping = "project";
  bool is_json = false;
};

int show_usage(const UsageArguments& arguments) {
  const proto::GetUsageReply usage = arguments.client.fetch_usage();
  UsageScope filter;
  if (arguments.project) filter.project = get_project_id(usage.table(), *arguments.project);
  std::set<UsageScope> scopes;
  const auto add_if_selected = [&](UsageScope scope) {
    if (arguments.grouping == "uid" ? scope.has_uid() && scope.project == filter.project
                                    : !scope.has_uid() && filter.contains(scope)) {
      scopes.insert(scope);
    }
  };
  for (const proto::UsageCounter& counter : usage.counters()) {
    for (const UsageScope scope : protocol::decode(counter.scope()).list_quota_scopes()) {
      add_if_selected(scope);
    }
  }
  for (const auto& project : usage.table().projects()) add_if_selected({.project = project.id()});
  for (const auto& quota : usage.table().quotas()) add_if_selected(protocol::decode(quota.scope()));
  return print_usage(usage, scopes, arguments.is_json);
}

}  // namespace

void add_usage_command(CLI::App& app) {
  const auto arguments = std::make_shared<UsageArguments>();
  CLI::App& command = *app.add_subcommand(
      "usage", "Show the bytes, files and limits of each project or user, as of about 1 s ago");
  arguments->client.add_options(command, /*needs_admin_key=*/false);
  command.add_option("--project", arguments->project, "Show only this project")->type_name("NAME");
  command.add_option("--by", arguments->grouping, "What a row stands for")
      ->check(CLI::IsMember({"project", "uid"}))
      ->capture_default_str();
  command.add_flag("--json", arguments->is_json, "Print a JSON array");
  set_examples(command, {"tetherfs usage --config client.toml",
                         "tetherfs usage --config client.toml --project oncology --by uid"});
  set_action(command, [arguments] { return show_usage(*arguments); });
}

}  // namespace tetherfs::cli
