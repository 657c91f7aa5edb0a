#pragma once

#include "protocol/project.pb.h"

namespace tetherfs::control {

// Applies `request` to `table`, or sets the reply's refusal and changes nothing. Deterministic.
[[nodiscard]] proto::ChangeProjectsReply apply_project_change(
    const proto::ChangeProjectsRequest& request, proto::ProjectTable& table);

}  // namespace tetherfs::control
