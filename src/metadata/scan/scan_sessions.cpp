#include "metadata/scan/scan_sessions.h"

#include <algorithm>
#include <chrono>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include <absl/algorithm/container.h>

#include "metadata/operations/queries.h"
#include "metadata/scan/chunk_lookups.h"
#include "metadata/scan/snapshot_scan.h"
#include "metadata/snapshots/snapshot_state.h"
#include "runtime/timer.h"
#include "runtime/when_all.h"
#include "storage/snapshot/snapshot_reader.h"

namespace tetherfs::metadata {
namespace {

constexpr std::size_t kMaxSessionCount = 8;
constexpr runtime::Duration kIdleTimeout = std::chrono::minutes(1);

using StoredExtents = google::protobuf::RepeatedPtrField<proto::ScanReply::StoredExtent>;

Task<void> add_unlisted_extents(ShardContext& shard, const ChunkLookup& lookup,
                                StoredExtents& unlisted_extents) {
  Result<proto::Response> response = Error::kStale;
  if (is_chunk_group(lookup.group)) {
    proto::Request request = make_request(lookup.group);
    *request.mutable_lookup_chunks() = lookup.request;
    response = co_await shard.caller.call(std::move(request), shard.make_deadline());
  }
  for (int index = 0; index < lookup.request.chunks_size(); ++index) {
    if (!response || index >= response->lookup_chunks().records_size() ||
        !is_chunk_listed(*lookup.items[index], response->lookup_chunks().records(index)) ||
        absl::c_linear_search(response->lookup_chunks().lost_indexes(),
                              static_cast<std::uint32_t>(index))) {
      *unlisted_extents.Add() = *lookup.items[index];
    }
  }
}

}  // namespace

struct ScanSessions::Session {
  explicit Session(runtime::EventLoop& loop) : expiry_timer(loop) {}

  // Both are null after the last reply.
  std::shared_ptr<storage::SnapshotReader> snapshot;
  std::shared_ptr<SnapshotScan> scan;
  std::string cursor;                     // Of the newest request.
  std::optional<proto::ScanReply> reply;  // To that request, once it has been read.
  std::vector<runtime::Promise<std::monostate>> waiters;
  runtime::MonotonicTime last_request_time;
  runtime::Timer expiry_timer;
};

Task<Result<void>> ScanSessions::handle_scan(const proto::ScanRequest& request,
                                             proto::ScanReply& reply) {
  if (request.scan_id() == 0 || request.has_reduction()) {
    if (const auto status = co_await wait_until_current(); !status) co_return status;
    std::unique_ptr<SnapshotState> tree_snapshot;
    if (request.tree_snapshot() != 0) {
      const auto index = find_readable_snapshot(term_.state, request.tree_snapshot());
      if (!index) co_return index.error();
      tree_snapshot = std::make_unique<SnapshotState>(term_.state, *index);
    }
    if (request.scan_id() == 0 || !open_session(request)) {
      scan_partition(request, tree_snapshot ? tree_snapshot->state : term_.state,
                     term_.shard.options.max_scan_page_cells, reply);
      reply.set_applied_index(term_.get_applied_index());
      co_return {};
    }
  }
  co_return co_await continue_session(request, reply);
}

Task<Result<void>> ScanSessions::wait_until_current() {
  if (!term_.pending_commits.is_empty()) {
    proto::PartitionCommand command;
    command.mutable_resolution_batch();
    if (const auto applied = co_await term_.propose(command); !applied) co_return applied.error();
  }
  co_return co_await term_.wait_to_read(ReadClass::kBulk);
}

bool ScanSessions::open_session(const proto::ScanRequest& request) {
  if (sessions_.contains(request.scan_id())) return true;
  const auto session = std::make_shared<Session>(term_.shard.loop);
  session->snapshot = term_.state.store.create_snapshot_reader();
  if (!session->snapshot) return false;
  session->scan = std::make_shared<SnapshotScan>(request, term_.state, term_.get_applied_index(),
                                                 term_.shard.options.max_scan_page_cells);
  session->cursor = request.cursor();
  if (sessions_.size() == kMaxSessionCount) {
    sessions_.erase(std::ranges::min_element(sessions_, {}, [](const auto& item) {
      return std::pair(item.second->scan != nullptr, item.second->last_request_time);
    }));
  }
  sessions_[request.scan_id()] = session;
  term_.spawn(read_reply(session));
  return true;
}

Task<Result<void>> ScanSessions::continue_session(const proto::ScanRequest& request,
                                                  proto::ScanReply& reply) {
  const auto found = sessions_.find(request.scan_id());
  reply.set_is_scan_lost(true);
  if (found == sessions_.end()) co_return {};
  const std::shared_ptr<Session> session = found->second;
  session->last_request_time = term_.shard.loop.get_monotonic_time();
  session->expiry_timer.start_after(kIdleTimeout,
                                    [this, id = request.scan_id()] { sessions_.erase(id); });
  if (session->scan && session->reply && session->reply->next_cursor() == request.cursor()) {
    session->cursor = request.cursor();
    session->reply.reset();
    term_.spawn(read_reply(session));
  }
  while (term_.is_active() && session->cursor == request.cursor() && !session->reply) {
    co_await session->waiters.emplace_back(term_.shard.loop).get_future();
  }
  if (!term_.is_active()) co_return Error::kNotLeader;
  if (session->cursor == request.cursor()) reply = *session->reply;
  co_return {};
}

Task<void> ScanSessions::read_reply(std::shared_ptr<Session> session) {
  const absl::Cleanup resume_waiters = [&] {
    for (const auto& waiter : std::exchange(session->waiters, {})) waiter.set_value({});
  };
  const auto reply = std::make_shared<proto::ScanReply>();
  co_await session->snapshot->read_rows(
      [reply, scan = session->scan](storage::RowStore& rows) { *reply = scan->read_reply(rows); });
  if (reply->has_summary()) co_await remove_listed_extents(*reply);
  if (reply->next_cursor().empty()) {
    session->scan.reset();
    session->snapshot.reset();
  }
  session->reply = std::move(*reply);
}

Task<void> ScanSessions::remove_listed_extents(proto::ScanReply& reply) {
  const std::vector<ChunkLookup> lookups = make_chunk_lookups(reply);
  StoredExtents unlisted_extents;
  std::vector<Task<void>> tasks;
  tasks.reserve(lookups.size());
  for (const ChunkLookup& lookup : lookups) {
    tasks.push_back(add_unlisted_extents(term_.shard, lookup, unlisted_extents));
  }
  co_await runtime::when_all(term_.shard.loop, std::move(tasks));
  reply.mutable_extents()->Swap(&unlisted_extents);
}

}  // namespace tetherfs::metadata
