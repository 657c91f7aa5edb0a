// How servers detect that the disk of one of them was rolled back. Each batch carries the version
// of its sender's disk, and each server remembers the newest version that it has seen of each peer.
//
// A restored disk may remember boots of a discarded history. A report therefore counts only if its
// sender follows the receiver's history or a descendant, and an old disk forgets its peers'
// versions when its history changes.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>

#include "base/ids.h"
#include "protocol/raft.pb.h"
#include "storage/log/write_ahead_log.h"
#include "tetherfs/types.h"

namespace tetherfs::replication {

// Starts a new epoch, after `min_epoch`, in which every replica must recover.
void mark_disk_old(proto::DiskState& state, Timestamp now, std::uint64_t min_epoch = 0);

// Starts a new boot. The result must be durable before the server sends anything.
void begin_boot(proto::DiskState& state, std::uint64_t boot_id, const storage::WriteAheadLog& log);

// True if the boot `version` did not start from the disk of which `seen` was seen.
[[nodiscard]] bool is_rolled_back(const proto::DiskVersion& version,
                                  const proto::DiskVersion& seen);

// The owner of a server's proto::DiskState. Every shard calls it on its own loop.
class DiskStateOwner {
 public:
  virtual ~DiskStateOwner() = default;

  // Returns the state as of begin_boot.
  [[nodiscard]] virtual const proto::DiskState& get_boot_state() const = 0;
  // Stores `version` eventually, unless the stored version of `peer` is newer.
  virtual void record_peer_version(ServerId peer, const proto::DiskVersion& version) = 0;
  // The shard of an old disk is about to vote or acknowledge, so no earlier disk is current.
  virtual void record_own_version() const = 0;
  // `peer` has seen `seen`, which this server's disk lacks. The owner durably calls mark_disk_old
  // with seen.epoch(), and restarts the server.
  virtual void handle_rollback(ServerId peer, const proto::DiskVersion& seen) = 0;
};

// The disk versions that one shard knows.
class DiskVersions {
 public:
  // The references must outlive this object.
  DiskVersions(DiskStateOwner& owner, const storage::WriteAheadLog& log);

  // Call at the start and after each change of the stored map.
  void set_history_id(std::uint64_t id);
  // Returns false if the disk of `sender` or that of this server is known to be rolled back.
  [[nodiscard]] bool accept_batch(ServerId sender, const proto::PeerBatch& batch);
  void stamp_batch(ServerId receiver, bool includes_receiver_version,
                   proto::PeerBatch& batch) const;
  // True if `peer` has compared this server's version with the one that it had seen.
  [[nodiscard]] bool is_confirmed_by(ServerId peer) const;
  // Call before `message` is sent.
  void observe_sent_message(const proto::RaftMessage& message);
  void tick();

 private:
  struct Peer {
    proto::DiskVersion version;
    bool is_recorded = true;
    bool has_confirmed = false;
  };

  DiskStateOwner& owner_;
  const storage::WriteAheadLog& log_;
  const proto::DiskVersion& own_version_;
  std::map<ServerId, Peer> peers_;
  std::optional<std::uint64_t> history_id_;
  bool is_rolled_back_ = false;
  bool is_provisional_ = owner_.get_boot_state().is_old();
  std::uint32_t tick_count_ = 0;
};

}  // namespace tetherfs::replication
