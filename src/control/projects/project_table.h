#pragma once

#include <cstdint>

#include "protocol/project.pb.h"

namespace tetherfs::control {

// Returns a value for ChangeProjectsRequest.new_project_id. Keys and trash entries name a project
// by its id, and they outlive a restore of the control group, so no counter can issue it.
[[nodiscard]] std::uint64_t make_project_id(std::uint64_t random_value);

// Applies `request` to `table`, or sets the reply's refusal and changes nothing. Deterministic.
[[nodiscard]] proto::ChangeProjectsReply apply_project_change(
    const proto::ChangeProjectsRequest& request, proto::ProjectTable& table);

}  // namespace tetherfs::control
