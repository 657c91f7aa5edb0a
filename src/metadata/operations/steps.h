#pragma once

#include <optional>
#include <string>

#include "metadata/operations/view.h"

// A step is the part of a mutation that concerns one object. The same functions check and apply it
// whether it runs within the commit entry of the home partition or as an intent elsewhere.
namespace tetherfs::metadata {

[[nodiscard]] proto::Step make_inspect_entry_step(const Link& entry);
[[nodiscard]] proto::Step make_set_entry_step(const Link& entry, std::optional<EntryTarget> target);
[[nodiscard]] proto::Step make_add_link_step(ObjectId object, const Link& link);
// `entry` is the state of the entry that `link` or `old_link` names.
[[nodiscard]] proto::Step make_remove_link_step(const proto::EntryState& entry, const Link& link);
[[nodiscard]] proto::Step make_move_link_step(const proto::EntryState& entry, const Link& old_link,
                                              const Link& new_link);
[[nodiscard]] proto::Step make_create_directory_step(GroupId partition, const Object& directory);

// Returns the object that `entry` points to, if the name exists.
[[nodiscard]] std::optional<EntryTarget> get_target(const proto::EntryState& entry);

// Evaluates the conditions of `step` and changes nothing.
Result<proto::StepResult> check_step(View& view, const proto::Step& step);

// Makes the change of a step whose check succeeded and whose lock no other request has taken since.
void apply_step(PartitionState& state, const proto::Step& step, ApplyPoint point);

}  // namespace tetherfs::metadata
