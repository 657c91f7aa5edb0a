#include "metadata/sealing/sealed_reads.h"

#include <algorithm>
#include <set>

#include "metadata/leases/grant_selection.h"
#include "metadata/operations/queries.h"
#include "metadata/row_preloader.h"
#include "runtime/timer.h"

namespace tetherfs::metadata {
namespace {

// A replica with a stalled disk leaves the query to the leader.
constexpr std::chrono::microseconds kPreloadPollInterval{250};
constexpr int kMaxPreloadPollCount = 200;

// Locks, extent snapshots and truncation reports are not part of a sealed object.
bool needs_leader(const proto::Query& query) {
  return query.has_test_file_lock() || query.read().starts_snapshot() ||
         query.read_directory().with_attributes() ||
         query.get_attributes().reports_last_truncation();
}

bool needs_extents(const proto::Query& query) {
  return query.has_read() || query.lookup().detail() == proto::LookupRequest::CONTENT;
}

void remove_prefetched_extents(proto::Response& response) {
  if (response.query().has_lookup()) response.mutable_query()->mutable_lookup()->clear_content();
  if (!response.has_sealed_grants()) return;
  for (proto::Grant& grant : *response.mutable_sealed_grants()->mutable_grants())
    grant.clear_content();
}

}  // namespace

bool is_interior_object(const PartitionState& state, const Object& object) {
  if (!object.is_sealed || object.is_orphan() ||
      (!object.is_directory() && object.link_count > 1) ||
      !state.is_local(object.first_link.directory)) {
    return false;
  }
  const auto directory = state.objects.find(object.first_link.directory);
  return directory && directory->is_sealed;
}

Task<Result<void>> serve_sealed_read(ShardContext& shard, const PartitionState& state,
                                     const proto::Request& request, bool may_return_extents,
                                     proto::Response& response) {
  const proto::Query& query = request.query();
  if (!request.has_query() || needs_leader(query)) co_return Error::kNotLeader;
  if (!may_return_extents && needs_extents(query)) co_return Error::kNotLeader;
  for (int count = 0; !preload_rows(state, request); ++count) {
    if (count == kMaxPreloadPollCount) co_return Error::kNotLeader;
    co_await runtime::sleep_for(shard.loop, kPreloadPollInterval);
  }
  if (!state.is_initialized()) co_return Error::kNotLeader;
  View view(state, query.credentials(), std::nullopt);
  std::set<Lock> read_locks;
  if (query.has_read_directory())
    read_locks.insert({.object = ObjectId{query.read_directory().directory()}});
  view.record_reads(read_locks);
  const auto is_interior = [&](const Lock& lock) {
    const auto object = state.objects.find(lock.object);
    return object && is_interior_object(state, *object);
  };
  if (!run_query(query, view, *response.mutable_query()) ||
      !std::ranges::all_of(read_locks, is_interior)) {
    co_return Error::kNotLeader;
  }
  shard.clock.observe(view.get_latest_change_time());
  ++shard.counters.queries;
  select_sealed_grants(shard, state, request, response);
  if (!may_return_extents) remove_prefetched_extents(response);
  co_return {};
}

}  // namespace tetherfs::metadata
