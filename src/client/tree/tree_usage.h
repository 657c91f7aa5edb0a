#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "client/tree/tree_walker.h"

namespace tetherfs::client {

struct TreeUsage {
  std::string path;
  // The sizes of regular files, holes included. A file with several names here counts once.
  std::uint64_t bytes = 0;
  std::uint64_t entry_count = 0;  // The names below `path`.

  bool operator==(const TreeUsage&) const = default;
};

// Returns the usage of `top`, and of each directory up to `max_depth` levels below it, by path.
Task<Result<std::vector<TreeUsage>>> measure_tree(TreeWalker& walker, TreeEntry top,
                                                  std::uint32_t max_depth);

}  // namespace tetherfs::client
