#include "mount/takeover/mount_unit.h"

#include <unistd.h>

#include <cerrno>
#include <cstring>
#include <fstream>
#include <string>
#include <string_view>

#include <spdlog/spdlog.h>

namespace tetherfs::mount {

void join_mount_unit(const std::filesystem::path& proc_directory,
                     const std::filesystem::path& cgroup_root) {
  constexpr std::string_view kUnifiedPrefix = "0::/";
  std::ifstream groups(proc_directory / "cgroup");
  for (std::string line; std::getline(groups, line);) {
    if (!line.starts_with(kUnifiedPrefix) || !line.ends_with(".mount")) continue;
    const std::filesystem::path group = cgroup_root / line.substr(kUnifiedPrefix.size());
    if (!(std::ofstream(group / "cgroup.procs") << getpid() << std::flush)) {
      spdlog::warn("cannot join the control group {}: {}", group.string(), std::strerror(errno));
    }
  }
}

}  // namespace tetherfs::mount
