#include "chunk/fencing.h"

#include <chrono>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "chunk/retention.h"
#include "runtime/when_all.h"

namespace tetherfs::chunk {
namespace {

constexpr runtime::Duration kFenceTimeout = std::chrono::seconds(2);

// Adds the outcome for each item of `request` to `command`.
Task<void> fence_in_partition(ShardContext& shard, const proto::Request& request,
                              proto::ChunkCommand& command) {
  const Result<proto::Response> response =
      co_await shard.caller.call(request, shard.loop.get_monotonic_time() + kFenceTimeout);
  const auto& items = request.fence_chunks().items();
  if (!response || response->fence_chunks().is_referenced_size() != items.size()) co_return;
  const Term retention_term = get_retention_term(shard.cluster_map, GroupId{request.group()});
  for (int index = 0; index < items.size(); ++index) {
    const bool is_referenced = response->fence_chunks().is_referenced(index);
    if (!is_referenced && items[index].chunk().term() < retention_term) continue;
    *(is_referenced ? command.add_confirmed_chunks() : command.add_deleted_chunks()) =
        items[index].chunk();
  }
}

}  // namespace

Task<proto::ChunkCommand> fence_chunks(ShardContext& shard, GroupId group, const Catalog& catalog,
                                       std::span<const ChunkKey> keys) {
  std::map<GroupId, proto::Request> requests;
  for (const ChunkKey key : keys) {
    const std::optional<proto::ChunkRecord> record = catalog.find_chunk(key);
    if (!record) continue;  // Only after the snapshot of a faulty peer.
    const std::uint64_t owner = record->owner();
    auto& item = *requests[get_partition(ObjectId{owner})].mutable_fence_chunks()->add_items();
    item.set_owner(owner);
    *item.mutable_chunk() = make_chunk_id(group, key);
  }

  proto::ChunkCommand command;
  std::vector<Task<void>> calls;
  for (auto& [partition, request] : requests) {
    request.set_group(to_underlying(partition));
    calls.push_back(fence_in_partition(shard, request, command));
  }
  co_await runtime::when_all(shard.loop, std::move(calls));
  co_return command;
}

}  // namespace tetherfs::chunk
