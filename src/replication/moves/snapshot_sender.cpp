#include "replication/moves/snapshot_sender.h"

#include <algorithm>
#include <utility>

#include "base/probe.h"
#include "runtime/timer.h"

namespace tetherfs::replication {

namespace {

// In multiples of raft::Options::election_timeout_ticks.
constexpr std::uint64_t kMaxRetransmitTimeouts = 8;

}  // namespace

SnapshotSender::SnapshotSender(ReplicaParts replica, ServerId receiver)
    : replica_(replica), receiver_(receiver) {
  try_start();
}

void SnapshotSender::try_start() {
  slot_ = replica_.shard.limiters.outbound.try_acquire_slot();
  if (!slot_) return;
  reader_ = replica_.store.create_snapshot_reader();
  proto::SnapshotChunk& chunk = *message_.mutable_snapshot_chunk();
  chunk.set_transfer_id(replica_.shard.loop.generate_random());
  *chunk.mutable_metadata() =
      replica_.node.get_log().describe_prefix(reader_->get_position().index);
  send_new_chunk();
}

void SnapshotSender::handle_response(const proto::SnapshotResponse& response) {
  const proto::SnapshotChunk& chunk = message_.snapshot_chunk();
  if (!slot_ || response.transfer_id() != chunk.transfer_id()) return;
  if (response.is_ended()) {
    replica_.node.on_snapshot_ended(receiver_);
  } else if (chunk_read_.get_task_count() > 0) {
    return;
  } else if (response.is_deferred() && chunk.sequence() == 0) {
    slot_.reset();
    reader_.reset();
    waited_ticks_ = 0;
    retry_ticks_ = 1 + replica_.shard.loop.generate_random() %
                           replica_.shard.options.raft.election_timeout_ticks;
    ++replica_.shard.counters.snapshots_deferred;
  } else if (!chunk.is_last() && response.next_sequence() == chunk.sequence() + 1) {
    if (chunk.sequence() == 0) ++replica_.shard.counters.snapshots_sent;
    chunk_read_.spawn(read_next_chunk());
  }
}

void SnapshotSender::tick() {
  if (chunk_read_.get_task_count() > 0 || ++waited_ticks_ < retry_ticks_) return;
  if (!slot_) return try_start();
  const ReplicationOptions& options = replica_.shard.options;
  if (options.tick_interval * static_cast<std::int64_t>(waited_ticks_) >=
      options.snapshot_timeout) {
    return replica_.node.on_snapshot_ended(receiver_);
  }
  hit_probe<"replication.snapshot_chunk_retransmitted">();
  retry_ticks_ +=
      std::min(retry_ticks_, kMaxRetransmitTimeouts * options.raft.election_timeout_ticks);
  replica_.send(receiver_, message_);
}

std::optional<LogIndex> SnapshotSender::find_accepted_index() const {
  const bool is_accepted =
      message_.snapshot_chunk().sequence() > 0 || chunk_read_.get_task_count() > 0;
  return is_accepted ? std::optional(reader_->get_position().index) : std::nullopt;
}

// A chunk that took more than two ticks has delayed the heartbeats behind it.
std::size_t SnapshotSender::choose_chunk_bytes() const {
  const std::size_t max_bytes = replica_.shard.options.snapshot_chunk_bytes;
  const std::size_t last_bytes = message_.snapshot_chunk().data().size();
  return std::clamp<std::size_t>(2 * last_bytes / std::max<std::uint64_t>(waited_ticks_, 1),
                                 (max_bytes + 3) / 4, max_bytes);
}

Task<void> SnapshotSender::read_next_chunk() {
  runtime::EventLoop& loop = replica_.shard.loop;
  storage::SnapshotChunk read = co_await reader_->read_chunk(choose_chunk_bytes());
  co_await runtime::sleep_for(
      loop, slot_->reserve_bandwidth(loop.get_monotonic_time(), read.data.size()));
  sent_bytes_ += read.data.size();
  proto::SnapshotChunk& chunk = *message_.mutable_snapshot_chunk();
  chunk.set_sequence(chunk.sequence() + 1);
  chunk.set_data(std::move(read.data));
  chunk.set_is_last(read.is_last);
  send_new_chunk();
}

void SnapshotSender::send_new_chunk() {
  waited_ticks_ = 0;
  retry_ticks_ = replica_.shard.options.raft.election_timeout_ticks;
  // A chunk claims leadership of the node's current term.
  if (replica_.node.needs_snapshot(receiver_)) replica_.send(receiver_, message_);
}

}  // namespace tetherfs::replication
