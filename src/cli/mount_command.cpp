#include <unistd.h>

#include <chrono>
#include <filesystem>
#include <memory>

#include <fmt/core.h>
#include <spdlog/sinks/syslog_sink.h>
#include <spdlog/spdlog.h>

#include "cli/allocator.h"
#include "cli/commands.h"
#include "cli/options.h"
#include "client/config.h"
#include "mount/fuse.h"
#include "mount/mount.h"
#include "tetherfs/blocking_client.h"

namespace tetherfs::cli {
namespace {

struct MountArguments {
  std::filesystem::path config_path;
  std::filesystem::path mountpoint;
  mount::MountOptions options;
  bool is_foreground = false;
  std::uint32_t timeout_seconds = 10;
};

// The client's thread has ended on return, so the process may fork.
Result<Handle> read_root(const MountArguments& arguments) {
  BlockingClient client(arguments.config_path,
                        {.timeout = std::chrono::seconds(arguments.timeout_seconds)},
                        {.cache_bytes = 0});
  if (const auto root = client.get_attributes(kRootId); !root) return root.error();
  return client.get_handle(kRootId);
}

int report_unusable_cluster(const MountArguments& arguments, Error error) {
  const std::string config_path = arguments.config_path.string();
  if (error != Error::kUnavailable) {
    print_error(fmt::format("{}: {}", config_path, get_message(error)));
    return kExitFailure;
  }
  print_error(fmt::format("{}: the cluster is unavailable: no majority answered within {} s",
                          config_path, arguments.timeout_seconds));
  return kExitUnavailable;
}

int run_mount(const MountArguments& arguments) {
  const client::ClientConfig config = client::load_client_config(arguments.config_path);
  const std::filesystem::path mountpoint = mount::validate_mountpoint(arguments.mountpoint);
  const auto root = read_root(arguments);
  if (!root) return report_unusable_cluster(arguments, root.error());
  // A caller that reads an inherited pipe to its end would otherwise wait for the daemon.
  if (!arguments.is_foreground) closefrom(STDERR_FILENO + 1);
  mount::Mount mount(mountpoint, root->file_system, arguments.options);
  if (!arguments.is_foreground) {
    if (fuse_daemonize(/*foreground=*/0) != 0) return kExitFailure;
    spdlog::set_default_logger(spdlog::syslog_logger_mt("mount", "tetherfs", LOG_PID, LOG_DAEMON));
  }
  start_background_purging();
  return mount.serve(config) ? kExitSuccess : kExitFailure;
}

}  // namespace

void add_mount_command(CLI::App& app) {
  const auto arguments = std::make_shared<MountArguments>();
  CLI::App& command = *app.add_subcommand("mount", "Mount the file system; umount ends it");
  add_config_option(command, arguments->config_path);
  command.add_option("MOUNTPOINT", arguments->mountpoint, "An existing directory")->required();
  command.add_flag("--foreground", arguments->is_foreground,
                   "Run until unmounted, and log to standard error instead of syslog");
  command.add_flag("--readdirplus", arguments->options.uses_readdirplus,
                   "Give the kernel the attributes of listed entries");
  command.add_option("--kernel-cache", "Has no effect: the kernel caches no names or attributes")
      ->check(CLI::IsMember({"none", "names", "attributes"}));
  command
      .add_option("--timeout-seconds", arguments->timeout_seconds,
                  "How long to wait for the cluster before mounting")
      ->check(CLI::Range(1, 1'000'000).description(""))
      ->capture_default_str();
  set_examples(command, {"tetherfs mount --config client.toml /mnt/tetherfs",
                         "umount /mnt/tetherfs    # fusermount3 -u, unless you are root"});
  set_action(command, [arguments] { return run_mount(*arguments); });
}

}  // namespace tetherfs::cli
