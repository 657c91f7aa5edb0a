#pragma once

#include <filesystem>
#include <functional>
#include <string>

#include "client/tree/tree_walker.h"

namespace tetherfs::cli {

using TreeOperation = std::function<Task<Result<void>>(client::TreeWalker&, client::TreeEntry)>;

[[nodiscard]] inline bool is_root_path(const std::filesystem::path& path) {
  return path.relative_path().empty();
}

// Throws if `path` has the component "." or "..".
void validate_tree_path(const std::string& path);

// Runs `operation` on the tree at `path`, with the credentials of this process. Prints its failures
// and its progress to standard error, and returns the exit status.
int run_tree_command(const std::filesystem::path& config_path, const std::string& path,
                     const TreeOperation& operation);

// `fs rm --recursive`.
int run_recursive_removal(const std::filesystem::path& config_path, const std::string& path);

}  // namespace tetherfs::cli
