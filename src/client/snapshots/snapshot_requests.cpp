#include "client/snapshots/snapshot_requests.h"

#include <chrono>
#include <utility>

#include "base/ids.h"
#include "rpc/routing/backoff.h"
#include "runtime/timer.h"

namespace tetherfs::client {

namespace {

// Each failed attempt may have held the partitions.
constexpr runtime::Duration kMinRetryDelay = std::chrono::milliseconds(100);
constexpr runtime::Duration kMaxRetryDelay = std::chrono::seconds(2);

}  // namespace

Task<Result<proto::TreeSnapshotReply>> send_snapshot_request(rpc::Caller& caller,
                                                             proto::TreeSnapshotRequest request,
                                                             runtime::MonotonicTime deadline) {
  proto::Request message;
  message.set_group(to_underlying(kControlGroup));
  *message.mutable_tree_snapshot() = std::move(request);
  auto response = co_await caller.call(std::move(message), deadline);
  if (!response) co_return response.error();
  co_return std::move(*response->mutable_tree_snapshot());
}

Task<Result<proto::TreeSnapshotReply>> create_snapshot(
    runtime::EventLoop& loop, rpc::Caller& caller, std::string name,
    runtime::MonotonicTime deadline, std::function<void(const std::string&)> on_retry,
    bool is_pinned) {
  proto::TreeSnapshotRequest request;
  request.mutable_create()->set_name(std::move(name));
  request.mutable_create()->set_request_id(loop.generate_random() | 1);
  request.mutable_create()->set_is_pinned(is_pinned);
  rpc::Backoff backoff(kMinRetryDelay, kMaxRetryDelay);
  while (true) {
    auto reply = co_await send_snapshot_request(caller, request, deadline);
    if (!reply) co_return reply;
    if (reply->refusal().empty() && reply->catalog().snapshots().empty())
      reply->set_refusal("the snapshot was deleted during its creation");
    if (!reply->is_refusal_transient()) co_return reply;
    const runtime::Duration delay =
        reply->is_in_progress() ? runtime::Duration() : backoff.draw_delay(loop);
    if (loop.get_monotonic_time() + delay >= deadline) co_return reply;
    if (on_retry && !reply->is_in_progress()) on_retry(reply->refusal());
    co_await runtime::sleep_for(loop, delay);
  }
}

Task<Result<proto::TreeSnapshotReply>> delete_snapshot(rpc::Caller& caller,
                                                       const proto::TreeSnapshot& snapshot,
                                                       bool is_forced,
                                                       runtime::MonotonicTime deadline) {
  proto::TreeSnapshotRequest request;
  request.mutable_remove()->set_id(snapshot.id());
  request.mutable_remove()->set_name(snapshot.name());
  request.mutable_remove()->set_is_forced(is_forced);
  return send_snapshot_request(caller, std::move(request), deadline);
}

Task<Result<proto::TreeSnapshotReply>> list_snapshots(rpc::Caller& caller, bool includes_usage,
                                                      runtime::MonotonicTime deadline) {
  proto::TreeSnapshotRequest request;
  request.mutable_list()->set_includes_usage(includes_usage);
  return send_snapshot_request(caller, std::move(request), deadline);
}

}  // namespace tetherfs::client
