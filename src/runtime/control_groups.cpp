#include "runtime/control_groups.h"

#include <fstream>
#include <string>

#include <absl/algorithm/container.h>
#include <absl/strings/str_split.h>

namespace tetherfs::runtime {

std::vector<std::filesystem::path> list_control_groups(const std::filesystem::path& root,
                                                       std::string_view controller) {
  std::vector<std::filesystem::path> directories;
  std::ifstream groups(root / "proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    // The fields are the hierarchy's number, its controllers and the group.
    const std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(':', 2));
    if (fields.size() < 3) continue;
    const std::vector<std::string> controllers = absl::StrSplit(fields[1], ',');
    std::filesystem::path mount_point = root / "sys/fs/cgroup";
    if (absl::c_linear_search(controllers, controller)) {
      mount_point /= controller;
    } else if (!fields[1].empty()) {
      continue;
    }
    for (std::filesystem::path group = fields[2];; group = group.parent_path()) {
      directories.push_back(mount_point / group.relative_path());
      if (!group.has_relative_path()) break;
    }
  }
  return directories;
}

}  // namespace tetherfs::runtime
