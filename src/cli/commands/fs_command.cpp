#include <sys/stat.h>

#include <algorithm>
#include <cerrno>
#include <chrono>
#include <cstdio>
#include <filesystem>
#include <iostream>
#include <memory>
#include <stdexcept>
#include <string>
#include <system_error>
#include <type_traits>
#include <vector>

#include <fmt/format.h>

#include "base/content_limits.h"
#include "base/escape.h"
#include "base/units.h"
#include "cli/commands.h"
#include "cli/options.h"
#include "cli/tree/tree_command.h"
#include "client/process_credentials.h"
#include "tetherfs/blocking_client.h"

namespace tetherfs::cli {
namespace {

constexpr std::uint32_t kBlockBytes = kMebibyte;
constexpr std::chrono::seconds kProgressQueryTimeout{10};

struct FsArguments {
  std::filesystem::path config_path;
  std::string path;
  std::string target_path;
  bool is_sealed_tree = false;
  bool is_recursive = false;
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

// A path that ends with a slash names only a directory.
void validate_trailing_slash(const std::string& path, ObjectType type) {
  if (path.ends_with('/') && type != ObjectType::kDirectory)
    get_value<void>(path, Error::kNotDirectory);
}

// No other thread of the command creates a file meanwhile.
mode_t read_umask() {
  const mode_t mask = umask(0);
  umask(mask);
  return mask;
}

void create_directory(BlockingClient& client, const FsArguments& arguments) {
  const auto [parent, name] = resolve_parent(client, arguments.path);
  get_value(arguments.path,
            client.create_directory(parent, name,
                                    {.mode = ACCESSPERMS, .partition = {}, .umask = read_umask()}));
}

// Returns fewer than `length` bytes only at the end of standard input.
std::string read_input(std::size_t length) {
  std::string data(length, '\0');
  data.resize(std::fread(data.data(), 1, data.size(), stdin));
  if (std::ferror(stdin) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot read standard input");
  }
  return data;
}

// A slow link needs longer than one timeout for the buffered writes, so the flush is repeated while
// the stored size of `id` grows. The writing client's own queries would include its buffer.
Result<void> flush_while_growing(BlockingFile& file, ObjectId id, std::uint64_t stored_bytes,
                                 const std::filesystem::path& config_path) {
  while (true) {
    const Result<void> status = file.flush();
    if (!status.has_error(Error::kUnavailable)) return status;
    BlockingClient observer(config_path, {.timeout = kProgressQueryTimeout}, {.cache_bytes = 0});
    const Result<Attributes> stored = observer.get_attributes(id);
    if (!stored || stored->size <= stored_bytes) return status;
    stored_bytes = stored->size;
  }
}

void create_file(BlockingClient& client, const FsArguments& arguments) {
  const std::string& path = arguments.path;
  validate_trailing_slash(path, ObjectType::kFile);
  const auto [parent, name] = resolve_parent(client, path);
  std::string content = read_input(kMaxInlineBytes);
  const Attributes attributes =
      get_value(path, client.create_file(parent, name,
                                         {.mode = DEFFILEMODE,
                                          .content = std::move(content),
                                          .prepares_writes = std::feof(stdin) == 0,
                                          .umask = read_umask()}))
          .attributes;
  BlockingFile file = client.open_file(attributes);
  for (std::uint64_t offset = attributes.size; std::feof(stdin) == 0; offset += kBlockBytes) {
    get_value(path, file.write(offset, read_input(kBlockBytes)));
  }
  get_value(path, flush_while_growing(file, attributes.id, attributes.size, arguments.config_path));
}

void print_file(BlockingClient& client, const FsArguments& arguments) {
  const std::string& path = arguments.path;
  const auto [parent, name] = resolve_parent(client, path);
  const ObjectId id = get_value(path, client.lookup_entry(parent, name)).id;
  const Attributes attributes = get_value(path, client.check_access(id, kAccessRead));
  validate_trailing_slash(path, attributes.type);
  if (attributes.type != ObjectType::kFile) {
    throw std::runtime_error(fmt::format("{}: not a regular file", escape_name(path)));
  }
  BlockingFile file = client.open_file(attributes);
  for (std::uint64_t offset = 0;; offset += kBlockBytes) {
    const std::string block = get_value(path, file.read(offset, kBlockBytes));
    if (!std::cout.write(block.data(), std::ssize(block)).flush()) {
      throw std::system_error(errno, std::generic_category(), "cannot write standard output");
    }
    if (block.size() < kBlockBytes) return;
  }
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
  for (const std::string& path : {arguments.path, arguments.target_path}) {
    if (!path.ends_with('/')) continue;
    validate_trailing_slash(
        path, get_value(arguments.path, client.lookup_entry(source.parent, source.name)).type);
  }
  get_value(fmt::format("{} to {}", arguments.path, arguments.target_path),
            client.rename(source.parent, source.name, target.parent, target.name));
}

void remove_entry(BlockingClient& client, const FsArguments& arguments) {
  const auto [parent, name] = resolve_parent(client, arguments.path);
  const DirectoryEntry entry = get_value(arguments.path, client.lookup_entry(parent, name));
  validate_trailing_slash(arguments.path, entry.type);
  if (entry.type != ObjectType::kDirectory) {
    if (arguments.is_sealed_tree &&
        !get_value(arguments.path, client.get_attributes(entry.id)).is_sealed)
      throw std::runtime_error(fmt::format("{}: not sealed", escape_name(arguments.path)));
    return get_value(arguments.path, client.unlink(parent, name));
  }
  const Result<void> status = arguments.is_sealed_tree ? client.remove_sealed_tree(parent, name)
                                                       : client.remove_directory(parent, name);
  if (arguments.is_sealed_tree && status.has_error(Error::kInvalidArgument)) {
    throw std::runtime_error(
        fmt::format("{}: not a sealed directory", escape_name(arguments.path)));
  }
  if (status.has_error(Error::kNotEmpty) &&
      client.get_attributes(entry.id).value_or(Attributes{}).is_sealed) {
    throw std::runtime_error(
        fmt::format("{}: directory not empty; --sealed-tree removes it with all its entries",
                    escape_name(arguments.path)));
  }
  get_value(arguments.path, status);
}

std::string_view describe_seal_error(Error error) {
  switch (error) {
    case Error::kInvalidArgument:
      return "the root cannot be sealed";
    case Error::kUnsupported:
      return "sealing needs feature version 5";
    case Error::kNotPermitted:
      return "only its owner or root can seal it";
    case Error::kTooManyLinks:
      return "it has a hard link outside the tree; replace it with a copy";
    case Error::kWritesPending:
      return "a client is writing to it";
    case Error::kWouldBlock:
      return "it changed while the tree was being sealed";
    default:
      return get_message(error);
  }
}

void seal_tree(BlockingClient& client, const FsArguments& arguments) {
  const Attributes top = get_value(arguments.path, client.lookup_path(arguments.path));
  validate_trailing_slash(arguments.path, top.type);
  if (top.type != ObjectType::kDirectory && top.type != ObjectType::kFile) {
    throw std::runtime_error(
        fmt::format("{}: neither a directory nor a regular file", escape_name(arguments.path)));
  }
  SealReport report;
  const Result<void> status = client.seal_tree(top.id, &report);
  if (status) return fmt::print("{} objects sealed\n", report.sealed_object_count);
  const std::string message =
      fmt::format("{}: {} ({} objects were sealed; repeat the command to seal the rest)",
                  escape_name(arguments.path + report.failed_path),
                  describe_seal_error(status.error()), report.sealed_object_count);
  if (status.has_error(Error::kUnavailable) || status.has_error(Error::kOutcomeUnknown))
    throw UnavailableError(message);
  throw std::runtime_error(message);
}

CLI::App& add_file_subcommand(CLI::App& parent, const char* name, const char* description,
                              const std::shared_ptr<FsArguments>& arguments,
                              void (*action)(BlockingClient&, const FsArguments&)) {
  CLI::App& command = *parent.add_subcommand(name, description);
  add_config_option(command, arguments->config_path);
  command.add_option("PATH", arguments->path, "Path from the root of the file system")->required();
  set_action(command, [arguments, action] {
    if (arguments->is_recursive)
      return run_recursive_removal(arguments->config_path, arguments->path);
    BlockingClient client(arguments->config_path,
                          {.credentials = client::get_process_credentials()}, {.cache_bytes = 0});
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
  add_incomplete_command(command);
  CLI::App& rm_command = add_file_subcommand(command, "rm", "Remove a file, a directory or a tree",
                                             arguments, remove_entry);
  CLI::Option* sealed_option =
      rm_command.add_flag("--sealed-tree", arguments->is_sealed_tree,
                          "Remove a sealed directory with everything below it");
  rm_command
      .add_flag("-r,--recursive", arguments->is_recursive,
                "Remove PATH with everything below it, in parallel")
      ->excludes(sealed_option);
  add_du_command(command);
  add_find_command(command);
  set_examples(add_file_subcommand(command, "seal", "Make a tree immutable; this cannot be undone",
                                   arguments, seal_tree),
               {"tetherfs fs seal --config client.toml /reference/GRCh38"});
  add_import_command(command);
}

}  // namespace tetherfs::cli
