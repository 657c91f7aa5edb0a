#include <cmath>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <tuple>

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <fmt/core.h>

#include "base/escape.h"
#include "cli/commands.h"
#include "cli/options.h"
#include "cli/projects/project_client.h"
#include "cli/projects/usage_report.h"

namespace tetherfs::cli {
namespace {

constexpr std::string_view kNoLimit = "none";

struct QuotaArguments {
  ProjectClient client;
  std::optional<std::string> project;
  std::string uid;
  std::string max_bytes;
  std::string max_files;
  bool is_json = false;
};

// Each of the suffixes K, M, G, T and P is a further factor of `unit`.
std::uint64_t parse_limit(const std::string& option, const std::string& text, double unit) {
  constexpr std::string_view kSuffixes = "KMGTP";
  constexpr double kMaxLimit = 0x1p62;
  std::string number = text;
  const std::size_t suffix =
      text.empty() ? std::string::npos : kSuffixes.find(absl::ascii_toupper(text.back()));
  const bool has_suffix = suffix != std::string::npos;
  if (has_suffix) number.pop_back();
  double value = 0;
  if (number.find_first_not_of(has_suffix ? "0123456789." : "0123456789") != std::string::npos ||
      !absl::SimpleAtod(number, &value)) {
    throw CLI::ValidationError(
        option, fmt::format("expected none, or a number with an optional suffix K, M, G, T or P, "
                            "got \"{}\"",
                            escape_name(text)));
  }
  if (has_suffix) value *= std::pow(unit, suffix + 1);
  if (value > kMaxLimit) throw CLI::ValidationError(option, text + " is above the maximum of 2^62");
  return std::llround(value);
}

// An option with an empty value, as from an unset shell variable, must not widen the scope.
int set_quota(const QuotaArguments& arguments, const CLI::App& command) {
  const auto has_option = [&](const char* name) { return command.count(name) > 0; };
  if (!has_option("--project") && !has_option("--uid"))
    throw CLI::RequiredError("--project or --uid");
  if (!has_option("--bytes") && !has_option("--files"))
    throw CLI::RequiredError("--bytes or --files");
  proto::ChangeProjectsRequest request;
  proto::ChangeProjectsRequest::SetQuota& change = *request.mutable_set_quota();
  proto::Quota& quota = *change.mutable_quota();
  change.set_clears_max_bytes(arguments.max_bytes == kNoLimit);
  change.set_clears_max_files(arguments.max_files == kNoLimit);
  if (has_option("--bytes") && !change.clears_max_bytes()) {
    quota.set_max_bytes(parse_limit("--bytes", arguments.max_bytes, 1024));
  }
  if (has_option("--files") && !change.clears_max_files()) {
    quota.set_max_files(parse_limit("--files", arguments.max_files, 1000));
  }
  if (has_option("--uid")) {
    std::uint32_t uid = 0;
    if (!absl::SimpleAtoi(arguments.uid, &uid)) {
      throw CLI::ValidationError("--uid", fmt::format("expected a numeric user id, got \"{}\"",
                                                      escape_name(arguments.uid)));
    }
    quota.mutable_scope()->set_uid(uid);
  }
  if (has_option("--project")) {
    quota.mutable_scope()->set_project(
        get_project_id(arguments.client.fetch_state().table(), arguments.project.value_or("")));
  }
  std::ignore = arguments.client.apply_change(request);
  // The quota is in force even if the usage is incomplete.
  std::ignore = print_usage(arguments.client.fetch_usage(), {protocol::decode(quota.scope())},
                            /*is_json=*/false);
  return kExitSuccess;
}

int list_quotas(const QuotaArguments& arguments) {
  const proto::GetUsageReply usage = arguments.client.fetch_usage();
  std::set<protocol::UsageScope> scopes;
  for (const auto& quota : usage.table().quotas()) scopes.insert(protocol::decode(quota.scope()));
  return print_usage(usage, scopes, arguments.is_json);
}

}  // namespace

void add_quota_command(CLI::App& app) {
  const auto arguments = std::make_shared<QuotaArguments>();
  CLI::App& command =
      *app.add_subcommand("quota", "Limit the bytes and files of projects and users");
  command.require_subcommand(1);
  set_examples(
      command,
      {"tetherfs quota set --config admin.toml --project oncology --bytes 100T --files 10M",
       "tetherfs quota set --config admin.toml --uid 1042 --bytes none",
       "tetherfs quota list --config client.toml"});

  CLI::App& set = *command.add_subcommand(
      "set", "Set limits for a project, a user, or a user within a project. An omitted one stays");
  arguments->client.add_options(set, /*needs_admin_key=*/true);
  set.add_option("--project", arguments->project, "Limit the files of this project")
      ->type_name("NAME");
  set.add_option("--uid", arguments->uid, "Limit the files of this owner")->type_name("N");
  set.add_option("--bytes", arguments->max_bytes, "Such as 1.5T, in powers of 1024, or none")
      ->type_name("SIZE");
  set.add_option("--files", arguments->max_files, "Such as 10M, in powers of 1000, or none")
      ->type_name("COUNT");
  set_action(set, [arguments, &set] { return set_quota(*arguments, set); });

  CLI::App& list = *command.add_subcommand("list", "List every quota with its usage");
  arguments->client.add_options(list, /*needs_admin_key=*/false);
  list.add_flag("--json", arguments->is_json, "Print a JSON array");
  set_action(list, [arguments] { return list_quotas(*arguments); });
}

}  // namespace tetherfs::cli
