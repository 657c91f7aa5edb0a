#pragma once

#include <array>
#include <cstddef>
#include <optional>
#include <string>
#include <vector>

#include "bench/measurement.h"
#include "bench/rename_race/move_history.h"

namespace tetherfs::bench {

// The objects of rename-race. The movable directories are numbered: first the sets' members, then
// one leaf per client. File i is in the leaf of client i modulo the client count.
class RaceTree {
 public:
  RaceTree(std::size_t client_count, std::size_t file_count);

  // Throws SetupError.
  void preload(ClientPool& pool, const Directory& root);

  [[nodiscard]] static std::size_t get_leaf(std::size_t client_index) {
    return kFirstAnchor + client_index;
  }
  [[nodiscard]] static Position get_initial_position(std::size_t movable);
  [[nodiscard]] ObjectId get_id(std::size_t movable) const { return movables_[movable].id; }
  // The path of a member is a label, because it moves.
  [[nodiscard]] const Directory& get_hot_parent(std::size_t index) const;
  [[nodiscard]] Location get_location(std::size_t movable, const Position& position) const;

  // Checks that every movable directory is reachable, has exactly one entry, which is at its
  // element of `positions` unless that is empty, and has a parent link that agrees with it.
  void verify(Measurement& measurement,
              const std::vector<std::optional<Position>>& positions) const;

 private:
  // For each movable directory, its entries that are reachable from the anchors.
  using FoundLocations = std::vector<std::vector<Location>>;

  Task<void> create_hot_parents(Backend& backend);
  Task<void> create_movable(Backend& backend, std::size_t movable);
  Task<void> create_file(Backend& backend, std::size_t index);
  Task<void> walk_hot_parents(Backend& backend, FoundLocations& found) const;
  Task<void> verify_movable(Backend& backend, std::size_t movable,
                            const std::vector<Location>& found,
                            std::optional<Position> position) const;
  Task<void> verify_files(Backend& backend, std::size_t client_index) const;

  std::size_t client_count_;
  std::vector<Directory> chain_;  // Element i is at depth i + 1. The anchors are among them.
  std::vector<Directory> movables_;
  std::vector<ObjectId> file_ids_;
};

}  // namespace tetherfs::bench
