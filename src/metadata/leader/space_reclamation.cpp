#include "metadata/leader/space_reclamation.h"

#include <utility>
#include <vector>

#include "base/request_limits.h"
#include "runtime/timer.h"

namespace tetherfs::metadata {
namespace {

Task<void> trim_objects(LeaderTerm& term) {
  proto::PartitionCommand command;
  command.mutable_trim_objects();
  while (!term.state.trims.is_empty()) {
    if (!co_await term.propose(command)) co_return;
  }
}

Task<Result<void>> delete_chunks(LeaderTerm& term, const std::vector<proto::OwnedChunk>& chunks) {
  proto::Request request = make_request(GroupId{chunks.front().chunk().group()});
  request.mutable_delete_chunks()->mutable_items()->Add(chunks.begin(), chunks.end());
  const auto response =
      co_await term.shard.caller.call(std::move(request), term.shard.make_deadline());
  // A group that does not exist has no chunks.
  if (!response && response.error() != Error::kStale) co_return response.error();

  proto::PartitionCommand command;
  command.mutable_forget_garbage()->mutable_items()->Add(chunks.begin(), chunks.end());
  if (const auto applied = co_await term.propose(command); !applied) co_return applied.error();
  term.shard.counters.chunks_released += chunks.size();
  co_return {};
}

// A group that is unavailable waits for the next pass and does not delay the others further.
Task<void> delete_garbage(LeaderTerm& term) {
  const runtime::MonotonicTime start_time = term.shard.loop.get_monotonic_time();
  auto& retention_times = term.chunk_retention_times;
  const auto is_retained = [&](ObjectId owner) {
    const auto entry = retention_times.find(owner);
    return entry != retention_times.end() && entry->second > start_time;
  };
  std::uint64_t next_group = 0;
  while (true) {
    const std::vector<proto::OwnedChunk> chunks =
        term.state.chunks.list_garbage(next_group, is_retained);
    if (chunks.empty()) break;
    const bool has_more = co_await delete_chunks(term, chunks) && chunks.size() == kMaxChunkBatch;
    next_group = std::uint64_t{chunks.front().chunk().group()} + (has_more ? 0 : 1);
  }
  std::erase_if(retention_times, [&](const auto& entry) { return entry.second <= start_time; });
}

}  // namespace

Task<void> reclaim_space_periodically(LeaderTerm& term) {
  while (true) {
    co_await runtime::sleep_for(term.shard.loop, term.shard.get_collection_interval());
    co_await trim_objects(term);
    co_await delete_garbage(term);
  }
}

}  // namespace tetherfs::metadata
