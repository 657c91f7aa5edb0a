#include <chrono>
#include <filesystem>
#include <memory>
#include <string>

#include <fmt/format.h>

#include "base/escape.h"
#include "cli/commands.h"
#include "cli/options.h"
#include "client/process_credentials.h"
#include "tetherfs/blocking_client.h"
#include "tetherfs/handle.h"

namespace tetherfs::cli {
namespace {

struct HandleArguments {
  std::filesystem::path config_path;
  ClientOptions client_options;
  double timeout_seconds = 5;
  std::string operand;  // A path or a handle.
};

BlockingClient create_client(const HandleArguments& arguments) {
  const std::chrono::duration<double> timeout(arguments.timeout_seconds);
  return BlockingClient(arguments.config_path,
                        {.credentials = client::get_process_credentials(),
                         .timeout = std::chrono::ceil<std::chrono::milliseconds>(timeout)},
                        arguments.client_options);
}

// Prints `error` and returns its exit status.
int report_error(const HandleArguments& arguments, Error error) {
  std::string message(get_message(error));
  int exit_status = kExitFailure;
  if (error == Error::kStale) {
    exit_status = kExitStale;
  } else if (error == Error::kUnavailable) {
    message += fmt::format(": no majority answered within {} s", arguments.timeout_seconds);
    exit_status = kExitUnavailable;
  } else if (error == Error::kInvalidHandle) {
    message += ": it is corrupt or has an unknown format version";
  }
  print_error(fmt::format("{}: {}", escape_name(arguments.operand), message));
  return exit_status;
}

int print_handle(const HandleArguments& arguments) {
  BlockingClient client = create_client(arguments);
  const Result<Attributes> attributes = client.lookup_path(arguments.operand);
  if (!attributes) return report_error(arguments, attributes.error());
  fmt::print("{}\n", encode_handle(client.get_handle(attributes->id)));
  return kExitSuccess;
}

int print_path(const HandleArguments& arguments) {
  const Result<Handle> handle = decode_handle(arguments.operand);
  if (!handle) return report_error(arguments, handle.error());
  const Result<std::string> path = create_client(arguments).resolve_paths({*handle}).front();
  if (!path) return report_error(arguments, path.error());
  fmt::print("{}\n", escape_name(*path));
  return kExitSuccess;
}

void add_options(CLI::App& command, HandleArguments& arguments) {
  add_config_option(command, arguments.config_path);
  command.add_option("--server", arguments.client_options.pinned_server, "Ask only this server")
      ->type_name("I");
  add_timeout_option(command, arguments.timeout_seconds);
}

}  // namespace

void add_handle_command(CLI::App& app) {
  const auto arguments = std::make_shared<HandleArguments>();
  CLI::App& command = *app.add_subcommand("handle", "Convert between paths and persistent handles");
  command.require_subcommand(1);
  set_examples(command, {"handle=$(tetherfs handle get --config client.toml /runs/42/out.vcf)",
                         "tetherfs handle resolve --config client.toml \"$handle\""});

  CLI::App& get = *command.add_subcommand("get", "Print the handle of a path");
  add_options(get, *arguments);
  get.add_option("PATH", arguments->operand, "Path from the root of the file system")->required();
  set_action(get, [arguments] { return print_handle(*arguments); });

  CLI::App& resolve = *command.add_subcommand(
      "resolve", "Print the current path of a handle; exit status 3 is stale, 4 is unavailable");
  add_options(resolve, *arguments);
  resolve.add_option("HANDLE", arguments->operand, "Output of `handle get`")->required();
  set_action(resolve, [arguments] { return print_path(*arguments); });
}

}  // namespace tetherfs::cli
