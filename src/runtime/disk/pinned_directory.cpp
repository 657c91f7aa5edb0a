#include "runtime/disk/pinned_directory.h"

#include <fcntl.h>

#include <map>
#include <mutex>
#include <system_error>
#include <tuple>
#include <utility>

#include <absl/strings/str_replace.h>
#include <fmt/core.h>

#include "runtime/disk/posix_disk.h"

namespace tetherfs::runtime {
namespace {

std::mutex paths_mutex;
std::map<std::string, std::string> original_paths;  // By pinned path.

}  // namespace

PinnedDirectory::PinnedDirectory(std::filesystem::path path)
    : original_path_(std::move(path)),
      descriptor_(open_path(original_path_, O_PATH | O_DIRECTORY)) {
  std::ignore = open_path(get_path(), O_PATH | O_DIRECTORY);  // Throws if /proc is not mounted.
  std::string original_path = translate_pinned_paths((original_path_ / "").parent_path().native());
  const std::scoped_lock lock(paths_mutex);
  original_paths[get_path()] = std::move(original_path);
}

std::filesystem::path PinnedDirectory::get_path() const {
  return fmt::format("/proc/self/fd/{}", descriptor_.get());
}

bool PinnedDirectory::is_replaced() const {
  std::error_code error;
  return std::filesystem::exists(original_path_, error) &&
         !std::filesystem::equivalent(original_path_, get_path(), error) && !error;
}

std::string translate_pinned_paths(std::string_view message) {
  const std::scoped_lock lock(paths_mutex);
  return absl::StrReplaceAll({message.data(), message.size()}, original_paths);
}

}  // namespace tetherfs::runtime
