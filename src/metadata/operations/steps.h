#pragma once

#include "metadata/operations/view.h"

// The same functions check and apply a step whether it runs within the commit entry of the home
// partition or as an intent elsewhere.
namespace tetherfs::metadata {

// Evaluates the conditions of `step` and changes nothing.
Result<StepResult> check_step(View& view, const Step& step);

// Makes the change of a step whose check succeeded and whose lock no other request has taken since.
void apply_step(PartitionState& state, const Step& step, ApplyPoint point);

// Changes `object`, a copy of step.object, as apply_step would change its record. Returns false if
// that depends on further hard links.
[[nodiscard]] bool preview_step(const PartitionState& state, const Step& step, Timestamp time,
                                Object& object);

}  // namespace tetherfs::metadata
