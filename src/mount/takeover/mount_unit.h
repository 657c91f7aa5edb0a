#pragma once

#include <filesystem>

namespace tetherfs::mount {

// Moves the calling process into the control group of the process `proc_directory`, if that is the
// group of a systemd mount unit. systemd then stops it only after the users of the mount. Any other
// unit may end with its main process, and would then stop the caller too. Logs a failure.
void join_mount_unit(const std::filesystem::path& proc_directory,
                     const std::filesystem::path& cgroup_root = "/sys/fs/cgroup");

}  // namespace tetherfs::mount
