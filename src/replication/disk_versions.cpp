#include "replication/disk_versions.h"

#include <algorithm>
#include <utility>

#include "base/planted_bug.h"
#include "protocol/conversions.h"

namespace tetherfs::replication {
namespace {

// How often the log positions of peers are passed to the owner.
constexpr std::uint32_t kRecordIntervalTicks = 40;

}  // namespace

// The clock orders the epochs of a disk that has forgotten its previous one. If the clock is
// behind, a peer reports a rollback, and the next epoch follows the one that it names.
void mark_disk_old(proto::DiskState& state, Timestamp now, std::uint64_t min_epoch) {
  const std::uint64_t time = std::max<std::int64_t>(protocol::encode_time(now), 0);
  state.mutable_version()->set_epoch(std::max({state.version().epoch(), min_epoch, time}) + 1);
  state.set_is_old(true);
}

void begin_boot(proto::DiskState& state, std::uint64_t boot_id, const storage::WriteAheadLog& log) {
  proto::DiskVersion& version = *state.mutable_version();
  version.set_boot_count(version.boot_count() + 1);
  version.set_boot_id(boot_id);
  version.set_boot_log_position(log.get_durable_position());
}

bool is_rolled_back(const proto::DiskVersion& version, const proto::DiskVersion& seen) {
  if (version.boot_id() == seen.boot_id()) return false;
  if (version.epoch() != seen.epoch()) return version.epoch() < seen.epoch();
  return version.boot_count() <= seen.boot_count() ||
         version.boot_log_position() < seen.log_position();
}

DiskVersions::DiskVersions(DiskStateOwner& owner, const storage::WriteAheadLog& log)
    : owner_(owner), log_(log), own_version_(owner.get_boot_state().version()) {
  for (const auto& [peer, version] : owner.get_boot_state().peer_versions()) {
    peers_[ServerId{peer}].version = version;
  }
}

void DiskVersions::set_history_id(std::uint64_t id) {
  if (std::exchange(history_id_, id).value_or(id) == id || !owner_.get_boot_state().is_old())
    return;
  for (auto& [server, peer] : peers_) peer.version.Clear();
}

bool DiskVersions::accept_batch(ServerId sender, const proto::PeerBatch& batch) {
  Peer& peer = peers_[sender];
  if (is_rolled_back_) return false;
  // A batch does not show whether another history is a descendant, but an exchange does.
  if (batch.has_receiver_version() && (batch.history_id() == history_id_.value_or(0) ||
                                       is_planted(PlantedBug::kForeignRollbackReport))) {
    is_rolled_back_ = is_rolled_back(own_version_, batch.receiver_version());
    if (is_rolled_back_) {
      owner_.handle_rollback(sender, batch.receiver_version());
      return false;
    }
    peer.has_confirmed = true;
  }

  const proto::DiskVersion& version = batch.sender_version();
  if (is_rolled_back(version, peer.version)) return false;
  if (batch.is_version_provisional()) return true;
  if (version.boot_id() != peer.version.boot_id()) {
    peer.version = version;
    owner_.record_peer_version(sender, version);
  } else if (version.log_position() > peer.version.log_position()) {
    peer.version.set_log_position(version.log_position());
    peer.is_recorded = false;
  }
  return true;
}

void DiskVersions::stamp_batch(ServerId receiver, bool includes_receiver_version,
                               proto::PeerBatch& batch) const {
  *batch.mutable_sender_version() = own_version_;
  batch.mutable_sender_version()->set_log_position(log_.get_durable_position());
  batch.set_is_version_provisional(is_provisional_);
  if (includes_receiver_version) *batch.mutable_receiver_version() = peers_.at(receiver).version;
}

bool DiskVersions::is_confirmed_by(ServerId peer) const {
  const auto found = peers_.find(peer);
  return found != peers_.end() && found->second.has_confirmed;
}

void DiskVersions::observe_sent_message(const proto::RaftMessage& message) {
  if (!is_provisional_ || message.has_recovery_request() || message.has_recovery_response()) return;
  is_provisional_ = false;
  owner_.record_own_version();
}

void DiskVersions::tick() {
  if (++tick_count_ % kRecordIntervalTicks != 0) return;
  for (auto& [id, peer] : peers_) {
    if (!std::exchange(peer.is_recorded, true)) owner_.record_peer_version(id, peer.version);
  }
}

}  // namespace tetherfs::replication
