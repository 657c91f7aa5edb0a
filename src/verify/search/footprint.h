#pragma once

#include <cstddef>
#include <cstdint>

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include "verify/history.h"
#include "verify/model/model.h"

namespace tetherfs::verify {

enum class AccessMode : std::uint8_t {
  kRead,
  kUpdate,  // A change that commutes with other updates, such as an insert into a listing.
  kWrite,
};

struct Access {
  std::uint64_t key = 0;  // The hash of a part of the model's state.
  AccessMode mode = AccessMode::kRead;
};

using Footprint = absl::InlinedVector<Access, 12>;

// Returns what the next step of history[index] may access in the model's current state, whether or
// not the step is possible now. Steps with footprints that do not conflict commute.
//
// An operation counts as writing every object that it could give a new name. Therefore operations
// that conflict with none of a set of others still do not after any of them have been applied.
// The exception is lookup_path, whose later steps may go anywhere.
[[nodiscard]] Footprint compute_footprint(const Model& model, const History& history,
                                          std::size_t index, const Cursor& cursor);

class FootprintUnion {
 public:
  void add(const Footprint& footprint);
  [[nodiscard]] bool conflicts_with(const Footprint& footprint) const;

 private:
  absl::flat_hash_map<std::uint64_t, AccessMode> modes_;
};

}  // namespace tetherfs::verify
