#include "replication/store_scrubber.h"

#include <utility>

#include "base/corruption.h"
#include "runtime/period_phase.h"
#include "runtime/timer.h"

namespace tetherfs::replication {
namespace {

// For a leader that is overloaded, and a group that is electing one.
constexpr int kMaxProposalAttempts = 100;
constexpr int kMaxLogVerificationsPerPeriod = 16;

}  // namespace

StoreScrubber::StoreScrubber(ReplicaParts replica) : replica_(replica) {
  schedule_.spawn(propose_periodically());
}

void StoreScrubber::start_digest(bool is_requested_by_admin) {
  ShardContext& shard = replica_.shard;
  const runtime::Duration min_interval = shard.options.scrub_period / kMaxLogVerificationsPerPeriod;
  if (shard.log.request_verification(shard.loop.get_monotonic_time(),
                                     is_requested_by_admin ? runtime::Duration() : min_interval)) {
    shard.store.get_writer().request_verification();
  }
  digest_.cancel_all();
  status_.Clear();
  status_.set_index(replica_.store.get_applied_position().index);
  digest_.spawn(compute_digest(replica_.store.create_snapshot_reader()));
}

void StoreScrubber::cancel() {
  schedule_.cancel_all();
  digest_.cancel_all();
}

// All replicas wake at about the same time, and only the leader's proposal succeeds.
Task<void> StoreScrubber::propose_periodically() {
  ShardContext& shard = replica_.shard;
  const runtime::Duration period = shard.options.scrub_period;
  while (true) {
    co_await runtime::sleep_for(
        shard.loop,
        period - runtime::get_period_phase(shard.loop, period, to_underlying(replica_.group)));
    const LogIndex previous_index = status_.index();
    for (int attempt = 0; attempt < kMaxProposalAttempts; ++attempt) {
      const bool is_digest_running = digest_.get_task_count() > 0;
      if (is_digest_running || status_.index() != previous_index) break;
      if (replica_.node.propose_scrub({})) {
        shard.schedule_output(replica_.group);
        break;
      }
      co_await runtime::sleep_for(shard.loop, shard.options.tick_interval);
    }
  }
}

Task<void> StoreScrubber::compute_digest(std::shared_ptr<storage::SnapshotReader> reader) {
  ShardContext& shard = replica_.shard;
  storage::DigestProgress progress;
  while (!progress.is_complete) {
    progress = co_await reader->extend_digest(progress.digest, shard.options.snapshot_chunk_bytes);
    co_await runtime::sleep_for(
        shard.loop, shard.limiters.digests.reserve_bandwidth(shard.loop.get_monotonic_time(),
                                                             progress.byte_count));
  }
  while (shard.log.is_verifying() || shard.log.has_corrupt_segment() ||
         shard.store.get_writer().is_verifying() || has_latent_corruption()) {
    co_await runtime::sleep_for(shard.loop, shard.options.tick_interval);
  }
  status_.set_digest(progress.digest);
  status_.set_has_digest(true);
  ++shard.counters.digests_computed;
}

}  // namespace tetherfs::replication
