#pragma once

#include "protocol/raft.pb.h"

namespace tetherfs::raft {

// True if a correct node could have sent `message`, judged by the message alone.
[[nodiscard]] bool is_well_formed(const proto::RaftMessage& message);

}  // namespace tetherfs::raft
