#pragma once

#include <algorithm>
#include <chrono>
#include <optional>
#include <ranges>
#include <vector>

#include "client/sessions/lapse_guard.h"
#include "simulation/runtime/simulation.h"

namespace tetherfs::simulation {

// The lapses that one client has reported, in virtual time. They only permit errors. The workload
// `lapses` checks that a client reports the right ones.
class LapseLog {
 public:
  // The references and the log must outlive `client`, which runs on `loop`.
  void observe_client(const Simulation& simulation, runtime::EventLoop& loop,
                      client::ExtendedClient& client) {
    client::get_lapse_guard(client).set_listener(
        [this, &simulation, &loop](runtime::MonotonicTime contact_time) {
          const Duration duration = loop.get_monotonic_time() - contact_time;
          if (duration < kMinLapseDuration) return;
          const Duration now = simulation.get_time();
          // The clock of the host may be slow.
          lapses_.push_back({now - duration - duration / 16, now});
        });
  }

  // Returns the last contact before the earliest lapse whose guard covers a call.
  [[nodiscard]] std::optional<Duration> find_contact_time(Duration call_start_time,
                                                          Duration call_end_time) const {
    std::optional<Duration> contact_time;
    for (const Lapse& lapse : std::views::reverse(lapses_)) {
      if (lapse.end_time > call_end_time) continue;
      if (lapse.end_time + kMaxGuardDuration <
          std::min(call_start_time, contact_time.value_or(call_start_time))) {
        break;
      }
      contact_time = std::min(contact_time.value_or(lapse.contact_time), lapse.contact_time);
    }
    return contact_time;
  }

 private:
  // A shorter lapse permits no error. This is the client's 3 s, less a tolerance.
  static constexpr std::chrono::milliseconds kMinLapseDuration{2800};
  // The client's 10 s, with the drift of its clock.
  static constexpr std::chrono::milliseconds kMaxGuardDuration{10700};

  struct Lapse {
    Duration contact_time;
    Duration end_time;
  };

  std::vector<Lapse> lapses_;
};

}  // namespace tetherfs::simulation
