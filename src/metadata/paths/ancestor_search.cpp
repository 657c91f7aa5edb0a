#include "metadata/paths/ancestor_search.h"

#include <algorithm>
#include <utility>

#include <absl/cleanup/cleanup.h>

#include "base/request_limits.h"
#include "metadata/shard_context.h"
#include "runtime/timer.h"

namespace tetherfs::metadata {
namespace {

constexpr std::size_t kMaxNodeCount = 1 << 18;

void complete_all(const std::vector<runtime::Promise<Result<void>>>& completions,
                  Result<void> status) {
  for (const auto& completion : completions) completion.set_value(status);
}

}  // namespace

Task<Result<std::optional<AncestorSearch::Route>>> AncestorSearch::find_route(
    ObjectId start, ObjectId end, runtime::Duration read_timeout) {
  const Sequence search_sequence = ++last_sequence_;
  running_searches_.insert(search_sequence);
  const absl::Cleanup end_search = [&] { running_searches_.erase(search_sequence); };
  const auto is_unavailable = [this](const auto& reads) {
    return partitions_.is_unavailable(reads.first);
  };
  std::vector<ObjectId> last_read_objects;
  while (true) {
    // Starting each round at `start` would take time quadratic in the depth.
    Traversal traversal =
        traverse_cache(std::exchange(last_read_objects, {}), end, search_sequence);
    std::erase_if(traversal.outdated_objects, is_unavailable);
    if (traversal.outdated_objects.empty())
      traversal = traverse_cache({start}, end, search_sequence);
    if (traversal.outdated_objects.empty()) {
      if (!traversal.children.contains(end)) co_return std::optional<Route>();
      co_return std::optional(make_route(traversal, start, end));
    }
    // The other reads may show that the prediction was wrong, and that no such partition is needed.
    std::erase_if(traversal.outdated_objects, is_unavailable);
    if (traversal.outdated_objects.empty()) co_return Error::kUnavailable;

    std::vector<Completion> completions;
    for (const auto& [partition, objects] : traversal.outdated_objects) {
      enqueue_reads(partition, objects, completions);
      last_read_objects.insert(last_read_objects.end(), objects.begin(), objects.end());
    }
    runtime::Timer timeout(loop_);
    timeout.start_after(read_timeout,
                        [&completions] { complete_all(completions, Error::kUnavailable); });
    for (const Completion& completion : completions) {
      const auto status = co_await completion.get_future();
      if (!status) co_return status.error();
    }
  }
}

std::optional<std::vector<ObjectId>> AncestorSearch::predict_route(ObjectId start,
                                                                   ObjectId end) const {
  if (start != end && !nodes_.contains(start)) return std::nullopt;
  const Traversal traversal = traverse_cache({start}, end, /*search_sequence=*/0);
  if (!traversal.children.contains(end)) return std::nullopt;
  return make_route(traversal, start, end).objects;
}

AncestorSearch::Traversal AncestorSearch::traverse_cache(std::vector<ObjectId> unvisited,
                                                         ObjectId end,
                                                         Sequence search_sequence) const {
  Traversal traversal;
  for (const ObjectId start : unvisited) traversal.children.emplace(start, start);
  while (!unvisited.empty()) {
    const ObjectId object = unvisited.back();
    unvisited.pop_back();
    // A pending move may name any id as the new parent.
    if (object == end || object == kRootId || !is_partition(get_partition(object))) continue;
    const auto node = nodes_.find(object);
    if (node == nodes_.end() || node->second.read_sequence < search_sequence) {
      traversal.outdated_objects[get_partition(object)].push_back(object);
    }
    if (node == nodes_.end()) continue;
    for (const ObjectId parent : node->second.possible_parents) {
      if (traversal.children.emplace(parent, object).second) unvisited.push_back(parent);
    }
  }
  return traversal;
}

AncestorSearch::Route AncestorSearch::make_route(const Traversal& traversal, ObjectId start,
                                                 ObjectId end) const {
  Route route;
  for (ObjectId object = end; object != start;) {
    object = traversal.children.at(object);
    route.objects.push_back(object);
    if (const auto priority = nodes_.at(object).youngest_move) {
      route.youngest_move =
          std::max(route.youngest_move, std::optional(std::pair(*priority, object)));
    }
  }
  std::ranges::reverse(route.objects);
  return route;
}

void AncestorSearch::enqueue_reads(GroupId partition, const std::vector<ObjectId>& objects,
                                   std::vector<Completion>& completions) {
  const auto [queue, is_idle] = queued_batches_.try_emplace(partition);
  std::deque<Batch>& batches = queue->second;
  for (const ObjectId object : objects) {
    if (batches.empty() || batches.back().objects.size() == kMaxAttributeBatch) {
      batches.emplace_back();
    }
    batches.back().objects.insert(object);
  }
  // Batches are read in order, and a search reads again what a failed one left outdated.
  batches.back().completions.push_back(completions.emplace_back(loop_));
  if (is_idle) readers_.spawn(read_queued_batches(partition));
}

Task<void> AncestorSearch::read_queued_batches(GroupId partition) {
  std::deque<Batch>& batches = queued_batches_.at(partition);
  while (!batches.empty()) {
    const Batch batch = std::move(batches.front());
    batches.pop_front();
    const auto status = co_await read_objects(partition, batch.objects);
    complete_all(batch.completions, status);
    // Retries would otherwise add batches faster than they time out.
    for (; !status && batches.size() > 1; batches.pop_front()) {
      complete_all(batches.front().completions, status);
    }
  }
  queued_batches_.erase(partition);
}

Task<Result<void>> AncestorSearch::read_objects(GroupId partition,
                                                const absl::btree_set<ObjectId>& objects) {
  proto::Request request = make_request(partition);
  proto::ReadLinksRequest& read = *request.mutable_read_links();
  read.set_reports_pending_parents(true);
  for (const ObjectId object : objects) read.add_objects(to_underlying(object));

  const Sequence read_sequence = ++last_sequence_;
  const auto response = co_await partitions_.call_partition(
      std::move(request), loop_.get_monotonic_time() + partitions_.get_request_timeout());
  // The objects of a partition that does not exist have no parent.
  if (!response && !response.has_error(Error::kStale)) co_return response.error();

  if (nodes_.size() > retained_node_count_ + kMaxNodeCount) evict_unused_nodes();
  for (const ObjectId object : objects) nodes_[object] = {.read_sequence = read_sequence};
  if (!response) co_return {};
  for (const auto& item : response->read_links().items()) {
    Node& node = nodes_[ObjectId{item.object()}] = {.read_sequence = read_sequence};
    if (item.has_link()) node.possible_parents.push_back(ObjectId{item.link().directory()});
    for (const auto& parent : item.pending_parents()) {
      node.possible_parents.push_back(ObjectId{parent.directory()});
      node.youngest_move = std::max(node.youngest_move, std::optional(decode(parent.priority())));
    }
  }
  co_return {};
}

// Keeps what a running search has read, so that a search of any depth ends.
void AncestorSearch::evict_unused_nodes() {
  absl::erase_if(nodes_, [this](const auto& node) {
    return running_searches_.empty() || node.second.read_sequence < *running_searches_.begin();
  });
  retained_node_count_ = nodes_.size();
}

}  // namespace tetherfs::metadata
