#include "verify/search/lateness_index.h"

#include <algorithm>
#include <span>
#include <utility>

namespace tetherfs::verify {
namespace {

// A request that times out is often still on its way.
constexpr EventIndex kMaxTimelyEventCount = 50;

}  // namespace

LatenessIndex::LatenessIndex(const Linearization& linearization)
    : linearization_(linearization),
      history_(linearization.get_history()),
      conflict_returns_(history_.size(), kNeverReturned) {
  for (std::size_t operation = 0; operation < history_.size(); ++operation) {
    if (linearization.is_unknown(operation) && history_[operation].returned_at != kNeverReturned) {
      timely_operations_.push_back(operation);
    }
  }
}

void LatenessIndex::update_estimates() {
  const std::span trail = linearization_.get_trail();
  const std::span new_steps =
      trail.subspan(std::min(std::exchange(examined_step_count_, trail.size()), trail.size()));
  std::erase_if(timely_operations_, [&](std::size_t operation) {
    const EventIndex last_timely_event = history_[operation].returned_at + kMaxTimelyEventCount;
    if (history_[linearization_.get_target()].returned_at <= last_timely_event) return false;
    FootprintUnion accesses;
    accesses.add(linearization_.get_footprint(operation));
    const auto conflict = std::ranges::find_if(new_steps, [&](const auto& step) {
      return !linearization_.is_unknown(step.operation) &&
             history_[step.operation].invoked_at > last_timely_event &&
             accesses.conflicts_with(step.footprint);
    });
    if (conflict == new_steps.end()) return false;
    conflict_returns_[operation] = history_[conflict->operation].returned_at;
    return true;
  });
}

bool LatenessIndex::is_late(std::size_t operation) const {
  return history_[linearization_.get_target()].returned_at > conflict_returns_[operation];
}

}  // namespace tetherfs::verify
