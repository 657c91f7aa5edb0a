#include "mount/takeover/mount_unit.h"

#include <unistd.h>

#include <cerrno>
#include <chrono>
#include <cstdint>
#include <cstring>
#include <fstream>
#include <optional>
#include <random>
#include <string>
#include <string_view>
#include <thread>

#include <absl/cleanup/cleanup.h>
#include <fmt/core.h>
#include <spdlog/spdlog.h>
#include <systemd/sd-bus.h>
#include <systemd/sd-daemon.h>

#include "base/escape.h"

namespace tetherfs::mount {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kScopePrefix = "tetherfs-mount-";
constexpr std::chrono::seconds kScopeTimeout{10};
constexpr std::chrono::milliseconds kPollInterval{2};

// Returns the path from the root of the unified hierarchy.
std::optional<fs::path> find_lasting_group(const fs::path& proc_directory) {
  constexpr std::string_view kUnifiedPrefix = "0::/";
  std::ifstream groups(proc_directory / "cgroup");
  for (std::string line; std::getline(groups, line);) {
    if (!line.starts_with(kUnifiedPrefix)) continue;
    fs::path group = line.substr(kUnifiedPrefix.size());
    if (group.extension() == ".mount" || group.filename().string().starts_with(kScopePrefix))
      return group;
  }
  return std::nullopt;
}

void log_scope_failure(std::string_view cause) {
  spdlog::warn(
      "the mount ends when the unit of its caller stops, because systemd has not given its daemon "
      "a scope: {}",
      cause);
}

}  // namespace

void join_mount_unit(const fs::path& proc_directory, const fs::path& cgroup_root) {
  const std::optional<fs::path> group = find_lasting_group(proc_directory);
  if (group && !(std::ofstream(cgroup_root / *group / "cgroup.procs") << getpid() << std::flush))
    spdlog::warn("cannot join the control group {}: {}", group->string(), std::strerror(errno));
}

void enter_mount_scope(const fs::path& mountpoint) {
  // A mount unit may start before the bus.
  if (geteuid() != 0 || sd_booted() <= 0 || find_lasting_group("/proc/self")) return;
  sd_bus* bus = nullptr;
  if (const int result = sd_bus_open_system(&bus); result < 0)
    return log_scope_failure(std::strerror(-result));
  enter_mount_scope(mountpoint, *bus, "/proc/self");
  sd_bus_flush_close_unref(bus);
}

// At a shutdown the scope stops after the users of remote file systems, and before the network. The
// process id 0 names the sender, also in another PID namespace.
bool enter_mount_scope(const fs::path& mountpoint, sd_bus& bus, const fs::path& proc_directory) {
  std::random_device random;
  const std::string name = fmt::format("{}{:08x}{:08x}.scope", kScopePrefix, random(), random());
  const std::string description = "TetherFS mount " + escape_name(mountpoint.string());
  sd_bus_error error{};
  const absl::Cleanup free_error = [&error] { sd_bus_error_free(&error); };
  // clang-format off
  const int result = sd_bus_call_method(
      &bus, "org.freedesktop.systemd1", "/org/freedesktop/systemd1",
      "org.freedesktop.systemd1.Manager", "StartTransientUnit", &error, /*reply=*/nullptr,
      "ssa(sv)a(sa(sv))", name.c_str(), "fail", /*property_count=*/6,
      "PIDs", "au", 1, 0U,
      "Description", "s", description.c_str(),
      "After", "as", 2, "network.target", "network-online.target",
      "Before", "as", 1, "remote-fs.target",
      "CollectMode", "s", "inactive-or-failed",
      "TasksMax", "t", UINT64_MAX,
      /*auxiliary_unit_count=*/0);
  // clang-format on
  if (result < 0) {
    log_scope_failure(error.message != nullptr ? error.message : std::strerror(-result));
    return false;
  }
  // The reply precedes the move.
  const auto deadline = std::chrono::steady_clock::now() + kScopeTimeout;
  while (!find_lasting_group(proc_directory)) {
    if (std::chrono::steady_clock::now() >= deadline) {
      log_scope_failure(fmt::format("{} has not started within {} s", name, kScopeTimeout.count()));
      return false;
    }
    std::this_thread::sleep_for(kPollInterval);
  }
  return true;
}

}  // namespace tetherfs::mount
