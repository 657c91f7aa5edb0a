#include "bench/rename_race/race_tree.h"

#include <algorithm>
#include <map>
#include <utility>

#include <fmt/format.h>

#include "bench/checks.h"
#include "bench/rename_race/ring_scheduler.h"

namespace tetherfs::bench {
namespace {

constexpr std::size_t kMaxDepth = 30;
// A leaf below a whole set below the last anchor is at kMaxDepth.
constexpr std::array<std::size_t, kAnchorCount> kAnchorDepths = {2, 8, 15,
                                                                 kMaxDepth - kSetSize - 1};

constexpr std::string_view kMovablePrefix = "directory-";
constexpr std::string_view kFilePrefix = "file-";

}  // namespace

RaceTree::RaceTree(std::size_t client_count, std::size_t file_count)
    : client_count_(client_count), movables_(get_leaf(client_count)), file_ids_(file_count) {}

void RaceTree::preload(ClientPool& pool, const Directory& root) {
  chain_ = {root};
  pool.run_pipelined(
      1, [this](Backend& backend, std::size_t /*index*/) { return create_hot_parents(backend); });
  pool.run_pipelined(client_count_, [this](Backend& backend, std::size_t index) {
    return create_movable(backend, get_leaf(index));
  });
  pool.run_pipelined(file_ids_.size(), [this](Backend& backend, std::size_t index) {
    return create_file(backend, index);
  });
}

Position RaceTree::get_initial_position(std::size_t movable) {
  if (movable < kFirstAnchor) return RingScheduler::get_initial_position(movable);
  return {.parent = movable % kHotParentCount};
}

const Directory& RaceTree::get_hot_parent(std::size_t index) const {
  return index < kFirstAnchor ? movables_[index] : chain_[kAnchorDepths[index - kFirstAnchor] - 1];
}

Location RaceTree::get_location(std::size_t movable, const Position& position) const {
  return {&get_hot_parent(position.parent),
          fmt::format("{}{}-{}", kMovablePrefix, movable, position.serial)};
}

Task<void> RaceTree::create_hot_parents(Backend& backend) {
  co_await extend_directory_chain(backend, chain_, kAnchorDepths.back());
  for (std::size_t member = 0; member < kFirstAnchor; ++member) {
    co_await create_movable(backend, member);
  }
}

Task<void> RaceTree::create_movable(Backend& backend, std::size_t movable) {
  // A prime stride spreads each set over the partitions, of which consecutive ones share a leader.
  constexpr std::uint32_t kPartitionStride = 101;
  Directory& directory = movables_[movable];
  co_await create_placed_directory(backend, get_location(movable, get_initial_position(movable)),
                                   movable * kPartitionStride, directory);
  directory.path = fmt::format("{}{}", kMovablePrefix, movable);
}

Task<void> RaceTree::create_file(Backend& backend, std::size_t index) {
  const Location location{&movables_[get_leaf(index % client_count_)],
                          fmt::format("{}{}", kFilePrefix, index)};
  file_ids_[index] = co_await create_empty_file(backend, location);
}

void RaceTree::verify(Measurement& measurement,
                      const std::vector<std::optional<Position>>& positions) const {
  FoundLocations found(movables_.size());
  measurement.run_checks("final tree", 1, [&](Backend& backend, std::size_t /*index*/) {
    return walk_hot_parents(backend, found);
  });
  measurement.run_checks("final tree", found.size(), [&](Backend& backend, std::size_t movable) {
    return verify_movable(backend, movable, found[movable], positions[movable]);
  });
  measurement.run_checks("final tree", client_count_, [this](Backend& backend, std::size_t index) {
    return verify_files(backend, index);
  });
}

Task<void> RaceTree::walk_hot_parents(Backend& backend, FoundLocations& found) const {
  std::vector<std::size_t> unvisited;
  for (std::size_t anchor = kFirstAnchor; anchor < kHotParentCount; ++anchor) {
    unvisited.push_back(anchor);
  }
  while (!unvisited.empty()) {
    const Directory& parent = get_hot_parent(unvisited.back());
    unvisited.pop_back();
    Listing listing = expect_listing(parent, co_await backend.list_directory(parent));
    listing.mark_as_snapshot();
    for (const DirectoryEntry& entry : listing.pages.front()) {
      if (std::ranges::count(chain_, entry.id, &Directory::id) != 0) continue;
      std::string_view name = entry.name;
      const auto movable = consume_number(name, kMovablePrefix);
      if (!movable || *movable >= movables_.size()) {
        throw Violation(parent.path, "unexpected entry {}", entry.name);
      }
      expect_entry_id(parent, entry, get_id(*movable));
      if (*movable < kFirstAnchor && found[*movable].empty()) unvisited.push_back(*movable);
      found[*movable].push_back({&parent, entry.name});
    }
  }
}

Task<void> RaceTree::verify_movable(Backend& backend, std::size_t movable,
                                    const std::vector<Location>& found,
                                    std::optional<Position> position) const {
  const Directory& directory = movables_[movable];
  if (found.empty()) throw Violation(directory.path, "is lost or in a cycle: no path reaches it");
  if (found.size() > 1) throw Violation(directory.path, "has {} entries", found.size());
  const Location& location = found.front();
  if (position) {
    const std::string expected_path = get_location(movable, *position).get_path();
    if (location.get_path() != expected_path) {
      throw Violation(location.get_path(), "was last acknowledged at {}", expected_path);
    }
  }
  Library& library = *backend.get_library();
  const auto parent = co_await library.get_client().get_parent(library.get_context(), directory.id);
  expect_id({&directory, ".."}, expect_success(location, parent), location.directory->id);
}

Task<void> RaceTree::verify_files(Backend& backend, std::size_t client_index) const {
  const Directory& leaf = movables_[get_leaf(client_index)];
  std::map<std::string, ObjectId> expected_entries;
  for (std::size_t index = client_index; index < file_ids_.size(); index += client_count_) {
    expected_entries[fmt::format("{}{}", kFilePrefix, index)] = file_ids_[index];
  }
  for (const auto& page : expect_listing(leaf, co_await backend.list_directory(leaf)).pages) {
    for (const DirectoryEntry& entry : page) {
      const auto expected = expected_entries.extract(entry.name);
      if (!expected) throw Violation(leaf.path, "unexpected entry {}", entry.name);
      expect_entry_id(leaf, entry, expected.mapped());
    }
  }
  if (!expected_entries.empty()) {
    throw Violation(leaf.path, "missing entry {}", expected_entries.begin()->first);
  }
}

}  // namespace tetherfs::bench
