// The parts of LockManager that renew its leases.
#include <algorithm>
#include <utility>
#include <vector>

#include "base/probe.h"
#include "client/locks/lock_manager.h"
#include "protocol/session.h"
#include "runtime/timer.h"

namespace tetherfs::client {
namespace {

constexpr int kIntervalsPerRenewalTimeout = 3;
constexpr std::chrono::milliseconds kIntervalWithoutMap{100};

}  // namespace

HeartbeatClient::ReplyHandler LockManager::add_state(proto::SessionHeartbeatRequest& request) {
  std::vector<Renewal> renewals;
  request.set_lock_client(session_.get_client_id());
  for (const auto& [partition, files] : partitions_) {
    if (const auto renewal = start_renewal(partition)) {
      request.add_lock_partitions(to_underlying(partition));
      renewals.push_back(*renewal);
    }
  }
  return [this, renewals = std::move(renewals)](const HeartbeatClient::Exchange& exchange) {
    for (int index = 0; index < exchange.reply.lock_statuses_size(); ++index) {
      const Renewal& renewal = renewals[index];
      const proto::SessionStatus status = exchange.reply.lock_statuses(index);
      if (status == proto::UNCONFIRMED || !partitions_.contains(renewal.partition)) continue;
      runtime::MonotonicTime& time = confirmation_times_[renewal.partition];
      time = std::max(time, renewal.send_time);
      finish_renewal(renewal, exchange.reply.lock_leases(index));
      // Its reply has the probes of a search for a deadlock.
      if (status == proto::NEEDS_POLL) {
        scope_.spawn(renew_lease(renewal.partition, session_.get_loop().get_monotonic_time() +
                                                        protocol::kHeartbeatInterval));
      }
    }
  };
}

Task<void> LockManager::renew_while_locked(GroupId partition, bool is_overdue) {
  runtime::EventLoop& loop = session_.get_loop();
  HeartbeatClient& heartbeats = session_.get_heartbeats();
  const auto loaded = co_await session_.load_cluster_map(runtime::kNoDeadline);
  const runtime::Duration interval = loaded ? heartbeats.get_lock_interval() : kIntervalWithoutMap;
  const runtime::MonotonicTime start_time = loop.get_monotonic_time();
  confirmation_times_[partition] = is_overdue ? runtime::MonotonicTime::min() : start_time;
  runtime::MonotonicTime next_time = is_overdue ? start_time : start_time + interval;
  while (true) {
    // The heartbeats end while no request has been granted.
    heartbeats.start();
    co_await runtime::sleep_for(loop, next_time - std::min(next_time, loop.get_monotonic_time()));
    if (partitions_[partition].empty() && !files_.get_lock_leases().is_lease_pinned(partition))
      break;
    const runtime::MonotonicTime now = loop.get_monotonic_time();
    // A leader keeps a lease for 1.5 intervals beyond its period. So a failure of the relay must
    // not delay a renewal further, or an outage of less than a period could end the lease.
    next_time = confirmation_times_[partition] + interval * 3 / 2;
    if (heartbeats.is_enabled() && now < next_time) continue;
    next_time = now + interval;
    co_await renew_lease(partition, now + kIntervalsPerRenewalTimeout * interval);
  }
  partitions_.erase(partition);
  confirmation_times_.erase(partition);
}

std::optional<LockManager::Renewal> LockManager::start_renewal(GroupId partition) {
  Renewal renewal{.partition = partition,
                  .send_time = session_.get_loop().get_monotonic_time(),
                  .wall_send_time = session_.get_loop().get_wall_time()};
  for (const auto& [id, file] : partitions_.at(partition)) {
    if (file.lease != kExpiredLease)
      renewal.newest_lease = std::max(renewal.newest_lease, file.lease);
  }
  if (renewal.newest_lease == 0 && !files_.get_lock_leases().is_lease_pinned(partition))
    return std::nullopt;
  return renewal;
}

Task<void> LockManager::renew_lease(GroupId partition, runtime::MonotonicTime deadline) {
  const std::optional<Renewal> renewal = start_renewal(partition);
  if (!renewal) co_return;
  proto::Request request;
  request.mutable_renew_lease()->set_client(session_.get_client_id());
  const auto response = co_await session_.send_request(partition, std::move(request), deadline);
  if (response) {
    cycles_.handle_probes(response->renew_lease());
    finish_renewal(*renewal, response->renew_lease().lease());
  } else if (response.error() == Error::kIncompatible) {
    finish_renewal(*renewal, std::nullopt);
  }
}

void LockManager::finish_renewal(const Renewal& renewal, std::optional<std::uint64_t> lease) {
  const auto files = partitions_.find(renewal.partition);
  if (files == partitions_.end()) return;
  LockLeases& leases = files_.get_lock_leases();
  const runtime::Duration period = session_.get_lock_lease_period();
  leases.record_renewal(renewal.partition, lease.value_or(0), renewal.send_time + period,
                        renewal.wall_send_time + period);
  for (auto& [id, file] : files->second) {
    if (file.lease != 0 && file.lease <= renewal.newest_lease && file.lease != lease &&
        (lease || !leases.is_lease_confirmed(id))) {
      hit_probe<"client.renewal_found_lease_expired">();
      set_lease(file, kExpiredLease);
      file.is_expiry_assumed = !lease;
    }
  }
}

}  // namespace tetherfs::client
