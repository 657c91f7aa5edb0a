#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <random>
#include <string>
#include <string_view>
#include <vector>

#include "bench/workload.h"

namespace tetherfs::bench {

// A leaf directory in which clients work. Its preloaded entries never change. They are numbered
// across the whole tree; the first is a symbolic link and the others are empty files.
struct WorkingDirectory {
  std::size_t node = 0;  // An index into Tree::nodes.
  std::size_t first_entry = 0;
  std::size_t entry_count = 0;
};

// The shape of the preloaded tree, and after the preload its ids. It needs 8 bytes per file.
struct Tree {
  struct Node {
    std::size_t parent = 0;
    std::size_t depth = 0;  // The number of components in its path.
    Directory directory;
  };

  struct Project {
    std::vector<WorkingDirectory> directories;
    std::discrete_distribution<std::size_t>::param_type rank_weights;  // Zipf over `directories`.
  };

  [[nodiscard]] const Directory& get_directory(const WorkingDirectory& directory) const {
    return nodes[directory.node].directory;
  }
  [[nodiscard]] Location get_entry_location(const WorkingDirectory& directory,
                                            std::size_t entry) const;
  [[nodiscard]] Status get_entry_status(const WorkingDirectory& directory, std::size_t entry) const;

  std::vector<Node> nodes;  // Every directory. Node 0 is the directory of the run.
  std::vector<Project> projects;
  WorkingDirectory shared_directory;  // All clients read it.
  std::vector<ObjectId> entry_ids;
};

// Returns a tree with options.file_count files in its projects, or more if that leaves a project
// with fewer than two working directories.
[[nodiscard]] Tree generate_tree(const WorkloadOptions& options);

// Creates `tree` in `root` and stores its ids and paths. Throws SetupError.
void preload_tree(ClientPool& pool, const Directory& root, const WorkloadOptions& options,
                  Tree& tree);

// Returns the number of the preloaded entry that has `name`, or nothing for any other name.
[[nodiscard]] std::optional<std::size_t> parse_entry_name(std::string_view name);

// Returns the target of the symbolic link whose entry number or content seed is `key`.
[[nodiscard]] std::string get_symlink_target(std::uint64_t key);

}  // namespace tetherfs::bench
