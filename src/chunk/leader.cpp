#include "chunk/leader.h"

#include <algorithm>
#include <any>
#include <chrono>
#include <utility>

#include "base/content_limits.h"
#include "base/probe.h"
#include "base/request_limits.h"
#include "chunk/distribution.h"
#include "chunk/fencing.h"
#include "protocol/cluster_map.h"
#include "protocol/features.h"
#include "protocol/history.h"
#include "runtime/timer.h"

namespace tetherfs::chunk {
namespace {

// Every command carries the watermark, so a busy group needs no entry just for that.
constexpr runtime::Duration kWatermarkDelay = std::chrono::milliseconds(200);
constexpr runtime::Duration kMaxAttemptInterval = std::chrono::seconds(1);
constexpr runtime::Duration kOwnerCheckTimeout = std::chrono::seconds(1);
constexpr runtime::Duration kMinCollectionInterval = std::chrono::milliseconds(10);
constexpr runtime::Duration kSweepPause = std::chrono::milliseconds(10);
// A leader whose memory was restored repeats its term and its counter. A step that depends on the
// chunk keeps it from giving a lost chunk's id to other bytes. A term has space for 2^40 chunks.
constexpr std::uint64_t kMaxCounterStep = std::uint64_t{1} << 24;

}  // namespace

void Leader::start_collection_timer() {
  if (timer_task_.get_task_count() == 0) timer_task_.spawn(collect_periodically());
}

void Leader::begin_term(Term term) {
  next_key_ = {term, protocol::make_initial_counter(shard_.loop.generate_random())};
  pending_keys_.clear();
  schedule_watermark();
  start_collection();
}

Task<Result<void>> Leader::admit_chunk(const proto::AdmitChunkRequest& request) {
  if (request.length() < rpc::kMinAdmittedChunkBytes || request.length() > kMaxChunkBytes) {
    co_return Error::kInvalidArgument;
  }
  if (const Result<void> status = check_writable(); !status) co_return status;
  co_return co_await shard_.write_admission.wait_for_admission(request.length());
}

Task<Result<proto::ChunkReference>> Leader::write_chunk(proto::WriteChunkRequest& write) {
  if (write.data().empty() || write.data().size() > kMaxChunkBytes) {
    co_return Error::kInvalidArgument;
  }
  if (const auto status = co_await check_owner(ObjectId{write.owner()}); !status) {
    co_return status.error();
  }
  if (const Result<void> status = check_writable(); !status) co_return status.error();
  auto permit = shard_.write_admission.try_start_write(write.data().size());
  if (!permit) {
    ++shard_.counters.chunks_refused;
    co_return Error::kOverloaded;
  }
  if (!try_start_attempt()) co_return Error::kUnavailable;

  const ChunkKey key = issue_key(write.checksum() ^ write.owner());
  proto::ChunkReference reference;
  *reference.mutable_id() = make_chunk_id(replica_.get_group(), key);
  reference.set_length(write.data().size());
  const Result<void> status = co_await store_and_log(key, write, std::move(permit));
  if (!status) {
    schedule_watermark();
    co_return status.error();
  }
  ++shard_.counters.chunks_written;
  co_return reference;
}

ChunkKey Leader::issue_key(std::uint64_t content_hash) {
  const ChunkKey key{next_key_.term, next_key_.counter + content_hash % kMaxCounterStep};
  next_key_ = key.get_successor();
  return key;
}

std::shared_ptr<void> Leader::hold_watermark() {
  const ChunkKey key = issue_key(0);
  pending_keys_.insert(key);
  return {this, [this, key](void* /*leader*/) {
            pending_keys_.erase(key);
            schedule_watermark();
          }};
}

Result<void> Leader::check_writable() const {
  if (!replica_.get_leader_term()) return Error::kNotLeader;
  if (are_writes_paused_) return Error::kUnavailable;
  const auto membership = replica_.get_applied_membership();
  for (const std::uint32_t voter : membership.voters()) {
    if (shard_.full_servers.has_recent_refusal(ServerId{voter}, shard_.loop.get_monotonic_time())) {
      return Error::kNoSpace;
    }
  }
  return {};
}

bool Leader::try_start_attempt() {
  if (!first_failure_time_) return true;
  const runtime::MonotonicTime now = shard_.loop.get_monotonic_time();
  if (now < next_attempt_time_) return false;
  next_attempt_time_ =
      now + std::min<runtime::Duration>(now - *first_failure_time_, kMaxAttemptInterval);
  return true;
}

// Gives Error::kStale if no partition would answer the collector for a chunk of `owner`.
Task<Result<void>> Leader::check_owner(ObjectId owner) {
  const GroupId partition = get_partition(owner);
  if (!is_partition(partition)) co_return Error::kStale;
  if (protocol::find_group(shard_.cluster_map, partition) != nullptr) co_return {};
  hit_probe<"chunk.owner_partition_not_in_map">();
  // The partition may be newer than the map.
  proto::Request request;
  request.set_group(to_underlying(partition));
  request.mutable_get_load();
  const Result<proto::Response> response = co_await shard_.caller.call(
      std::move(request), shard_.loop.get_monotonic_time() + kOwnerCheckTimeout);
  if (!response) co_return response.error();
  co_return {};
}

Task<Result<void>> Leader::store_and_log(ChunkKey key, proto::WriteChunkRequest& write,
                                         std::unique_ptr<WriteAdmission::Permit> permit) {
  const proto::Membership membership = replica_.get_applied_membership();
  proto::ChunkCommand command;
  proto::ChunkCommand::Add& add = *command.mutable_add();
  *add.mutable_chunk() = make_chunk_id(replica_.get_group(), key);
  add.set_membership_version(membership.version());
  add.mutable_record()->set_owner(write.owner());
  add.mutable_record()->set_length(write.data().size());
  add.mutable_record()->set_checksum(write.checksum());
  add.mutable_record()->set_write_time_seconds(shard_.loop.get_wall_time().time_since_epoch() /
                                               std::chrono::seconds(1));

  proto::StoreChunkRequest chunk;
  *chunk.mutable_chunk() = add.chunk();
  chunk.set_checksum(write.checksum());
  chunk.set_data(std::move(*write.mutable_data()));
  const HoldersPromise promise(shard_.loop);
  pending_keys_.insert(key);
  distributions_.spawn(
      distribute_chunk(shard_, files_, membership, std::move(chunk), std::move(permit), promise));
  const Result<std::vector<ServerId>> holders = co_await promise.get_future();
  // Nothing suspends between this and the proposal, so no earlier entry's watermark passes `key`.
  pending_keys_.erase(key);
  if (!holders) {
    hit_probe<"chunk.distribution_failed">();
    if (holders.error() != Error::kNoSpace && !first_failure_time_) {
      first_failure_time_ = shard_.loop.get_monotonic_time();
    }
    co_return holders.error();
  }
  first_failure_time_.reset();

  for (const ServerId holder : *holders) add.mutable_record()->add_holders(to_underlying(holder));
  const Result<bool> is_added = co_await propose(key.term, std::move(command));
  if (!is_added) co_return is_added.error();
  if (!*is_added) {
    hit_probe<"chunk.membership_changed_during_write">();
    co_return Error::kUnavailable;
  }
  co_return {};
}

Task<Result<void>> Leader::delete_chunks(const proto::DeleteChunksRequest& request) {
  const auto is_foreign = [&](const proto::OwnedChunk& item) {
    return GroupId{item.chunk().group()} != replica_.get_group();
  };
  if (std::cmp_greater(request.items_size(), kMaxChunkBatch) ||
      std::ranges::any_of(request.items(), is_foreign)) {
    co_return Error::kInvalidArgument;
  }
  proto::ChunkCommand command;
  // A deposed leader may lack a chunk, but then its proposal fails.
  for (const proto::OwnedChunk& item : request.items()) {
    const auto record = catalog_.find_chunk(get_key(item.chunk()));
    if (record && record->owner() == item.owner()) *command.add_deleted_chunks() = item.chunk();
  }
  co_return co_await log_command(std::move(command));
}

void Leader::retain_chunk(ChunkKey key) {
  if (catalog_.list_unconfirmed(key, 1) != std::vector{key}) return;
  first_retained_key_ = std::min(key, first_retained_key_.value_or(key));
}

Task<Result<void>> Leader::log_command(proto::ChunkCommand command) {
  const Result<bool> applied = co_await propose(next_key_.term, std::move(command));
  if (!applied) co_return applied.error();
  co_return {};
}

Task<Result<bool>> Leader::propose(Term term, proto::ChunkCommand command) {
  *command.mutable_watermark() = make_chunk_id(replica_.get_group(), get_watermark());
  command.DiscardUnknownFields();
  const Result<std::any> result = co_await replica_.propose(term, command.SerializeAsString());
  if (!result) co_return result.error();
  co_return std::any_cast<bool>(*result);
}

ChunkKey Leader::get_watermark() const {
  return pending_keys_.empty() ? next_key_ : *pending_keys_.begin();
}

void Leader::schedule_watermark() {
  if (watermark_task_.get_task_count() == 0) watermark_task_.spawn(publish_watermark());
}

// Lets the replicas remove the files of abandoned ids even if the group stays idle.
Task<void> Leader::publish_watermark() {
  while (true) {
    co_await runtime::sleep_for(shard_.loop, kWatermarkDelay);
    if (!replica_.get_leader_term() || catalog_.get_watermark() >= get_watermark()) co_return;
    std::ignore = co_await propose(next_key_.term, {});
  }
}

// A chunk is fenced between one and two grace periods after it was logged. Followers keep the time
// too, so a change of leader does not restart it.
Task<void> Leader::collect_periodically() {
  while (true) {
    const ChunkKey end = catalog_.get_watermark();
    const std::chrono::milliseconds grace_period(
        shard_.cluster_map.parameters().orphan_grace_milliseconds());
    co_await runtime::sleep_for(shard_.loop,
                                std::max<runtime::Duration>(grace_period, kMinCollectionInterval));
    collectable_end_ = std::min(end, std::exchange(first_retained_key_, {}).value_or(end));
    if (replica_.get_leader_term()) start_collection();
  }
}

void Leader::start_collection() {
  if (collection_task_.get_task_count() == 0)
    collection_task_.spawn(collect_chunks(collectable_end_));
  if (sweep_task_.get_task_count() == 0) sweep_task_.spawn(sweep_chunks());
}

// A forced recovery of this group or of a partition may leave confirmed chunks without a file. They
// are kept until the operator has declared the recovery final, because a better log may list them.
Task<void> Leader::sweep_chunks() {
  const proto::ClusterMap& map = shard_.cluster_map;
  const Term recovery_term = map.coding().collectable_recovery_term();
  if (recovery_term <= catalog_.get_swept_recovery_term()) co_return;
  bool is_complete = true;
  for (ChunkKey first;;) {
    co_await runtime::sleep_for(shard_.loop, kSweepPause);
    std::vector<ChunkKey> keys = catalog_.list_chunks(first, kMaxChunkBatch);
    if (keys.empty()) break;
    first = keys.back().get_successor();
    std::erase_if(keys, [this](ChunkKey key) { return catalog_.is_unconfirmed(key); });
    proto::ChunkCommand command =
        co_await fence_chunks(shard_, replica_.get_group(), catalog_, keys);
    if (map.awaits_tree_repair() || protocol::get_history_id(map.history()) > recovery_term ||
        protocol::get_last_recovery_term(map) > recovery_term) {
      co_return;
    }
    is_complete &= std::cmp_equal(command.confirmed_chunks_size() + command.deleted_chunks_size(),
                                  keys.size());
    command.clear_confirmed_chunks();
    if (command.deleted_chunks().empty()) continue;
    if (!co_await propose(next_key_.term, command)) co_return;
    shard_.counters.chunks_collected += command.deleted_chunks_size();
  }
  proto::ChunkCommand command;
  command.set_swept_recovery_term(recovery_term);
  if (is_complete) std::ignore = co_await propose(next_key_.term, std::move(command));
}

// Confirms or deletes the unconfirmed chunks below `end`. Failures wait for the next pass.
Task<void> Leader::collect_chunks(ChunkKey end) {
  for (ChunkKey first;;) {
    std::vector<ChunkKey> keys = catalog_.list_unconfirmed(first, kMaxChunkBatch);
    keys.erase(std::ranges::lower_bound(keys, end), keys.end());
    if (keys.empty()) co_return;
    first = keys.back().get_successor();

    const proto::ChunkCommand command =
        co_await fence_chunks(shard_, replica_.get_group(), catalog_, keys);
    if (command.confirmed_chunks().empty() && command.deleted_chunks().empty()) continue;
    if (!co_await propose(next_key_.term, command)) co_return;
    shard_.counters.chunks_confirmed += command.confirmed_chunks_size();
    if (!command.deleted_chunks().empty()) hit_probe<"chunk.unreferenced_chunk_collected">();
    shard_.counters.chunks_collected += command.deleted_chunks_size();
  }
}

}  // namespace tetherfs::chunk
