#include "raft/progress.h"

#include <algorithm>

namespace tetherfs::raft {

void Progress::reset(Mode new_mode, LogIndex new_next_index) {
  mode = new_mode;
  next_index = new_next_index;
  inflight_appends.clear();
  inflight_bytes = 0;
  stalled_ticks = 0;
  is_probe_due = new_mode == Mode::kProbe;
}

void Progress::record_sent(std::uint64_t entry_count, std::uint64_t byte_count,
                           LogIndex leader_last_index) {
  next_index += entry_count;
  inflight_appends.push_back({next_index - 1, byte_count, leader_last_index});
  inflight_bytes += byte_count;
}

void Progress::record_accepted(LogIndex index) {
  if (index > match_index) {
    match_index = index;
    stalled_ticks = 0;
  }
  next_index = std::max(next_index, match_index + 1);
  const bool is_window_full = inflight_bytes >= learner_window_bytes;
  while (!inflight_appends.empty() && inflight_appends.front().last_index <= match_index) {
    const InflightAppend& append = inflight_appends.front();
    inflight_bytes -= append.byte_count;
    if (append.age_ticks >= kLearnerWindowTicks) {
      learner_window_bytes -=
          std::min(append.byte_count, learner_window_bytes - kMinLearnerWindowBytes);
    } else if (append.age_ticks == 0 && is_window_full) {
      learner_window_bytes += append.byte_count;
    }
    inflight_appends.pop_front();
  }
  if (mode == Mode::kProbe && next_index == match_index + 1) reset(Mode::kReplicate, next_index);
}

}  // namespace tetherfs::raft
