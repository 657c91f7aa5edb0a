#include "client/cache/lease_client.h"

#include <algorithm>
#include <functional>
#include <limits>
#include <utility>
#include <vector>

#include <absl/algorithm/container.h>
#include <absl/container/inlined_vector.h>

#include "base/planted_bug.h"
#include "client/cache/own_mutation.h"
#include "protocol/features.h"
#include "protocol/relay.h"
#include "runtime/timer.h"
#include "runtime/when_all.h"

namespace tetherfs::client {
namespace {

// By then the lease has ended, so no change waits for the request any longer.
constexpr std::chrono::milliseconds kLeaseRequestTimeout{500};
// Bounds the requests that a wrong prediction of the next partitions wastes.
constexpr int kMaxRelatedDirectRenewals = 2;
constexpr std::uint64_t kClosingSequence = std::numeric_limits<std::uint64_t>::max();

}  // namespace

LeaseClient::LeaseClient(runtime::EventLoop& loop, rpc::ConnectionPool& pool, rpc::Router& router,
                         std::uint64_t client_id, std::size_t max_cache_bytes)
    : loop_(loop),
      router_(router),
      client_id_(client_id),
      cache_(loop, max_cache_bytes, std::bind_front(&LeaseClient::start_renewal, this)) {
  if (!cache_.is_enabled()) return;
  cache_.set_pin_observer(pins_);
  pool.add_notification_handler(
      [this](ServerId /*server*/, std::string_view payload) { handle_notification(payload); });
}

void LeaseClient::add_counters(ClientCounters& counters) const {
  counters.request_count += renewal_count_ + acknowledgement_count_;
  counters.renewal_count += renewal_count_;
  counters.acknowledgement_count += acknowledgement_count_;
  cache_.add_counters(counters);
}

Task<Result<proto::Response>> LeaseClient::send_query(proto::Request request,
                                                      runtime::MonotonicTime deadline) {
  if (!cache_.is_enabled()) return router_.call(std::move(request), deadline);
  request_grants(request);
  cache_.prepare_sealed_query(request);
  // A follower renews no lease.
  if (request.is_sealed_read()) request_times_.erase(GroupId{request.group()});
  return call_and_apply(std::move(request), deadline);
}

Task<Result<proto::Response>> LeaseClient::send_mutation(proto::Request request,
                                                         runtime::MonotonicTime deadline) {
  if (!cache_.is_enabled()) return router_.call(std::move(request), deadline);
  return release_and_mutate(std::move(request), deadline);
}

void LeaseClient::resume_acknowledgements(GroupId partition) {
  if (acknowledgement_limits_.erase(partition) > 0)
    scope_.spawn(send_acknowledgement(make_lease_request(partition)));
}

Task<void> LeaseClient::close_sessions() {
  const runtime::MonotonicTime deadline = loop_.get_monotonic_time() + kLeaseRequestTimeout;
  std::vector<Task<Result<proto::Response>>> calls;
  for (const GroupId partition : cache_.close_sessions()) {
    calls.push_back(router_.call(make_lease_request(partition), deadline));
  }
  co_await pins_.wait_for_pending_ends();
  co_await runtime::when_all(loop_, std::move(calls));
}

LeaseClient::Issuer LeaseClient::get_issuer(GroupId partition) const {
  const auto issuer = issuers_.find(partition);
  return issuer != issuers_.end() ? issuer->second : Issuer{.client_id = client_id_};
}

bool LeaseClient::update_issuer(GroupId partition) {
  const proto::ClusterMap& map = *router_.get_cluster_map();
  const bool uses_relay =
      (router_.is_group_hot(partition) || protocol::is_always_hot(partition, map.servers_size())) &&
      protocol::is_feature_active(map, protocol::Feature::kRelayCaches) &&
      protocol::are_leases_enabled(map);
  const ServerId relay = uses_relay ? router_.get_relay() : ServerId{};
  if (relay == get_issuer(partition).relay) return false;
  issuers_[partition] = {relay, loop_.generate_random()};
  cache_.forget_session(partition);
  return true;
}

proto::LeaseRequest& LeaseClient::add_session(proto::Request& request, GroupId partition) const {
  proto::LeaseRequest& lease = *request.add_leases();
  const Issuer issuer = get_issuer(partition);
  lease.set_client(issuer.client_id);
  lease.set_relay(to_underlying(issuer.relay));
  cache_.describe_session(partition, lease);
  return lease;
}

void LeaseClient::request_grants(proto::Request& request) {
  update_issuer(GroupId{request.group()});
  request_times_[GroupId{request.group()}] = loop_.get_monotonic_time();
  proto::LeaseRequest& lease = add_session(request, GroupId{request.group()});
  cache_.release_unused_items(lease);
  lease.set_accepts_grants(true);
  request.set_accepts_acl_grants(true);
  lease.set_renews_lease(true);
}

void LeaseClient::add_released_items(proto::Request& request,
                                     std::span<const protocol::LeaseItem> items) const {
  auto& leases = *request.mutable_leases();
  for (const protocol::LeaseItem item : items) {
    const GroupId partition = get_partition(item.object);
    const auto lease =
        std::ranges::find(leases, to_underlying(partition), &proto::LeaseRequest::partition);
    if (lease != leases.end()) {
      protocol::encode(item, *lease->add_released_items());
    } else if (std::cmp_less(leases.size(), protocol::kMaxLeaseRequests) &&
               get_issuer(partition).relay == ServerId{}) {  // A prepare passes no relay.
      protocol::encode(item, *add_session(request, partition).add_released_items());
    }
  }
}

proto::Request LeaseClient::make_lease_request(GroupId partition) const {
  proto::Request request;
  request.set_group(to_underlying(partition));
  request.mutable_update_lease();
  add_session(request, partition);
  return request;
}

Task<Result<proto::Response>> LeaseClient::call_and_apply(proto::Request request,
                                                          runtime::MonotonicTime deadline) {
  LeaseTime send_time = LeaseTime::read_clocks(loop_);
  absl::InlinedVector<std::pair<GroupId, std::uint64_t>, protocol::kMaxLeaseRequests> client_ids;
  for (proto::LeaseRequest& lease : *request.mutable_leases()) {
    client_ids.emplace_back(GroupId{lease.partition()}, lease.client());
    apply_acknowledgement_limit(lease);
    for (const proto::LeaseItem& item : lease.released_items()) report_grant_end(item);
  }
  if (pins_.has_pending_ends()) co_await pins_.wait_for_pending_ends();
  auto response = co_await router_.call(std::move(request), deadline);
  if (is_planted(PlantedBug::kLeaseCountedFromReply)) send_time = LeaseTime::read_clocks(loop_);
  if (!response) co_return response;
  const auto apply_if_current = [&](const proto::LeaseUpdate& update) {
    const GroupId partition{update.partition()};
    if (absl::c_linear_search(client_ids, std::pair(partition, get_issuer(partition).client_id))) {
      apply_update(update, send_time);
    }
  };
  if (response->has_lease()) apply_if_current(response->lease());
  std::ranges::for_each(response->batched_leases(), apply_if_current);
  if (response->has_sealed_grants()) {
    cache_.install_sealed_grants(response->sealed_grants(), send_time,
                                 router_.get_cluster_map()->parameters().name_hash_seed());
  }
  co_return response;
}

Task<Result<proto::Response>> LeaseClient::release_and_mutate(proto::Request request,
                                                              runtime::MonotonicTime deadline) {
  OwnMutation mutation(cache_, request.mutation());
  request_grants(request);
  add_released_items(request, mutation.get_released_items());
  // The cache may already include the effect of an earlier call with this request id.
  const bool is_repeated = request.may_be_applied();
  auto response = co_await call_and_apply(std::move(request), deadline);
  if (response && !is_repeated) mutation.record_success(response->mutation());
  co_return response;
}

void LeaseClient::apply_acknowledgement_limit(proto::LeaseRequest& lease) const {
  const auto limit = acknowledgement_limits_.find(GroupId{lease.partition()});
  if (limit != acknowledgement_limits_.end() &&
      limit->second.session == LeaseSession::decode_id(lease.session())) {
    lease.set_applied_sequence(std::min(lease.applied_sequence(), limit->second.sequence));
  }
}

bool LeaseClient::report_grant_end(const proto::LeaseItem& item) {
  return item.part() == protocol::LeaseItem::kAttributes && on_grant_end_ &&
         on_grant_end_(ObjectId{item.object()});
}

void LeaseClient::apply_update(const proto::LeaseUpdate& update,
                               std::optional<LeaseTime> send_time) {
  for (const proto::Recall& recall : update.recalls()) {
    if (!report_grant_end(recall.item())) continue;
    acknowledgement_limits_.try_emplace(
        GroupId{update.partition()},
        Notification{LeaseSession::decode_id(update.session()), recall.sequence() - 1});
  }
  cache_.apply_update(update, send_time, router_.get_cluster_map()->parameters().name_hash_seed());
  if (!cache_.is_enabled() || update.lease_microseconds() == 0) return;
  router_.set_group_hot(GroupId{update.partition()}, update.uses_relays());
}

void LeaseClient::handle_notification(std::string_view payload) {
  proto::LeaseUpdate update;
  if (!update.ParseFromArray(payload.data(), static_cast<int>(payload.size()))) return;
  const GroupId partition{update.partition()};
  if (!is_partition(partition) || update.client() != get_issuer(partition).client_id) return;
  apply_update(update, std::nullopt);
  const Notification notification{LeaseSession::decode_id(update.session()),
                                  update.closes_session() ? kClosingSequence : update.sequence()};
  const auto [newest, is_first] = notifications_.try_emplace(partition, notification);
  newest->second = std::max(newest->second, notification);
  if (is_first) scope_.spawn(acknowledge_notifications(partition));
}

Task<void> LeaseClient::acknowledge_notifications(GroupId partition) {
  // After a lost notification, the first response has the recalls that the second request confirms.
  for (std::optional<Notification> acknowledged; acknowledged < notifications_.at(partition);) {
    proto::Request request = make_lease_request(partition);
    const proto::LeaseRequest& lease = request.leases(0);
    const Notification applied{
        LeaseSession::decode_id(lease.session()),
        lease.closes_session() ? kClosingSequence : lease.applied_sequence()};
    if (std::exchange(acknowledged, applied) == applied) break;
    co_await send_acknowledgement(std::move(request));
  }
  notifications_.erase(partition);
}

Task<void> LeaseClient::send_acknowledgement(proto::Request request) {
  ++acknowledgement_count_;
  std::ignore = co_await call_and_apply(std::move(request),
                                        loop_.get_monotonic_time() + kLeaseRequestTimeout);
}

void LeaseClient::start_renewal(GroupId partition) { scope_.spawn(renew_lease(partition)); }

Task<void> LeaseClient::renew_lease(GroupId partition) {
  // The call that had the hit often goes on to send a request, whose response renews the lease.
  co_await runtime::sleep_for(loop_, {});
  if (loop_.get_monotonic_time() - request_times_[partition] >= kMinRenewalInterval) {
    if (get_issuer(partition).relay != ServerId{}) {
      start_resumptions(partition, /*includes_direct_sessions=*/false);
    } else if (!resumptions_.contains(partition)) {
      start_resumption({partition});
    }
    if (resumptions_.contains(partition)) co_await resumptions_.at(partition).ended.wait();
  }
  co_await runtime::sleep_for(loop_, kMinRenewalInterval);
  cache_.finish_renewal(partition);
}

Task<void> LeaseClient::wait_for_renewal(GroupId partition, runtime::MonotonicTime deadline) {
  const runtime::MonotonicTime now = loop_.get_monotonic_time();
  deadline = now + (deadline - now) / 2;
  start_resumptions(partition, /*includes_direct_sessions=*/true);
  const bool is_batched = resumptions_.at(partition).is_batched;
  const bool has_ended = co_await resumptions_.at(partition).ended.wait(deadline);
  if (!has_ended || !is_batched || cache_.has_lease(partition)) co_return;
  if (!resumptions_.contains(partition)) start_resumption({partition});
  co_await resumptions_.at(partition).ended.wait(deadline);
}

void LeaseClient::start_resumptions(GroupId partition, bool includes_direct_sessions) {
  if (resumptions_.contains(partition)) return;
  std::vector<GroupId> partitions = cache_.list_related_partitions(partition);
  partitions.insert(partitions.begin(), partition);
  std::vector<GroupId> relayed_partitions;
  for (int direct_count = 0; const GroupId next : partitions) {
    if (resumptions_.contains(next)) continue;
    if (get_issuer(next).relay != ServerId{}) {
      if (relayed_partitions.size() < protocol::kMaxLeaseRequests)
        relayed_partitions.push_back(next);
    } else if (next == partition ||
               (includes_direct_sessions && ++direct_count <= kMaxRelatedDirectRenewals)) {
      start_resumption({next});
    }
  }
  if (!relayed_partitions.empty()) start_resumption(std::move(relayed_partitions));
}

void LeaseClient::start_resumption(std::vector<GroupId> partitions) {
  for (const GroupId partition : partitions) {
    resumptions_.emplace(partition, Resumption{runtime::Notifier(loop_), partitions.size() > 1});
  }
  scope_.spawn(resume_leases(std::move(partitions)));
}

Task<void> LeaseClient::resume_leases(std::vector<GroupId> partitions) {
  co_await runtime::sleep_for(loop_, {});  // The first waiter needs its element of `resumptions_`.
  proto::Request request;
  for (const GroupId partition : partitions) {
    // A request since start_resumption may have moved the session away from the relay.
    if (!cache_.is_enabled() || update_issuer(partition) ||
        (partitions.size() > 1 && get_issuer(partition).relay == ServerId{})) {
      continue;
    }
    add_session(request, partition).set_renews_lease(true);
  }
  if (!request.leases().empty()) {
    request.set_group(request.leases(0).partition());
    request.mutable_update_lease();
    ++renewal_count_;
    std::ignore = co_await call_and_apply(std::move(request),
                                          loop_.get_monotonic_time() + kLeaseRequestTimeout);
  }
  for (const GroupId partition : partitions) {
    resumptions_.extract(partition).mapped().ended.notify_all();
  }
}

}  // namespace tetherfs::client
