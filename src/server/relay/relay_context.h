#pragma once

#include <cstdint>
#include <functional>

#include "metadata/shard_context.h"
#include "server/relay/query_cache.h"

namespace tetherfs::server {

struct RelayCounters {
  std::uint64_t hits = 0;
  std::uint64_t combined_queries = 0;
  std::uint64_t subleases = 0;
  std::uint64_t revalidated_items = 0;
  std::uint64_t pending_responses = 0;
};

// What the relays of one shard share.
struct RelayContext {
  [[nodiscard]] runtime::MonotonicTime get_time() const { return shard.loop.get_monotonic_time(); }

  metadata::ShardContext& shard;
  ServerId server{};
  // Makes one attempt at the leader of the request's partition. The request must outlive the Task.
  std::function<Task<proto::Response>(const proto::Request&)> call_leader;
  QueryCache cache{};
  RelayCounters counters{};
  int renewing_session_count = 0;
};

}  // namespace tetherfs::server
