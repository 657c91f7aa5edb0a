#include "replication/group_replica.h"

#include <algorithm>
#include <utility>

#include <absl/algorithm/container.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "base/planted_bug.h"
#include "base/probe.h"
#include "base/transport_limits.h"
#include "protocol/cluster_map.h"
#include "protocol/group_placement.h"
#include "protocol/history.h"
#include "replication/log/stored_log.h"
#include "storage/effects.h"

namespace tetherfs::replication {

namespace {

// An append with such a command still fits in a frame with the rest of its batch.
constexpr std::size_t kMaxCommandBytes = kMaxFrameBytes / 2;

proto::Membership make_initial_membership(const proto::GroupPlacement& placement) {
  proto::Membership membership;
  *membership.mutable_voters() = placement.initial_servers();
  membership.set_recovery_term(placement.initial_recovery_term());
  if (!raft::is_valid(membership)) {
    throw SetupError(fmt::format("group {} needs 1 to {} distinct nonzero server ids",
                                 placement.group(), raft::kMaxMemberCount));
  }
  return membership;
}

// A replica id is the version of the move that added it, and a finished move is committed.
raft::MembershipEpoch get_committed_epoch(const proto::GroupPlacement& placement) {
  std::uint64_t version = 0;
  for (const std::uint32_t server : placement.servers()) {
    if (server == placement.move().add_server()) continue;
    version = std::max(version, protocol::find_replica_id(placement, ServerId{server}).value_or(0));
  }
  return {placement.recovery_term(), version};
}

}  // namespace

GroupReplica::GroupReplica(ShardContext& shard, ReplicaPlacement placement,
                           StateMachineFactory& create_state_machine)
    : shard_(shard),
      group_(GroupId{placement.group.group()}),
      placement_(std::move(placement)),
      replica_id_(protocol::find_replica_id(placement_.group, shard.server).value()),
      initial_membership_(make_initial_membership(placement_.group)),
      store_(shard.store, group_),
      node_(recover_node(shard, group_, replica_id_, store_, initial_membership_)),
      move_executor_(get_parts()),
      leadership_policy_(get_parts(), lease_),
      compactor_(get_parts(), snapshot_senders_),
      snapshot_receiver_(get_parts(), [this] {
        end_leadership();
        state_machine_->load();
      }) {
  report_committed_membership();
  if (shard.is_disk_old || placement_.is_erased) {
    node_.start_recovery(shard.loop.generate_random());
    node_.set_replica_id(replica_id_);  // The stored id may be that of a predecessor.
  }
  state_machine_ = create_state_machine(*this);
  state_machine_->load();
  track_peers();
  update_election_priority();
  if (!shard.is_suspended) campaign_if_preferred();
}

void GroupReplica::campaign_if_preferred() {
  update_term_floor();
  if (leadership_policy_.find_preferred_leader() == shard_.server) node_.campaign();
}

void GroupReplica::close() {
  end_leadership();
  fetches_.cancel_all();
  leadership_timer_.cancel();
  snapshot_senders_.clear();
  snapshot_receiver_.cancel();
  scrubber_.cancel();
  preloader_.cancel();
  for (const ServerId peer : tracked_peers_) shard_.links.untrack_member(peer, group_);
}

void GroupReplica::set_placement(ReplicaPlacement placement) {
  const std::optional<ServerId> preferred_leader = leadership_policy_.find_preferred_leader();
  const ReplicaPlacement previous = std::exchange(placement_, std::move(placement));
  // The previous map was from a discarded history, in which another group had this id.
  if (previous.group.initial_recovery_term() != placement_.group.initial_recovery_term()) {
    initial_membership_ = make_initial_membership(placement_.group);
    node_.set_initial_membership(initial_membership_);
  }
  if (leadership_policy_.find_preferred_leader() != preferred_leader) {
    leadership_policy_.reset_in_sync_time();
  }
  update_election_priority();
  report_committed_membership();
  const ReplicaId id = protocol::find_replica_id(placement_.group, shard_.server).value();
  if (std::exchange(replica_id_, id) != id) node_.set_replica_id(id);
  // The link to a server stays up when only its replica of this group is deleted.
  for (const proto::ReplicaIdentity& replica : previous.group.replicas()) {
    const ServerId server{replica.server()};
    if (protocol::find_replica_id(placement_.group, server) != replica.replica_id()) {
      node_.on_peer_restarted(server);
    }
  }
}

void GroupReplica::report_committed_membership() {
  const proto::GroupPlacement& group = placement_.group;
  node_.set_committed_epoch(get_committed_epoch(group));
  if (group.has_move()) return;
  proto::Membership membership;
  *membership.mutable_voters() = group.servers();
  membership.set_recovery_term(group.recovery_term());
  membership.set_move_version(placement_.map_version);
  node_.set_finished_membership(std::move(membership));
}

void GroupReplica::update_election_priority() {
  // A leader serves only once it has applied its whole log.
  const bool is_replaying =
      node_.get_commit_index() > get_applied_index() + shard_.options.raft.max_apply_lag_entries;
  node_.set_yields_elections(is_replaying || !placement_.is_active(shard_.server) ||
                             shard_.disk_monitor.is_stalled());
}

void GroupReplica::update_term_floor() {
  if (placement_.format_time == Timestamp()) return;
  const std::chrono::milliseconds age =
      protocol::get_file_system_age(placement_.format_time, shard_.loop.get_wall_time());
  node_.set_term_floor(node_.get_log().get_membership().recovery_term() + age.count());
}

proto::Membership GroupReplica::get_applied_membership() const {
  return read_applied_membership(group_, store_, initial_membership_);
}

Task<Result<std::any>> GroupReplica::propose(Term term, std::string command) {
  if (leader_term_ != term || !is_leading()) co_return Error::kNotLeader;
  if (command.size() > kMaxCommandBytes) co_return Error::kInvalidArgument;
  const Result<LogIndex> index =
      is_backlogged() ? Result<LogIndex>(Error::kOverloaded) : node_.propose(std::move(command));
  if (!index) {
    ++shard_.counters.proposals_overloaded;
    co_return index.error();
  }
  ++shard_.counters.proposals;
  co_return co_await await_entry(*index);
}

Task<Result<LogIndex>> GroupReplica::request_scrub() {
  if (!is_leading()) co_return Error::kNotLeader;
  proto::ScrubEntry scrub;
  scrub.set_verifies_chunks(true);
  const Result<LogIndex> index = node_.propose_scrub(std::move(scrub));
  if (!index) co_return index;
  const Result<std::any> result = co_await await_entry(*index);
  co_return result ? index : result.error();
}

Result<void> GroupReplica::force_recovery(const proto::ForceRecoveryRequest& request) {
  if (snapshot_receiver_.is_installing()) return Error::kConflict;
  const Result<void> status =
      node_.force_recovery(request.membership(), state_machine_->make_recovery_commands(request));
  if (!status) return status;
  lease_.assume_new_leases();
  spdlog::warn(
      "forced recovery of group {} in term {}: entries that only other replicas had are lost",
      to_underlying(group_), request.membership().recovery_term());
  shard_.schedule_output(group_);
  return {};
}

runtime::Future<Result<std::any>> GroupReplica::await_entry(LogIndex index) {
  const runtime::MonotonicTime now = shard_.loop.get_monotonic_time();
  shard_.commits.record_proposal(proposals_.size(), now);
  has_unsent_proposals_ = true;
  proposals_.push_back({index, now, runtime::Promise<Result<std::any>>(shard_.loop)});
  shard_.schedule_output(group_);
  return proposals_.back().result.get_future();
}

Task<Result<void>> GroupReplica::wait_for_read_barrier() {
  if (!is_leading()) co_return Error::kNotLeader;
  if (is_planted(PlantedBug::kNoReadBarrier)) co_return Result<void>();
  ++shard_.counters.read_barriers;
  const bool has_lease = lease_.use_read_lease();
  if (has_lease) {
    ++shard_.counters.lease_reads;
    if (get_applied_index() == node_.get_commit_index()) co_return Result<void>();
  }
  barriers_.push_back({has_lease ? 0 : *node_.request_read_round(), node_.get_commit_index(),
                       shard_.loop.get_monotonic_time(),
                       runtime::Promise<Result<void>>(shard_.loop)});
  shard_.schedule_output(group_);
  co_return co_await barriers_.back().result.get_future();
}

proto::ReplicaStatus GroupReplica::get_status() const {
  proto::ReplicaStatus status;
  status.set_group(to_underlying(group_));
  status.set_term(node_.get_term());
  status.set_leader(to_underlying(node_.get_leader().value_or(ServerId{})));
  status.set_last_index(node_.get_log().get_last_index());
  status.set_last_term(node_.get_log().get_last_term());
  status.set_commit_index(node_.get_commit_index());
  status.set_applied_index(get_applied_index());
  status.set_is_serving(is_leading());
  status.set_replica_id(replica_id_);
  *status.mutable_membership() = get_applied_membership();
  if (node_.get_log().get_membership_index() > get_applied_index()) {
    *status.mutable_unapplied_membership() = node_.get_log().get_membership();
  }
  status.set_stored_bytes(store_.get_cell_bytes());
  status.set_is_recovering(node_.is_recovering());
  status.set_has_diverged(node_.has_diverged());
  status.set_lacks_snapshot_space(snapshot_receiver_.lacks_space());
  // No member answers a retained replica, so its comparison says nothing about the group.
  status.set_is_comparing_logs(node_.is_comparing_logs() && !placement_.is_retained);
  for (const ServerId member : node_.list_awaited_members()) {
    // A replica that the placement no longer lists is deleted, and never answers.
    if (status.is_comparing_logs() && protocol::has_replica_on(placement_.group, member)) {
      status.add_awaited_servers(to_underlying(member));
    }
  }
  *status.mutable_scrub() = scrubber_.get_status();
  if (!is_leading()) return status;
  for (const ServerId member : raft::get_members(node_.get_log().get_membership())) {
    if (node_.is_in_sync(member)) status.add_in_sync_servers(to_underlying(member));
    if (member != shard_.server) add_member_progress(member, status);
  }
  return status;
}

LogIndex GroupReplica::get_fully_replicated_index() const {
  if (!is_leading()) return 0;
  LogIndex index = get_applied_index();
  for (const std::uint32_t voter : node_.get_log().get_membership().voters()) {
    if (ServerId{voter} == shard_.server) continue;
    index = std::min(index, node_.find_progress(ServerId{voter})->match_index);
  }
  return index;
}

void GroupReplica::add_member_progress(ServerId member, proto::ReplicaStatus& status) const {
  const raft::Progress& progress = *node_.find_progress(member);
  proto::MemberProgress& report = *status.add_members();
  report.set_server(to_underlying(member));
  report.set_is_reachable(node_.is_reachable(member));
  report.set_match_index(progress.match_index);
  report.set_missing_chunk_count(progress.chunks.missing_count);
  if (const auto sender = snapshot_senders_.find(member); sender != snapshot_senders_.end()) {
    report.set_snapshot_bytes(sender->second.get_sent_bytes());
  }
}

void GroupReplica::receive(ServerId sender, proto::RaftMessage message) {
  if (snapshot_receiver_.is_installing() || !node_.admit_message(sender, message)) return;
  lease_.observe_message(message);
  if (is_partition(group_)) effect_channel_.receive_effects(message);
  if (message.has_vote_response()) update_term_floor();
  if (message.append_request().commit_index() >
      get_applied_index() + shard_.options.raft.max_apply_lag_entries) {
    shard_.replay_end_time = shard_.loop.get_monotonic_time() +
                             shard_.options.peer_timeout_ticks * shard_.options.tick_interval;
  }
  if (message.has_heartbeat_request()) {
    node_.set_chunk_status(state_machine_->get_chunk_status().value_or(raft::ChunkStatus{}));
  }
  if (message.has_snapshot_chunk()) {
    snapshot_receiver_.handle_chunk(sender, message.term(),
                                    std::move(*message.mutable_snapshot_chunk()),
                                    state_machine_->get_cell_validator());
  } else if (message.has_snapshot_response()) {
    const auto transfer = snapshot_senders_.find(sender);
    if (transfer != snapshot_senders_.end()) {
      transfer->second.handle_response(message.snapshot_response());
    }
  } else {
    // The leader sends the entries again after its next probe.
    if (message.has_append_request() && is_backlogged()) {
      hit_probe<"replication.append_dropped_by_backlog">();
      message.mutable_append_request()->clear_entries();
    }
    node_.receive(sender, std::move(message));
  }
}

void GroupReplica::handle_link_event(ServerId peer, LinkEvent event) {
  switch (event) {
    case LinkEvent::kReachable:
    case LinkEvent::kUnreachable:
      node_.set_reachable(peer, event == LinkEvent::kReachable);
      compactor_.record_reachability_change();
      break;
    case LinkEvent::kSuspected:
      node_.suspect_peer(peer);
      break;
    case LinkEvent::kRestarted:
      node_.on_peer_restarted(peer);
      break;
  }
  if (peer == leadership_policy_.find_preferred_leader()) leadership_policy_.reset_in_sync_time();
}

void GroupReplica::request_compaction(LogIndex index) {
  if (!snapshot_receiver_.is_installing()) compactor_.request_compaction(index);
}

void GroupReplica::tick() {
  if (shard_.is_suspended || snapshot_receiver_.is_installing()) return;
  node_.tick();
  for (auto& [member, transfer] : snapshot_senders_) {
    if (node_.needs_snapshot(member)) transfer.tick();
  }
  snapshot_receiver_.tick();
  compactor_.tick();
  effect_channel_.tick();
  is_batch_due_ = get_applied_index() < node_.get_commit_index();
  if (is_leading()) move_executor_.tick(*state_machine_);
  if (can_hand_over()) leadership_policy_.tick(*state_machine_);
}

// With a stalled disk, the winner of an election may never apply enough entries to begin leading.
bool GroupReplica::can_hand_over() const {
  return is_leading() ||
         (node_.is_leader() && won_term_ == node_.get_term() && shard_.disk_monitor.is_stalled());
}

bool GroupReplica::needs_tick() const {
  return node_.needs_tick() || is_collecting_batch() || is_yielding_ ||
         effect_channel_.needs_tick() || compactor_.needs_tick() ||
         snapshot_receiver_.needs_tick() || (is_leading() && move_executor_.needs_tick()) ||
         (can_hand_over() && leadership_policy_.needs_tick());
}

bool GroupReplica::hedge_if_late(runtime::MonotonicTime now) {
  runtime::MonotonicTime start_time = now;
  if (!proposals_.empty() && proposals_.front().index > node_.get_commit_index()) {
    start_time = proposals_.front().start_time;
  } else if (!barriers_.empty() && barriers_.front().round > node_.get_confirmed_read_round()) {
    start_time = barriers_.front().start_time;
  }
  if (!hedge_policy_.take_hedge(start_time, now)) return false;
  ++shard_.counters.hedges;
  node_.release_deferred_messages();
  return true;
}

std::optional<raft::WriteId> GroupReplica::write_output() {
  if (std::exchange(has_unsent_proposals_, false) && shard_.commits.uses_all_members())
    node_.release_deferred_messages();
  track_peers();
  if (node_.is_leader() && won_term_ != node_.get_term()) record_election();
  raft::Output output = node_.take_output();
  lease_.record_round();
  for (raft::OutboundMessage& outbound : output.messages) {
    lease_.stamp_message(outbound.message);
    if (shard_.options.sends_effects && is_leading()) {
      effect_channel_.attach_effects(outbound.receiver, outbound.message);
    }
    shard_.links.send(outbound.receiver, group_, std::move(outbound.message));
  }
  for (const raft::Output::Fetch& fetch : output.fetches) fetches_.spawn(fetch_entries(fetch));
  std::erase_if(snapshot_senders_,
                [&](const auto& transfer) { return !node_.needs_snapshot(transfer.first); });
  for (const ServerId member : output.snapshot_receivers) {
    snapshot_senders_.erase(member);
    snapshot_senders_.try_emplace(member, get_parts(), member);
  }
  if (!output.write) return std::nullopt;
  encode_write(group_, replica_id_, *output.write, node_.get_log(), shard_.log_batch);
  return output.write->id;
}

void GroupReplica::record_election() {
  won_term_ = node_.get_term();
  lease_.begin_term();
  if (shard_.options.on_election_won) shard_.options.on_election_won(group_, won_term_);
}

bool GroupReplica::apply_committed_entries(std::uint64_t max_count) {
  if (snapshot_receiver_.is_installing()) return true;
  const LogIndex last_index = std::min(node_.get_commit_index(), get_applied_index() + max_count);
  if (node_.is_leader() && !leader_term_ && has_apply_backlog() && !preloader_.is_waiting()) {
    shard_.leader_replay_end_time =
        shard_.loop.get_monotonic_time() +
        shard_.options.peer_timeout_ticks * shard_.options.tick_interval;
  }
  is_yielding_ = yields_to_leader_replay();
  bool is_waiting = preloader_.is_waiting() || is_collecting_batch() || is_yielding_;
  while (!is_waiting && get_applied_index() < last_index && !shard_.store.is_backlogged()) {
    is_waiting = !try_apply_entry(get_applied_index() + 1);
    is_batch_due_ = get_applied_index() < node_.get_commit_index();
  }
  node_.set_applied_index(get_applied_index());
  if (is_leading()) {
    complete_barriers();
  } else {
    end_leadership();
    update_election_priority();
    begin_leadership_when_due();
  }
  evict_entries();
  compactor_.enforce_retention();
  return get_applied_index() == node_.get_commit_index() || is_waiting;
}

// Unsent entries stay longer, so that a member that catches up stops depending on log reads.
void GroupReplica::evict_entries() {
  const ReplicationOptions& options = shard_.options;
  node_.evict_entries(std::min(get_applied_index(), node_.get_sent_index()),
                      options.cached_entry_bytes);
  node_.evict_entries(get_applied_index(),
                      options.cached_entry_bytes + options.raft.max_uncommitted_bytes);
}

// Nobody waits for a partition's follower, and entries cost less when many are applied together.
bool GroupReplica::is_collecting_batch() const {
  const LogIndex entry_count = node_.get_commit_index() - get_applied_index();
  return entry_count > 0 && entry_count < shard_.options.follower_apply_batch && !is_batch_due_ &&
         is_partition(group_) && !leader_term_ &&
         get_leader().value_or(shard_.server) != shard_.server && !is_backlogged();
}

bool GroupReplica::has_apply_backlog() const {
  return node_.get_commit_index() > get_applied_index() + shard_.options.max_apply_batch;
}

// Clients wait for the replay of a new leader, and not for that of a follower.
bool GroupReplica::yields_to_leader_replay() const {
  return has_apply_backlog() && is_partition(group_) && !node_.is_leader() && !is_backlogged() &&
         shard_.loop.get_monotonic_time() < shard_.leader_replay_end_time;
}

// Unlike leader_term_, this ends as soon as the node steps down.
bool GroupReplica::is_leading() const {
  return node_.is_leader() && leader_term_ == node_.get_term();
}

// True while the write-ahead log or the store is too far behind to accept more entries.
bool GroupReplica::is_backlogged() const {
  const raft::Log& log = node_.get_log();
  const std::uint64_t unapplied_bytes =
      log.get_bytes_after(get_applied_index()) - log.get_bytes_after(node_.get_commit_index());
  return unapplied_bytes >= shard_.options.raft.max_uncommitted_bytes || shard_.log.is_backlogged();
}

// Either the log or the placement may be behind, so the peers are those of both.
void GroupReplica::track_peers() {
  raft::ServerList peers = raft::get_members(node_.get_log().get_membership());
  for (const proto::ReplicaIdentity& replica : placement_.group.replicas()) {
    if (!absl::c_linear_search(peers, ServerId{replica.server()})) {
      peers.push_back(ServerId{replica.server()});
    }
  }
  peers.erase(std::ranges::find(peers, shard_.server));
  if (peers != tracked_peers_) set_tracked_peers(std::move(peers));
}

void GroupReplica::set_tracked_peers(raft::ServerList peers) {
  for (const ServerId peer : peers) {
    shard_.links.track_member(peer, group_);
    node_.set_reachable(peer, shard_.links.is_reachable(peer, group_));
  }
  for (const ServerId peer : std::exchange(tracked_peers_, std::move(peers))) {
    if (absl::c_linear_search(tracked_peers_, peer)) continue;
    shard_.links.untrack_member(peer, group_);
    node_.set_reachable(peer, false);
    node_.suspect_peer(peer);
  }
}

Task<void> GroupReplica::fetch_entries(raft::Output::Fetch fetch) {
  hit_probe<"replication.entries_read_from_log">();
  ++shard_.counters.log_reads;
  std::vector<storage::LogEntry> entries = co_await shard_.log.read_entries(
      shard_.loop, group_, fetch.first_index, fetch.last_index, fetch.max_bytes);
  node_.on_entries_fetched(fetch, decode_entries(group_, std::move(entries)));
  shard_.schedule_output(group_);
}

// Returns false if the entry waits for an event that schedules the replica's output.
bool GroupReplica::try_apply_entry(LogIndex index) {
  std::optional<std::string_view> effects = effect_channel_.find_effects(index);
  if (effects && !state_machine_->are_effects_valid(*effects)) effects = "";
  const bool is_ready =
      effects && (effects->empty() ? preloader_.prepare_entry(*state_machine_, index)
                                   : preloader_.prepare_effects(*state_machine_, index, *effects));
  if (is_ready) apply_entry(index, *effects);
  return is_ready;
}

std::any GroupReplica::run_command(LogIndex index, const proto::RaftEntry& entry) {
  if (!shard_.options.sends_effects || !is_partition(group_) || !is_leading()) {
    return state_machine_->apply(index, entry.command());
  }
  recorded_effects_.clear();
  store_.record_effects(&recorded_effects_);
  std::any result = state_machine_->apply(index, entry.command());
  store_.record_effects(nullptr);
  if (!state_machine_->can_replace_command(recorded_effects_)) recorded_effects_.clear();
  effect_channel_.queue_effects(index, recorded_effects_);
  return result;
}

void GroupReplica::apply_entry(LogIndex index, std::string_view effects) {
  const proto::RaftEntry& entry = node_.get_log().get_entry(index);
  if (leader_term_ != entry.term()) end_leadership();

  std::any result;
  if (!effects.empty()) {
    hit_probe<"replication.effects_applied">();
    storage::apply_effects(effects, store_);
    state_machine_->on_effects_applied(entry.command(), effects);
  } else if (entry.has_command()) {
    result = run_command(index, entry);
  }
  if (entry.has_membership()) store_.set_replica_metadata(entry.membership().SerializeAsString());
  store_.set_applied_position({index, entry.term()});
  ++shard_.counters.entries_applied;
  if (entry.has_scrub()) scrubber_.start_digest(entry.scrub().verifies_chunks());
  if (entry.scrub().verifies_chunks()) state_machine_->start_chunk_verification();

  if (!proposals_.empty() && proposals_.front().index == index) {
    hedge_policy_.record_latency(shard_.loop.get_monotonic_time() - proposals_.front().start_time);
    proposals_.front().result.set_value(Result<std::any>(tl::in_place, std::move(result)));
    proposals_.pop_front();
  }
}

// An earlier leader may still answer reads without the entries that this one has just committed.
void GroupReplica::begin_leadership_when_due() {
  const Term term = node_.get_term();
  if (!node_.is_leader() || store_.get_applied_position().term != term) return;
  const runtime::MonotonicTime start_time = lease_.get_earlier_read_lease_expiry();
  if (shard_.loop.get_monotonic_time() < start_time) {
    hit_probe<"replication.leader_waited_for_read_lease">();
    return leadership_timer_.start_at(start_time, [this] { shard_.schedule_output(group_); });
  }
  leader_term_ = term;
  ++shard_.counters.elections_won;
  lease_.begin_serving();
  leadership_policy_.begin_term();
  spdlog::debug("server {} leads group {} in term {}", to_underlying(shard_.server),
                to_underlying(group_), term);
  state_machine_->on_leadership_gained(term);
}

void GroupReplica::complete_barriers() {
  if (barriers_.empty()) return;
  const raft::ReadRound confirmed_round = node_.get_confirmed_read_round();
  while (!barriers_.empty() && barriers_.front().round <= confirmed_round &&
         barriers_.front().commit_index <= get_applied_index()) {
    if (barriers_.front().round != 0) {
      hedge_policy_.record_latency(shard_.loop.get_monotonic_time() - barriers_.front().start_time);
    }
    barriers_.front().result.set_value({});
    barriers_.pop_front();
  }
}

void GroupReplica::end_leadership() {
  if (!leader_term_) return;
  leader_term_.reset();
  move_executor_.resume_writes(*state_machine_);
  ++shard_.counters.leaderships_lost;
  state_machine_->on_leadership_lost();
  if (!proposals_.empty()) hit_probe<"replication.proposal_interrupted">();
  for (const Proposal& proposal : proposals_) proposal.result.set_value(Error::kInterrupted);
  for (const Barrier& barrier : barriers_) barrier.result.set_value(Error::kNotLeader);
  proposals_.clear();
  barriers_.clear();
}

}  // namespace tetherfs::replication
