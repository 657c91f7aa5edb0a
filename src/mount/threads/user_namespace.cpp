#include "mount/threads/user_namespace.h"

#include <linux/capability.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <string>
#include <tuple>
#include <vector>

#include <fmt/core.h>

#include "mount/threads/thread_progress.h"
#include "mount/threads/thread_tracker.h"

namespace tetherfs::mount {
namespace {

// One line of a file that user_namespaces(7) describes.
struct IdMapping {
  std::uint32_t first_inner_id = 0;
  IdRange outer_ids;

  bool operator==(const IdMapping&) const = default;
};

std::vector<IdMapping> read_id_map(const std::string& path) {
  std::vector<IdMapping> mappings;
  std::ifstream file(path);
  for (IdMapping line;
       file >> line.first_inner_id >> line.outer_ids.first_id >> line.outer_ids.id_count;)
    mappings.push_back(line);
  return mappings;
}

// Costs less than reading a map. False if the daemon may not trace `thread`.
bool has_own_user_namespace(pid_t thread) {
  const auto read_name = [](const std::string& link) {
    std::array<char, 32> name{};
    std::ignore = readlink(link.c_str(), name.data(), name.size());
    return name;
  };
  static const auto own_name = read_name("/proc/self/ns/user");
  return own_name.front() != 0 && read_name(fmt::format("/proc/{}/ns/user", thread)) == own_name;
}

std::vector<IdRange> list_outer_ranges(const std::vector<IdMapping>& mappings) {
  std::vector<IdRange> ranges(mappings.size());
  std::ranges::transform(mappings, ranges.begin(), &IdMapping::outer_ids);
  return ranges;
}

// Returns whether `thread` has `capability` in its own user namespace, if that is known.
std::optional<bool> read_capability(pid_t thread, unsigned capability) {
  static const bool can_read_threads = has_own_proc_file_system();
  if (!can_read_threads || thread == kUnknownThread) return std::nullopt;
  __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3, .pid = thread};
  std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> capabilities{};
  if (syscall(SYS_capget, &header, capabilities.data()) != 0) return std::nullopt;
  return (capabilities.at(CAP_TO_INDEX(capability)).effective & CAP_TO_MASK(capability)) != 0;
}

}  // namespace

UserNamespace read_privileged_namespace(pid_t thread, const Credentials& caller) {
  static const bool can_read_threads = has_own_proc_file_system();
  // For the daemon's own namespace, the outer ids are those of the parent namespace.
  static const std::vector<IdMapping> own_uid_map = read_id_map("/proc/self/uid_map");
  if (!can_read_threads || has_own_user_namespace(thread)) return {};
  const std::vector<IdMapping> uid_map = read_id_map(fmt::format("/proc/{}/uid_map", thread));
  const auto mapping = std::ranges::find(
      uid_map, caller.uid, [](const IdMapping& line) { return line.outer_ids.first_id; });
  if (uid_map == own_uid_map || mapping == uid_map.end()) return {};
  if (mapping->first_inner_id != 0) {
    if (mapping->outer_ids.id_count != 1) return {};
    return {.uid_ranges = {{caller.uid, 1}}, .gid_ranges = {{caller.gid, 1}}};
  }
  return {list_outer_ranges(uid_map),
          list_outer_ranges(read_id_map(fmt::format("/proc/{}/gid_map", thread)))};
}

bool has_capability(pid_t thread, unsigned capability) {
  return read_capability(thread, capability) == true &&
         read_id_map(fmt::format("/proc/{}/uid_map", thread)) == read_id_map("/proc/self/uid_map");
}

bool lacks_capability(pid_t thread, unsigned capability) {
  return read_capability(thread, capability) == false;
}

}  // namespace tetherfs::mount
