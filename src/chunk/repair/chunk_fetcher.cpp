#include "chunk/repair/chunk_fetcher.h"

#include <xxhash.h>

#include <algorithm>
#include <chrono>
#include <memory>
#include <tuple>
#include <utility>

#include <spdlog/spdlog.h>

#include "base/content_limits.h"
#include "base/probe.h"
#include "rpc/routing/backoff.h"
#include "runtime/timer.h"

namespace tetherfs::chunk {
namespace {

using namespace std::chrono_literals;

constexpr runtime::Duration kDownloadTimeout = 10s;
constexpr runtime::Duration kSnapshotPollInterval = 100ms;
constexpr runtime::Duration kWindowPollInterval = 5ms;
static_assert(FetchWindow::kUnitBytes % kChunkBlockBytes == 0);
// After a failure, such as a full disk.
constexpr runtime::Duration kMinBackoff = 10ms;
constexpr runtime::Duration kMaxBackoff = 5s;
constexpr runtime::Duration kLostChunkRetryInterval = 5s;

std::uint64_t hash_key(ChunkKey key) { return XXH3_64bits(&key, sizeof key); }

}  // namespace

bool ChunkFetcher::add_chunk(ChunkKey key, Defect defect) {
  const auto [chunk, is_new] = missing_chunks_.try_emplace(key, defect);
  if (!is_new) return defect == Defect::kCorrupt && std::exchange(chunk->second, defect) != defect;
  missing_digest_ += hash_key(key);
  queue_chunk(key);
  return true;
}

void ChunkFetcher::remove_chunk(ChunkKey key) {
  if (missing_chunks_.erase(key) != 0) missing_digest_ -= hash_key(key);
  lost_chunks_.erase(key);
}

void ChunkFetcher::remove_if_absent(ChunkKey key) {
  if (is_absent(key)) remove_chunk(key);
}

void ChunkFetcher::queue_chunk(ChunkKey key) {
  queue_.push_back({key, shard_.loop.get_monotonic_time() + shard_.options.fetch_delay});
  if (std::exchange(has_primary_worker_, true)) return;
  if (workers_.get_task_count() == 0) first_unavailable_time_.reset();
  workers_.spawn(fetch_queued_chunks(std::nullopt));
}

// Each success adds a worker, so a source that fails gets no more requests than from one.
void ChunkFetcher::add_worker() {
  if (queue_.empty() || workers_.get_task_count() >= shard_.disks.get_pipeline_depth()) return;
  if (auto reservation = shard_.fetch_budget.try_reserve(kMaxChunkBytes)) {
    workers_.spawn(fetch_queued_chunks(std::move(reservation)));
  }
}

Task<void> ChunkFetcher::fetch_queued_chunks(std::optional<MemoryBudget::Reservation> reservation) {
  rpc::Backoff backoff(kMinBackoff, kMaxBackoff);
  while (!queue_.empty()) {
    const auto [key, due_time] = queue_.front();
    queue_.pop_front();
    if (!missing_chunks_.contains(key)) continue;
    co_await runtime::sleep_for(shard_.loop, due_time - shard_.loop.get_monotonic_time());
    if (co_await fetch_chunk(key)) {
      backoff.reset();
      add_worker();
      // Other groups get their share of the budget.
      if (reservation && shard_.fetch_budget.get_free_bytes() == 0) break;
      continue;
    }
    hit_probe<"chunk.fetch_retried">();
    queue_chunk(key);
    if (reservation) break;
    co_await runtime::sleep_for(shard_.loop, backoff.draw_delay(shard_.loop));
  }
  if (!reservation) has_primary_worker_ = false;
}

// Succeeds if the chunk is no longer missing, or is lost.
Task<Result<void>> ChunkFetcher::fetch_chunk(ChunkKey key) {
  Result<void> status = co_await restore_chunk(key);
  if (status) co_return {};
  if (status.error() == Error::kCorrupt) status = co_await copy_intact_blocks(key);
  if (status || status.error() == Error::kCorrupt) {
    record_lost_chunk(key);
    co_return {};
  }
  if (status.error() == Error::kUnavailable && !first_unavailable_time_) {
    first_unavailable_time_ = shard_.loop.get_monotonic_time();
  }
  co_return status;
}

void ChunkFetcher::record_lost_chunk(ChunkKey key) {
  const std::optional<proto::ChunkRecord> record = catalog_.find_replicated(key);
  if (!record || !missing_chunks_.contains(key)) return;
  spdlog::error("{} of object {} is lost: no replica is intact", directory_.get_path(key),
                record->owner());
  lost_chunks_.insert(key);
  if (retry_task_.get_task_count() == 0) retry_task_.spawn(retry_lost_chunks());
}

// A server may return, or an operator may restore the file.
Task<void> ChunkFetcher::retry_lost_chunks() {
  for (ChunkKey key; !lost_chunks_.empty();) {
    const auto next = lost_chunks_.upper_bound(key);
    key = next == lost_chunks_.end() ? *lost_chunks_.begin() : *next;
    const Result<void> status = co_await restore_chunk(key);
    if (status) continue;
    if (status.error() == Error::kCorrupt) std::ignore = co_await copy_intact_blocks(key);
    co_await runtime::sleep_for(shard_.loop, kLostChunkRetryInterval);
  }
}

std::vector<ServerId> ChunkFetcher::list_abandoned_servers() const {
  std::vector<ServerId> servers;
  if (!first_unavailable_time_ || shard_.loop.get_monotonic_time() <
                                      *first_unavailable_time_ + shard_.options.lost_chunk_delay) {
    return servers;
  }
  for (const proto::ServerInfo& server : shard_.cluster_map.servers()) {
    const bool is_leaving =
        server.state() == proto::ServerInfo::LOST || server.state() == proto::ServerInfo::REMOVING;
    if (is_leaving && shard_.chunk_client.get_unavailable_duration(ServerId{server.id()}) >=
                          shard_.options.lost_chunk_delay) {
      servers.push_back(ServerId{server.id()});
    }
  }
  return servers;
}

// On success the chunk no longer counts as missing.
Task<Result<void>> ChunkFetcher::restore_chunk(ChunkKey key) {
  const std::uint64_t generation = shard_.disks.get_generation();
  const bool has_file = co_await directory_.find_file(key) != nullptr;
  if (shard_.disks.get_generation() != generation) co_return Error::kInterrupted;
  if (has_file) remove_if_absent(key);
  const std::optional<proto::ChunkRecord> record = catalog_.find_replicated(key);
  if (record && missing_chunks_.contains(key)) {
    Result<SharedChunk> chunk = co_await download_chunk(key, *record);
    if (!chunk) co_return chunk.error();
    // Otherwise the file would be written after its removal.
    if (catalog_.is_replicated(key)) {
      const Result<void> status = co_await directory_.write_file(
          std::move(*chunk), WriteKind::kRepair, ExistingFile::kPossible);
      if (!status) co_return status;
      if (shard_.disks.get_generation() != generation) co_return Error::kInterrupted;
      hit_probe<"chunk.fetched">();
      ++shard_.counters.chunks_fetched;
    } else {
      hit_probe<"chunk.deleted_during_fetch">();
    }
  }
  remove_chunk(key);
  co_return {};
}

// This replica is among the sources, since its corrupt file may have the only intact copy of a
// block.
Task<Result<SharedChunk>> ChunkFetcher::download_chunk(ChunkKey key,
                                                       const proto::ChunkRecord& record) {
  while (shard_.inbound_snapshots.get_transfer_count() > 0) {
    hit_probe<"chunk.fetch_waited_for_snapshot">();
    co_await runtime::sleep_for(shard_.loop, kSnapshotPollInterval);
  }
  co_await directory_.wait_for_repair_bandwidth(key, record.length());
  std::string data;
  while (data.size() < record.length()) {
    Result<std::string> part =
        co_await read_within_window(key, data.size(), record.length() - data.size());
    if (!part) co_return part.error();
    data = std::move(data) + std::move(*part);
  }

  auto chunk = std::make_shared<proto::StoreChunkRequest>();
  *chunk->mutable_chunk() = make_chunk_id(group_, key);
  chunk->set_checksum(record.checksum());
  chunk->set_data(std::move(data));
  co_return SharedChunk(std::move(chunk));
}

// Keeps the remaining blocks of a lost chunk on every replica.
Task<Result<void>> ChunkFetcher::copy_intact_blocks(ChunkKey key) {
  const std::optional<proto::ChunkRecord> record = catalog_.find_replicated(key);
  if (!record) co_return {};
  // Only a file with an intact header gives Error::kInvalidArgument for a range past its end. One
  // read thus replaces one per block if no replica has such a file.
  const Result<std::string> probe = co_await read_range(key, record->length(), 1);
  if (probe.has_error(Error::kCorrupt)) co_return {};
  const Result<PartialChunk> stored = co_await directory_.read_blocks(key);
  // A file that cannot be opened may have the only copy of a block, so it is not replaced.
  if (stored.has_error(Error::kUnavailable)) co_return {};

  PartialChunk chunk = make_partial_chunk(make_chunk_id(group_, key), record->length());
  for (std::size_t index = 0; index < chunk.get_block_count(); ++index) {
    if (stored && stored->has_block(index)) continue;
    const Result<std::string> block =
        co_await read_within_window(key, index * kChunkBlockBytes, chunk.get_block(index).size());
    if (block) {
      chunk.set_block(index, *block);
    } else if (block.error() != Error::kCorrupt) {
      co_return block.error();
    }
  }
  if (!chunk.has_any_block()) co_return {};
  co_return co_await merge_blocks(std::move(chunk), MergePolicy::kAllowPartial);
}

Task<Result<void>> ChunkFetcher::merge_blocks(PartialChunk chunk, MergePolicy policy) {
  const ChunkKey key = get_key(chunk.id);
  const std::optional<proto::ChunkRecord> record = catalog_.find_replicated(key);
  if (!record || !missing_chunks_.contains(key)) co_return {};
  // With Defect::kAbsent, a partial file would count as a complete copy.
  missing_chunks_[key] = Defect::kCorrupt;
  const std::uint64_t generation = shard_.disks.get_generation();
  const Result<bool> is_complete =
      co_await directory_.merge_into_file(std::move(chunk), record->checksum(), policy);
  if (!is_complete) co_return is_complete.error();
  if (*is_complete && shard_.disks.get_generation() == generation) remove_chunk(key);
  co_return {};
}

Task<Result<std::string>> ChunkFetcher::read_within_window(ChunkKey key, std::uint32_t offset,
                                                           std::uint32_t max_bytes) {
  FetchWindow& window = shard_.fetch_window;
  while (true) {
    if (const auto read = window.try_start_read(shard_.loop.get_monotonic_time(), max_bytes)) {
      Result<std::string> data = co_await read_range(key, offset, read->byte_count);
      window.finish_read(shard_.loop.get_monotonic_time(), *read, data.has_value());
      co_return data;
    }
    co_await runtime::sleep_for(shard_.loop, kWindowPollInterval);
  }
}

Task<Result<std::string>> ChunkFetcher::read_range(ChunkKey key, std::uint32_t offset,
                                                   std::uint32_t length) {
  proto::ChunkReference reference;
  *reference.mutable_id() = make_chunk_id(group_, key);
  reference.set_length(offset + length);
  return shard_.chunk_client.read_chunk(reference, offset, length,
                                        shard_.loop.get_monotonic_time() + kDownloadTimeout,
                                        list_abandoned_servers());
}

}  // namespace tetherfs::chunk
