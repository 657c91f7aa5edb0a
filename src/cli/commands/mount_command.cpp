#include "cli/commands/mount_command.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <filesystem>
#include <memory>
#include <thread>
#include <tuple>
#include <vector>

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include "base/ids.h"
#include "cli/allocator.h"
#include "cli/commands.h"
#include "cli/options.h"
#include "cli/projects/project_client.h"
#include "client/config.h"
#include "client/extended_client.h"
#include "client/process_credentials.h"
#include "metrics/endpoint.h"
#include "mount/fuse.h"
#include "mount/mountpoint.h"
#include "mount/takeover/daemon_process.h"
#include "mount/takeover/mount_unit.h"
#include "mount/takeover/reaper.h"
#include "mount/takeover/startup_paths.h"
#include "protocol/features.h"
#include "runtime/file_descriptor.h"
#include "runtime/tls/tls_context.h"
#include "tetherfs/client_thread.h"

namespace tetherfs::cli {
namespace {

constexpr std::chrono::seconds kConfigLockTimeout{10};

// Returns `path` with one leading slash and no empty or "." component.
std::string normalize_subdirectory(const std::string& path) {
  std::vector<std::string> names = absl::StrSplit(path, '/', absl::SkipEmpty());
  std::erase(names, ".");
  if (path.empty() || std::ranges::count(names, "..") > 0) {
    throw SetupError(fmt::format(R"(subdir "{}": expected a path without "..")", path));
  }
  return '/' + absl::StrJoin(names, "/");
}

// Returns the path of the directory to mount, from the root of the key.
std::string resolve_subdirectory(const MountArguments& arguments) {
  std::string path = normalize_subdirectory(arguments.subdirectory);
  if (!arguments.project_name) return path;
  const ProjectClient client{arguments.config_path, static_cast<double>(arguments.timeout_seconds)};
  return normalize_subdirectory(client.find_project(*arguments.project_name).second + path);
}

// The client's thread has ended on return, so the process may fork.
Result<Handle> read_root(const MountArguments& arguments, const std::string& subdirectory) {
  ClientThread thread(arguments.config_path, {.cache_bytes = 0});
  const Context context{.credentials = client::get_process_credentials(),
                        .timeout = std::chrono::seconds(arguments.timeout_seconds)};
  const Result<Attributes> root =
      thread
          .submit([&](Client& client) {
            return client.get_attributes(context, client.get_root(), Via::kHandle);
          })
          .get();
  if (!root) return root.error();
  const Result<Attributes> directory =
      thread.submit([&](Client& client) { return client.lookup_path(context, subdirectory); })
          .get();
  if (directory && directory->type == ObjectType::kDirectory)
    return thread.get_client().get_handle(directory->id);
  const Error error = directory ? Error::kNotDirectory : directory.error();
  if (error == Error::kUnavailable) return error;
  throw SetupError(fmt::format("subdir {}: {}", subdirectory, get_message(error)));
}

// Serializes concurrent mounts of one config file until the result is closed.
runtime::FileDescriptor lock_config_file(const std::filesystem::path& config_path) {
  runtime::FileDescriptor file(open(config_path.c_str(), O_RDONLY | O_CLOEXEC));
  // Any user who can read the file can hold its lock, so the wait is limited.
  const auto deadline = std::chrono::steady_clock::now() + kConfigLockTimeout;
  while (flock(file.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK &&
         std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  return file;
}

// Returns whether `mountpoint` has the requested mount. Throws if it has another working one.
bool is_already_mounted(const std::filesystem::path& mountpoint,
                        const mount::ExistingMount& requested,
                        const std::string& key_restrictions) {
  const auto existing = mount::find_mount(mountpoint);
  if (!existing || mount::has_disconnected_mount(mountpoint)) return false;
  if (existing->source != requested.source || existing->is_read_only != requested.is_read_only) {
    throw SetupError(fmt::format("{} is already mounted {} on {}; unmount it first",
                                 existing->source, existing->is_read_only ? "ro" : "rw",
                                 mountpoint.string()));
  }
  // The path of a source starts at the root of the key.
  const auto existing_key = mount::read_key_restrictions(mountpoint);
  if (existing_key.value_or(mount::describe_key_restrictions({})) == key_restrictions) return true;
  throw SetupError(fmt::format(
      "{} is already mounted with {}, and the config file has {}; {}", mountpoint.string(),
      existing_key.value_or("a daemon that does not report its key"), key_restrictions,
      existing_key ? "unmount it first" : "run tetherfs mount --takeover first"));
}

void validate_metrics_address(const std::string& address) {
  try {
    std::ignore = metrics::validate_listen_address(address);
  } catch (const SetupError& error) {
    throw SetupError(fmt::format("--metrics-address: {}", error.what()));
  }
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

void require_file_system(const client::ClientConfig& config, std::uint64_t mounted_file_system) {
  if (to_underlying(config.file_system) == mounted_file_system) return;
  throw SetupError(fmt::format("{} is for the file system {:016x}, but the mount is of {:016x}",
                               config.source_path.string(), to_underlying(config.file_system),
                               mounted_file_system));
}

std::string describe_key_restrictions(const client::ClientConfig& config) {
  return mount::describe_key_restrictions(client::load_key(config)->get_principal());
}

// The kernel keeps the names, pages and descriptors that the mount's first key has admitted.
void require_key_restrictions(const client::ClientConfig& config,
                              const proto::MountDescription& mount) {
  const std::string restrictions = describe_key_restrictions(config);
  if (restrictions == mount.key_restrictions()) return;
  throw SetupError(fmt::format("{} has {}, but the mount has {}; only a new mount can change that",
                               config.source_path.string(), restrictions,
                               mount.key_restrictions()));
}

// A takeover changes nothing that the kernel knows. Returns the arguments for a replacement of
// `existing`, should its connection have ended.
MountArguments inherit_arguments(MountArguments arguments, const client::ClientConfig& config,
                                 const mount::ExistingMount& existing) {
  std::pair<std::string, std::string> source =
      absl::StrSplit(existing.source, absl::MaxSplits(':', 1));
  if (source.second.empty()) {
    source.second = "/";  // Earlier releases name neither.
  } else {
    require_file_system(config, std::strtoull(source.first.c_str(), nullptr, /*base=*/16));
  }
  const std::string subdirectory = resolve_subdirectory(arguments);
  if (subdirectory != "/" && subdirectory != source.second)
    throw SetupError(fmt::format("--subdir {}: the mount is of {}", subdirectory, source.second));
  if (arguments.is_read_only && !existing.is_read_only)
    throw SetupError("--read-only: the mount is writable; use mount -o remount,ro");
  arguments.project_name.reset();
  arguments.subdirectory = source.second;
  arguments.is_read_only = existing.is_read_only;
  arguments.options.kernel_options = existing.restrictions;
  return arguments;
}

int run_takeover(const MountArguments& arguments) {
  const client::ClientConfig config = client::load_client_config(arguments.config_path);
  const std::filesystem::path mountpoint = mount::validate_mountpoint(arguments.mountpoint);
  const auto existing = mount::find_mount(mountpoint);
  if (!existing)
    throw SetupError(fmt::format("--takeover: {} is not a TetherFS mount", mountpoint.string()));
  const MountArguments replacement = inherit_arguments(arguments, config, *existing);
  mount::validate_startup_paths(mountpoint, config, /*is_takeover=*/true);
  mount::remove_environment_paths(mountpoint);
  // A key that the servers refuse must not replace a working daemon.
  if (const auto root = read_root(arguments, "/"); !root)
    return report_unusable_cluster(arguments, root.error());

  mount::MountOptions options = arguments.options;
  options.config_path = std::filesystem::absolute(arguments.config_path);
  mount::BackgroundStart background;
  closefrom(STDERR_FILENO + 1);  // They may be on the mount.
  if (!options.is_foreground) {
    if (const std::optional<int> exit_status = background.fork_daemon()) return *exit_status;
  }
  while (std::optional<mount::Handover> handover = mount::request_handover(mountpoint)) {
    const proto::MountDescription& predecessor = handover->connection.description;
    require_key_restrictions(config, predecessor);
    if (options.min_page_cache_file_bytes &&
        (!predecessor.has_min_page_cache_file_bytes() ||
         options.min_page_cache_file_bytes != predecessor.min_page_cache_file_bytes())) {
      throw SetupError("--page-cache: only a new mount can turn it on, or change its minimum size");
    }
    if (options.allows_preload && predecessor.preload_key().empty())
      throw SetupError("--allow-preload: only a new mount can turn it on");
    if (!options.metrics_address.empty() &&
        options.metrics_address != predecessor.metrics_address()) {
      validate_metrics_address(options.metrics_address);
    }
    if (!options.is_foreground) {
      mount::join_mount_unit(predecessor.proc_directory());
      mount::enter_mount_scope(mountpoint);
    }
    if (!mount::stop_predecessor(*handover)) continue;
    handover->connection.write_crash_count(0);
    mount::Mount mount(std::move(*handover), options);
    start_background_purging();

    return mount.serve(config, options.is_foreground ? nullptr : &background) ? kExitSuccess
                                                                              : kExitFailure;
  }
  spdlog::warn(
      "{} has lost its daemon and its fuse-reaper, so a new mount replaces it. Descriptors and "
      "working directories on the old one keep failing",
      mountpoint.string());
  return run_mount(replacement);
}

int run_successor() {
  mount::Handover handover = mount::inherit_handover();
  const proto::MountDescription& predecessor = handover.connection.description;
  const mount::MountOptions options{.config_path = predecessor.config_path(),
                                    .is_foreground = predecessor.is_foreground()};
  const client::ClientConfig config = client::load_client_config(options.config_path);
  require_file_system(config, predecessor.file_system());
  require_key_restrictions(config, predecessor);
  if (!mount::stop_predecessor(handover)) return kExitFailure;
  mount::Mount mount(std::move(handover), options);
  start_background_purging();
  return mount.serve(config) ? kExitSuccess : kExitFailure;
}

}  // namespace

client::LockScope parse_lock_scope(const std::string& name) {
  if (name == "mount") return client::LockScope::kAllFiles;
  if (name == "file") return client::LockScope::kLockedFile;
  throw std::invalid_argument("expected mount or file");
}

int run_mount_process(mount::ProcessRole role) {
  try {
    return role == mount::ProcessRole::kReaper ? mount::run_reaper() : run_successor();
  } catch (const std::exception& error) {
    spdlog::error("{}", error.what());
    return kExitFailure;
  }
}

int run_mount(const MountArguments& arguments) {
  const client::ClientConfig config = client::load_client_config(arguments.config_path);
  const std::filesystem::path mountpoint = mount::validate_mountpoint(arguments.mountpoint);
  const std::string subdirectory = resolve_subdirectory(arguments);
  mount::MountOptions options = arguments.options;
  options.config_path = std::filesystem::absolute(arguments.config_path);
  options.source = fmt::format("{:016x}:{}", to_underlying(config.file_system), subdirectory);
  const bool is_read_only =
      arguments.is_read_only || client::load_key(config)->get_principal().is_read_only;
  if (is_read_only) options.kernel_options.emplace_back("ro");
  if (arguments.is_read_only && options.allows_preload)
    throw SetupError("--allow-preload: a read-only mount cannot serve the preload library");
  options.key_restrictions = describe_key_restrictions(config);
  const auto is_done = [&] {
    return arguments.is_idempotent &&
           is_already_mounted(mountpoint, {options.source, is_read_only}, options.key_restrictions);
  };
  if (is_done()) return kExitSuccess;
  mount::validate_startup_paths(mountpoint, config, /*is_takeover=*/false);
  mount::remove_environment_paths(mountpoint);
  if (!options.metrics_address.empty()) validate_metrics_address(options.metrics_address);
  const auto root = read_root(arguments, subdirectory);
  if (!root) return report_unusable_cluster(arguments, root.error());
  // A caller that reads an inherited pipe to its end would otherwise wait for the daemon.
  if (!options.is_foreground) {
    closefrom(STDERR_FILENO + 1);
    mount::enter_mount_scope(mountpoint);
  }
  runtime::FileDescriptor config_lock = lock_config_file(arguments.config_path);
  if (is_done()) return kExitSuccess;
  mount::Mount mount(mountpoint, *root, options);
  config_lock = {};
  if (!options.is_foreground) {
    if (fuse_daemonize(/*foreground=*/0) != 0) return kExitFailure;
    mount::log_to_syslog();
  }
  start_background_purging();
  return mount.serve(config) ? kExitSuccess : kExitFailure;
}

void add_mount_command(CLI::App& app) {
  const auto arguments = std::make_shared<MountArguments>();
  CLI::App& command = *app.add_subcommand("mount", "Mount the file system; umount ends it");
  add_config_option(command, arguments->config_path);
  command.add_option("MOUNTPOINT", arguments->mountpoint, "An existing directory")->required();
  command.add_flag("--takeover", arguments->is_takeover,
                   "Replace the daemon of the mount on MOUNTPOINT, under running jobs");
  command.add_flag("--read-only", arguments->is_read_only, "Refuse all changes with EROFS");
  command
      .add_option("--subdir", arguments->subdirectory, "Mount this directory instead of the root")
      ->type_name("PATH");
  command
      .add_option("--project", arguments->project_name,
                  "Mount the root directory of this project; --subdir starts there")
      ->type_name("NAME");
  command
      .add_option("--metrics-address", arguments->options.metrics_address,
                  "Serve /metrics for Prometheus; :PORT listens on loopback")
      ->type_name("HOST:PORT");
  command.add_flag("--foreground", arguments->options.is_foreground,
                   "Run until unmounted, and log to standard error instead of syslog");
  command.add_flag("--buffer-without-sync", arguments->options.buffers_without_sync,
                   "Buffer writes even if sync cannot wait for them on this host");
  std::optional<std::uint64_t>& min_file_bytes = arguments->options.min_page_cache_file_bytes;
  CLI::Option* const page_cache = command.add_flag_callback(
      "--page-cache",
      [&min_file_bytes] {
        min_file_bytes = min_file_bytes.value_or(mount::kDefaultMinPageCacheFileBytes);
      },
      "Serve reads and mappings from the page cache; needs root and Linux 6.12");
  command
      .add_option("--page-cache-min-bytes", min_file_bytes,
                  fmt::format("The smallest file that uses it; the default is {}",
                              mount::kDefaultMinPageCacheFileBytes))
      ->check(CLI::Range(std::int64_t{0}, std::int64_t{INT64_MAX}).description(""))
      ->needs(page_cache);
  command.add_flag("--allow-preload", arguments->options.allows_preload,
                   "Serve libtetherfs_preload.so, which bypasses read-only bind mounts");
  command.add_flag("--cache-directories", arguments->options.caches_directories,
                   "Let the kernel cache the directories that paths pass through");
  command.add_flag("--cache-directory-names", arguments->options.caches_directory_names,
                   "Let it cache only their names");
  command.add_option("--cache-directories-after", arguments->options.min_cached_lookup_count)
      ->check(CLI::Range(1, 1000))
      ->group("");
  command
      .add_option_function<std::string>(
          "--lock-scope",
          [arguments](const std::string& name) {
            arguments->options.lock_scope = parse_lock_scope(name);
          },
          "Whether a lock orders the writes to all files (the default) or only to the locked one")
      ->check(CLI::IsMember({"mount", "file"}));
  command
      .add_option("--timeout-seconds", arguments->timeout_seconds,
                  "How long to wait for the cluster before mounting")
      ->check(CLI::Range(1U, kMaxMountTimeoutSeconds).description(""))
      ->capture_default_str();
  set_examples(command,
               {"tetherfs mount --config client.toml /mnt/tetherfs",
                "tetherfs mount --takeover --config client.toml /mnt/tetherfs",
                "mount -t tetherfs /etc/tetherfs/client.toml /data -o ro,subdir=/reference",
                "umount /mnt/tetherfs    # fusermount3 -u, unless you are root"});
  set_action(command, [arguments] {
    return arguments->is_takeover ? run_takeover(*arguments) : run_mount(*arguments);
  });
}

}  // namespace tetherfs::cli
