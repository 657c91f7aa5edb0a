#include "replication/peers/peer_links.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "base/units.h"
#include "protocol/history.h"

namespace tetherfs::replication {

namespace {

// A batch of this size is sent before the end of the loop iteration, so that it fits in a frame.
constexpr std::size_t kFullBatchBytes = kMebibyte;
// A link asks for a reply once an answer or a beacon has been missing for this long.
constexpr std::uint32_t kOverdueTicks = 3;
constexpr std::uint32_t kOverdueBeaconTicks = PeerLinks::kBeaconIntervalTicks + 1;
// A reservation must be used within the first time. By the second, the load reflects its group.
constexpr runtime::Duration kMaxGrantAge = std::chrono::milliseconds(750);
constexpr runtime::Duration kReservationDuration = std::chrono::seconds(3);

// Returns true if `ticks` has just reached zero.
bool count_down(std::uint32_t& ticks) {
  if (ticks == 0) return false;
  return --ticks == 0;
}

}  // namespace

PeerLinks::PeerLinks(PeerTransport& transport, ServerLiveness& liveness, Counters& counters,
                     const LoopMonitor& loop_monitor, DiskVersions disk_versions,
                     std::uint64_t incarnation, const ReplicationOptions& options,
                     EventHandler event_handler)
    : transport_(transport),
      liveness_(liveness),
      counters_(counters),
      loop_monitor_(loop_monitor),
      disk_versions_(std::move(disk_versions)),
      incarnation_(incarnation),
      timeout_ticks_(options.peer_timeout_ticks),
      tick_interval_(options.tick_interval),
      event_handler_(std::move(event_handler)) {}

void PeerLinks::track_member(ServerId server, GroupId group) {
  Peer& peer = peers_[server];
  peer.groups.insert(group);
  if (peer.shard_count != 0) peer.links.try_emplace(get_shard(group, peer.shard_count));
}

void PeerLinks::untrack_member(ServerId server, GroupId group) {
  Peer& peer = peers_.at(server);
  peer.groups.erase(group);
  std::erase_if(peer.links, [&](const auto& link) {
    return std::ranges::none_of(peer.groups, [&](GroupId other) {
      return get_shard(other, peer.shard_count) == link.first;
    });
  });
  if (peer.groups.empty()) peers_.erase(server);
}

bool PeerLinks::serves_group(rpc::Endpoint endpoint, GroupId group) const {
  return find_endpoint(endpoint.server, group) == endpoint;
}

bool PeerLinks::is_reachable(ServerId server, GroupId group) const {
  const std::optional<rpc::Endpoint> endpoint = find_endpoint(server, group);
  return endpoint && peers_.at(server).links.at(endpoint->shard).reachable_ticks > 0;
}

bool PeerLinks::is_reachable(ServerId server) const {
  const auto peer = peers_.find(server);
  return peer != peers_.end() && std::ranges::any_of(peer->second.links, [](const auto& link) {
           return link.second.reachable_ticks > 0;
         });
}

bool PeerLinks::is_disk_slow(ServerId server, GroupId group) const {
  const std::optional<rpc::Endpoint> endpoint = find_endpoint(server, group);
  return endpoint && peers_.at(server).links.at(endpoint->shard).is_disk_slow;
}

bool PeerLinks::is_catching_up(ServerId server, GroupId group) const {
  const std::optional<rpc::Endpoint> endpoint = find_endpoint(server, group);
  return endpoint && peers_.at(server).links.at(endpoint->shard).is_catching_up;
}

std::uint32_t PeerLinks::get_loop_delay_percent(ServerId server, GroupId group) const {
  const std::optional<rpc::Endpoint> endpoint = find_endpoint(server, group);
  return endpoint ? peers_.at(server).links.at(endpoint->shard).loop_delay_percent : 0;
}

const proto::LoopLoad& PeerLinks::get_load(ServerId server, GroupId group) const {
  const std::optional<rpc::Endpoint> endpoint = find_endpoint(server, group);
  return endpoint ? peers_.at(server).links.at(endpoint->shard).load
                  : proto::LoopLoad::default_instance();
}

bool PeerLinks::acquire_reservation(ServerId server, GroupId group, runtime::MonotonicTime now) {
  const std::optional<rpc::Endpoint> endpoint = find_endpoint(server, group);
  if (!endpoint) return false;
  Link& link = *find_link(*endpoint);
  if (now < std::exchange(link.grant_time, runtime::MonotonicTime::min()) + kMaxGrantAge)
    return true;
  link.batch.set_requests_reservation(true);
  queue_link(*endpoint, link);
  return false;
}

void PeerLinks::set_history(const proto::History& history) {
  history_ = history;
  disk_versions_.set_history_id(protocol::get_history_id(history));
}

bool PeerLinks::accept_batch(rpc::Endpoint sender, const proto::PeerBatch& batch,
                             runtime::MonotonicTime now) {
  Link* link = find_link(sender);
  if (link == nullptr || !accept_disk_versions(sender, *link, batch)) return false;
  const auto previous = std::exchange(link->remote_incarnation, batch.sender_incarnation());
  if (previous && previous != link->remote_incarnation) {
    event_handler_(sender, LinkEvent::kRestarted);
  }
  link->is_disk_slow = batch.is_sender_disk_slow();
  link->is_catching_up = batch.is_sender_catching_up();
  link->loop_delay_percent = batch.sender_loop_delay_percent();
  link->load = batch.sender_load();
  if (batch.grants_reservation()) link->grant_time = now;
  if (batch.requests_reservation() && now >= reservation_end_time_) {
    reservation_end_time_ = now + kReservationDuration;
    link->batch.set_grants_reservation(true);
    queue_link(sender, *link);
  }
  link->accepts_beacons = batch.accepts_beacons();
  link->is_reply_pending |= batch.requests_reply();
  if (!batch.live_incarnations().empty()) {
    liveness_.record_beacon(sender.server, batch.live_incarnations(), now);
  }
  if (batch.is_unsolicited()) return true;
  link->unanswered_ticks.reset();
  // The next tick may come at once, so it does not count.
  const std::uint32_t ticks = timeout_ticks_ + 1;
  if (std::exchange(link->heard_ticks, ticks) == 0) queue_link(sender, *link);
  if (batch.is_receiver_heard() && std::exchange(link->reachable_ticks, ticks) == 0) {
    event_handler_(sender, LinkEvent::kReachable);
  }
  return true;
}

// A delayed batch of the sender's previous boot is refused like one from a rolled-back disk.
bool PeerLinks::accept_disk_versions(rpc::Endpoint sender, Link& link,
                                     const proto::PeerBatch& batch) {
  const bool is_accepted = disk_versions_.accept_batch(sender.server, batch);
  const bool needs_version = !is_accepted || batch.is_sender_starting();
  if (!std::exchange(link.needs_receiver_version, needs_version) && needs_version) {
    queue_link(sender, link);
  }
  const auto has_confirmed = [&](const auto& peer) {
    return disk_versions_.is_confirmed_by(peer.first);
  };
  if (is_starting() && std::ranges::all_of(peers_, has_confirmed)) starting_ticks_ = 0;
  return is_accepted;
}

void PeerLinks::send(ServerId server, GroupId group, proto::RaftMessage message) {
  const std::optional<rpc::Endpoint> endpoint = find_endpoint(server, group);
  if (!endpoint) return;
  Link& link = *find_link(*endpoint);
  if (link.batch_bytes >= kFullBatchBytes) send_batch(*endpoint, link);
  disk_versions_.observe_sent_message(message);
  message.set_group(to_underlying(group));
  link.batch_bytes += message.ByteSizeLong();
  *link.batch.add_messages() = std::move(message);
  queue_link(*endpoint, link);
}

void PeerLinks::flush(bool requests_polling) {
  for (const rpc::Endpoint endpoint : queued_endpoints_) {
    Link* link = find_link(endpoint);
    if (link == nullptr || !std::exchange(link->is_queued, false)) continue;
    link->batch.set_requests_polling(requests_polling && !link->batch.messages().empty());
    send_batch(endpoint, *link);
  }
  queued_endpoints_.clear();
}

void PeerLinks::tick(runtime::MonotonicTime now, std::uint32_t skipped_count) {
  count_down(starting_ticks_);
  for (std::uint32_t count = 0; count <= skipped_count; ++count) disk_versions_.tick();
  for (auto& [server, peer] : peers_) {
    refresh_shard_count(server, peer);
    for (auto& [shard, link] : peer.links) {
      apply_beacon(server, link, now, skipped_count);
      tick_link({server, shard}, link);
    }
    contribute_to_beacon(server, peer, now);
  }
}

bool PeerLinks::is_idle() const {
  const auto is_link_idle = [&](const auto& element) {
    const Link& link = element.second;
    return !link.unanswered_ticks && !link.has_sent_since_tick && !is_batch_due(link);
  };
  return !is_starting() && std::ranges::all_of(peers_, [&](const auto& peer) {
    return peer.second.shard_count != 0 && std::ranges::all_of(peer.second.links, is_link_idle);
  });
}

void PeerLinks::refresh_shard_count(ServerId server, Peer& peer) {
  const std::uint32_t shard_count = transport_.get_shard_count(server).value_or(peer.shard_count);
  if (shard_count == peer.shard_count) return;
  for (const auto& [shard, link] : peer.links) {
    event_handler_({server, shard}, LinkEvent::kRestarted);
    event_handler_({server, shard}, LinkEvent::kUnreachable);
  }
  peer.links.clear();
  peer.shard_count = shard_count;
  for (const GroupId group : peer.groups) peer.links.try_emplace(get_shard(group, shard_count));
}

void PeerLinks::tick_link(rpc::Endpoint endpoint, Link& link) {
  if (link.unanswered_ticks) ++*link.unanswered_ticks;
  if (count_down(link.heard_ticks)) {
    ++counters_.peer_timeouts;
    event_handler_(endpoint, LinkEvent::kSuspected);
  }
  if (count_down(link.reachable_ticks)) event_handler_(endpoint, LinkEvent::kUnreachable);
  // A connection that was cut off would otherwise wait for TCP's growing retransmit timeout.
  if (needs_reply(link)) transport_.watch_connection(endpoint);
  if (!std::exchange(link.has_sent_since_tick, false) && is_batch_due(link))
    queue_link(endpoint, link);
}

bool PeerLinks::is_batch_due(const Link& link) const {
  return needs_reply(link) || link.is_reply_pending || is_disk_slow_ || !link.accepts_beacons;
}

// A beacon prolongs a working link. Only a batch on the link itself establishes one.
void PeerLinks::apply_beacon(ServerId server, Link& link, runtime::MonotonicTime now,
                             std::uint32_t skipped_count) {
  if (link.reachable_ticks == 0) return;
  const ServerLiveness::Beacon beacon =
      liveness_.find_latest_beacon(server, *link.remote_incarnation);
  if (beacon.number <= link.latest_beacon) {
    // Only tick_link may expire the link.
    link.heard_ticks -= std::min(skipped_count, link.heard_ticks - 1);
    link.reachable_ticks -= std::min(skipped_count, link.reachable_ticks - 1);
    return;
  }
  link.latest_beacon = beacon.number;
  if (link.unanswered_ticks >= kOverdueTicks - 1) return;
  const std::uint32_t age_ticks =
      std::clamp<std::int64_t>((now - beacon.receive_time) / tick_interval_, 0, skipped_count);
  link.heard_ticks = link.reachable_ticks = timeout_ticks_ + 1 - age_ticks;
}

// A shard with a failed link withholds its report, so that the other end tests that link too.
void PeerLinks::contribute_to_beacon(ServerId server, Peer& peer, runtime::MonotonicTime now) {
  const auto is_working = [](const auto& link) { return link.second.reachable_ticks > 0; };
  if (peer.links.empty() || !std::ranges::all_of(peer.links, is_working)) return;
  const runtime::Duration interval = kBeaconIntervalTicks * tick_interval_;
  liveness_.report_shard(server, incarnation_, now, interval);
  auto& [shard, link] = *peer.links.begin();
  for (const std::uint64_t incarnation : liveness_.take_beacon(server, now, interval)) {
    link.batch.add_live_incarnations(incarnation);
    queue_link({server, shard}, link);
  }
}

// Beacons do not tell when a slow disk or loop has recovered or a shard has caught up.
bool PeerLinks::needs_reply(const Link& link) const {
  return link.unanswered_ticks >= kOverdueTicks ||
         link.reachable_ticks + kOverdueBeaconTicks <= timeout_ticks_ || link.is_disk_slow ||
         link.is_catching_up || loop_monitor_.is_faster_than(link.loop_delay_percent);
}

void PeerLinks::queue_link(rpc::Endpoint endpoint, Link& link) {
  if (!std::exchange(link.is_queued, true)) queued_endpoints_.push_back(endpoint);
}

void PeerLinks::send_batch(rpc::Endpoint endpoint, Link& link) {
  link.batch.set_sender_incarnation(incarnation_);
  link.batch.set_is_receiver_heard(link.heard_ticks > 0);
  link.batch.set_is_sender_starting(is_starting());
  disk_versions_.stamp_batch(endpoint.server, link.needs_receiver_version, link.batch);
  link.batch.set_is_sender_disk_slow(is_disk_slow_);
  link.batch.set_is_sender_catching_up(is_catching_up_);
  link.batch.set_sender_loop_delay_percent(loop_monitor_.get_delay_percent());
  *link.batch.mutable_sender_load() = load_;
  link.batch.set_accepts_beacons(true);
  link.batch.set_requests_reply(needs_reply(link));
  link.batch.set_is_unsolicited(link.batch.messages().empty() && !link.is_reply_pending &&
                                !needs_reply(link));
  ++counters_.peer_batches_sent;
  counters_.raft_messages_sent += link.batch.messages_size();
  link.is_reply_pending = false;
  if (!link.batch.messages().empty()) {
    link.has_sent_since_tick = true;
    link.unanswered_ticks = link.unanswered_ticks.value_or(0);
  }
  link.batch.set_feature_version(feature_version_);
  link.batch.mutable_versioned_messages()->Swap(link.batch.mutable_messages());
  link.batch.set_history_id(protocol::get_history_id(history_));
  link.batch.SerializeToString(&buffer_);
  transport_.send_batch(endpoint, buffer_);
  link.batch.Clear();
  link.batch_bytes = 0;
}

std::optional<rpc::Endpoint> PeerLinks::find_endpoint(ServerId server, GroupId group) const {
  const auto peer = peers_.find(server);
  if (peer == peers_.end() || peer->second.shard_count == 0 ||
      !peer->second.groups.contains(group)) {
    return std::nullopt;
  }
  return rpc::Endpoint{server, get_shard(group, peer->second.shard_count)};
}

PeerLinks::Link* PeerLinks::find_link(rpc::Endpoint endpoint) {
  const auto peer = peers_.find(endpoint.server);
  if (peer == peers_.end()) return nullptr;
  const auto link = peer->second.links.find(endpoint.shard);
  return link == peer->second.links.end() ? nullptr : &link->second;
}

}  // namespace tetherfs::replication
