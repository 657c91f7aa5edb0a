#include "cli/mount_helper.h"

#include <sys/mount.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstring>
#include <filesystem>
#include <stdexcept>
#include <string_view>
#include <utility>

#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include "cli/commands/mount_command.h"
#include "cli/options.h"
#include "mount/mountpoint.h"

namespace tetherfs::cli {
namespace {

// The exit statuses of mount(8).
constexpr int kExitBadInvocation = 1;
constexpr int kExitMountFailure = 32;

struct HelperArguments {
  // At boot the servers may still be starting. systemd kills a mount command after 90 s.
  MountArguments mount{.is_idempotent = true, .timeout_seconds = 60};
  unsigned long flags = MS_NOSUID | MS_NODEV | MS_NOATIME;  // Of mount(2).
  bool has_subdirectory = false;
};

struct ParsedOption {
  std::string text{};
  std::string name{};
  std::string value{};  // Without quotes.
};

struct OptionGroup {
  // Separated by ", ". NAME=VALUE requires a value, and PREFIX* matches every option with PREFIX.
  std::string_view syntax;
  std::string_view description;
  // Throws std::invalid_argument for a bad value.
  void (*apply)(const ParsedOption& option, HelperArguments& arguments);
};

struct KernelFlag {
  unsigned long flag = 0;
  std::string_view set_name;
  std::string_view clear_name;
};

constexpr auto kKernelFlags = std::to_array<KernelFlag>({{MS_RDONLY, "ro", "rw"},
                                                         {MS_NOSUID, "nosuid", "suid"},
                                                         {MS_NODEV, "nodev", "dev"},
                                                         {MS_NOEXEC, "noexec", "exec"},
                                                         {MS_SYNCHRONOUS, "sync", "async"}});

void apply_kernel_flag(const ParsedOption& option, HelperArguments& arguments) {
  for (const KernelFlag& kernel_flag : kKernelFlags) {
    if (option.name == kernel_flag.set_name) arguments.flags |= kernel_flag.flag;
    if (option.name == kernel_flag.clear_name) arguments.flags &= ~kernel_flag.flag;
  }
}

void apply_timeout(const ParsedOption& option, HelperArguments& arguments) {
  std::uint32_t& seconds = arguments.mount.timeout_seconds;
  if (!absl::SimpleAtoi(option.value, &seconds) || seconds < 1 ||
      seconds > kMaxMountTimeoutSeconds) {
    throw std::invalid_argument(fmt::format("expected 1 to {}", kMaxMountTimeoutSeconds));
  }
}

// A name that an automounter has inserted into an option must not select another directory.
void apply_subdirectory(const ParsedOption& option, HelperArguments& arguments) {
  if (std::exchange(arguments.has_subdirectory, true)) {
    throw std::invalid_argument(
        fmt::format("the directory is already given as {}", arguments.mount.subdirectory));
  }
  arguments.mount.subdirectory = option.value;
}

void apply_project(const ParsedOption& option, HelperArguments& arguments) {
  if (const auto previous = std::exchange(arguments.mount.project_name, option.value))
    throw std::invalid_argument(fmt::format("the project is already given as {}", *previous));
}

// `source` is CLIENT_CONFIG or CLIENT_CONFIG:/PATH. No character of PATH has a special meaning.
void apply_source(const std::string& source, HelperArguments& arguments) {
  const std::size_t separator = source.find(":/");
  arguments.mount.config_path = source.substr(0, separator);
  if (separator != std::string::npos)
    apply_subdirectory({.value = source.substr(separator + 1)}, arguments);
}

void ignore_option(const ParsedOption& /*option*/, HelperArguments& /*arguments*/) {}

constexpr auto kOptionGroups = std::to_array<OptionGroup>({
    {"ro, rw", "With ro, every change fails with EROFS. The default is rw.", apply_kernel_flag},
    {"subdir=PATH", "Mount this directory instead of the root, as CLIENT_CONFIG:/PATH does.",
     apply_subdirectory},
    {"project=NAME", "Mount the root directory of this project. subdir starts there.",
     apply_project},
    {"metrics_address=HOST:PORT", "Serve /metrics for Prometheus. :PORT listens on loopback.",
     [](const ParsedOption& option, HelperArguments& arguments) {
       arguments.mount.options.metrics_address = option.value;
     }},
    {"allow_preload", "Serve libtetherfs_preload.so, which bypasses read-only bind mounts.",
     [](const ParsedOption& /*option*/, HelperArguments& arguments) {
       arguments.mount.options.allows_preload = true;
     }},
    {"buffer_without_sync",
     "Buffer writes even if sync(2) and syncfs(2) cannot wait for them on this host.",
     [](const ParsedOption& /*option*/, HelperArguments& arguments) {
       arguments.mount.options.buffers_without_sync = true;
     }},
    {"cache_directories", "Let the kernel cache the directories that paths pass through.",
     [](const ParsedOption& /*option*/, HelperArguments& arguments) {
       arguments.mount.options.caches_directories = true;
     }},
    {"cache_directory_names", "Let the kernel cache only the names of those directories.",
     [](const ParsedOption& /*option*/, HelperArguments& arguments) {
       arguments.mount.options.caches_directory_names = true;
     }},
    {"lock_scope=SCOPE",
     "With mount, the default, a lock orders the writes to all files. With file, only to the "
     "locked one.",
     [](const ParsedOption& option, HelperArguments& arguments) {
       arguments.mount.options.lock_scope = parse_lock_scope(option.value);
     }},
    {"page_cache", "Serve reads and mappings from the page cache. Needs Linux 6.12.",
     [](const ParsedOption& /*option*/, HelperArguments& arguments) {
       arguments.mount.options.min_page_cache_file_bytes = mount::kDefaultMinPageCacheFileBytes;
     }},
    {"timeout_seconds=N", "How long to wait for the cluster before mounting. The default is 60.",
     apply_timeout},
    {"suid, nosuid, dev, nodev, exec, noexec, sync, async",
     "As in mount(8), except that the defaults include nosuid and nodev. mount(8) does not pass "
     "suid and dev to a helper, so set them with: mount -i -o remount,suid,dev MOUNTPOINT",
     apply_kernel_flag},
    {"remount", "Change the above flags, ro and rw on an existing mount.",
     [](const ParsedOption& /*option*/, HelperArguments& arguments) {
       arguments.flags |= MS_REMOUNT;
     }},
    {"context=LABEL, fscontext=LABEL, defcontext=LABEL, rootcontext=LABEL",
     "SELinux labels, which are passed to the kernel.",
     [](const ParsedOption& option, HelperArguments& arguments) {
       arguments.mount.options.kernel_options.push_back(option.text);
     }},
    {"atime, noatime, relatime, norelatime, strictatime, nostrictatime, diratime, nodiratime, "
     "lazytime, nolazytime, dirsync, hard, intr, silent, loud, nomand, iversion, noiversion, "
     "allow_other, "
     "default_permissions, user_id=N, group_id=N",
     "No effect. A mount is always noatime, directory changes are durable, calls wait for "
     "the cluster, and a mount by root checks the permissions of all users.",
     ignore_option},
    {"defaults, auto, noauto, nofail, _netdev, user, user=NAME, users, nouser, owner, noowner, "
     "group, nogroup, comment=TEXT, x-*, X-*",
     "For mount(8) and systemd. _netdev orders the mount after the network.", ignore_option},
});

// A comma between double quotes does not end an option.
std::vector<ParsedOption> split_options(const std::string& list) {
  std::vector<std::string> texts(1);
  bool is_quoted = false;
  for (const char character : list) {
    if (character == '"') is_quoted = !is_quoted;
    if (character == ',' && !is_quoted) {
      texts.emplace_back();
    } else {
      texts.back().push_back(character);
    }
  }
  if (is_quoted)
    throw std::invalid_argument(fmt::format("option {}: no closing quote", texts.back()));
  std::vector<ParsedOption> options;
  for (const std::string& text : texts) {
    const std::pair<std::string, std::string> parts = absl::StrSplit(text, absl::MaxSplits('=', 1));
    if (!text.empty())
      options.push_back({text, parts.first, absl::StrReplaceAll(parts.second, {{"\"", ""}})});
  }
  return options;
}

bool matches_syntax(const ParsedOption& option, const std::string& syntax) {
  if (syntax.ends_with('*')) return option.name.starts_with(syntax.substr(0, syntax.size() - 1));
  return option.value.empty() ? option.text == syntax : syntax.starts_with(option.name + '=');
}

// Throws std::invalid_argument. `is_sloppy` skips an unknown name, but not a missing value.
void apply_option(const ParsedOption& option, bool is_sloppy, HelperArguments& arguments) {
  std::string expected_syntax;
  for (const OptionGroup& group : kOptionGroups) {
    const std::vector<std::string> syntaxes = absl::StrSplit(std::string(group.syntax), ", ");
    for (const std::string& syntax : syntaxes) {
      if (matches_syntax(option, syntax)) return group.apply(option, arguments);
      if (syntax.substr(0, syntax.find('=')) == option.name) expected_syntax = syntax;
    }
  }
  if (!expected_syntax.empty()) throw std::invalid_argument("expected " + expected_syntax);
  if (!is_sloppy) throw std::invalid_argument("unknown option; see mount.tetherfs(8)");
}

void apply_options(const std::string& list, bool is_sloppy, HelperArguments& arguments) {
  for (const ParsedOption& option : split_options(list)) {
    try {
      apply_option(option, is_sloppy, arguments);
    } catch (const std::invalid_argument& error) {
      throw std::invalid_argument(fmt::format("option {}: {}", option.text, error.what()));
    }
  }
}

void remount(const HelperArguments& arguments) {
  const std::filesystem::path path = mount::validate_mountpoint(arguments.mount.mountpoint);
  if (!mount::find_mount(path)) {
    throw std::runtime_error(fmt::format("remount: {} is not a TetherFS mount", path.string()));
  }
  if (::mount(nullptr, path.c_str(), nullptr, arguments.flags, nullptr) != 0) {
    throw std::runtime_error(fmt::format("remount of {}: {}", path.string(), std::strerror(errno)));
  }
}

int mount_file_system(HelperArguments arguments) {
  if ((arguments.flags & MS_REMOUNT) != 0) {
    remount(arguments);
    return kExitSuccess;
  }
  for (const KernelFlag& kernel_flag : kKernelFlags) {
    const bool is_set = (arguments.flags & kernel_flag.flag) != 0;
    arguments.mount.options.kernel_options.emplace_back(is_set ? kernel_flag.set_name
                                                               : kernel_flag.clear_name);
  }
  arguments.mount.is_read_only = (arguments.flags & MS_RDONLY) != 0;
  return run_mount(arguments.mount) == kExitSuccess ? kExitSuccess : kExitMountFailure;
}

}  // namespace

bool is_mount_helper_name(const char* program_path) {
  return std::filesystem::path(program_path).filename().string().starts_with("mount.");
}

int run_mount_helper(int argument_count, char** argument_vector) {
  HelperArguments arguments;
  std::string source;
  std::vector<std::string> option_lists;
  bool is_sloppy = false;
  bool is_fake = false;
  CLI::App app("Mount TetherFS. mount(8) runs this program for -t tetherfs", "mount.tetherfs");
  app.add_option("CLIENT_CONFIG", source, "Client config file, and optionally :/PATH to mount")
      ->required();
  app.add_option("MOUNTPOINT", arguments.mount.mountpoint, "An existing directory")->required();
  app.add_option("-o", option_lists, "Comma-separated options; see mount.tetherfs(8)")
      ->allow_extra_args(false);
  app.add_flag("-s", is_sloppy, "Ignore unknown options");
  app.add_flag("-f", is_fake, "Check the options and mount nothing");
  app.add_flag("-n,-v")->description("No effect");
  app.add_option("-t")->description("No effect");
  try {
    app.parse(argument_count, argument_vector);
    apply_source(source, arguments);
    for (const std::string& list : option_lists) apply_options(list, is_sloppy, arguments);
    return is_fake ? kExitSuccess : mount_file_system(std::move(arguments));
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? kExitSuccess : kExitBadInvocation;
  } catch (const std::invalid_argument& error) {
    print_error(error.what());
    return kExitBadInvocation;
  } catch (const std::exception& error) {
    print_error(error.what());
    return kExitMountFailure;
  }
}

std::vector<MountOptionDescription> describe_mount_options() {
  std::vector<MountOptionDescription> descriptions;
  descriptions.reserve(kOptionGroups.size());
  for (const OptionGroup& group : kOptionGroups) {
    descriptions.push_back({std::string(group.syntax), std::string(group.description)});
  }
  return descriptions;
}

}  // namespace tetherfs::cli
