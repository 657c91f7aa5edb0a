#include "replication/log/stored_log.h"

#include <cstdint>
#include <utility>

#include <fmt/format.h>

#include "base/big_endian.h"
#include "base/corruption.h"
#include "base/planted_bug.h"
#include "base/probe.h"
#include "storage/record.h"
#include "tetherfs/result.h"

namespace tetherfs::replication {

namespace {

// Values of storage::LogEntry::kind. They are on disk: never renumber one.
constexpr std::uint32_t kEmptyEntry = 0;
constexpr std::uint32_t kCommandEntry = 1;
constexpr std::uint32_t kMembershipEntry = 2;
constexpr std::uint32_t kScrubEntry = 3;

proto::Membership decode_membership(GroupId group, const std::string& encoded) {
  proto::Membership membership;
  if (!membership.ParseFromString(encoded) || !raft::is_valid(membership)) {
    throw SetupError(
        fmt::format("group {} has an invalid stored membership", to_underlying(group)));
  }
  return membership;
}

proto::RaftEntry decode_entry(GroupId group, storage::LogEntry& stored) {
  proto::RaftEntry entry;
  entry.set_term(stored.term);
  if (stored.kind == kCommandEntry) {
    entry.set_command(std::move(stored.payload));
  } else if (stored.kind == kMembershipEntry) {
    *entry.mutable_membership() = decode_membership(group, stored.payload);
  } else if (stored.kind == kScrubEntry) {
    *entry.mutable_scrub() = storage::parse_record<proto::ScrubEntry>(stored.payload);
  } else if (stored.kind != kEmptyEntry) {
    throw SetupError(fmt::format("log entry {} of group {} has kind {}, from a newer version",
                                 stored.index, to_underlying(group), stored.kind));
  }
  return entry;
}

raft::Log make_empty_log(storage::LogPosition base, const proto::Membership& membership) {
  proto::SnapshotMetadata metadata;
  metadata.set_index(base.index);
  metadata.set_term(base.term);
  *metadata.mutable_membership() = membership;
  return raft::Log(metadata);
}

}  // namespace

proto::Membership read_applied_membership(GroupId group, const storage::GroupStore& store,
                                          const proto::Membership& initial_membership) {
  const std::string& metadata = store.get_replica_metadata();
  return metadata.empty() ? initial_membership : decode_membership(group, metadata);
}

std::string encode_replica_id(ReplicaId id) {
  std::string extra;
  append_big_endian(extra, id);
  return extra;
}

ReplicaId decode_replica_id(const storage::HardState& hard_state) {
  return hard_state.extra.size() < sizeof(ReplicaId) ? 0 : read_big_endian(hard_state.extra);
}

raft::Node recover_node(ShardContext& shard, GroupId group, ReplicaId replica_id,
                        const storage::GroupStore& store,
                        const proto::Membership& initial_membership) {
  storage::RecoveredLog recovered = shard.log.take_recovered_log(group);
  const storage::LogPosition applied = store.get_applied_position();
  if (applied.index < recovered.base.index) {
    report_corruption(fmt::format(
        "the store of group {} ends at index {}, but its log is compacted up to index {}",
        to_underlying(group), applied.index, recovered.base.index));
  }
  // This is the membership at the applied index, and none before that index is ever asked for.
  const proto::Membership membership = read_applied_membership(group, store, initial_membership);
  raft::Log log = make_empty_log(recovered.base, membership);
  if (is_planted(PlantedBug::kNoLogReplay) && is_partition(group)) recovered.entries.clear();
  for (storage::LogEntry& entry : recovered.entries) log.append(decode_entry(group, entry));

  // The store is ahead after a snapshot, or if other members committed entries before this one
  // synced them. The log then holds only entries that are applied or can never commit.
  if (!log.contains(applied.index, applied.term)) {
    hit_probe<"replication.store_ahead_of_log">();
    log = make_empty_log(applied, membership);
    shard.log_batch.reset_log(group, applied);
  }

  raft::HardState hard_state{.term = recovered.hard_state.term};
  if (recovered.hard_state.vote != 0) {
    hard_state.vote = static_cast<ServerId>(recovered.hard_state.vote);
  }
  if (hard_state.term < initial_membership.recovery_term()) {
    hard_state = {.term = initial_membership.recovery_term()};
  }
  return {shard.server,  shard.options.raft,           hard_state, std::move(log),
          applied.index, shard.loop.generate_random(), replica_id};
}

void encode_write(GroupId group, ReplicaId replica_id, const raft::Output::Write& write,
                  const raft::Log& log, storage::LogBatch& batch) {
  if (write.hard_state) {
    batch.set_hard_state(group, {.term = write.hard_state->term,
                                 .vote = to_underlying(write.hard_state->vote.value_or(ServerId{})),
                                 .extra = encode_replica_id(replica_id)});
  }
  if (!write.first_index) return;
  for (LogIndex index = *write.first_index; index <= log.get_last_index(); ++index) {
    const proto::RaftEntry& entry = log.get_entry(index);
    if (entry.has_membership()) {
      batch.append_entry(group, index, entry.term(), kMembershipEntry,
                         entry.membership().SerializeAsString());
    } else if (entry.has_scrub()) {
      batch.append_entry(group, index, entry.term(), kScrubEntry,
                         entry.scrub().SerializeAsString());
    } else {
      batch.append_entry(group, index, entry.term(),
                         entry.has_command() ? kCommandEntry : kEmptyEntry, entry.command());
    }
  }
}

std::vector<proto::RaftEntry> decode_entries(GroupId group,
                                             std::vector<storage::LogEntry> entries) {
  std::vector<proto::RaftEntry> decoded;
  decoded.reserve(entries.size());
  for (storage::LogEntry& entry : entries) decoded.push_back(decode_entry(group, entry));
  return decoded;
}

}  // namespace tetherfs::replication
