#pragma once

#include <atomic>
#include <cstddef>
#include <optional>
#include <vector>

#include "bench/number_space.h"

namespace tetherfs::bench {

// The ids of deleted files, in a fixed number of slots that their numbers select. Thread-safe.
class StaleIds {
 public:
  StaleIds(const NumberSpace& space, std::size_t slot_count) : space_(space), slots_(slot_count) {}

  // Call it once the deletion is acknowledged.
  void save(ObjectId id) { slots_[space_.get_number(id) % slots_.size()] = id; }

  // Returns the id in the slot `index`, modulo the slot count.
  [[nodiscard]] std::optional<ObjectId> find(std::size_t index) const {
    const ObjectId id = slots_[index % slots_.size()];
    if (id == ObjectId{}) return std::nullopt;
    return id;
  }

  // Returns the last deleted file that had the number of `id`.
  [[nodiscard]] std::optional<ObjectId> find_predecessor(ObjectId id) const {
    const std::optional<ObjectId> saved = find(space_.get_number(id));
    if (saved && space_.get_number(*saved) != space_.get_number(id)) return std::nullopt;
    return saved;
  }

  [[nodiscard]] std::size_t get_slot_count() const { return slots_.size(); }

 private:
  NumberSpace space_;
  std::vector<std::atomic<ObjectId>> slots_;
};

}  // namespace tetherfs::bench
