#pragma once

#include <cstdint>
#include <map>

#include "metadata/operations/view.h"

// The steps for which Step::is_retag holds. They change no attribute.
namespace tetherfs::metadata {

// The project of each root.
using ProjectRoots = std::map<ObjectId, std::uint64_t>;

Result<StepResult> check_retag_step(View& view, const Step& step);
// `object` is a copy of step.object.
void preview_retag_step(const Step& step, Object& object);
void apply_retag_step(PartitionState& state, const Step& step, Object object, ApplyPoint point);

// Call when `object` has lost its first link, or has got another one without a check of its
// project.
void on_first_link_replaced(PartitionState& state, const Object& object, LogIndex index);

[[nodiscard]] ProjectRoots list_project_roots(const PartitionState& state);
[[nodiscard]] proto::ProjectTag make_project_tag(const PartitionState& state, const Object& object);
// Sets the fields that follow from the record of `object`.
[[nodiscard]] proto::GetProjectReply describe_project(const PartitionState& state,
                                                      const Object& object);

// Call whenever an object changes its project.
void count_retag(PartitionState& state);

}  // namespace tetherfs::metadata
