#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include "base/ids.h"
#include "metadata/partition_monitor.h"
#include "metadata/state/transactions/lock.h"
#include "runtime/future.h"
#include "runtime/task_scope.h"

namespace tetherfs::metadata {

// Searches upward from a directory along its *possible parents*: the present one, and each one that
// a pending intent would give it. A search therefore never waits for an intent.
//
// All searches of a shard share their reads, with one request in flight per partition. Earlier
// results only predict which objects a search needs, so that it reads a whole chain in one round.
class AncestorSearch {
 public:
  // Objects of which each is a possible parent of the one before it.
  struct Route {
    std::vector<ObjectId> objects;
    // The object whose pending move is the youngest, with that move's priority.
    std::optional<std::pair<Priority, ObjectId>> youngest_move;
  };

  AncestorSearch(runtime::EventLoop& loop, PartitionMonitor& partitions)
      : loop_(loop), partitions_(partitions) {}

  // Returns a route from `start` to `end`, without `end`, if there is one. Each object is read
  // linearizably, at its own instant after the Task started. Fails with Error::kUnavailable if a
  // read takes `read_timeout`, or needs a partition that is known to be unavailable.
  Task<Result<std::optional<Route>>> find_route(ObjectId start, ObjectId end,
                                                runtime::Duration read_timeout);
  // Returns the objects of the route that earlier reads suggest, if there is one.
  [[nodiscard]] std::optional<std::vector<ObjectId>> predict_route(ObjectId start,
                                                                   ObjectId end) const;

 private:
  // Orders the starts of searches and of requests.
  using Sequence = std::uint64_t;
  using Completion = runtime::Promise<Result<void>>;

  struct Node {
    absl::InlinedVector<ObjectId, 2> possible_parents;
    std::optional<Priority> youngest_move;
    Sequence read_sequence = 0;
  };

  struct Traversal {
    // For each visited object, the one from which it was reached.
    absl::flat_hash_map<ObjectId, ObjectId> children;
    // The visited objects that were not read after the search started.
    std::map<GroupId, std::vector<ObjectId>> outdated_objects;
  };

  struct Batch {
    absl::btree_set<ObjectId> objects;
    std::vector<Completion> completions;
  };

  [[nodiscard]] Traversal traverse_cache(std::vector<ObjectId> unvisited, ObjectId end,
                                         Sequence search_sequence) const;
  [[nodiscard]] Route make_route(const Traversal& traversal, ObjectId start, ObjectId end) const;
  void enqueue_reads(GroupId partition, const std::vector<ObjectId>& objects,
                     std::vector<Completion>& completions);
  Task<void> read_queued_batches(GroupId partition);
  Task<Result<void>> read_objects(GroupId partition, const absl::btree_set<ObjectId>& objects);
  void evict_unused_nodes();

  runtime::EventLoop& loop_;
  PartitionMonitor& partitions_;
  Sequence last_sequence_ = 0;
  absl::flat_hash_map<ObjectId, Node> nodes_;
  absl::btree_set<Sequence> running_searches_;
  std::size_t retained_node_count_ = 0;  // After the last eviction.
  // Has an element while read_queued_batches runs for the partition.
  std::map<GroupId, std::deque<Batch>> queued_batches_;
  runtime::TaskScope readers_;
};

}  // namespace tetherfs::metadata
