#include <chrono>
#include <filesystem>
#include <memory>
#include <optional>
#include <stdexcept>
#include <string>

#include <fmt/core.h>

#include "base/escape.h"
#include "cli/activity/activity_query.h"
#include "cli/commands.h"
#include "cli/options.h"
#include "cli/projects/time_argument.h"
#include "client/process_credentials.h"
#include "client/trash/trash_scanner.h"
#include "tetherfs/blocking_client.h"

namespace tetherfs::cli {
namespace {

using Json = nlohmann::ordered_json;

struct TrashArguments {
  std::filesystem::path config_path;
  double timeout_seconds = 30;
  TrashSelection selection;
  RestoreOptions options;
  bool is_json = false;
};

std::string_view describe_error(Error error) {
  switch (error) {
    case Error::kUnsupported:
      return "the trash needs feature version 5, and an ACL needs tetherfs configure --acls on";
    case Error::kNotEmpty:
      return "the servers are still moving this sealed tree to the trash";
    case Error::kStale:
      return "it was purged from the trash, or its target directory was removed";
    case Error::kWouldBlock:
      return "it or its target changed during the restore";
    case Error::kUnavailable:
      return "a group has no leader; see tetherfs status";
    default:
      return get_message(error);
  }
}

[[noreturn]] void throw_error(const std::string& path, Error error, std::string_view suffix = "") {
  const std::string message =
      fmt::format("{}: {}{}", escape_name(path), describe_error(error), suffix);
  if (error == Error::kUnavailable || error == Error::kOutcomeUnknown)
    throw UnavailableError(message);
  throw std::runtime_error(message);
}

std::string describe_empty_selection(const TrashSelection& selection) {
  return fmt::format(
      "{}: the trash has nothing of yours from there in that time (PATH starts at the file "
      "system's root, and only projects keep trash)",
      escape_name(selection.path));
}

void warn_of_expiry(std::optional<Timestamp> expired_time) {
  if (!expired_time) return;
  print_error(fmt::format("warning: entries that were removed until {} may have expired",
                          format_time(*expired_time)));
}

std::string_view get_type_name(const TrashEntry& entry) {
  switch (entry.attributes.type) {
    case ObjectType::kFile:
      return entry.may_be_incomplete ? "incomplete" : "file";
    case ObjectType::kDirectory:
      return "directory";
    case ObjectType::kSymlink:
      return "symlink";
    default:
      return "special";
  }
}

int list_entries(BlockingClient& client, const TrashArguments& arguments) {
  const Result<TrashListing> listing = client.list_trash(arguments.selection);
  if (!listing) throw_error(arguments.selection.path, listing.error());
  Json rows = Json::array();
  for (const TrashEntry& entry : listing->entries) {
    rows.push_back({{"removed", format_time(entry.removal_time)},
                    {"remover", entry.remover_uid ? Json(*entry.remover_uid) : Json()},
                    {"owner", entry.attributes.uid},
                    {"type", get_type_name(entry)},
                    {"size", entry.attributes.size},
                    {"path", escape_name(entry.path)}});
  }
  if (arguments.is_json) {
    fmt::print("{}\n", rows.dump(2));
  } else if (rows.empty()) {
    print_error(describe_empty_selection(arguments.selection));
  } else {
    print_table(rows);
  }
  if (arguments.selection.min_time != Timestamp()) warn_of_expiry(listing->expired_time);
  return kExitSuccess;
}

std::string describe_skip(Error reason) {
  if (reason == Error::kExists) return "the name exists; --to restores to another path";
  if (reason == Error::kNotPermitted) return "only root can create a device";
  return fmt::format("{}; --include-incomplete restores it as it is", get_message(reason));
}

int restore_entries(BlockingClient& client, const TrashArguments& arguments) {
  constexpr std::size_t kMaxPrintedExistingPaths = 10;
  RestoreReport report;
  const Result<void> status = client.restore_trash(arguments.selection, arguments.options, &report);
  warn_of_expiry(report.expired_time);
  std::size_t existing_count = 0;
  for (const auto& [path, reason] : report.skipped_paths) {
    if (reason == Error::kExists && ++existing_count > kMaxPrintedExistingPaths) continue;
    print_error(fmt::format("skipped {}: {}", escape_name(path), describe_skip(reason)));
  }
  for (const std::string& path : report.restricted_paths) {
    print_error(fmt::format("warning: {}: you are not in its group, so only you have access now",
                            escape_name(path)));
  }
  if (status.has_error(Error::kNotFound) && report.failed_path.empty()) {
    throw std::runtime_error(describe_empty_selection(arguments.selection));
  }
  if (!status) {
    throw_error(report.failed_path.empty() ? arguments.selection.path : report.failed_path,
                status.error(),
                report.restored_count > 0 ? " (repeating the command resumes it)" : "");
  }
  fmt::print("Restored {} names with {} bytes, and skipped {}.\n", report.restored_count,
             report.copied_byte_count, report.skipped_paths.size());
  const bool is_complete = existing_count == report.skipped_paths.size() &&
                           (report.restored_count > 0 || existing_count == 0);
  return is_complete ? kExitSuccess : kExitFailure;
}

int purge_entries(BlockingClient& client, const TrashArguments& arguments) {
  const Result<std::uint64_t> entry_count = client.purge_trash(arguments.selection);
  if (!entry_count) throw_error(arguments.selection.path, entry_count.error());
  fmt::print("Purged {} entries.\n", *entry_count);
  return kExitSuccess;
}

// A CLI::Validator.
std::string check_path(const std::string& path) {
  const Result<std::string> normalized = client::normalize_trash_path(path);
  if (normalized) return "";
  if (normalized.error() == Error::kNameTooLong) return "a name has more than 255 bytes";
  return fmt::format(
      R"(expected a path from the file system's root without "." and "..", got "{}")",
      escape_name(path));
}

CLI::App& add_subcommand(CLI::App& parent, const char* name, const char* description,
                         const std::shared_ptr<TrashArguments>& arguments,
                         int (*action)(BlockingClient&, const TrashArguments&)) {
  CLI::App& command = *parent.add_subcommand(name, description);
  TrashSelection& selection = arguments->selection;
  add_config_option(command, arguments->config_path);
  command
      .add_option("PATH", selection.path,
                  "A file or tree, from the file system's root. It need not exist")
      ->required()
      ->check(check_path);
  add_time_option(command, "--since", selection.min_time,
                  "The earliest removal: an age such as 2h, or a time")
      ->required(action != list_entries);
  add_time_option(command, "--until", selection.max_time, "The latest removal");
  command.add_flag("--all-projects", selection.searches_all_projects,
                   "Also search the trash of projects that a directory has moved out of");
  add_timeout_option(command, arguments->timeout_seconds);
  set_action(command, [arguments, action] {
    if (arguments->selection.max_time.value_or(Timestamp::max()) < arguments->selection.min_time) {
      throw CLI::ValidationError("--until", "the time is before that of --since");
    }
    const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(
        std::chrono::duration<double>(arguments->timeout_seconds));
    BlockingClient client(arguments->config_path, {client::get_process_credentials(), timeout},
                          {.cache_bytes = 0});
    return action(client, *arguments);
  });
  return command;
}

}  // namespace

void add_trash_command(CLI::App& app) {
  const auto arguments = std::make_shared<TrashArguments>();
  CLI::App& command = *app.add_subcommand(
      "trash", "List, restore or purge the removed and replaced files of projects");
  command.require_subcommand(1);
  set_examples(
      command,
      {"tetherfs trash list --config client.toml /labs/oncology --since 2h",
       "tetherfs trash restore --config client.toml /labs/oncology/run7 --since 2h",
       "tetherfs trash restore --config client.toml /labs/a.vcf --since 1d --to /labs/a.old.vcf",
       "tetherfs trash purge --config client.toml /labs/oncology/tmp --since 7d"});

  add_subcommand(command, "list", "List every removed version of each path", arguments,
                 list_entries)
      .add_flag("--json", arguments->is_json, "Print a JSON array");
  CLI::App& restore = add_subcommand(command, "restore",
                                     "Copy the newest version of each path back. Replaces nothing",
                                     arguments, restore_entries);
  restore
      .add_option("--to", arguments->options.target_path, "Restore to this path instead of PATH")
      ->check(check_path)
      ->type_name("PATH");
  restore.add_flag("--include-incomplete", arguments->options.includes_incomplete_files,
                   "Also restore the files that may lack writes");
  add_subcommand(command, "purge", "Free the entries now; this cannot be undone", arguments,
                 purge_entries);
}

}  // namespace tetherfs::cli
