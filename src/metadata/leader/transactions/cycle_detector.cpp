#include "metadata/leader/transactions/cycle_detector.h"

#include <algorithm>
#include <utility>

#include "base/probe.h"

namespace tetherfs::metadata {
namespace {

// Younger moves could open new routes for ever, whereas they cannot delay check_final_links.
constexpr int kMaxWaitCount = 3;

}  // namespace

// A failed read proves nothing. The attempt then meets the same failure or its deadline.
Task<bool> CycleDetector::prove_cycle(const proto::Mutation& mutation, const Step& step) {
  const ObjectId directory = step.object;
  const auto* move = step.get_if<Step::MoveLink>();
  auto route = std::exchange(contended_route_, std::nullopt);
  if (!route && move != nullptr) {
    route = shard_.ancestor_search.predict_route(move->new_link.directory, directory);
  }
  // The route may be outdated, and the search that corrects it does not need such a partition.
  const auto is_unavailable = [this](ObjectId object) {
    return shard_.partition_monitor.is_unavailable(get_partition(object));
  };
  if (!route || std::ranges::any_of(*route, is_unavailable)) co_return false;
  if (move != nullptr) route->push_back(directory);
  const auto links = co_await make_collector(std::nullopt).read_links(*route);
  if (!links || move == nullptr ||
      mutation.rename().mode() == to_underlying(RenameMode::kExchange)) {
    co_return false;
  }

  const Link& source = move->old_link;
  const Chain chain = follow_links(*links, move->new_link.directory, source.directory);
  if (chain.links.empty() || chain.links.back()->first != directory ||
      chain.links.back()->second->link != source) {
    co_return false;
  }
  // This read lies between the two collections, so its instant is the one of the proof.
  if (!co_await is_name_absent(mutation.credentials(), move->new_link)) co_return false;
  const auto later_links = co_await make_collector(std::nullopt).read_links(*route);
  if (!later_links || !chain.is_confirmed_by(*later_links)) co_return false;
  hit_probe<"transaction.cycle_refused_without_mark">();
  ++shard_.counters.cycles_refused;
  co_return true;
}

Task<bool> CycleDetector::is_name_absent(const proto::Credentials& caller, const Link& entry) {
  proto::Request request = make_request(get_partition(entry.directory));
  *request.mutable_query()->mutable_credentials() = caller;
  request.mutable_query()->mutable_lookup()->set_directory(to_underlying(entry.directory));
  request.mutable_query()->mutable_lookup()->set_name(entry.name);
  const auto response = co_await shard_.caller.call(std::move(request), shard_.make_deadline());
  co_return response.has_error(Error::kNotFound);
}

// Only the youngest move of a possible cycle restarts. The others wait for it, and then all proceed
// at once.
Task<Result<bool>> CycleDetector::detect_cycle(DirectoryMove move, AttemptId attempt) {
  for (int wait_count = 0;; ++wait_count) {
    auto found = co_await shard_.ancestor_search.find_route(
        move.new_parent, move.directory, shard_.partition_monitor.get_request_timeout());
    if (!found) co_return found.error();
    if (!found->has_value()) co_return false;
    AncestorSearch::Route& route = **found;
    contended_route_ = route.objects;
    // An exchange finds its own second move.
    if (!route.youngest_move || route.youngest_move->first == priority_ ||
        wait_count == kMaxWaitCount) {
      co_return co_await check_final_links(move, attempt, std::move(route.objects));
    }
    const auto [priority, directory] = *route.youngest_move;
    if (priority < priority_) {
      hit_probe<"transaction.youngest_move_of_cycle_restarted">();
      co_return Error::kConflict;
    }
    const auto status = co_await make_collector(attempt).read_links({directory});
    if (!status) co_return status.error();
  }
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
  return {shard_, priority_, attempt};
}

}  // namespace tetherfs::metadata
