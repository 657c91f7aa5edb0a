#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

namespace tetherfs::cli {

// As in mount::kWritersXattrName.
struct MountedWriter {
  std::string state;
  std::string host;
  std::string host_id;
};

using WrittenFileVisitor =
    std::function<void(const std::filesystem::path& file, const std::vector<MountedWriter>&)>;

// Visits each regular file at or below `root` that has a writer or a mark, through the caller's
// mount. Follows no symbolic link below `root`. Prints each error and continues, and then returns
// false.
[[nodiscard]] bool visit_written_files(const std::filesystem::path& root,
                                       const WrittenFileVisitor& visitor);

}  // namespace tetherfs::cli
