#pragma once

#include <span>

#include <absl/container/inlined_vector.h>

#include "metadata/operations/execution.h"
#include "protocol/lease.h"

// The cacheable items that a command changes. The leader lists and recalls them before it proposes
// the command. Earlier commands may be applied in between, so every replica checks the list again.
namespace tetherfs::metadata {

using protocol::LeaseItem;
using LeaseItems = absl::InlinedVector<LeaseItem, 8>;

[[nodiscard]] LeaseItems list_changed_items(const PartitionState& state, const Step& step);

// `local_steps` are those of a successful plan_mutation. Describes the result in `recalled`.
[[nodiscard]] LeaseItems list_changed_items(const PartitionState& state,
                                            std::span<const Step> local_steps,
                                            proto::Plan::Recalled& recalled);

// The same for a mutation that plan_mutation does not run. A creation whose name exists is expected
// to change nothing, unless `is_repeated`.
[[nodiscard]] LeaseItems list_changed_items(const View& view, const proto::Mutation& mutation,
                                            bool is_repeated, proto::Plan::Recalled& recalled);

// Returns whether `object` gets no grant while a change of its entry is pending.
//
// A command need not have recalled such an object if the object got its name after the command was
// planned: the change that gave it the name recalled it, and the entry has been pending since. Many
// renames of files onto one name can therefore be pipelined.
[[nodiscard]] inline bool is_covered_by_its_entry(const Object& object) {
  return !object.is_directory() && object.link_count == 1;
}

// Each returns Error::kConflict if the change would exceed Plan.recalled.
Result<void> check_entries_recalled(const proto::Plan& plan);
Result<void> check_steps_recalled(const Execution& execution);

}  // namespace tetherfs::metadata
