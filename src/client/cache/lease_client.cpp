#include "client/cache/lease_client.h"

#include <algorithm>
#include <functional>
#include <limits>
#include <utility>
#include <vector>

#include "base/planted_bug.h"
#include "client/cache/own_mutation.h"
#include "runtime/timer.h"
#include "runtime/when_all.h"

namespace tetherfs::client {
namespace {

// By then the lease has ended, so no change waits for the request any longer.
constexpr std::chrono::milliseconds kLeaseRequestTimeout{500};
constexpr std::uint64_t kClosingSequence = std::numeric_limits<std::uint64_t>::max();

}  // namespace

LeaseClient::LeaseClient(runtime::EventLoop& loop, rpc::ConnectionPool& pool, rpc::Router& router,
                         std::uint64_t client_id, std::size_t max_cache_bytes)
    : loop_(loop),
      router_(router),
      client_id_(client_id),
      cache_(loop, max_cache_bytes, std::bind_front(&LeaseClient::start_renewal, this)),
      extender_(loop, cache_, client_id,
                [this](GroupId partition) { scope_.spawn(request_extensions(partition)); }) {
  if (!cache_.is_enabled()) return;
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
  co_await runtime::when_all(loop_, std::move(calls));
}

proto::LeaseRequest& LeaseClient::add_session(proto::Request& request, GroupId partition) const {
  proto::LeaseRequest& lease = *request.add_leases();
  lease.set_client(client_id_);
  cache_.describe_session(partition, lease);
  return lease;
}

void LeaseClient::request_grants(proto::Request& request) {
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
    } else if (std::cmp_less(leases.size(), protocol::kMaxLeaseRequests)) {
      protocol::encode(item, *add_session(request, partition).add_released_items());
    }
  }
}

proto::Request LeaseClient::make_lease_request(GroupId partition) const {
  proto::Request request;
  request.set_group(to_underlying(partition));
  request.mutable_update_lease()->set_is_relayed(router_.is_group_hot(partition));
  add_session(request, partition);
  return request;
}

Task<Result<proto::Response>> LeaseClient::call_and_apply(proto::Request request,
                                                          runtime::MonotonicTime deadline) {
  LeaseTime send_time = LeaseTime::read_clocks(loop_);
  extender_.add_extensions(request, send_time.monotonic);
  for (proto::LeaseRequest& lease : *request.mutable_lease_extensions())
    apply_acknowledgement_limit(lease);
  for (proto::LeaseRequest& lease : *request.mutable_leases()) {
    apply_acknowledgement_limit(lease);
    for (const proto::LeaseItem& item : lease.released_items()) report_grant_end(item);
  }
  auto response = co_await router_.call(std::move(request), deadline);
  if (is_planted(PlantedBug::kLeaseCountedFromReply)) send_time = LeaseTime::read_clocks(loop_);
  if (!response) co_return response;
  for (const proto::LeaseUpdate& update : response->lease_extensions()) {
    apply_update(update, send_time);
  }
  if (response->has_lease()) apply_update(response->lease(), send_time);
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
  const GroupId partition{update.partition()};
  router_.set_group_hot(partition, update.is_hot());
  if (update.is_hot()) extender_.add_partition(partition);
}

void LeaseClient::handle_notification(std::string_view payload) {
  proto::LeaseUpdate update;
  if (!update.ParseFromArray(payload.data(), static_cast<int>(payload.size()))) return;
  const GroupId partition{update.partition()};
  if (!is_partition(partition) || update.client() != client_id_) return;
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
    co_await send_renewal(partition);
  }
  co_await runtime::sleep_for(loop_, kMinRenewalInterval);
  cache_.finish_renewal(partition);
}

Task<void> LeaseClient::send_renewal(GroupId partition) {
  proto::Request request = make_lease_request(partition);
  request.mutable_leases(0)->set_renews_lease(true);
  ++renewal_count_;
  std::ignore = co_await call_and_apply(std::move(request),
                                        loop_.get_monotonic_time() + kLeaseRequestTimeout);
}

bool LeaseClient::needs_renewal(ObjectId object) {
  return router_.is_group_hot(get_partition(object)) && cache_.is_suspended(object);
}

Task<void> LeaseClient::wait_for_renewal(GroupId partition, runtime::MonotonicTime deadline) {
  if (resumptions_.try_emplace(partition, loop_).second) scope_.spawn(resume_lease(partition));
  const runtime::MonotonicTime now = loop_.get_monotonic_time();
  co_await resumptions_.at(partition).wait(now + (deadline - now) / 2);
}

Task<void> LeaseClient::resume_lease(GroupId partition) {
  co_await runtime::sleep_for(loop_, {});  // The first waiter needs the element of `resumptions_`.
  co_await send_renewal(partition);
  resumptions_.extract(partition).mapped().notify_all();
}

Task<void> LeaseClient::request_extensions(GroupId hot_partition) {
  proto::Request request;
  request.set_group(to_underlying(hot_partition));
  request.mutable_update_lease()->set_is_relayed(true);
  ++renewal_count_;
  std::ignore = co_await call_and_apply(std::move(request),
                                        loop_.get_monotonic_time() + kLeaseRequestTimeout);
}

}  // namespace tetherfs::client
