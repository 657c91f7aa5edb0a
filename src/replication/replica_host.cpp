#include "replication/replica_host.h"

#include <algorithm>
#include <functional>

#include <spdlog/spdlog.h>

#include "base/check.h"
#include "protocol/features.h"
#include "protocol/history.h"
#include "raft/validation.h"

namespace tetherfs::replication {
namespace {

constexpr runtime::Duration kMinLoggedLateness = std::chrono::milliseconds(200);
constexpr runtime::Duration kLoadSampleInterval = std::chrono::milliseconds(250);

}  // namespace

ReplicaHost::ReplicaHost(runtime::EventLoop& loop, rpc::Endpoint endpoint,
                         std::uint32_t shard_count, storage::WriteAheadLog& log,
                         storage::ShardStore& store, PeerTransport& transport,
                         ServerLiveness& liveness, CommitPolicy& commit_policy,
                         SnapshotLimiters& limiters, DiskStateOwner& disk_state,
                         const ReplicationOptions& options,
                         StateMachineFactory create_state_machine)
    : endpoint_(endpoint),
      shard_count_(shard_count),
      create_state_machine_(std::move(create_state_machine)),
      shard_{.loop = loop,
             .server = endpoint.server,
             .log = log,
             .store = store,
             .limiters = limiters,
             .options = options,
             .is_disk_old = disk_state.get_boot_state().is_old(),
             .links = PeerLinks(transport, liveness, shard_.counters, shard_.loop_monitor,
                                DiskVersions(disk_state, log), loop.generate_random(), options,
                                std::bind_front(&ReplicaHost::handle_link_event, this)),
             .commits = CommitScheduler(loop, log, commit_policy, [this] { release_proposals(); }),
             .schedule_output = [this](GroupId group) { schedule_output(slots_.at(group)); }},
      tick_timer_(loop),
      apply_timer_(loop) {
  store.set_drain_callback([this] { resume_applying(); });
  tick_timer_.start_after({}, [this] { tick(); });
}

void ReplicaHost::place_replica(ReplicaPlacement placement) {
  const GroupId group{placement.group.group()};
  check(is_on_shard(group), "the group belongs to this shard");
  if (GroupReplica* replica = find_replica(group)) {
    replica->set_placement(std::move(placement));
  } else {
    slots_.emplace(group, Slot{std::make_unique<GroupReplica>(shard_, std::move(placement),
                                                              create_state_machine_)});
  }
  schedule_output(slots_.at(group));
}

std::unique_ptr<GroupReplica> ReplicaHost::close_replica(GroupId group) {
  Slot* slot = find_slot(group);
  if (slot == nullptr) return nullptr;
  slot->replica->close();
  shard_.request_rates.remove_group(group);
  // Its last records must precede the one that removes the group.
  write_log_batch({});
  for (auto* slots : {&scheduled_slots_, &ticking_slots_, &unapplied_slots_, &held_slots_}) {
    std::erase(*slots, slot);
  }
  return std::move(slots_.extract(group).mapped().replica);
}

void ReplicaHost::resume_replicas() {
  shard_.is_suspended = false;
  for (auto& [group, slot] : slots_) {
    slot.replica->campaign_if_preferred();
    schedule_output(slot);
  }
}

GroupReplica* ReplicaHost::find_replica(GroupId group) {
  Slot* slot = find_slot(group);
  return slot == nullptr ? nullptr : slot->replica.get();
}

bool ReplicaHost::deliver_batch(rpc::Endpoint sender, std::string_view payload) {
  if (!inbound_batch_.ParseFromArray(payload.data(), static_cast<int>(payload.size())))
    return false;
  if (inbound_batch_.feature_version() < protocol::kMinFeatureVersion) {
    if (old_peer_log_throttle_.try_acquire(shard_.loop.get_monotonic_time())) {
      spdlog::error(
          "refusing the Raft messages of server {}: its feature version is below {}; restart every "
          "server with this release",
          to_underlying(sender.server), protocol::kMinFeatureVersion);
    }
    return true;
  }
  inbound_batch_.mutable_messages()->Swap(inbound_batch_.mutable_versioned_messages());
  if (!std::ranges::all_of(inbound_batch_.messages(), raft::is_well_formed)) return false;
  if (!shard_.links.accept_batch(sender, inbound_batch_, shard_.loop.get_monotonic_time()))
    return true;
  schedule_flush();
  if (shard_.is_suspended || shard_.links.is_starting()) return true;
  // Only the stored map keeps an earlier release from starting on a log with newer commands.
  if (inbound_batch_.feature_version() > shard_.links.get_feature_version()) return true;
  // The sender's logs may be those of a sibling history.
  if (!protocol::descends_from(shard_.links.get_history(), inbound_batch_.history_id()))
    return true;
  if (inbound_batch_.requests_polling()) shard_.commits.start_polling();
  for (proto::RaftMessage& message : *inbound_batch_.mutable_messages()) {
    const GroupId group{message.group()};
    Slot* slot = find_slot(group);
    // A follower watches its leader through the group's link, so only that link may introduce one.
    if (slot == nullptr || !shard_.links.serves_group(sender, group)) continue;
    slot->replica->receive(sender.server, std::move(message));
    schedule_output(*slot);
  }
  return true;
}

void ReplicaHost::on_connection_closed(rpc::Endpoint endpoint) {
  // Every failed reconnect to a dead server is reported too, and must not wake the groups.
  const bool leads_any_group = std::ranges::any_of(slots_, [&](const auto& slot) {
    return slot.second.replica->get_leader() == endpoint.server;
  });
  if (leads_any_group) handle_link_event(endpoint, LinkEvent::kSuspected);
}

bool ReplicaHost::is_peer_alive(ServerId server) const {
  return server == endpoint_.server || shard_.links.is_reachable(server);
}

std::vector<proto::ReplicaStatus> ReplicaHost::get_replica_statuses() const {
  std::vector<proto::ReplicaStatus> statuses;
  statuses.reserve(slots_.size());
  for (const auto& [group, slot] : slots_) statuses.push_back(slot.replica->get_status());
  return statuses;
}

ReplicaHost::Slot* ReplicaHost::find_slot(GroupId group) {
  const auto found = slots_.find(group);
  return found == slots_.end() ? nullptr : &found->second;
}

void ReplicaHost::handle_link_event(rpc::Endpoint endpoint, LinkEvent event) {
  for (auto& [group, slot] : slots_) {
    if (!shard_.links.serves_group(endpoint, group)) continue;
    slot.replica->handle_link_event(endpoint.server, event);
    schedule_output(slot);
  }
}

void ReplicaHost::schedule_tick(std::uint32_t skipped_count) {
  skipped_tick_count_ = skipped_count;
  tick_timer_.start_at(last_tick_time_ + (skipped_count + 1) * shard_.options.tick_interval,
                       [this] { tick(); });
}

// An idle shard wakes only for beacons. Any work brings back the ticks that have not passed yet.
void ReplicaHost::adjust_tick_rate(runtime::MonotonicTime now) {
  if (!std::exchange(has_ticked_since_flush_, false) && skipped_tick_count_ == 0) return;
  const bool is_idle =
      ticking_slots_.empty() && shard_.links.is_idle() && shard_.disk_monitor.is_idle();
  const std::uint32_t skipped_count =
      is_idle ? PeerLinks::kBeaconIntervalTicks - 1
              : std::min<std::int64_t>((now - last_tick_time_) / shard_.options.tick_interval,
                                       skipped_tick_count_);
  if (skipped_count != skipped_tick_count_) schedule_tick(skipped_count);
}

void ReplicaHost::tick() {
  const std::uint32_t skipped_count = skipped_tick_count_;
  const runtime::MonotonicTime previous_time =
      std::exchange(last_tick_time_, shard_.loop.get_monotonic_time());
  const runtime::Duration previous_cpu_time =
      std::exchange(last_tick_cpu_time_, shard_.get_thread_cpu_time());
  sample_request_counts();
  if (last_tick_time_ >= next_load_sample_time_) sample_load();
  if (previous_time != runtime::MonotonicTime()) {
    const runtime::Duration interval = (skipped_count + 1) * shard_.options.tick_interval;
    tick_loop_monitor(interval, last_tick_time_ - previous_time - interval,
                      last_tick_cpu_time_ - previous_cpu_time);
  }
  has_ticked_since_flush_ = true;
  schedule_tick(/*skipped_count=*/0);
  tick_disk_monitor();
  shard_.commits.tick(get_utilization(get_load()));
  shard_.links.set_catching_up(is_catching_up());
  for (Slot* slot : std::exchange(ticking_slots_, {})) {
    slot->is_ticking = false;
    slot->replica->tick();
    schedule_output(*slot);
  }
  shard_.links.tick(last_tick_time_, skipped_count);
  for (const storage::CompactionRequest& request : shard_.log.get_compaction_requests()) {
    if (Slot* slot = find_slot(request.group)) {
      slot->replica->request_compaction(request.index);
      schedule_output(*slot);
    }
  }
  schedule_flush();
}

void ReplicaHost::sample_request_counts() {
  for (const auto& [group, slot] : slots_) {
    if (slot.replica->get_leader_term()) {
      shard_.request_rates.record_count(group, shard_.get_request_count(group), last_tick_time_);
    } else {
      shard_.request_rates.remove_group(group);
    }
  }
}

void ReplicaHost::sample_load() {
  next_load_sample_time_ = last_tick_time_ + kLoadSampleInterval;
  shard_.load_meter.record_sample(
      {last_tick_time_, shard_.get_busy_time(), last_tick_cpu_time_, shard_.get_machine_load()});
  shard_.links.set_load(get_load());
  if (load_balancer_.record_load(get_load(), last_tick_time_)) move_leadership();
}

// A move starts at the sample after its target has granted a reservation, if it is still the best.
void ReplicaHost::move_leadership() {
  std::vector<LeadershipMove> moves;
  for (const auto& [group, slot] : slots_) {
    if (const LeadershipPolicy* policy = slot.replica->find_leadership_policy())
      policy->add_possible_moves(moves);
  }
  const LeadershipMove* move = LoadBalancer::choose_move(get_load(), moves);
  if (move == nullptr ||
      !shard_.links.acquire_reservation(move->target, move->group, last_tick_time_))
    return;
  spdlog::info(
      "event loop {} has a utilization of {:.0f}%, and hands group {} to server {}, which has "
      "{:.0f}%",
      endpoint_.shard, get_utilization(get_load()), to_underlying(move->group),
      to_underlying(move->target), get_utilization(move->target_load));
  slots_.at(move->group).replica->find_leadership_policy()->start_move(move->target);
  load_balancer_.record_move(last_tick_time_);
}

void ReplicaHost::tick_loop_monitor(runtime::Duration interval, runtime::Duration lateness,
                                    runtime::Duration cpu_time) {
  if (lateness >= kMinLoggedLateness && lateness_log_.try_acquire(last_tick_time_)) {
    spdlog::warn("event loop {} was blocked or not scheduled for {} ms", endpoint_.shard,
                 lateness / std::chrono::milliseconds(1));
  }
  if (!shard_.loop_monitor.record_tick(interval, lateness, cpu_time) ||
      !shard_.loop_monitor.is_slow())
    return;
  ++shard_.counters.loop_slowdowns;
  if (slowdown_log_.try_acquire(last_tick_time_)) {
    spdlog::warn("event loop {} is slow: its timers are overdue for {}% of the time",
                 endpoint_.shard, shard_.loop_monitor.get_delay_percent());
  }
  for (auto& [group, slot] : slots_) schedule_output(slot);
}

void ReplicaHost::tick_disk_monitor() {
  const bool has_changed = shard_.disk_monitor.tick();
  shard_.links.set_disk_slow(shard_.disk_monitor.is_slow());
  if (!has_changed) return;
  if (shard_.disk_monitor.is_stalled()) {
    ++shard_.counters.disk_stalls;
    if (endpoint_.shard == 0) spdlog::warn("a disk operation of this server is stalled");
  }
  for (auto& [group, slot] : slots_) {
    slot.replica->update_election_priority();
    schedule_output(slot);
  }
}

bool ReplicaHost::is_catching_up() const {
  return shard_.limiters.inbound.get_transfer_count() > 0 ||
         shard_.loop.get_monotonic_time() < shard_.replay_end_time;
}

void ReplicaHost::schedule_output(Slot& slot) {
  if (!std::exchange(slot.is_scheduled, true)) scheduled_slots_.push_back(&slot);
  schedule_flush();
}

void ReplicaHost::schedule_flush() {
  if (!std::exchange(is_flush_scheduled_, true)) shard_.loop.defer_until_idle([this] { flush(); });
}

void ReplicaHost::flush() {
  const runtime::MonotonicTime now = shard_.loop.get_monotonic_time();
  for (Slot* slot : ticking_slots_) {
    if (slot->replica->hedge_if_late(now)) schedule_output(*slot);
  }
  is_flush_scheduled_ = false;
  const std::vector<Slot*> slots = std::exchange(scheduled_slots_, {});
  GroupWrites writes;
  for (Slot* slot : slots) {
    slot->is_scheduled = false;
    if (shard_.commits.is_holding_proposals() && slot->replica->has_unsent_proposals()) {
      if (!std::exchange(slot->is_held, true)) held_slots_.push_back(slot);
    } else if (const auto write = slot->replica->write_output()) {
      writes.emplace_back(slot->replica->get_group(), *write);
    }
  }
  // The sync and the messages are under way while entries are applied.
  write_log_batch(std::move(writes));
  shard_.links.flush(shard_.commits.take_polling_request());
  apply_entries(slots);
  adjust_tick_rate(now);
}

// Flushes at once, because the next proposal starts another interval.
void ReplicaHost::release_proposals() {
  for (Slot* slot : held_slots_) {
    slot->is_held = false;
    schedule_output(*slot);
  }
  held_slots_.clear();
  flush();
}

void ReplicaHost::apply_entries(const std::vector<Slot*>& slots) {
  const std::size_t sharing_count = std::max<std::size_t>(std::exchange(replaying_count_, 0), 1);
  const std::uint64_t apply_count =
      (shard_.options.max_apply_batch + sharing_count - 1) / sharing_count;
  for (Slot* slot : slots) {
    // A slot that exhausted its share waits for resume_applying.
    if (!slot->replica->apply_committed_entries(slot->is_unapplied ? 0 : apply_count) &&
        !std::exchange(slot->is_unapplied, true)) {
      unapplied_slots_.push_back(slot);
    }
    slot->replica->complete_replacement();
    if (!slot->is_ticking && slot->replica->needs_tick()) {
      slot->is_ticking = true;
      ticking_slots_.push_back(slot);
    }
  }
  if (!unapplied_slots_.empty() && !shard_.store.is_backlogged() && !apply_timer_.is_pending()) {
    apply_timer_.start_after({}, [this] { resume_applying(); });
  }
}

void ReplicaHost::write_log_batch(GroupWrites writes) {
  if (shard_.log_batch.is_empty()) return;
  shard_.log.write_batch(shard_.log_batch, shard_.loop, [this, writes = std::move(writes)] {
    for (const auto& [group, write] : writes) {
      // A successor of a closed replica opens only after a later batch is durable.
      Slot* slot = find_slot(group);
      if (slot == nullptr) continue;
      slot->replica->on_write_durable(write);
      schedule_output(*slot);
    }
  });
  shard_.log_batch.clear();
}

void ReplicaHost::resume_applying() {
  // A replica that was just served goes last, so that none starves while the store is backlogged.
  if (!unapplied_slots_.empty()) {
    std::ranges::rotate(unapplied_slots_, unapplied_slots_.begin() + 1);
  }
  replaying_count_ += unapplied_slots_.size();
  for (Slot* slot : std::exchange(unapplied_slots_, {})) {
    slot->is_unapplied = false;
    schedule_output(*slot);
  }
}

}  // namespace tetherfs::replication
