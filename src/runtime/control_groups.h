#pragma once

#include <filesystem>
#include <string_view>
#include <vector>

namespace tetherfs::runtime {

// Returns the directories of this process's control group and its ancestors: those of version 2,
// and those of the version 1 hierarchy of `controller`. They need not exist. `root` is the
// directory that holds proc/ and sys/.
[[nodiscard]] std::vector<std::filesystem::path> list_control_groups(
    const std::filesystem::path& root, std::string_view controller);

}  // namespace tetherfs::runtime
