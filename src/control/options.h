#pragma once

#include <chrono>
#include <cstdint>

#include "runtime/event_loop.h"

namespace tetherfs::control {

// The settings that do not change at run time. Those that do are in proto::PlacementPolicy.
struct ControlOptions {
  // The delay between polls of all servers: normally, and after a change or during a move.
  runtime::Duration poll_interval = std::chrono::seconds(1);
  runtime::Duration busy_poll_interval = std::chrono::milliseconds(100);
  // The delay is at least this per server, which bounds the CPU share of polling and planning.
  runtime::Duration poll_interval_per_server = std::chrono::milliseconds(10);
  runtime::Duration poll_timeout = std::chrono::seconds(2);

  // A LOST server becomes ACTIVE once it has answered every poll for this long.
  runtime::Duration rejoin_delay = std::chrono::seconds(2);
  // A move is replaced or cancelled once its new server has been unreachable for this long.
  // A repair also gets another server once the disk of the first has been stalled for this long.
  runtime::Duration move_target_timeout = std::chrono::seconds(10);
  // Moves that a server receives at a time, for metadata and again for chunks. Balancing uses at
  // most half, so that a repair can always start.
  int max_incoming_moves = 4;
  // Moves that a server sends at a time as the preferred leader, counted in the same way.
  int max_outgoing_moves = 4;

  // A server whose load is within this fraction of the mean causes no move.
  double size_tolerance = 0.1;
  double leader_load_tolerance = 0.2;
  // The time constant of the moving average of a group's request rate.
  runtime::Duration request_rate_window = std::chrono::seconds(30);
  // Balancing changes a group's preferred leader at most once in this period.
  runtime::Duration leader_change_interval = std::chrono::minutes(1);
};

}  // namespace tetherfs::control
