#include "chunk/retired_groups.h"

#include <algorithm>
#include <chrono>
#include <optional>
#include <set>
#include <span>
#include <tuple>
#include <utility>
#include <vector>

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <spdlog/spdlog.h>

#include "base/request_limits.h"
#include "chunk/files/chunk_directory.h"
#include "protocol/cluster_map.h"
#include "rpc/routing/backoff.h"
#include "runtime/timer.h"

namespace tetherfs::chunk {
namespace {

using namespace std::chrono_literals;

constexpr runtime::Duration kCallTimeout = 10s;
constexpr runtime::Duration kMinBackoff = 100ms;
constexpr runtime::Duration kMaxBackoff = 1s;
// A chunk may remain lost after a partial copy, so its replicas keep requesting that copy.
constexpr runtime::Duration kPartialCopyInterval = 10min;

class RetiredGroup {
 public:
  RetiredGroup(ShardContext& shard, GroupId group)
      : shard_(shard), group_(group), directory_(shard, group) {}

  Task<void> remove_all_files() {
    ChunkFileList files = co_await directory_.list_files();
    for (const ChunkKey key : files.temporary_files) {
      std::ignore = co_await directory_.remove_temporary(key);
    }
    // An interrupted repair or removal can leave a marker without its chunk file.
    for (const ChunkKey key : files.corruption_markers) {
      if (std::ranges::binary_search(files.chunks, key)) continue;
      std::ignore = co_await directory_.remove_file(key);
    }
    if (files.chunks.empty()) co_return;
    rpc::Backoff backoff(kMinBackoff, kMaxBackoff);
    while (true) {
      files.chunks = co_await remove_unneeded_files(files.chunks);
      if (files.chunks.empty()) break;
      co_await runtime::sleep_for(shard_.loop, backoff.draw_delay(shard_.loop));
    }
    co_await directory_.sync_directories();
  }

 private:
  using KeySet = absl::btree_set<ChunkKey>;

  // Returns the keys of the files that remain.
  Task<std::vector<ChunkKey>> remove_unneeded_files(std::span<const ChunkKey> keys) {
    std::vector<ChunkKey> remaining_keys;
    while (!keys.empty()) {
      const auto batch = keys.first(std::min<std::size_t>(keys.size(), kMaxChunkBatch));
      const std::optional<KeySet> needed_keys = co_await offer_to_group(batch);
      if (!needed_keys) break;
      for (const ChunkKey key : batch) {
        if (needed_keys->contains(key)) {
          remaining_keys.push_back(key);
          continue;
        }
        std::ignore = co_await directory_.remove_file(key);
        ++shard_.counters.chunk_files_removed;
      }
      keys = keys.subspan(batch.size());
    }
    remaining_keys.insert(remaining_keys.end(), keys.begin(), keys.end());
    co_return remaining_keys;
  }

  // Returns the keys that some replica lacks. Returns nothing unless a majority has answered, and
  // so has every replica on an active server.
  Task<std::optional<KeySet>> offer_to_group(std::span<const ChunkKey> keys) {
    const proto::ClusterMap& map = shard_.cluster_map;
    const proto::GroupPlacement* placement = protocol::find_group(map, group_);
    if (placement == nullptr) co_return std::nullopt;  // A forced recovery has lost the group.
    const std::vector<ServerId> hosts = protocol::list_hosts(map, *placement);
    KeySet needed_keys;
    std::size_t answer_count = 0;
    for (const ServerId host : hosts) {
      if (co_await offer_to_replica(host, keys, needed_keys)) {
        ++answer_count;
      } else if (protocol::is_active(map, host)) {
        co_return std::nullopt;
      }
    }
    if (2 * answer_count <= hosts.size()) co_return std::nullopt;
    co_return needed_keys;
  }

  // Adds the keys that `host` lacks to `needed_keys`. Returns false if it did not answer.
  Task<bool> offer_to_replica(ServerId host, std::span<const ChunkKey> keys, KeySet& needed_keys) {
    proto::Request request;
    for (const ChunkKey key : keys) {
      *request.mutable_offer_chunks()->add_chunks() = make_chunk_id(group_, key);
    }
    const Result<proto::Response> response = co_await call_replica(host, request);
    if (!response || std::cmp_not_equal(response->offer_chunks().states_size(), keys.size())) {
      co_return false;
    }
    for (std::size_t index = 0; index < keys.size(); ++index) {
      const auto state = response->offer_chunks().states(static_cast<int>(index));
      if (state != proto::OfferChunksReply::NOT_NEEDED) needed_keys.insert(keys[index]);
      if (state == proto::OfferChunksReply::LOST) co_await send_copy(host, keys[index]);
    }
    co_return true;
  }

  Task<void> send_copy(ServerId host, ChunkKey key) {
    const auto retry_time = copy_retry_times_.find({host, key});
    if (retry_time != copy_retry_times_.end() &&
        shard_.loop.get_monotonic_time() < retry_time->second) {
      co_return;
    }
    Result<PartialChunk> chunk = co_await directory_.read_blocks(key);
    if (!chunk || !chunk->has_any_block()) co_return;
    co_await directory_.wait_for_repair_bandwidth(key, chunk->data.size());
    const std::set<std::size_t>& missing_indexes = chunk->missing_block_indexes;
    proto::Request request;
    proto::RestoreChunkRequest& restore = *request.mutable_restore_chunk();
    *restore.mutable_chunk() = chunk->id;
    restore.set_data(std::move(chunk->data));
    restore.mutable_missing_block_indexes()->Add(missing_indexes.begin(), missing_indexes.end());
    restore.set_allows_partial_result(
        !missing_indexes.empty() &&
        !protocol::is_server_removed(shard_.cluster_map, shard_.server));
    const Result<proto::Response> response = co_await call_replica(host, request);
    if (response) {
      spdlog::info("restored the intact blocks of the lost chunk {} on server {}",
                   directory_.get_path(key), to_underlying(host));
    }
    if (!missing_indexes.empty() && (response || response.has_error(Error::kCorrupt))) {
      copy_retry_times_[{host, key}] = shard_.loop.get_monotonic_time() + kPartialCopyInterval;
    }
  }

  Task<Result<proto::Response>> call_replica(ServerId host, proto::Request& request) {
    request.set_group(to_underlying(group_));
    return shard_.chunk_client.call_replica(host, request,
                                            shard_.loop.get_monotonic_time() + kCallTimeout);
  }

  ShardContext& shard_;
  GroupId group_;
  ChunkDirectory directory_;
  absl::btree_map<std::pair<ServerId, ChunkKey>, runtime::MonotonicTime> copy_retry_times_;
};

Task<void> remove_group_files(ShardContext& shard, GroupId group) {
  RetiredGroup retired_group(shard, group);
  co_await retired_group.remove_all_files();
}

}  // namespace

void RetiredGroups::start_removal(GroupId group) {
  cancel_removal(group);
  removals_[group].spawn(remove_group_files(shard_, group));
}

}  // namespace tetherfs::chunk
