#include "replication/peers/server_liveness.h"

#include <algorithm>
#include <utility>

namespace tetherfs::replication {
namespace {

// An incarnation is forgotten once this many beacons have not named it.
constexpr std::uint64_t kRetainedBeaconCount = 4;

}  // namespace

void ServerLiveness::report_shard(ServerId peer, Incarnation incarnation,
                                  runtime::MonotonicTime now, runtime::Duration interval) {
  const std::scoped_lock lock(mutex_);
  Peer& state = peers_[peer];
  const auto earlier = std::ranges::find(state.reports, incarnation, &Report::incarnation);
  if (earlier == state.reports.end()) {
    state.reports.push_back({incarnation, now});
  } else if (now >= earlier->time + interval) {
    state.deferred_reports.push_back({incarnation, now});
  }
}

std::vector<ServerLiveness::Incarnation> ServerLiveness::take_beacon(ServerId peer,
                                                                     runtime::MonotonicTime now,
                                                                     runtime::Duration interval) {
  const std::scoped_lock lock(mutex_);
  Peer& state = peers_[peer];
  if (now < state.next_send_time) return {};
  state.next_send_time = now + interval;
  std::vector<Incarnation> incarnations;
  incarnations.reserve(state.reports.size());
  for (const Report& report : state.reports) incarnations.push_back(report.incarnation);
  state.reports = std::exchange(state.deferred_reports, {});
  return incarnations;
}

void ServerLiveness::record_beacon(ServerId sender, absl::Span<const Incarnation> incarnations,
                                   runtime::MonotonicTime now) {
  const std::scoped_lock lock(mutex_);
  Peer& peer = peers_[sender];
  ++peer.received_count;
  for (const Incarnation incarnation : incarnations)
    peer.latest_beacons[incarnation] = {peer.received_count, now};
  std::erase_if(peer.latest_beacons, [&](const auto& latest) {
    return latest.second.number + kRetainedBeaconCount <= peer.received_count;
  });
}

ServerLiveness::Beacon ServerLiveness::find_latest_beacon(ServerId sender,
                                                          Incarnation incarnation) {
  const std::scoped_lock lock(mutex_);
  const auto& latest_beacons = peers_[sender].latest_beacons;
  const auto found = latest_beacons.find(incarnation);
  return found == latest_beacons.end() ? Beacon() : found->second;
}

}  // namespace tetherfs::replication
