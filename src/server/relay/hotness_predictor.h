#pragma once

#include <cstddef>

#include <absl/container/flat_hash_map.h>

#include "metadata/shard_context.h"

namespace tetherfs::server {

// Detects that many clients of one relay are walking from the root's partition into another. When
// all clients start at once, that leader would have their first requests before it could tell any
// of them that it is hot. Deeper directories get no prediction, because the few clients of one
// output directory share a relay by choice.
class HotnessPredictor {
 public:
  // Call with each response to a query of `partition`. Adds the prediction to it.
  void record_lookup(const metadata::ShardContext& shard, GroupId partition,
                     proto::Response& response);

 private:
  runtime::MonotonicTime period_start_time_ = runtime::MonotonicTime::min();
  absl::flat_hash_map<ObjectId, std::size_t> lookup_counts_;  // By the directory that was found.
};

}  // namespace tetherfs::server
