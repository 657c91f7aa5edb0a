#include "server/relay/renewal_batch.h"

#include <algorithm>
#include <chrono>
#include <utility>
#include <vector>

#include "base/probe.h"
#include "protocol/lease.h"
#include "replication/leadership/lease_timing.h"
#include "runtime/when_all.h"
#include "tetherfs/result.h"

namespace tetherfs::server {
namespace {

using Leases = google::protobuf::RepeatedPtrField<proto::LeaseRequest>;
using ResponseTasks = std::vector<Task<proto::Response>>;

// After a slower mutation, the renewals are repeated, because little of their subleases remains.
constexpr runtime::Duration kMaxRenewalAge = std::chrono::milliseconds(100);
// Keeps LeaseUpdate.lease_microseconds within its range.
constexpr runtime::Duration kMaxCreditedWait = std::chrono::minutes(1);

Task<proto::Response> send_request(rpc::InboundHandler& handler, proto::Request request) {
  co_return co_await handler.handle_request(request);
}

ResponseTasks make_renewals(rpc::InboundHandler& handler, const Leases& leases,
                            std::uint64_t connection_id) {
  ResponseTasks tasks;
  for (const proto::LeaseRequest& lease : leases) {
    proto::Request renewal;
    renewal.set_group(lease.partition());
    renewal.set_connection_id(connection_id);
    renewal.set_is_urgent(true);  // A relay without a lease must not delay the others.
    renewal.set_no_forward(true);
    renewal.mutable_update_lease();
    *renewal.add_leases() = lease;
    tasks.push_back(send_request(handler, std::move(renewal)));
  }
  return tasks;
}

// The client counts from its send time, which precedes the start of the renewals by `wait_time`.
void add_updates(std::vector<proto::Response> renewals, runtime::Duration wait_time,
                 proto::Response& response) {
  const auto credited_microseconds = static_cast<std::uint32_t>(
      replication::subtract_drift_margin(std::min(wait_time, kMaxCreditedWait)) /
      std::chrono::microseconds(1));
  for (proto::Response& renewal : renewals) {
    response.set_time(std::max(response.time(), renewal.time()));
    if (!renewal.has_lease()) continue;
    proto::LeaseUpdate& update = *response.add_batched_leases();
    update = std::move(*renewal.mutable_lease());
    if (update.lease_microseconds() > 0)
      update.set_lease_microseconds(update.lease_microseconds() + credited_microseconds);
  }
}

bool is_carried_renewal(const proto::Request& request, const proto::LeaseRequest& lease) {
  return lease.relay() != 0 && lease.partition() != request.group();
}

bool has_too_many_leases(const proto::Request& request) {
  return std::cmp_greater(request.leases_size(), protocol::kMaxLeaseRequests);
}

proto::Response make_refusal() {
  proto::Response response;
  response.set_error(to_underlying(Error::kInvalidArgument));
  return response;
}

}  // namespace

Task<proto::Response> handle_renewal_batch(runtime::EventLoop& loop, rpc::InboundHandler& handler,
                                           proto::Request& request) {
  if (has_too_many_leases(request)) co_return make_refusal();
  hit_probe<"lease.renewals_batched">();
  proto::Response response;
  add_updates(co_await runtime::when_all(
                  loop, make_renewals(handler, request.leases(), request.connection_id())),
              {}, response);
  co_return response;
}

bool has_carried_renewals(const proto::Request& request) {
  return request.has_mutation() &&
         std::ranges::any_of(request.leases(), [&](const proto::LeaseRequest& lease) {
           return is_carried_renewal(request, lease);
         });
}

Task<proto::Response> handle_carried_renewals(runtime::EventLoop& loop,
                                              rpc::InboundHandler& handler, ServerId server,
                                              proto::Request& request) {
  if (has_too_many_leases(request)) co_return make_refusal();
  hit_probe<"lease.renewals_carried">();
  const runtime::MonotonicTime arrival_time = loop.get_monotonic_time();
  const std::uint64_t connection_id = request.connection_id();
  Leases carried_leases;
  for (proto::LeaseRequest& lease : std::exchange(*request.mutable_leases(), {})) {
    if (!is_carried_renewal(request, lease)) {
      request.mutable_leases()->Add(std::move(lease));
    } else if (ServerId{lease.relay()} == server) {
      carried_leases.Add(std::move(lease));
    }
  }
  ResponseTasks tasks = make_renewals(handler, carried_leases, connection_id);
  tasks.push_back(handler.handle_request(request));
  std::vector<proto::Response> results = co_await runtime::when_all(loop, std::move(tasks));
  proto::Response response = std::move(results.back());
  results.pop_back();
  if (response.error() != 0) co_return response;
  runtime::Duration wait_time = loop.get_monotonic_time() - arrival_time;
  if (wait_time > kMaxRenewalAge) {
    results =
        co_await runtime::when_all(loop, make_renewals(handler, carried_leases, connection_id));
  } else {
    wait_time = {};
  }
  add_updates(std::move(results), wait_time, response);
  co_return response;
}

}  // namespace tetherfs::server
