#include "metadata/leases/lease_handover.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/probe.h"
#include "replication/leadership/lease_timing.h"

namespace tetherfs::metadata {
namespace {

Task<void> send_handover(ShardContext& shard, proto::Request request,
                         std::vector<rpc::ClientAddress> addresses) {
  const runtime::MonotonicTime deadline =
      shard.loop.get_monotonic_time() + replication::kMaxLeaseDuration;
  co_await runtime::sleep_for(shard.loop, {});  // The caller is inside a call of the replica.
  if (!co_await shard.caller.call(request, deadline)) co_return;

  const proto::HandOverLeasesRequest& handover = request.hand_over_leases();
  proto::LeaseUpdate update;
  update.set_partition(request.group());
  update.mutable_session()->set_term(handover.term());
  update.set_closes_session(true);
  for (int index = 0; index < handover.clients_size(); ++index) {
    update.set_client(handover.clients(index));
    update.mutable_session()->set_number(handover.session_numbers(index));
    shard.notification_sender.send_notification(addresses[index], update.SerializeAsString());
  }
}

}  // namespace

void start_lease_handover(ShardContext& shard, GroupId partition, LeaseSessions& sessions) {
  const runtime::MonotonicTime now = shard.loop.get_monotonic_time();
  proto::Request request = make_request(partition);
  proto::HandOverLeasesRequest& handover = *request.mutable_hand_over_leases();
  handover.set_term(sessions.get_term());
  std::vector<rpc::ClientAddress> addresses;
  for (const auto& [number, session] : sessions.get_sessions()) {
    if (session->deadline <= now) continue;
    handover.add_clients(session->client);
    handover.add_session_numbers(number);
    addresses.push_back(session->address);
  }
  shard.lease_handovers.spawn(send_handover(shard, std::move(request), std::move(addresses)));
}

runtime::Duration EarlierLeases::get_remaining_time() {
  if (have_ended_) return {};
  const runtime::MonotonicTime now = loop_.get_monotonic_time();
  const runtime::MonotonicTime expiry = std::max(replica_.get_earlier_lease_expiry(), now);
  if (expiry == now) mark_ended();
  return expiry - now;
}

Task<void> EarlierLeases::wait_until_ended() {
  while (get_remaining_time() > runtime::Duration::zero()) {
    hit_probe<"lease.change_waited_for_earlier_term">();
    co_await ended_.wait(replica_.get_earlier_lease_expiry());
  }
}

void EarlierLeases::mark_ended() {
  have_ended_ = true;
  session_numbers_ = {};
  ended_.notify_all();
}

Result<void> EarlierLeases::accept_handover(const proto::HandOverLeasesRequest& request) {
  if (request.term() >= term_) return Error::kUnavailable;
  // The leader of a term in between may have granted other leases.
  if (request.term() + 1 != term_ || have_ended_ || !session_numbers_.empty()) return {};
  for (int index = 0; index < request.clients_size(); ++index) {
    session_numbers_[request.clients(index)] = request.session_numbers(index);
  }
  if (session_numbers_.empty()) mark_ended();
  return {};
}

void EarlierLeases::observe_request(const proto::LeaseRequest& lease) {
  if (session_numbers_.empty()) return;
  const auto entry = session_numbers_.find(lease.client());
  if (entry == session_numbers_.end()) return;
  // A client never returns to an older session.
  const std::pair session_id(lease.session().term(), lease.session().number());
  const std::pair handed_over_id(term_ - 1, entry->second);
  if (session_id.first < term_ && (session_id < handed_over_id || !lease.closes_session())) return;
  session_numbers_.erase(entry);
  if (!session_numbers_.empty()) return;
  hit_probe<"lease.handover_completed">();
  mark_ended();
}

}  // namespace tetherfs::metadata
