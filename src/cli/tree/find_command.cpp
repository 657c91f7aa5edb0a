#include <unistd.h>

#include <cstdio>
#include <map>
#include <memory>
#include <set>

#include "base/escape.h"
#include "cli/commands.h"
#include "cli/options.h"
#include "cli/projects/time_argument.h"
#include "cli/tree/tree_command.h"
#include "client/tree/tree_search.h"

namespace tetherfs::cli {
namespace {

const std::map<std::string, ObjectType> kTypesByLetter{
    {"f", ObjectType::kFile}, {"d", ObjectType::kDirectory}, {"l", ObjectType::kSymlink}};

struct FindArguments {
  std::filesystem::path config_path;
  std::string path;
  std::string type_letter;
  client::EntryFilter filter;
  bool should_delete = false;
  bool lists_seals = false;
  bool has_null_terminator = false;
};

int run_find(const FindArguments& arguments) {
  client::EntryFilter filter = arguments.filter;
  if (!arguments.type_letter.empty()) filter.type = kTypesByLetter.at(arguments.type_letter);
  if (arguments.should_delete && !filter.type && !filter.has_time_condition() &&
      is_root_path(arguments.path))
    throw std::runtime_error("--delete in the root needs a condition");
  const bool escapes_paths = !arguments.has_null_terminator && isatty(STDOUT_FILENO) == 1;
  const auto print_path = [&](const client::TreeEntry& entry) {
    const std::string line = (escapes_paths ? escape_name(entry.path) : entry.path) +
                             (arguments.has_null_terminator ? '\0' : '\n');
    if (std::fwrite(line.data(), 1, line.size(), stdout) == line.size()) return;
    // The walk must not continue, and an exception cannot leave its tasks.
    std::perror("tetherfs: cannot write standard output");
    std::_Exit(kExitFailure);
  };
  if (arguments.lists_seals) {
    std::set<ObjectId> sealed_directories;
    const auto print_seal = [&](const client::TreeEntry& entry) {
      if (!entry.attributes.is_sealed) return;
      if (!sealed_directories.contains(entry.parent)) print_path(entry);
      if (entry.is_directory()) sealed_directories.insert(entry.attributes.id);
    };
    return run_tree_command(arguments.config_path, arguments.path,
                            [&](client::TreeWalker& walker, client::TreeEntry top) {
                              print_seal(top);
                              return client::find_entries(walker, std::move(top), {}, print_seal);
                            });
  }
  const auto operation =
      arguments.should_delete ? client::remove_matching_entries : client::find_entries;
  return run_tree_command(arguments.config_path, arguments.path,
                          [&](client::TreeWalker& walker, client::TreeEntry top) {
                            return operation(walker, std::move(top), filter, print_path);
                          });
}

}  // namespace

void add_find_command(CLI::App& fs_command) {
  const auto arguments = std::make_shared<FindArguments>();
  CLI::App& command = *fs_command.add_subcommand(
      "find", "Print or delete the entries below a directory, in parallel");
  add_config_option(command, arguments->config_path);
  command.add_option("PATH", arguments->path, "Path from the root of the file system")->required();
  command
      .add_option("--type", arguments->type_letter,
                  "Only regular files, directories or symbolic links")
      ->check(CLI::IsMember({"f", "d", "l"}));
  add_time_option(command, "--older-than", arguments->filter.older_than,
                  "Only entries last modified before this age or time");
  add_time_option(command, "--newer-than", arguments->filter.newer_than,
                  "Only entries last modified after this age or time");
  command.add_flag(
      "--delete", arguments->should_delete,
      "Delete each entry that still matches, and print those. A directory must be empty");
  command
      .add_flag("--sealed", arguments->lists_seals,
                "Only the top of each sealed tree, which may be PATH")
      ->excludes("--type", "--older-than", "--newer-than", "--delete");
  command.add_flag("--print0", arguments->has_null_terminator, "End each path with a null byte");
  set_examples(command,
               {"tetherfs fs find --config client.toml /labs --type f --newer-than 1d",
                "tetherfs fs find --config client.toml /scratch --older-than 30d --delete"});
  set_action(command, [arguments] { return run_find(*arguments); });
}

}  // namespace tetherfs::cli
