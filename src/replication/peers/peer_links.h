#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include <absl/container/btree_set.h>
#include <absl/functional/any_invocable.h>

#include "base/ids.h"
#include "protocol/cluster.pb.h"
#include "protocol/features.h"
#include "protocol/raft.pb.h"
#include "replication/counters.h"
#include "replication/disk_versions.h"
#include "replication/leadership/loop_monitor.h"
#include "replication/options.h"
#include "replication/peers/peer_transport.h"
#include "replication/peers/server_liveness.h"
#include "rpc/endpoint.h"

namespace tetherfs::replication {

enum class LinkEvent : std::uint8_t {
  kReachable,    // Batches pass in both directions.
  kUnreachable,  // They no longer do.
  kSuspected,    // The remote shard is silent, or the connection to it closed.
  kRestarted,    // The remote shard has a new incarnation.
};

// A link to each remote shard that shares a group with this shard. It batches the messages of all
// those groups and tracks the remote shard's liveness on their behalf.
//
// An idle link sends nothing, and the beacons of ServerLiveness keep it alive. A link whose beacons
// stop, or whose messages get no answer, sends a batch on each tick until the remote shard replies.
class PeerLinks {
 public:
  static constexpr std::uint32_t kBeaconIntervalTicks = 3;

  // During the call, serves_group tells which groups the event concerns.
  using EventHandler = absl::AnyInvocable<void(rpc::Endpoint, LinkEvent)>;

  // The references must outlive this object.
  PeerLinks(PeerTransport& transport, ServerLiveness& liveness, Counters& counters,
            const LoopMonitor& loop_monitor, DiskVersions disk_versions, std::uint64_t incarnation,
            const ReplicationOptions& options, EventHandler event_handler);

  // Maintains a link to the shard of `server` that hosts `group`.
  void track_member(ServerId server, GroupId group);
  // Undoes track_member. A link ends, without an event, when it carries no group.
  void untrack_member(ServerId server, GroupId group);

  // True if `group` tracks the server of `endpoint` and is on that shard.
  [[nodiscard]] bool serves_group(rpc::Endpoint endpoint, GroupId group) const;
  [[nodiscard]] bool is_reachable(ServerId server, GroupId group) const;
  // True if any link to `server` is reachable.
  [[nodiscard]] bool is_reachable(ServerId server) const;

  // True if the latest batch from the shard of `server` that hosts `group` reported a slow disk.
  [[nodiscard]] bool is_disk_slow(ServerId server, GroupId group) const;
  // Sets what this shard's batches report.
  void set_disk_slow(bool is_slow) { is_disk_slow_ = is_slow; }
  // The same for a shard that is catching up in any of its groups.
  [[nodiscard]] bool is_catching_up(ServerId server, GroupId group) const;
  void set_catching_up(bool is_catching_up) { is_catching_up_ = is_catching_up; }
  // Returns the loop delay in that batch.
  [[nodiscard]] std::uint32_t get_loop_delay_percent(ServerId server, GroupId group) const;
  // Returns the load in that batch.
  [[nodiscard]] const proto::LoopLoad& get_load(ServerId server, GroupId group) const;
  void set_load(const proto::LoopLoad& load) { load_ = load; }
  // Returns true, once, if that shard has just granted a reservation (see LoadBalancer), and
  // otherwise requests one.
  [[nodiscard]] bool acquire_reservation(ServerId server, GroupId group,
                                         runtime::MonotonicTime now);
  // The feature version of the server's stored map, and at least protocol::kMinFeatureVersion.
  void set_feature_version(std::uint32_t version) { feature_version_ = version; }
  [[nodiscard]] std::uint32_t get_feature_version() const { return feature_version_; }
  // The history of that map.
  void set_history(const proto::History& history);
  [[nodiscard]] const proto::History& get_history() const { return history_; }

  // Records the liveness information of `batch`. Returns false if there is no link to `sender`, or
  // if the disk of either server is rolled back.
  bool accept_batch(rpc::Endpoint sender, const proto::PeerBatch& batch,
                    runtime::MonotonicTime now);

  // Holds until each peer has confirmed that this server's disk is not rolled back, or for one
  // timeout. Until then the shard must neither vote nor acknowledge.
  [[nodiscard]] bool is_starting() const { return starting_ticks_ > 0; }

  // Queues `message` for the next flush, or drops it if there is no link yet.
  void send(ServerId server, GroupId group, proto::RaftMessage message);
  void flush(bool requests_polling);

  // Expires silent links, and queues the batches and beacons that are due. `skipped_count` ticks
  // were omitted before this one, because is_idle held.
  void tick(runtime::MonotonicTime now, std::uint32_t skipped_count);
  // True if no link needs a tick before the next beacon.
  [[nodiscard]] bool is_idle() const;

 private:
  struct Link {
    std::optional<std::uint64_t> remote_incarnation;
    // Each counts down from the timeout. The second restarts only if the remote shard hears us too.
    std::uint32_t heard_ticks = 0;
    std::uint32_t reachable_ticks = 0;
    // Counts from the first message that was sent since the last batch was received.
    std::optional<std::uint32_t> unanswered_ticks;
    std::uint64_t latest_beacon = 0;
    bool accepts_beacons = false;
    bool is_reply_pending = false;
    proto::PeerBatch batch;
    std::size_t batch_bytes = 0;
    bool is_queued = false;
    bool needs_receiver_version = false;
    bool has_sent_since_tick = false;
    bool is_disk_slow = false;
    bool is_catching_up = false;
    std::uint32_t loop_delay_percent = 0;
    proto::LoopLoad load;
    runtime::MonotonicTime grant_time = runtime::MonotonicTime::min();  // Of an unused reservation.
  };

  struct Peer {
    absl::btree_set<GroupId> groups;
    std::uint32_t shard_count = 0;  // 0 while it is unknown.
    std::map<ShardIndex, Link> links;
  };

  [[nodiscard]] bool accept_disk_versions(rpc::Endpoint sender, Link& link,
                                          const proto::PeerBatch& batch);
  void refresh_shard_count(ServerId server, Peer& peer);
  void tick_link(rpc::Endpoint endpoint, Link& link);
  void apply_beacon(ServerId server, Link& link, runtime::MonotonicTime now,
                    std::uint32_t skipped_count);
  [[nodiscard]] bool is_batch_due(const Link& link) const;
  void contribute_to_beacon(ServerId server, Peer& peer, runtime::MonotonicTime now);
  [[nodiscard]] bool needs_reply(const Link& link) const;
  void queue_link(rpc::Endpoint endpoint, Link& link);
  void send_batch(rpc::Endpoint endpoint, Link& link);
  [[nodiscard]] std::optional<rpc::Endpoint> find_endpoint(ServerId server, GroupId group) const;
  [[nodiscard]] Link* find_link(rpc::Endpoint endpoint);

  PeerTransport& transport_;
  ServerLiveness& liveness_;
  Counters& counters_;
  const LoopMonitor& loop_monitor_;
  DiskVersions disk_versions_;
  std::uint64_t incarnation_;
  std::uint32_t timeout_ticks_;
  runtime::Duration tick_interval_;
  std::uint32_t starting_ticks_ = timeout_ticks_ + 1;
  EventHandler event_handler_;
  std::map<ServerId, Peer> peers_;
  std::vector<rpc::Endpoint> queued_endpoints_;
  std::string buffer_;
  bool is_disk_slow_ = false;
  bool is_catching_up_ = false;
  proto::LoopLoad load_;
  runtime::MonotonicTime reservation_end_time_ =
      runtime::MonotonicTime::min();  // Of the last grant.
  std::uint32_t feature_version_ = protocol::kMinFeatureVersion;
  proto::History history_;
};

}  // namespace tetherfs::replication
