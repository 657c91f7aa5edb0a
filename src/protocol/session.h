#pragma once

#include <chrono>

namespace tetherfs::protocol {

inline constexpr std::chrono::milliseconds kHeartbeatInterval{1000};
// Servers count a client's silence in ticks of this length. Unlike a clock, ticks stop while a
// server is paused and therefore receives nothing.
inline constexpr std::chrono::milliseconds kTickInterval{250};
// A client that gets no answer for this long from servers that run has *lapsed*. Its jobs may have
// been run again elsewhere.
inline constexpr std::chrono::seconds kLapseTimeout{3};

}  // namespace tetherfs::protocol
