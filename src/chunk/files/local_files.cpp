#include "chunk/files/local_files.h"

#include <algorithm>
#include <chrono>
#include <iterator>
#include <tuple>
#include <utility>
#include <vector>

#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "chunk/retention.h"
#include "runtime/timer.h"

namespace tetherfs::chunk {
namespace {

// A replica whose log is this far behind refuses further chunks, and fetches them later.
constexpr std::size_t kMaxUndecidedFiles = 65536;
constexpr std::size_t kReconciliationBatch = 64;
constexpr runtime::Duration kReconciliationPause = std::chrono::milliseconds(2);

Task<void> fulfill(runtime::Promise<Result<void>> promise, Task<Result<void>> task) {
  promise.set_value(co_await task);
}

std::vector<ChunkKey> find_duplicates(const std::vector<ChunkKey>& sorted_keys) {
  std::vector<ChunkKey> duplicates;
  for (std::size_t index = 1; index < sorted_keys.size(); ++index) {
    if (sorted_keys[index] == sorted_keys[index - 1]) duplicates.push_back(sorted_keys[index]);
  }
  return duplicates;
}

}  // namespace

LocalFiles::LocalFiles(ShardContext& shard, GroupId group, const Catalog& catalog)
    : shard_(shard),
      group_(group),
      catalog_(catalog),
      directory_(shard, group),
      fetcher_(shard, group, catalog, directory_) {}

void LocalFiles::follow_changes(const Catalog::Changes& changes) {
  if (const std::optional<ChunkKey> key = changes.added_chunk) {
    const auto file = undecided_files_.extract(*key);
    const Defect defect = file ? file.mapped() : Defect::kAbsent;
    if (defect != Defect::kNone) repair_defect(*key, defect);
  }
  for (const ChunkKey key : changes.released_chunks) {
    fetcher_.remove_chunk(key);
    queue_removal(key);
  }
  remove_abandoned_files();
}

runtime::Future<Result<void>> LocalFiles::store_chunk(SharedChunk chunk) {
  const runtime::Promise<Result<void>> result(shard_.loop);
  writes_.spawn(fulfill(result, write_file(std::move(chunk))));
  return result.get_future();
}

// If the chunk is deleted or abandoned meanwhile, the removal runs after the write.
Task<Result<void>> LocalFiles::write_file(SharedChunk chunk) {
  const ChunkKey key = get_key(chunk->chunk());
  const auto reservation = shard_.store_budget.try_reserve(chunk->data().size());
  if (!reservation) co_return Error::kOverloaded;
  const bool is_replicated = catalog_.is_replicated(key);
  const bool is_new = !recent_keys_.contains(key) &&
                      (is_replicated ? fetcher_.is_absent(key) : !undecided_files_.contains(key));
  if (!is_replicated) {
    if (key < catalog_.get_watermark()) {
      hit_probe<"chunk.late_copy_refused">();
      co_return Error::kChunkExpired;
    }
    if (undecided_files_.size() >= kMaxUndecidedFiles) co_return Error::kOverloaded;
    undecided_files_[key] = Defect::kNone;
  }

  if (is_reconciling()) recent_keys_.insert(key);
  const std::uint64_t generation = shard_.disks.get_generation();
  const Result<void> status =
      co_await directory_.write_file(std::move(chunk), WriteKind::kNewChunk,
                                     is_new ? ExistingFile::kNone : ExistingFile::kPossible);
  if (status && shard_.disks.get_generation() == generation) {
    fetcher_.remove_chunk(key);
  } else {
    record_defect(key, Defect::kAbsent);
  }
  co_return status;
}

Task<Result<proto::ReadChunkReply>> LocalFiles::read_chunk(const proto::ReadChunkRequest& range) {
  const auto reservation = shard_.read_budget.try_reserve(range.length());
  if (!reservation) co_return Error::kOverloaded;
  ++shard_.counters.chunk_reads;
  const CacheMode cache_mode =
      shard_.read_history.record_read(range) ? CacheMode::kUse : CacheMode::kBypass;
  Result<ChunkFileRead> read = co_await directory_.read_file(range, cache_mode);
  if (!read) co_return read.error();

  const ChunkKey key = get_key(range.chunk());
  if (read->defect != Defect::kNone) record_defect(key, read->defect);
  if (read->reply.data().empty()) co_return Error::kNotFound;
  co_return std::move(read->reply);
}

Task<bool> LocalFiles::verify_chunk(const proto::ReadChunkRequest& range) {
  const ChunkKey key = get_key(range.chunk());
  // This also waits for a write of the chunk that is in progress.
  if (DataDisk* disk = co_await directory_.find_file(key)) {
    co_await runtime::sleep_for(shard_.loop, disk->reserve_scrub_bandwidth(
                                                 shard_.loop.get_monotonic_time(), range.length()));
  }
  Result<ChunkFileRead> read = co_await directory_.read_file(range, CacheMode::kBypass);
  while (read.has_error(Error::kUnavailable)) {
    co_await runtime::sleep_for(shard_.loop, kDiskTickInterval);
    read = co_await directory_.read_file(range, CacheMode::kBypass);
  }
  // The read also fails if the file is shorter than the catalog says.
  const Defect defect = read ? read->defect : Defect::kCorrupt;
  if (defect == Defect::kNone || !catalog_.is_replicated(key)) co_return false;
  repair_defect(key, defect);
  co_return true;
}

proto::OfferChunksReply::State LocalFiles::get_offer_state(ChunkKey key) const {
  if (fetcher_.is_lost(key)) return proto::OfferChunksReply::LOST;
  const bool is_pending = is_reconciling() || fetcher_.is_missing(key) ||
                          key >= catalog_.get_watermark() || is_retained(key);
  return is_pending ? proto::OfferChunksReply::PENDING : proto::OfferChunksReply::NOT_NEEDED;
}

void LocalFiles::record_defect(ChunkKey key, Defect defect) {
  if (catalog_.is_replicated(key)) {
    repair_defect(key, defect);
  } else if (const auto file = undecided_files_.find(key); file != undecided_files_.end()) {
    file->second = defect;
  }
}

void LocalFiles::repair_defect(ChunkKey key, Defect defect) {
  if (!fetcher_.add_chunk(key, defect) || defect != Defect::kCorrupt) return;
  hit_probe<"chunk.corruption_detected">();
  ++shard_.counters.chunks_corrupt;
  std::ignore = directory_.mark_corrupt(key);
  spdlog::warn("{} is corrupt; repairing it from the other replicas", directory_.get_path(key));
}

void LocalFiles::start_reconciliation() {
  reconciliation_.cancel_all();
  duplicate_removal_.cancel_all();
  max_retained_term_.reset();
  const std::uint64_t generation = shard_.disks.get_generation();
  if (std::exchange(generation_, generation) != generation) {
    // The fetcher looks for the file before it fetches the chunk.
    for (auto& [key, defect] : undecided_files_) defect = std::max(defect, Defect::kAbsent);
  }
  remove_abandoned_files();
  reconciliation_.spawn(reconcile_files());
}

void LocalFiles::follow_disks() {
  const bool has_retention_ended =
      max_retained_term_ && *max_retained_term_ >= get_retention_term(shard_.cluster_map, group_);
  if (generation_ != shard_.disks.get_generation() || has_retention_ended) start_reconciliation();
}

// Chunks that arrive after the listing may be taken for absent. The fetcher checks again.
Task<void> LocalFiles::reconcile_files() {
  const ChunkFileList files = co_await directory_.list_files();
  if (generation_ != shard_.disks.get_generation()) co_return;  // follow_disks starts again.
  for (const ChunkKey key : files.temporary_files) {
    hit_probe<"chunk.temporary_file_removed">();
    std::ignore = co_await directory_.remove_temporary(key);
  }

  std::size_t file_count = 0;
  for (const ChunkKey key : files.chunks) {
    reconcile_file(key);
    if (++file_count % kReconciliationBatch == 0) {
      co_await runtime::sleep_for(shard_.loop, kReconciliationPause);
    }
  }
  std::vector<ChunkKey> duplicates = find_duplicates(files.chunks);
  std::ranges::set_intersection(files.chunks, recent_keys_, std::back_inserter(duplicates));
  duplicate_removal_.spawn(remove_duplicates(std::move(duplicates)));
  for (const ChunkKey key : files.corruption_markers) {
    reconcile_file(key);
    record_defect(key, Defect::kCorrupt);
  }
  for (ChunkKey first;;) {
    const std::vector<ChunkKey> keys = catalog_.list_replicated(first, kReconciliationBatch);
    for (const ChunkKey key : keys) {
      if (!std::ranges::binary_search(files.chunks, key)) fetcher_.add_chunk(key, Defect::kAbsent);
    }
    if (keys.size() < kReconciliationBatch) break;
    first = keys.back().get_successor();
    co_await runtime::sleep_for(shard_.loop, kReconciliationPause);
  }
  recent_keys_.clear();
}

void LocalFiles::reconcile_file(ChunkKey key) {
  if (catalog_.is_replicated(key)) {
    fetcher_.remove_if_absent(key);
  } else if (key < catalog_.get_watermark()) {
    hit_probe<"chunk.unlisted_file_removed_by_reconciliation">();
    remove_unless_retained(key);
  } else {
    undecided_files_.try_emplace(key, Defect::kNone);
  }
}

Task<void> LocalFiles::remove_duplicates(std::vector<ChunkKey> keys) {
  for (const ChunkKey key : keys) {
    const Result<runtime::Duration> delay = co_await directory_.consolidate_files(key);
    if (delay.has_error(Error::kCorrupt)) record_defect(key, Defect::kCorrupt);
    // A deletion has removed only one of the files.
    if (!catalog_.is_replicated(key) && key < catalog_.get_watermark()) remove_unless_retained(key);
    if (delay) co_await runtime::sleep_for(shard_.loop, *delay);
  }
}

// After a snapshot, an undecided file may have become listed.
void LocalFiles::remove_abandoned_files() {
  const auto end = undecided_files_.lower_bound(catalog_.get_watermark());
  for (auto file = undecided_files_.begin(); file != end; ++file) {
    if (!catalog_.is_replicated(file->first)) {
      hit_probe<"chunk.abandoned_file_removed">();
      remove_unless_retained(file->first);
    }
  }
  undecided_files_.erase(undecided_files_.begin(), end);
}

bool LocalFiles::is_retained(ChunkKey key) const {
  return key.term < get_retention_term(shard_.cluster_map, group_) && !catalog_.is_listed(key);
}

void LocalFiles::remove_unless_retained(ChunkKey key) {
  if (!is_retained(key)) return queue_removal(key);
  max_retained_term_ = std::max(key.term, max_retained_term_.value_or(0));
}

void LocalFiles::queue_removal(ChunkKey key) {
  removal_queue_.push_back(key);
  if (removal_.get_task_count() == 0) removal_.spawn(remove_queued_files());
}

Task<void> LocalFiles::remove_queued_files() {
  for (; !removal_queue_.empty(); removal_queue_.pop_front()) {
    std::ignore = co_await directory_.remove_file(removal_queue_.front());
    ++shard_.counters.chunk_files_removed;
  }
}

}  // namespace tetherfs::chunk
