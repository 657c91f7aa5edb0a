#include "mount/takeover/startup_paths.h"

#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <deque>
#include <fstream>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include "mount/mountpoint.h"
#include "tetherfs/result.h"

namespace tetherfs::mount {
namespace {

namespace fs = std::filesystem;

constexpr int kMaxSymlinkCount = 40;  // As in the kernel.

// Returns whether the resolution of `path` reaches `mountpoint` or a bind mount of its TetherFS
// mount. The path need not exist.
bool leads_through(const fs::path& path, const fs::path& mountpoint) {
  const auto device = find_mount(mountpoint) ? read_device_number(mountpoint) : std::nullopt;
  const fs::path absolute_path = fs::absolute(path);
  std::deque<fs::path> names(absolute_path.begin(), absolute_path.end());
  fs::path directory;
  for (int symlink_count = 0; !names.empty() && symlink_count <= kMaxSymlinkCount;) {
    const fs::path name = std::move(names.front());
    names.pop_front();
    if (name.empty() || name == ".") continue;
    const fs::path next = name == ".." ? directory.parent_path() : directory / name;
    if (next == mountpoint) return true;
    std::error_code error;
    if (const fs::path target = fs::read_symlink(next, error); !error) {
      ++symlink_count;
      names.insert(names.begin(), target.begin(), target.end());
      continue;
    }
    if (device && read_device_number(next) == device) return true;
    directory = next;
  }
  return false;
}

// Returns whether the loader, libcrypto or the C library opens the paths in the variable `name`
// while a successor starts and connects.
bool is_library_variable(std::string_view name) {
  return name.starts_with("LD_") || name.starts_with("OPENSSL_") || name == "TZ" ||
         name == "TZDIR" || name == "HOSTALIASES" || name == "RESOLV_HOST_CONF";
}

[[noreturn]] void refuse_file(std::string_view file) {
  throw SetupError(fmt::format("{} is on the mount that it would serve", file));
}

void validate_open_files(dev_t device) {
  constexpr std::array kNames{"standard input", "standard output", "standard error"};
  for (std::size_t descriptor = 0; descriptor < kNames.size(); ++descriptor) {
    if (read_device_number(fmt::format("/proc/self/fd/{}", descriptor)) == device)
      refuse_file(fmt::format("the command's {}", kNames.at(descriptor)));
  }
  const std::string device_field = fmt::format(" {:02x}:{:02x} ", major(device), minor(device));
  std::ifstream mappings("/proc/self/maps");
  for (std::string line; std::getline(mappings, line);) {
    const std::size_t path_start = line.find('/');
    if (path_start != std::string::npos && line.find(device_field) < path_start)
      refuse_file(line.substr(path_start));
  }
}

}  // namespace

void validate_startup_paths(const fs::path& mountpoint, const client::ClientConfig& config,
                            bool is_takeover) {
  for (const fs::path& path : {config.source_path, config.key_file}) {
    if (leads_through(path, mountpoint)) refuse_file(path.string());
  }
  if (const auto device = read_device_number(mountpoint); device && is_takeover)
    validate_open_files(*device);
}

void remove_environment_paths(const fs::path& mountpoint) {
  std::vector<std::pair<std::string, std::string>> variables;
  for (char** variable = environ; *variable != nullptr; ++variable)
    variables.emplace_back(absl::StrSplit(*variable, absl::MaxSplits('=', 1)));
  for (const auto& [name, value] : variables) {
    if (value.empty()) continue;
    std::vector<std::string> elements =
        absl::StrSplit(value, absl::ByAnyChar(name == "LD_PRELOAD" ? ": " : ":"));
    // The children of a daemon start in the root directory.
    for (std::string& element : elements) {
      if (name == "LD_LIBRARY_PATH" && !element.starts_with('$'))
        element = fs::absolute(element.empty() ? "." : element);
    }
    std::erase_if(elements, [&](const std::string& element) {
      if (!element.starts_with('/')) return false;
      // Resolving a path can block on any mount, but the libraries would block on these too.
      if (is_library_variable(name)) return leads_through(element, mountpoint);
      const fs::path path = fs::path(element).lexically_normal();
      return std::ranges::mismatch(mountpoint, path).in1 == mountpoint.end();
    });
    if (elements.empty()) {
      unsetenv(name.c_str());
    } else {
      setenv(name.c_str(), absl::StrJoin(elements, ":").c_str(), /*replace=*/1);
    }
  }
}

}  // namespace tetherfs::mount
