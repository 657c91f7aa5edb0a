#include "replication/moves/snapshot_sender.h"

#include <algorithm>
#include <utility>

#include "base/probe.h"
#include "runtime/timer.h"

namespace tetherfs::replication {

namespace {

// In multiples of raft::Options::election_timeout_ticks.
constexpr std::uint64_t kMaxRetransmitTimeouts = 8;
// Extends ReplicationOptions::snapshot_timeout for a receiver that answers retransmissions. Its
// first table waits for a sync of its whole store.
constexpr std::uint64_t kMaxTimeoutsPerChunk = 30;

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
  chunk.set_cell_bytes(std::min(replica_.store.get_cell_bytes(), compressed_bytes_));
  *chunk.mutable_metadata() =
      replica_.node.get_log().describe_prefix(reader_->get_position().index);
  send_new_chunk();
}

void SnapshotSender::handle_response(const proto::SnapshotResponse& response) {
  const proto::SnapshotChunk& chunk = message_.snapshot_chunk();
  if (!reader_ || response.transfer_id() != chunk.transfer_id()) return;
  silent_ticks_ = 0;
  if (response.is_ended()) {
    replica_.node.on_snapshot_ended(receiver_);
  } else if (!is_chunk_in_flight_) {
    return;
  } else if (response.is_deferred() && chunk.sequence() == 0) {
    slot_.reset();
    if (estimate_.get_task_count() == 0) estimate_.spawn(estimate_compressed_bytes(reader_));
    reader_.reset();
    waited_ticks_ = 0;
    retry_ticks_ = 1 + replica_.shard.loop.generate_random() %
                           replica_.shard.options.raft.election_timeout_ticks;
    ++replica_.shard.counters.snapshots_deferred;
  } else if (!chunk.is_last() && response.next_sequence() == chunk.sequence() + 1) {
    is_chunk_in_flight_ = false;
    if (chunk.sequence() > 0) return acknowledgement_.set_value({});
    ++replica_.shard.counters.snapshots_sent;
    transfer_.spawn(send_chunks(response.accepts_compression()));
  }
}

Task<void> SnapshotSender::estimate_compressed_bytes(
    std::shared_ptr<storage::SnapshotReader> reader) {
  compressed_bytes_ = co_await reader->estimate_stored_bytes();
}

void SnapshotSender::tick() {
  if (reader_ && !is_chunk_in_flight_) return;
  ++silent_ticks_;
  if (++waited_ticks_ < retry_ticks_) return;
  if (!reader_) return try_start();
  const ReplicationOptions& options = replica_.shard.options;
  // The reader keeps the store from freeing what has been deleted since it was opened.
  if (silent_ticks_ >= get_timeout_ticks() ||
      waited_ticks_ >= kMaxTimeoutsPerChunk * get_timeout_ticks() ||
      (is_stalled() && replica_.shard.log.is_disk_full())) {
    return replica_.node.on_snapshot_ended(receiver_);
  }
  if (is_stalled()) slot_.reset();
  hit_probe<"replication.snapshot_chunk_retransmitted">();
  retry_ticks_ +=
      std::min(retry_ticks_, kMaxRetransmitTimeouts * options.raft.election_timeout_ticks);
  replica_.send(receiver_, message_);
}

std::uint64_t SnapshotSender::get_timeout_ticks() const {
  return replica_.shard.options.snapshot_timeout / replica_.shard.options.tick_interval;
}

bool SnapshotSender::is_stalled() const {
  return is_chunk_in_flight_ && waited_ticks_ >= get_timeout_ticks();
}

std::optional<LogIndex> SnapshotSender::find_accepted_index() const {
  const bool is_accepted =
      message_.snapshot_chunk().sequence() > 0 || transfer_.get_task_count() > 0;
  return is_accepted ? std::optional(reader_->get_position().index) : std::nullopt;
}

// A chunk that took more than two ticks has delayed the heartbeats behind it.
std::size_t SnapshotSender::choose_chunk_bytes(std::size_t last_bytes) const {
  const std::size_t max_bytes = replica_.shard.options.snapshot_chunk_bytes;
  return std::clamp<std::size_t>(2 * last_bytes / std::max<std::uint64_t>(waited_ticks_, 1),
                                 (max_bytes + 3) / 4, max_bytes);
}

Task<void> SnapshotSender::send_chunks(bool compresses) {
  runtime::EventLoop& loop = replica_.shard.loop;
  proto::SnapshotChunk& chunk = *message_.mutable_snapshot_chunk();
  std::size_t last_bytes = 0;
  for (std::size_t chunk_bytes = choose_chunk_bytes(last_bytes); !chunk.is_last();) {
    storage::SnapshotChunk read = co_await reader_->read_chunk(chunk_bytes, compresses);
    if (chunk.sequence() > 0) {
      co_await acknowledgement_.get_future();
      acknowledgement_ = runtime::Promise<std::monostate>(loop);
      chunk_bytes = choose_chunk_bytes(last_bytes);
    }
    co_await runtime::sleep_for(loop, replica_.shard.limiters.outbound.reserve_bandwidth(
                                          loop.get_monotonic_time(), read.data.size()));
    last_bytes = read.get_uncompressed_size();
    sent_bytes_ += last_bytes;
    chunk.set_sequence(chunk.sequence() + 1);
    chunk.set_data(std::move(read.data));
    chunk.set_is_last(read.is_last);
    chunk.set_is_compressed(read.is_compressed);
    send_new_chunk();
  }
}

void SnapshotSender::send_new_chunk() {
  is_chunk_in_flight_ = true;
  silent_ticks_ = 0;
  waited_ticks_ = 0;
  retry_ticks_ = replica_.shard.options.raft.election_timeout_ticks;
  // A chunk claims leadership of the node's current term.
  if (replica_.node.needs_snapshot(receiver_)) replica_.send(receiver_, message_);
}

}  // namespace tetherfs::replication
