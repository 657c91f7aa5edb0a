#include "client/cache/lease_client.h"

#include <algorithm>
#include <functional>
#include <limits>
#include <utility>
#include <vector>

#include <absl/algorithm/container.h>
#include <absl/container/inlined_vector.h>

#include "base/planted_bug.h"
#include "base/probe.h"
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
// A session is renewed by at most one mutation of another partition per interval.
constexpr std::chrono::milliseconds kCarriedRenewalInterval{100};
// For this long after a mutation, a path walk is expected to end with another within the delay.
constexpr std::chrono::seconds kMutationActivityDuration{4};
constexpr std::chrono::milliseconds kMaxWalkDuration{20};
// A relay's prediction that a partition is hot may be wrong.
constexpr std::uint64_t kMaxGrantsDiscardedOnPrediction = 64;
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
  // The next acknowledgement of acknowledge_notifications would go to the new issuer.
  if (notifications_.contains(partition))
    scope_.spawn(send_acknowledgement(make_lease_request(partition)));
  const LeaseSession* session = cache_.find_session(partition);
  former_issuers_[partition] = {get_issuer(partition),
                                session != nullptr ? session->applied_sequence : 0};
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

ServerId LeaseClient::guess_server(GroupId partition) const {
  const ServerId relay = get_issuer(partition).relay;
  return relay != ServerId{} ? relay : router_.guess_leader(partition);
}

void LeaseClient::add_carried_renewals(proto::Request& request) {
  if (issuers_.empty()) return;
  const runtime::MonotonicTime now = loop_.get_monotonic_time();
  const ServerId server = guess_server(GroupId{request.group()});
  for (const auto& [partition, issuer] : issuers_) {
    if (std::cmp_greater_equal(request.leases_size(), protocol::kMaxLeaseRequests)) return;
    if (issuer.relay != server || issuer.relay == ServerId{}) continue;
    const LeaseSession* session = cache_.find_session(partition);
    runtime::MonotonicTime& request_time = request_times_[partition];
    if (session == nullptr || !session->is_in_use(now) ||
        now < request_time + kCarriedRenewalInterval || partition == GroupId{request.group()}) {
      continue;
    }
    request_time = now;
    add_session(request, partition).set_renews_lease(true);
  }
}

void LeaseClient::record_file_creation(GroupId partition) {
  // The clients of a hot partition must not all choose its leader.
  if (router_.is_group_hot(partition) || get_issuer(partition).relay != ServerId{}) return;
  const runtime::MonotonicTime now = loop_.get_monotonic_time();
  std::uint64_t grant_count = 0;
  bool is_relay_in_use = false;
  for (const auto& [relayed_partition, issuer] : issuers_) {
    const LeaseSession* session = cache_.find_session(relayed_partition);
    if (issuer.relay == ServerId{} || session == nullptr) continue;
    grant_count += session->grant_count;
    is_relay_in_use |= session->is_in_use(now);
  }
  if (!is_relay_in_use) return;
  const ServerId leader = router_.guess_leader(partition);
  if (leader == router_.get_relay()) {
    relay_affinity_.record_creation_at_relay(now);
  } else if (relay_affinity_.record_creation_elsewhere(now, grant_count)) {
    router_.prefer_relay(leader);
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
  const GroupId group{request.group()};
  const std::uint64_t watch_token = request.start_watch().token();
  auto response = co_await router_.call(std::move(request), deadline);
  if (is_planted(PlantedBug::kLeaseCountedFromReply)) send_time = LeaseTime::read_clocks(loop_);
  if (!response) co_return response;
  if (watch_token != 0 &&
      response->query().lookup().attributes().type() == to_underlying(ObjectType::kFile)) {
    relay_bypass_.record_lookup(group, response->start_watch().token() == watch_token,
                                loop_.get_monotonic_time());
  }
  const auto apply_if_current = [&](const proto::LeaseUpdate& update) {
    const GroupId partition{update.partition()};
    if (absl::c_linear_search(client_ids, std::pair(partition, get_issuer(partition).client_id))) {
      return apply_update(update, send_time);
    }
    const auto former = former_issuers_.find(partition);
    if (former != former_issuers_.end() && !update.recalls().empty() &&
        update.base_sequence() <= former->second.applied_sequence &&
        update.sequence() > former->second.applied_sequence &&
        absl::c_linear_search(client_ids, std::pair(partition, former->second.issuer.client_id))) {
      acknowledge_former_issuer(former->second, update);
    }
  };
  if (response->has_lease()) apply_if_current(response->lease());
  for (const proto::LeaseUpdate& update : response->batched_leases()) {
    const GroupId partition{update.partition()};
    if (update.has_session()) {
      apply_if_current(update);
    } else if (const LeaseSession* session = cache_.find_session(partition);
               session == nullptr || (!session->is_in_use(loop_.get_monotonic_time()) &&
                                      session->grant_count <= kMaxGrantsDiscardedOnPrediction)) {
      router_.set_group_hot(partition, true);
    }
  }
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
  add_carried_renewals(request);
  mutation_time_ = loop_.get_monotonic_time();
  const GroupId partition{request.group()};
  const bool creates_file = request.mutation().create().type() == to_underlying(ObjectType::kFile);
  // The cache may already include the effect of an earlier call with this request id.
  const bool is_repeated = request.may_be_applied();
  auto response = co_await call_and_apply(std::move(request), deadline);
  if (response && !is_repeated) mutation.record_success(response->mutation());
  if (response && creates_file) record_file_creation(partition);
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
  const GroupId partition{update.partition()};
  router_.set_group_hot(
      partition,
      update.uses_relays() && !relay_bypass_.is_bypassed(partition, loop_.get_monotonic_time()));
}

void LeaseClient::handle_notification(std::string_view payload) {
  proto::LeaseUpdate update;
  if (!update.ParseFromArray(payload.data(), static_cast<int>(payload.size()))) return;
  const GroupId partition{update.partition()};
  if (const auto former = former_issuers_.find(partition);
      former != former_issuers_.end() && update.client() == former->second.issuer.client_id) {
    return acknowledge_former_issuer(former->second, update);
  }
  if (!is_partition(partition) || update.client() != get_issuer(partition).client_id) return;
  apply_update(update, std::nullopt);
  const Notification notification{LeaseSession::decode_id(update.session()),
                                  update.closes_session() ? kClosingSequence : update.sequence()};
  const auto [newest, is_first] = notifications_.try_emplace(partition, notification);
  newest->second = std::max(newest->second, notification);
  if (is_first) scope_.spawn(acknowledge_notifications(partition));
}

// The change would otherwise wait for the end of a lease whose grants are already dropped.
void LeaseClient::acknowledge_former_issuer(FormerIssuer& former,
                                            const proto::LeaseUpdate& notification) {
  // The GrantEndHandler must see each recall, and may need the rest of the lease. After a gap, the
  // response has the missing ones.
  if (notification.base_sequence() <= former.applied_sequence) {
    for (const proto::Recall& recall : notification.recalls()) {
      if (report_grant_end(recall.item())) return;
    }
    former.applied_sequence = std::max(former.applied_sequence, notification.sequence());
  }
  proto::Request request;
  request.set_group(notification.partition());
  request.mutable_update_lease();
  proto::LeaseRequest& lease = *request.add_leases();
  lease.set_client(former.issuer.client_id);
  lease.set_relay(to_underlying(former.issuer.relay));
  lease.set_partition(notification.partition());
  *lease.mutable_session() = notification.session();
  lease.set_applied_sequence(former.applied_sequence);
  lease.set_closes_session(notification.closes_session());
  hit_probe<"lease.former_issuer_acknowledged">();
  scope_.spawn(send_acknowledgement(std::move(request)));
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
  const runtime::MonotonicTime hit_time = loop_.get_monotonic_time();
  const bool expects_mutation = hit_time < mutation_time_ + kMutationActivityDuration;
  co_await runtime::sleep_for(loop_, expects_mutation ? kMaxWalkDuration : runtime::Duration());
  const runtime::Duration remaining_time =
      cache_.find_session(partition)->expiry.monotonic - hit_time;
  if (hit_time - request_times_[partition] >= kMinRenewalInterval &&
      remaining_time < kRenewalMargin) {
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
  std::erase_if(partitions, [this](GroupId next) { return resumptions_.contains(next); });
  std::vector<GroupId> batch;
  for (const GroupId next : partitions) {
    if (get_issuer(next).relay != ServerId{} && batch.size() < protocol::kMaxLeaseRequests)
      batch.push_back(next);
  }
  for (int direct_count = 0; const GroupId next : partitions) {
    if (get_issuer(next).relay != ServerId{} || (next != partition && !includes_direct_sessions))
      continue;
    if (!batch.empty() && batch.size() < protocol::kMaxLeaseRequests &&
        guess_server(next) == guess_server(batch.front())) {
      batch.push_back(next);
    } else if (next == partition || ++direct_count <= kMaxRelatedDirectRenewals) {
      start_resumption({next});
    }
  }
  if (!batch.empty()) start_resumption(std::move(batch));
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
    if (!cache_.is_enabled() || update_issuer(partition)) continue;
    // A batch goes to the relay of its first session, which may since have become direct.
    if (!request.leases().empty() && request.leases(0).relay() == 0) continue;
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
