#include <algorithm>
#include <filesystem>
#include <iostream>
#include <memory>
#include <stdexcept>
#include <string>
#include <type_traits>
#include <vector>

#include <fmt/format.h>

#include "base/limits.h"
#include "cli/commands.h"
#include "cli/escape.h"
#include "cli/options.h"
#include "cli/process_credentials.h"
#include "tetherfs/blocking_client.h"

namespace tetherfs::cli {
namespace {

struct FsArguments {
  std::filesystem::path config_path;
  std::string path;
  std::string target_path;
};

struct ParentAndName {
  ObjectId parent{};
  std::string name;
};

// Returns the value of `result`, or throws an error that names `path`.
template <typename T>
T get_value(const std::string& path, Result<T> result) {
  if (!result) {
    throw std::runtime_error(fmt::format("{}: {}", escape_name(path), get_message(result.error())));
  }
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

ParentAndName resolve_parent(BlockingClient& client, const std::string& path) {
  const std::filesystem::path trimmed = path.substr(0, path.find_last_not_of('/') + 1);
  return {.parent = get_value(path, client.lookup_path("/" / trimmed.parent_path())).id,
          .name = trimmed.filename()};
}

void create_directory(BlockingClient& client, const FsArguments& arguments) {
  const auto [parent, name] = resolve_parent(client, arguments.path);
  get_value(arguments.path, client.create_directory(parent, name));
}

void create_file(BlockingClient& client, const FsArguments& arguments) {
  // One byte more than the limit is enough for the server to refuse the file.
  std::string content(kMaxInlineBytes + 1, '\0');
  content.resize(std::cin.read(content.data(), std::ssize(content)).gcount());
  const auto [parent, name] = resolve_parent(client, arguments.path);
  get_value(arguments.path, client.create_file(parent, name, {.content = std::move(content)}));
}

void print_file(BlockingClient& client, const FsArguments& arguments) {
  const auto [parent, name] = resolve_parent(client, arguments.path);
  fmt::print("{}", get_value(arguments.path, client.read_file(parent, name)).data);
}

void list_directory(BlockingClient& client, const FsArguments& arguments) {
  const ObjectId directory = get_value(arguments.path, client.lookup_path(arguments.path)).id;
  std::vector<std::string> lines;
  BlockingDirectoryReader reader = client.open_directory(directory);
  for (DirectoryPage page; !page.is_last;) {
    page = get_value(arguments.path, reader.read_page());
    for (const DirectoryEntry& entry : page.entries) {
      lines.push_back(escape_name(entry.name) + (entry.type == ObjectType::kDirectory ? "/" : ""));
    }
  }
  std::ranges::sort(lines);
  for (const std::string& line : lines) fmt::print("{}\n", line);
}

void rename_entry(BlockingClient& client, const FsArguments& arguments) {
  const ParentAndName source = resolve_parent(client, arguments.path);
  const ParentAndName target = resolve_parent(client, arguments.target_path);
  get_value(fmt::format("{} to {}", arguments.path, arguments.target_path),
            client.rename(source.parent, source.name, target.parent, target.name));
}

void remove_entry(BlockingClient& client, const FsArguments& arguments) {
  const auto [parent, name] = resolve_parent(client, arguments.path);
  const DirectoryEntry entry = get_value(arguments.path, client.lookup_entry(parent, name));
  get_value(arguments.path, entry.type == ObjectType::kDirectory
                                ? client.remove_directory(parent, name)
                                : client.unlink(parent, name));
}

CLI::App& add_file_subcommand(CLI::App& parent, const char* name, const char* description,
                              const std::shared_ptr<FsArguments>& arguments,
                              void (*action)(BlockingClient&, const FsArguments&)) {
  CLI::App& command = *parent.add_subcommand(name, description);
  add_config_option(command, arguments->config_path);
  command.add_option("PATH", arguments->path, "Path from the root of the file system")->required();
  set_action(command, [arguments, action] {
    BlockingClient client(arguments->config_path, {.credentials = get_process_credentials()});
    action(client, *arguments);
    return kExitSuccess;
  });
  return command;
}

}  // namespace

void add_fs_command(CLI::App& app) {
  const auto arguments = std::make_shared<FsArguments>();
  CLI::App& command = *app.add_subcommand("fs", "Work with files without a mount");
  command.require_subcommand(1);
  set_examples(command, {"tetherfs fs put --config client.toml /out.tmp < out.vcf",
                         "tetherfs fs mv --config client.toml /out.tmp /out.vcf",
                         "tetherfs fs ls --config client.toml /"});
  add_file_subcommand(command, "mkdir", "Create a directory", arguments, create_directory);
  add_file_subcommand(command, "put", "Create a new file from standard input", arguments,
                      create_file);
  add_file_subcommand(command, "cat", "Print a file", arguments, print_file);
  add_file_subcommand(command, "ls", "List a directory", arguments, list_directory);
  add_file_subcommand(command, "mv", "Rename atomically", arguments, rename_entry)
      .add_option("TARGET", arguments->target_path, "The new path; an existing one is replaced")
      ->required();
  add_file_subcommand(command, "rm", "Remove a file or an empty directory", arguments,
                      remove_entry);
}

}  // namespace tetherfs::cli
