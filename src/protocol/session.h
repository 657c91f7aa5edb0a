#pragma once

#include <chrono>

namespace tetherfs::protocol {

inline constexpr std::chrono::milliseconds kHeartbeatInterval{1000};
// Servers count a client's silence in ticks of this length. Unlike a clock, ticks stop while a
// server is paused and therefore receives nothing.
inline constexpr std::chrono::milliseconds kTickInterval{250};

}  // namespace tetherfs::protocol
