#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "runtime/net/spill_queue.h"
#include "tetherfs/types.h"

namespace tetherfs::verify {

// One sum per object, modulo 2^64, of which only the nonzero ones take space. Above `max_count` of
// those, they move to temporary files, each of which holds all terms of its objects.
class ObjectSums {
 public:
  ObjectSums(std::size_t max_count, std::filesystem::path spill_directory);

  void add_term(ObjectId object, std::uint64_t term);

  // Call after the last add_term. Returns, in ascending order, up to `max_count` objects with a
  // nonzero sum that no earlier call has returned. The result is empty once there is none.
  [[nodiscard]] std::vector<ObjectId> take_nonzero_objects();

  // True if a temporary file could not be written or read, so that terms are lost.
  [[nodiscard]] bool has_failed() const { return has_failed_; }

 private:
  void add_in_memory(ObjectId object, std::uint64_t term);
  void spill_sums();
  void load_sums(runtime::SpillQueue& file);

  std::size_t max_count_;
  std::filesystem::path spill_directory_;
  absl::flat_hash_map<ObjectId, std::uint64_t> sums_;
  std::vector<runtime::SpillQueue> files_;  // Empty until the first spill.
  std::vector<ObjectId> nonzero_objects_;   // With final sums, and not yet returned.
  bool has_failed_ = false;
};

}  // namespace tetherfs::verify
