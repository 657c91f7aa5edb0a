#include <algorithm>
#include <cerrno>
#include <map>
#include <utility>

#include <fmt/format.h>

#include "base/ids.h"
#include "bench/checks.h"
#include "bench/mix/tree.h"

namespace tetherfs::bench {
namespace {

// A task creates this many entries of one directory in sequence, so that concurrent tasks mostly
// use different directories. A kernel serializes the creates in one directory.
constexpr std::size_t kEntriesPerTask = 32;

struct EntryRange {
  const WorkingDirectory* directory = nullptr;
  std::size_t begin = 0;
  std::size_t end = 0;
};

// Orders `items` so that all partitions work at once, and each visits its directories by id, which
// is their order in its store. `get_directory` returns the id of an item's directory.
template <typename Item>
void interleave_partitions(std::vector<Item>& items, const auto& get_directory) {
  std::ranges::sort(items, {}, get_directory);
  std::map<GroupId, std::vector<Item>> items_by_partition;
  for (const Item& item : items)
    items_by_partition[get_partition(get_directory(item))].push_back(item);

  std::vector<std::pair<double, Item>> items_by_progress;
  for (const auto& [partition, partition_items] : items_by_partition) {
    for (double index = 0; const Item& item : partition_items) {
      items_by_progress.emplace_back(index++ / static_cast<double>(partition_items.size()), item);
    }
  }
  std::ranges::sort(items_by_progress, {}, &std::pair<double, Item>::first);
  std::ranges::transform(items_by_progress, items.begin(), &std::pair<double, Item>::second);
}

// Returns the id of the object at `location`, which `creation` or another run has created.
Task<ObjectId> create_or_find(Backend& backend, const Location& location,
                              Task<Answer<ObjectId>> creation) {
  const Answer<ObjectId> id = co_await creation;
  if (id || id.error().error_number != EEXIST) co_return expect_success(location, id);
  co_return expect_success(location, co_await backend.get_status(location)).id;
}

Task<void> create_shared_directory(Backend& backend, const std::string& name,
                                   Directory& directory) {
  const Directory root;
  const Location location{&root, name};
  directory.id = co_await create_or_find(backend, location, backend.create_directory(location));
  directory.path = location.get_path();
}

void create_directories(ClientPool& pool, Tree& tree) {
  std::map<std::size_t, std::vector<std::size_t>> nodes_by_depth;
  for (std::size_t node = 1; node < tree.nodes.size(); ++node) {
    nodes_by_depth[tree.nodes[node].depth].push_back(node);
  }
  for (auto& [depth, nodes] : nodes_by_depth) {
    interleave_partitions(
        nodes, [&](std::size_t node) { return tree.nodes[tree.nodes[node].parent].directory.id; });
    pool.run_bulk_load(nodes.size(), [&](Backend& backend, std::size_t index) {
      Tree::Node& node = tree.nodes[nodes[index]];
      return create_checked_directory(
          backend, {&tree.nodes[node.parent].directory, fmt::format("run-{}", nodes[index])},
          node.directory);
    });
  }
}

void append_ranges(const WorkingDirectory& directory, std::vector<EntryRange>& ranges) {
  const std::size_t end = directory.first_entry + directory.entry_count;
  for (std::size_t begin = directory.first_entry; begin < end; begin += kEntriesPerTask) {
    ranges.push_back({&directory, begin, std::min(begin + kEntriesPerTask, end)});
  }
}

Task<void> create_entries(Backend& backend, Tree& tree, EntryRange range) {
  for (std::size_t entry = range.begin; entry < range.end; ++entry) {
    const Location location = tree.get_entry_location(*range.directory, entry);
    const bool is_symlink = entry == range.directory->first_entry;
    const std::string content = is_symlink ? get_symlink_target(entry) : "";
    Task<Answer<ObjectId>> creation = is_symlink ? backend.create_symlink(location, content)
                                                 : backend.write_file(location, content, {});
    if (range.directory == &tree.shared_directory) {
      tree.entry_ids[entry] = co_await create_or_find(backend, location, std::move(creation));
    } else {
      tree.entry_ids[entry] = expect_success(location, co_await creation);
    }
  }
}

}  // namespace

void preload_tree(ClientPool& pool, const Directory& root, const WorkloadOptions& options,
                  Tree& tree) {
  tree.nodes.front().directory = root;
  create_directories(pool, tree);
  if (options.shared_directory_name) {
    pool.run_pipelined(1, [&](Backend& backend, std::size_t /*index*/) {
      return create_shared_directory(backend, *options.shared_directory_name,
                                     tree.nodes[tree.shared_directory.node].directory);
    });
  }

  std::vector<EntryRange> ranges;
  append_ranges(tree.shared_directory, ranges);
  for (const Tree::Project& project : tree.projects) {
    for (const WorkingDirectory& directory : project.directories) append_ranges(directory, ranges);
  }
  interleave_partitions(
      ranges, [&](const EntryRange& range) { return tree.get_directory(*range.directory).id; });
  pool.run_bulk_load(ranges.size(), [&](Backend& backend, std::size_t index) {
    return create_entries(backend, tree, ranges[index]);
  });
}

}  // namespace tetherfs::bench
