#include "metadata/snapshots/snapshot_service.h"

#include <any>
#include <chrono>

#include "base/planted_bug.h"
#include "base/probe.h"
#include "metadata/operations/queries.h"
#include "metadata/row_preloader.h"
#include "metadata/snapshots/changed_objects.h"
#include "metadata/snapshots/snapshot_state.h"
#include "protocol/request_cost.h"

namespace tetherfs::metadata {

namespace {

constexpr runtime::Duration kMergeRetryDelay = std::chrono::milliseconds(100);
// Each component of a path takes one round.
constexpr int kMaxPreloadRounds = 8;

// A chunk group then authorizes each read by the owner in that snapshot.
void set_snapshot_of_chunks(std::uint64_t id, proto::QueryReply& reply) {
  proto::ExtentPage* page = nullptr;
  if (reply.has_read()) page = reply.mutable_read()->mutable_content();
  if (reply.lookup().has_content()) page = reply.mutable_lookup()->mutable_content();
  if (page == nullptr) return;
  for (proto::Extent& extent : *page->mutable_extents()) {
    if (extent.has_slice()) extent.mutable_slice()->mutable_chunk()->set_tree_snapshot(id);
  }
}

// Returns false if it has queued reads, as the functions of changed_objects.h do.
Result<bool> try_comparison(const PartitionState& state, const proto::Request& request,
                            bool may_prefetch, proto::Response& response) {
  if (request.has_read_snapshot_objects()) {
    const auto index = find_readable_snapshot(state, request.read_snapshot_objects().snapshot());
    if (!index) return index.error();
    return read_snapshot_objects(state, *index, request.read_snapshot_objects(), may_prefetch,
                                 *response.mutable_read_snapshot_objects());
  }
  const proto::ListChangedObjectsRequest& listing = request.list_changed_objects();
  std::optional<std::size_t> old_index;
  if (listing.old_snapshot() != 0) {
    const auto index = find_readable_snapshot(state, listing.old_snapshot());
    if (!index) return index.error();
    old_index = *index;
  }
  const auto new_index = find_readable_snapshot(state, listing.new_snapshot());
  if (!new_index) return new_index.error();
  return list_changed_objects(state, old_index, *new_index, listing.first_number(), may_prefetch,
                              *response.mutable_list_changed_objects());
}

}  // namespace

Task<Result<void>> SnapshotService::handle_epoch_request(const proto::EpochRequest& request,
                                                         proto::EpochReply& reply) {
  if (!term_.is_active()) co_return Error::kNotLeader;
  reply.set_term(term_.get_term());
  switch (request.action()) {
    case proto::EpochRequest::GET_STATUS:
      co_return co_await report_status(reply);
    case proto::EpochRequest::HOLD:
      co_return start_hold(request.id());
    case proto::EpochRequest::CUT:
      co_return co_await append_cut(request, reply);
    case proto::EpochRequest::REMOVE:
      co_return co_await remove_snapshot(request.id());
    default:
      co_return Error::kUnsupported;
  }
}

// A duplicate of the request must not start a second hold, which would hide the interruption.
Result<void> SnapshotService::start_hold(std::uint64_t id) {
  if (id == last_held_id_ && hold_timer_.is_pending()) return {};
  if (id <= last_held_id_ || id <= term_.state.header->last_snapshot_id()) return Error::kConflict;
  end_hold();
  last_held_id_ = id;
  hold_start_time_ = term_.shard.loop.get_monotonic_time();
  if (!is_planted(PlantedBug::kHoldAdmitsProposals)) term_.resolution_queue.start_hold();
  hold_timer_.start_after(term_.shard.options.max_hold_duration, [this] {
    hit_probe<"snapshot.hold_timed_out">();
    term_.resolution_queue.end_hold();
  });
  return {};
}

void SnapshotService::end_hold() {
  hold_timer_.cancel();
  term_.resolution_queue.end_hold();
}

Task<Result<void>> SnapshotService::append_cut(const proto::EpochRequest& request,
                                               proto::EpochReply& reply) {
  if (term_.state.epochs.find_snapshot(request.id())) co_return {};
  const bool is_hold_intact = request.hold_term() == term_.get_term() &&
                              request.id() == last_held_id_ && hold_timer_.is_pending();
  if (!is_hold_intact && !is_planted(PlantedBug::kCutWithoutHold)) co_return Error::kConflict;
  hold_timer_.cancel();
  reply.set_hold_microseconds((term_.shard.loop.get_monotonic_time() - hold_start_time_) /
                              std::chrono::microseconds(1));
  proto::PartitionCommand command;
  command.mutable_epoch()->set_cut(request.id());
  const auto applied = co_await term_.resolution_queue.end_hold_with(command.SerializeAsString());
  if (!applied) co_return applied.error();
  co_return std::any_cast<bool>(*applied) ? Result<void>() : Error::kConflict;
}

Task<Result<void>> SnapshotService::remove_snapshot(std::uint64_t id) {
  if (id == last_held_id_) end_hold();
  const PartitionState& state = term_.state;
  if (id <= state.header->last_snapshot_id() && !state.epochs.find_snapshot(id)) co_return {};
  proto::PartitionCommand command;
  command.mutable_epoch()->set_remove(id);
  const auto applied = co_await term_.propose(command);
  co_return applied ? Result<void>() : applied.error();
}

Task<Result<void>> SnapshotService::report_status(proto::EpochReply& reply) {
  if (const auto status = co_await term_.wait_for_read_barrier(); !status) co_return status;
  const PartitionState& state = term_.state;
  reply.mutable_epochs()->Add(state.epochs.get_records().begin(), state.epochs.get_records().end());
  reply.set_last_id(state.header->last_snapshot_id());
  reply.set_last_complete_id(find_last_complete_id(state));
  reply.set_is_out_of_space(term_.shard.options.is_out_of_space(state.partition));
  co_return {};
}

Task<void> SnapshotService::merge_deleted_epochs() {
  is_merging_ = true;
  proto::PartitionCommand command;
  command.mutable_epoch()->set_merge_cell_count(term_.shard.options.max_merged_cells);
  // The caller may be applying a command.
  co_await runtime::sleep_for(term_.shard.loop, {});
  while (term_.state.epochs.find_oldest_deleted()) {
    if (!co_await term_.propose(command))
      co_await runtime::sleep_for(term_.shard.loop, kMergeRetryDelay);
  }
  is_merging_ = false;
}

Task<Result<void>> SnapshotService::handle_query(const proto::Request& request,
                                                 proto::QueryReply& reply) {
  const proto::Query& query = request.query();
  ++term_.shard.counters.snapshot_queries;
  const auto current = co_await term_.wait_to_read(
      protocol::is_bulk_query(query) ? ReadClass::kBulk : ReadClass::kSmall);
  if (!current) co_return current;
  for (int round = 0; term_.is_active(); ++round) {
    const Result<std::size_t> index = find_readable_snapshot(term_.state, query.tree_snapshot());
    if (!index) co_return index.error();
    const auto snapshot = std::make_unique<SnapshotState>(term_.state, *index);
    if (round < kMaxPreloadRounds && !preload_rows(snapshot->state, request)) {
      co_await term_.wait_for_prefetches();
      continue;
    }
    View view(snapshot->state, query.credentials(), std::nullopt);
    const Result<void> status = run_query(query, view, reply);
    set_snapshot_of_chunks(query.tree_snapshot(), reply);
    co_return status;
  }
  co_return Error::kNotLeader;
}

Task<Result<void>> SnapshotService::handle_comparison(const proto::Request& request,
                                                      proto::Response& response) {
  ++term_.shard.counters.snapshot_queries;
  if (const auto current = co_await term_.wait_to_read(ReadClass::kBulk); !current)
    co_return current;
  for (int round = 0; term_.is_active(); ++round) {
    const Result<bool> is_answered =
        try_comparison(term_.state, request, round < kMaxPreloadRounds, response);
    if (!is_answered) co_return is_answered.error();
    if (*is_answered) co_return {};
    co_await term_.wait_for_prefetches();
  }
  co_return Error::kNotLeader;
}

// A creation, a link and a write of data fail anyway.
bool needs_snapshot_space(const proto::Mutation& mutation) {
  return (mutation.has_rename() && !mutation.rename().is_repair()) ||
         (mutation.has_set_attributes() && !mutation.set_attributes().has_size()) ||
         mutation.has_set_xattr() || mutation.has_seal() || mutation.has_retag();
}

}  // namespace tetherfs::metadata
