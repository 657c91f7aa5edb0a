#include "server/relay/partition_relay.h"

#include <algorithm>
#include <chrono>

#include "rpc/wire_clock.h"

namespace tetherfs::server {
namespace {

// With less time than this, a repeated request would probably expire in the queue.
constexpr runtime::Duration kMinQueueTime = std::chrono::milliseconds(10);

// Other clients wait for such a request, or it would expire in the queue, or it needs no leader.
bool bypasses_window(const proto::Request& request) {
  return request.is_urgent() || request.lifetime_milliseconds() != 0 || request.is_sealed_read() ||
         request.mutation().has_set_file_lock() || request.query().has_test_file_lock();
}

}  // namespace

Task<proto::Response> PartitionRelay::handle_request(proto::Request& request,
                                                     proto::LeaseRequest lease) {
  const runtime::MonotonicTime arrival_time = context_.get_time();
  const bool has_session =
      ServerId{lease.relay()} == context_.server && request.connection_id() != 0;
  if (has_session) {
    subleases_.get_grants().apply_request(lease);
  } else {
    lease.clear_released_items();
  }
  if ((lease.renews_lease() || !request.has_update_lease()) && !request.is_sealed_read()) {
    session_.record_use();
  }
  proto::Response response;
  if (request.has_update_lease()) {
    if (lease.renews_lease() && !request.is_urgent() && !co_await session_.wait_for_lease()) {
      response.set_error(to_underlying(Error::kUnavailable));
    }
  } else if (is_shareable_query(request)) {
    RelayItems& items = session_.get_items();
    for (const proto::LeaseItem& released : lease.released_items()) {
      const protocol::LeaseItem item = protocol::decode(released);
      if (items.drop_unused_item(item)) items.schedule_release(item);
    }
    const SharedReply reply = co_await combiner_.answer_query(request);
    response = make_response(*reply, has_session && lease.accepts_grants());
    hotness_predictor_.record_lookup(context_.shard, GroupId{request.group()}, response);
  } else {
    const SharedReply reply = co_await forward_request(request, lease);
    response = make_response(*reply, has_session && lease.accepts_grants());
  }
  // The client estimates the servers' clocks from this, so a cached reply must not set it back.
  response.set_time(
      std::max(response.time(), protocol::encode_time(context_.shard.clock.get_time())));
  // The relay must still hold the grants of `response`, so nothing may suspend before this.
  if (has_session && response.error() == 0) {
    subleases_.add_update(lease, request, arrival_time, session_.get_terms(), response);
  }
  co_return response;
}

Task<SharedReply> PartitionRelay::forward_request(proto::Request& request,
                                                  const proto::LeaseRequest& lease) {
  // The client has met extents that a compaction has replaced, which recalls nothing.
  if (request.query().read().starts_snapshot()) {
    session_.get_items().invalidate_replies({ObjectId{request.query().read().object()}});
  }
  RelayWindow::Slot slot(session_.get_window());
  if (!bypasses_window(request)) {
    const runtime::MonotonicTime now = context_.get_time();
    const runtime::Duration queue_time =
        std::min<runtime::Duration>(kMaxQueueTime, rpc::get_remaining_time(request, now) / 2);
    const bool is_admitted = co_await slot.wait_for_admission(
        request.has_query() ? RelayWindow::Queue::kQueries : RelayWindow::Queue::kMutations,
        now - std::chrono::milliseconds(request.age_milliseconds()), now + queue_time);
    if (!is_admitted) co_return session_.refuse_queued_request(queue_time >= kMinQueueTime);
  }
  co_return co_await session_.call_leader(request, lease);
}

proto::Response PartitionRelay::make_response(const LeaderReply& reply, bool accepts_grants) {
  proto::Response response = reply.response;
  if (!accepts_grants || !response.has_lease()) {
    response.clear_lease();
    return response;
  }
  RelayItems& items = session_.get_items();
  auto& grants = *response.mutable_lease()->mutable_grants();
  const auto is_recalled = [&](const proto::Grant& grant) {
    return !items.holds_grant(protocol::decode(grant.item()), reply.install_number);
  };
  grants.erase(std::remove_if(grants.begin(), grants.end(), is_recalled), grants.end());
  for (const proto::Grant& grant : grants) items.count_use(protocol::decode(grant.item()));
  return response;
}

}  // namespace tetherfs::server
