#pragma once

#include <cstdint>

#include "protocol/raft.pb.h"

namespace tetherfs::raft {

// Terms and indexes below this value cannot overflow when they are incremented.
inline constexpr std::uint64_t kMaxCounter = std::uint64_t{1} << 62;

// True if a correct node could have sent `message`, judged by the message alone.
[[nodiscard]] bool is_well_formed(const proto::RaftMessage& message);

}  // namespace tetherfs::raft
