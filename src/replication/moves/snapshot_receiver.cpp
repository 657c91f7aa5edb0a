#include "replication/moves/snapshot_receiver.h"

#include <algorithm>
#include <utility>

#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "base/units.h"
#include "runtime/timer.h"

namespace tetherfs::replication {
namespace {

// Returns the bytes that a snapshot must leave free, so that a compaction of one of its tables can
// later free the space of an erased state.
std::uint64_t get_margin_bytes(const proto::SnapshotChunk& chunk) {
  return std::min<std::uint64_t>(chunk.cell_bytes(), 16 * kMebibyte);
}

std::uint64_t get_required_bytes(const proto::SnapshotChunk& chunk) {
  return chunk.cell_bytes() + get_margin_bytes(chunk);
}

}  // namespace

SnapshotReceiver::SnapshotReceiver(ReplicaParts replica, runtime::Callback on_store_replaced)
    : replica_(replica), on_store_replaced_(std::move(on_store_replaced)) {}

void SnapshotReceiver::handle_chunk(ServerId sender, Term term, proto::SnapshotChunk chunk,
                                    storage::CellValidator is_cell_valid) {
  if (!replica_.node.accept_leader(sender, term)) return;
  const std::uint64_t transfer_id = chunk.transfer_id();
  const auto is_current = [&] { return transfer_ && transfer_->id == transfer_id; };

  if (replica_.node.commit_if_present(chunk.metadata())) {
    if (is_current()) {
      hit_probe<"replication.snapshot_obsolete_during_transfer">();
      chunk_write_.cancel_all();
      abandon_transfer();
    }
  } else if (!is_current() && chunk.sequence() == 0 && !begin_transfer(sender, chunk)) {
    hit_probe<"replication.snapshot_deferred">();
    return respond(sender, transfer_id, /*is_deferred=*/true);
  }

  if (!is_current() || chunk.sequence() != transfer_->next_sequence ||
      chunk_write_.get_task_count() > 0) {
    respond(sender, transfer_id);
  } else if (replica_.shard.get_store_free_bytes() < get_margin_bytes(chunk)) {
    abandon_transfer();
    respond(sender, transfer_id);
  } else {
    chunk_write_.spawn(store_chunk(sender, std::move(chunk), std::move(is_cell_valid)));
  }
}

void SnapshotReceiver::tick() {
  if (!transfer_ || chunk_write_.get_task_count() > 0) return;
  transfer_->idle_time += replica_.shard.options.tick_interval;
  if (replica_.node.get_leader() != transfer_->sender ||
      transfer_->idle_time >= replica_.shard.options.snapshot_timeout) {
    hit_probe<"replication.snapshot_sender_lost">();
    abandon_transfer();
  }
}

void SnapshotReceiver::cancel() {
  chunk_write_.cancel_all();
  transfer_.reset();
}

bool SnapshotReceiver::has_space(const proto::SnapshotChunk& first_chunk) {
  const std::uint64_t required_bytes = get_required_bytes(first_chunk);
  const std::uint64_t free_bytes = replica_.shard.get_store_free_bytes();
  const bool was_short = std::exchange(lacks_space_, free_bytes < required_bytes);
  if (!lacks_space_) return true;
  replica_.shard.limiters.space_wait_end_time =
      replica_.shard.loop.get_monotonic_time() + replica_.shard.options.snapshot_timeout;
  if (!was_short) {
    spdlog::warn("group {} cannot catch up: its snapshot needs {} bytes, and {} are free",
                 to_underlying(replica_.group), required_bytes, free_bytes);
  }
  return false;
}

bool SnapshotReceiver::begin_transfer(ServerId sender, const proto::SnapshotChunk& first_chunk) {
  // On a stalled disk, each new transfer would occupy a slot of its sender.
  if (chunk_write_.get_task_count() > 0) return false;
  if (transfer_) {
    hit_probe<"replication.snapshot_superseded">();
    abandon_transfer();
  }
  if (!has_space(first_chunk)) return false;
  TransferLimiter::Slot slot = replica_.shard.limiters.inbound.try_acquire_slot(
      get_required_bytes(first_chunk), replica_.shard.get_store_free_bytes());
  if (!slot) return false;
  replica_.store.begin_snapshot();
  transfer_ = Transfer{.id = first_chunk.transfer_id(), .sender = sender, .slot = std::move(slot)};
  return true;
}

void SnapshotReceiver::abandon_transfer() {
  replica_.store.abandon_snapshot();
  transfer_.reset();
  ++replica_.shard.counters.snapshots_abandoned;
}

Task<void> SnapshotReceiver::store_chunk(ServerId sender, proto::SnapshotChunk chunk,
                                         storage::CellValidator is_cell_valid) {
  runtime::EventLoop& loop = replica_.shard.loop;
  co_await runtime::sleep_for(
      loop, transfer_->slot->reserve_bandwidth(loop.get_monotonic_time(), chunk.data().size()));
  const Result<void> stored = co_await replica_.store.write_snapshot_chunk(
      {std::move(*chunk.mutable_data()), chunk.is_last(), chunk.is_compressed()},
      std::move(is_cell_valid));
  if (!stored) {
    spdlog::error("refusing a malformed snapshot of group {} from server {}",
                  to_underlying(replica_.group), to_underlying(sender));
  }
  ++transfer_->next_sequence;
  transfer_->idle_time = {};
  // The node may have caught up, or lost its leader, during the write.
  if (stored && chunk.is_last() && replica_.node.get_leader() == sender &&
      !replica_.node.commit_if_present(chunk.metadata())) {
    co_await install_snapshot(chunk.metadata());
    transfer_.reset();
  } else if (!stored || chunk.is_last()) {
    hit_probe<"replication.complete_snapshot_abandoned">();
    abandon_transfer();
  }
  respond(sender, chunk.transfer_id());
}

Task<void> SnapshotReceiver::install_snapshot(const proto::SnapshotMetadata& metadata) {
  const storage::LogPosition position{metadata.index(), metadata.term()};
  is_installing_ = true;
  replica_.store.commit_snapshot(position, metadata.membership().SerializeAsString());
  on_store_replaced_();
  co_await replica_.store.sync_applied_state();
  replica_.shard.log_batch.reset_log(replica_.group, position);
  replica_.node.restore_snapshot(metadata);
  is_installing_ = false;
  hit_probe<"replication.snapshot_installed">();
  ++replica_.shard.counters.snapshots_installed;
}

void SnapshotReceiver::respond(ServerId sender, std::uint64_t transfer_id, bool is_deferred) {
  proto::RaftMessage message;
  proto::SnapshotResponse& response = *message.mutable_snapshot_response();
  response.set_transfer_id(transfer_id);
  response.set_accepts_compression(true);
  if (transfer_ && transfer_->id == transfer_id) {
    response.set_next_sequence(transfer_->next_sequence);
  } else {
    response.set_is_deferred(is_deferred);
    response.set_is_ended(!is_deferred);
  }
  replica_.send(sender, std::move(message));
}

}  // namespace tetherfs::replication
