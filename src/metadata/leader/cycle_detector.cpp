#include "metadata/leader/cycle_detector.h"

#include <utility>

#include "base/probe.h"

namespace tetherfs::metadata {
namespace {

// Younger moves could open new routes for ever, whereas they cannot delay check_final_links.
constexpr int kMaxWaitCount = 3;

}  // namespace

// Only the youngest move of a possible cycle restarts. The others wait for it, and then all proceed
// at once.
Task<Result<bool>> CycleDetector::detect_cycle(DirectoryMove move, AttemptId attempt) {
  for (int wait_count = 0;; ++wait_count) {
    auto found = co_await shard_.ancestor_search.find_route(move.new_parent, move.directory,
                                                            shard_.make_deadline());
    if (!found) co_return found.error();
    if (!found->has_value()) co_return false;
    AncestorSearch::Route& route = **found;
    // An exchange finds its own second move.
    if (!route.youngest_move || route.youngest_move->first == priority_ ||
        wait_count == kMaxWaitCount) {
      co_return co_await check_final_links(move, attempt, std::move(route.objects));
    }
    const auto [priority, directory] = *route.youngest_move;
    if (priority < priority_) {
      hit_probe<"transaction.youngest_move_of_cycle_restarted">();
      contended_route_ = std::move(route.objects);
      co_return Error::kConflict;
    }
    const auto status = co_await make_collector(attempt).wait_for_links({directory});
    if (!status) co_return status.error();
  }
}

Task<void> CycleDetector::wait_for_older_moves() {
  // After a failure, the next attempt meets the same failure or its deadline.
  std::ignore =
      co_await make_collector(std::nullopt).wait_for_links(std::exchange(contended_route_, {}));
}

// Reads each link at an instant when it has no intent of another attempt.
Task<Result<bool>> CycleDetector::check_final_links(DirectoryMove move, AttemptId attempt,
                                                    std::vector<ObjectId> possible_ancestors) {
  const auto links =
      co_await make_collector(attempt).collect(std::move(possible_ancestors), move.directory);
  if (!links) co_return links.error();
  const Chain chain = follow_links(*links, move.new_parent, move.directory);
  if (!chain.reaches_end) co_return Error::kConflict;
  const ObjectId top =
      chain.links.empty() ? move.new_parent : chain.links.back()->second->link.directory;
  if (top != move.directory) {
    hit_probe<"transaction.possible_cycle_disproved">();
    co_return false;
  }
  // The links were read at different instants. A refusal needs one at which they all held.
  const auto later_links = co_await make_collector(attempt).collect_again(*links, move.directory);
  if (!later_links) co_return later_links.error();
  if (!chain.is_confirmed_by(*later_links)) {
    hit_probe<"transaction.cycle_not_confirmed">();
    co_return Error::kConflict;
  }
  hit_probe<"transaction.cycle_refused">();
  ++shard_.counters.cycles_refused;
  co_return true;
}

LinkCollector CycleDetector::make_collector(std::optional<AttemptId> attempt) const {
  return {shard_, priority_, attempt, shard_.make_deadline()};
}

}  // namespace tetherfs::metadata
