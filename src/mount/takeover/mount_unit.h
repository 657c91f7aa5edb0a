#pragma once

#include <filesystem>

struct sd_bus;

// systemd stops all processes of a unit together, so a daemon must not stay in that of the service,
// job or session that has mounted. Only a mount unit and the daemon's own scope last as long as the
// mount. Each function logs its failure.
namespace tetherfs::mount {

// Moves the calling process into the control group of the process `proc_directory`, if that is the
// group of such a unit.
void join_mount_unit(const std::filesystem::path& proc_directory,
                     const std::filesystem::path& cgroup_root = "/sys/fs/cgroup");

// Moves the calling process into a new scope, unless it is in such a unit, is not root, or runs
// without systemd. Call before it starts a child.
void enter_mount_scope(const std::filesystem::path& mountpoint);
// As above, with the systemd of `bus`. `proc_directory` is that of the calling process. Returns
// whether it is in such a unit afterwards.
bool enter_mount_scope(const std::filesystem::path& mountpoint, sd_bus& bus,
                       const std::filesystem::path& proc_directory);

}  // namespace tetherfs::mount
