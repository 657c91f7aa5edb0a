// The limits of proto::CycleProbe.
#pragma once

#include <cstddef>

namespace tetherfs::protocol {

inline constexpr int kMaxProbeWaitCount = 16;
// In one message. Also the holders to which the leader passes the probes of one poll.
inline constexpr std::size_t kMaxProbeCount = 64;

}  // namespace tetherfs::protocol
