#include "replication/snapshot_sender.h"

#include <algorithm>
#include <utility>

namespace tetherfs::replication {

namespace {

// In multiples of raft::Options::election_timeout_ticks.
constexpr std::uint64_t kMaxRetransmitTimeouts = 8;

}  // namespace

SnapshotSender::SnapshotSender(ReplicaParts replica, ServerId receiver)
    : replica_(replica), receiver_(receiver), reader_(replica.store.create_snapshot_reader()) {
  proto::SnapshotChunk& chunk = *message_.mutable_snapshot_chunk();
  chunk.set_transfer_id(replica_.shard.loop.generate_random());
  *chunk.mutable_metadata() =
      replica_.node.get_log().describe_prefix(reader_->get_position().index);
  ++replica_.shard.counters.snapshots_sent;
  chunk_read_.spawn(send_chunk(0));
}

void SnapshotSender::handle_response(const proto::SnapshotResponse& response) {
  const proto::SnapshotChunk& chunk = message_.snapshot_chunk();
  if (response.transfer_id() != chunk.transfer_id()) return;
  if (response.is_ended()) {
    replica_.node.on_snapshot_ended(receiver_);
  } else if (chunk_read_.get_task_count() == 0 && !chunk.is_last() &&
             response.next_sequence() == chunk.sequence() + 1) {
    chunk_read_.spawn(send_chunk(response.next_sequence()));
  }
}

void SnapshotSender::tick() {
  if (chunk_read_.get_task_count() > 0 || ++waited_ticks_ < retransmit_ticks_) return;
  waited_ticks_ = 0;
  retransmit_ticks_ =
      std::min(2 * retransmit_ticks_,
               kMaxRetransmitTimeouts * replica_.shard.options.raft.election_timeout_ticks);
  replica_.send(receiver_, message_);
}

Task<void> SnapshotSender::send_chunk(std::uint64_t sequence) {
  storage::SnapshotChunk read =
      co_await reader_->read_chunk(replica_.shard.options.snapshot_chunk_bytes);
  proto::SnapshotChunk& chunk = *message_.mutable_snapshot_chunk();
  chunk.set_sequence(sequence);
  chunk.set_data(std::move(read.data));
  chunk.set_is_last(read.is_last);
  waited_ticks_ = 0;
  retransmit_ticks_ = replica_.shard.options.raft.election_timeout_ticks;
  // A chunk claims leadership of the node's current term.
  if (replica_.node.needs_snapshot(receiver_)) replica_.send(receiver_, message_);
}

}  // namespace tetherfs::replication
