#include "metadata/writers/subtree_barriers.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "base/probe.h"
#include "metadata/writers/subtree_walk.h"
#include "runtime/when_all.h"

namespace tetherfs::metadata {
namespace {

// A run ends if its mutation is not sent again for this long.
constexpr runtime::Duration kRunLifetime = std::chrono::seconds(10);
constexpr runtime::Duration kRetryDelay = std::chrono::milliseconds(50);
constexpr std::size_t kMaxConcurrentFlushes = 64;
// The intents of an operation that has just returned end with the leader's next log entry.
constexpr int kWalksPerAttempt = 2;
constexpr runtime::Duration kWalkRetryDelay = std::chrono::milliseconds(2);
// Once a scan has failed. The walk then needs a pause in the changes for only two round trips.
constexpr int kMaxWalkRepetitionCount = 32;
constexpr std::size_t kMinWalkRequestCount = 16;
constexpr int kMaxWalkDoublingCount = 8;

// A walk may cost as much as a scan. A scan needs every partition, so each failure doubles this.
std::size_t get_walk_request_limit(const ShardContext& shard, int attempt_index) {
  return (kMinWalkRequestCount + shard.cluster_map.partitions_size())
         << std::min(attempt_index, kMaxWalkDoublingCount);
}

}  // namespace

Task<Result<void>> SubtreeBarriers::flush_directory(ObjectId directory,
                                                    proto::WriterBarrier barrier) {
  if (!term_.is_active()) co_return Error::kNotLeader;
  runtime::EventLoop& loop = term_.shard.loop;
  const RunId id{barrier.client(), barrier.sequence(), directory};
  const auto [position, is_new] = runs_.try_emplace(id);
  if (is_new) position->second = std::make_shared<Run>(directory, std::move(barrier));
  const std::shared_ptr<Run> run = position->second;
  run->expiry_time = loop.get_monotonic_time() + kRunLifetime;
  if (is_new) tasks_.spawn(complete_run(id, run));

  if (!run->verdict) {
    if (std::exchange(run->has_call, true)) co_return Error::kOverloaded;
    const absl::Cleanup end_call = [&run] { run->has_call = false; };
    runtime::Timer timeout(loop);
    timeout.start_after(kMaxBarrierWait, [&run] { run->waiter->set_value({}); });
    co_await run->waiter.emplace(loop).get_future();
  }
  if (run->verdict) co_return *run->verdict;
  run->has_outlasted_call = true;
  co_return term_.is_active() ? Error::kOverloaded : Error::kNotLeader;
}

Task<Result<void>> SubtreeBarriers::handle_flush(const proto::FlushWritersRequest& request) {
  if (term_.is_active() && request.barrier().purpose() == proto::WriterBarrier::PUBLICATION) {
    const auto object = term_.state.objects.find(ObjectId{request.file()});
    if (object && object->type == ObjectType::kDirectory)
      return flush_directory(object->id, request.barrier());
  }
  return monitor_.handle_flush(request);
}

bool SubtreeBarriers::is_expired(const Run& run) const {
  return term_.shard.loop.get_monotonic_time() >= run.expiry_time;
}

Task<void> SubtreeBarriers::complete_run(RunId id, std::shared_ptr<Run> run) {
  runtime::EventLoop& loop = term_.shard.loop;
  const absl::Cleanup end_run = [&] {
    runs_.erase(id);
    if (run->waiter) run->waiter->set_value({});
  };
  for (int attempt_index = 0; !is_expired(*run); ++attempt_index) {
    const auto status = co_await flush_subtree(*run, attempt_index);
    if (status || is_publication_error(status.error())) {
      run->verdict = status;
      break;
    }
    co_await runtime::sleep_for(loop, kRetryDelay);
  }
  if (run->waiter) run->waiter->set_value({});
  // The transmission that gets the verdict may time out later, and must not cause another long run.
  while (run->has_outlasted_call && !is_expired(*run)) {
    co_await runtime::sleep_for(loop, run->expiry_time - loop.get_monotonic_time());
  }
}

Task<Result<void>> SubtreeBarriers::flush_subtree(const Run& run, int attempt_index) {
  ShardContext& shard = term_.shard;
  for (int walk_count = 1;; ++walk_count) {
    auto files = co_await walk_subtree(shard.loop, shard.partition_monitor, run.directory,
                                       get_walk_request_limit(shard, attempt_index),
                                       attempt_index == 0 ? 0 : kMaxWalkRepetitionCount);
    if (files) co_return co_await flush_files(run, std::move(*files));
    if (files.has_error(Error::kUnavailable)) co_return files.error();
    if (!files.has_error(Error::kConflict) || walk_count == kWalksPerAttempt) break;
    co_await runtime::sleep_for(shard.loop, kWalkRetryDelay);
  }

  hit_probe<"subtree.scan_needed">();
  const auto tree = co_await shard.writer_scanner.scan_partitions();
  if (!tree) co_return tree.error();
  const auto status = co_await flush_files(run, (*tree)->list_files(run.directory));
  if (!status) co_return status;
  // Such a file may be elsewhere. If it is refused it cannot move, so the next scan locates it.
  if (!co_await flush_files(run, (*tree)->get_unlocated_files())) co_return Error::kOverloaded;
  co_return {};
}

Task<Result<void>> SubtreeBarriers::flush_files(const Run& run, std::vector<ObjectId> files) {
  std::vector<Task<Result<void>>> workers;
  while (workers.size() < std::min(files.size(), kMaxConcurrentFlushes)) {
    workers.push_back(flush_queued_files(run, files));
  }
  for (const auto& status : co_await runtime::when_all(term_.shard.loop, std::move(workers))) {
    if (!status) co_return status;
  }
  co_return {};
}

Task<Result<void>> SubtreeBarriers::flush_queued_files(const Run& run,
                                                       std::vector<ObjectId>& queue) {
  while (!queue.empty()) {
    const ObjectId file = queue.back();
    queue.pop_back();
    hit_probe<"subtree.file_flushed">();
    const auto status =
        co_await monitor_.flush_any_file(file, run.barrier, term_.shard.make_deadline());
    if (status || status.has_error(Error::kStale)) continue;
    if (is_publication_error(status.error()) || is_expired(run)) {
      queue.clear();
      co_return status;
    }
    co_await runtime::sleep_for(term_.shard.loop, kRetryDelay);
    queue.push_back(file);
  }
  co_return {};
}

}  // namespace tetherfs::metadata
