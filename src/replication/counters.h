#pragma once

#include <cstdint>
#include <map>
#include <string>

namespace tetherfs::replication {

// Totals of one shard since it started.
struct Counters {
  std::uint64_t elections_won = 0;
  std::uint64_t leaderships_lost = 0;
  std::uint64_t leadership_transfers = 0;
  std::uint64_t load_moves = 0;  // The transfers that the LoadBalancer has started.
  std::uint64_t peer_timeouts = 0;
  std::uint64_t proposals = 0;
  std::uint64_t proposals_overloaded = 0;
  std::uint64_t read_barriers = 0;
  std::uint64_t lease_reads = 0;  // The read barriers that needed no round.
  std::uint64_t hedges = 0;
  std::uint64_t entries_applied = 0;
  std::uint64_t log_reads = 0;
  std::uint64_t log_compactions = 0;
  std::uint64_t snapshots_sent = 0;
  std::uint64_t snapshots_installed = 0;
  std::uint64_t snapshots_deferred = 0;
  std::uint64_t snapshots_abandoned = 0;
  std::uint64_t membership_changes = 0;
  std::uint64_t replicas_deleted = 0;
  std::uint64_t disk_stalls = 0;
  std::uint64_t loop_slowdowns = 0;
  std::uint64_t digests_computed = 0;
  std::uint64_t peer_batches_sent = 0;
  std::uint64_t raft_messages_sent = 0;

  [[nodiscard]] std::map<std::string, std::uint64_t> to_map() const {
    return {{"elections_won", elections_won},
            {"leaderships_lost", leaderships_lost},
            {"leadership_transfers", leadership_transfers},
            {"load_moves", load_moves},
            {"peer_timeouts", peer_timeouts},
            {"proposals", proposals},
            {"proposals_overloaded", proposals_overloaded},
            {"read_barriers", read_barriers},
            {"lease_reads", lease_reads},
            {"hedges", hedges},
            {"entries_applied", entries_applied},
            {"log_reads", log_reads},
            {"log_compactions", log_compactions},
            {"snapshots_sent", snapshots_sent},
            {"snapshots_installed", snapshots_installed},
            {"snapshots_deferred", snapshots_deferred},
            {"snapshots_abandoned", snapshots_abandoned},
            {"membership_changes", membership_changes},
            {"replicas_deleted", replicas_deleted},
            {"disk_stalls", disk_stalls},
            {"loop_slowdowns", loop_slowdowns},
            {"digests_computed", digests_computed},
            {"peer_batches_sent", peer_batches_sent},
            {"raft_messages_sent", raft_messages_sent}};
  }
};

}  // namespace tetherfs::replication
