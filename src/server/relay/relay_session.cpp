#include "server/relay/relay_session.h"

#include <algorithm>
#include <chrono>
#include <vector>

#include <absl/cleanup/cleanup.h>

#include "base/error_table.h"
#include "base/probe.h"
#include "protocol/cluster_map.h"
#include "protocol/history.h"
#include "replication/leadership/lease_timing.h"
#include "rpc/wire_clock.h"

namespace tetherfs::server {
namespace {

using protocol::LeaseItem;
using runtime::Duration;
using runtime::LeaseTime;
using runtime::MonotonicTime;

constexpr Duration kRenewalInterval = std::chrono::milliseconds(50);
// If a shard renews more sessions than this, each has a budget. Otherwise a relay whose clients
// visit every partition now and then would send 20 renewals a second to each.
constexpr int kMaxUnlimitedSessionCount = 2;
constexpr int kRenewalsPerUse = 2;
constexpr int kMaxRenewalBudget = 100;
// While the relay has no lease, as during an election.
constexpr Duration kRetryInterval = std::chrono::milliseconds(10);
// A client would renew a shorter sublease almost at once.
constexpr Duration kMinSubleaseDuration = std::chrono::milliseconds(150);
constexpr Duration kMaxContactAge = std::chrono::seconds(1);
// A relay holds at most this fraction of ServiceOptions::max_grant_count, and evicts an eighth.
constexpr std::size_t kGrantBudgetDivisor = 16;
constexpr std::size_t kEvictionDivisor = 8;

// A drained server may be stopped at any time, and changes would then wait for its lease.
Duration get_idle_timeout(const RelayContext& context) {
  const proto::ServerInfo* server =
      protocol::find_server(context.shard.cluster_map, context.server);
  const bool is_active = server != nullptr && server->state() == proto::ServerInfo::ACTIVE;
  return is_active ? std::chrono::seconds(5) : replication::kMaxLeaseDuration;
}

}  // namespace

RelaySession::RelaySession(RelayContext& context, GroupId partition, SubleaseIssuer& subleases)
    : context_(context),
      loop_(context.shard.loop),
      partition_(partition),
      subleases_(subleases),
      client_id_(loop_.generate_random()),
      items_(subleases.get_grants(), [this] { start_releases(); }),
      window_(loop_, context.shard.cluster_map.servers_size()) {}

SubleaseTerms RelaySession::get_terms() const {
  const LeaseTime now = LeaseTime::read_clocks(loop_);
  if (is_revalidating_ || !now.is_before(expiry_)) return {};
  return {std::min(expiry_.monotonic - now.monotonic, expiry_.wall - now.wall), session_count_,
          uses_relays_};
}

void RelaySession::record_use() {
  use_time_ = context_.get_time();
  renewal_budget_ = std::min(renewal_budget_ + kRenewalsPerUse, kMaxRenewalBudget);
  if (renewal_task_.get_task_count() == 0) renewal_task_.spawn(renew_while_used());
}

Task<bool> RelaySession::wait_for_lease() {
  const MonotonicTime now = context_.get_time();
  // In a longer outage, the clients must go on to other servers.
  const bool expects_lease = now < std::max(contact_time_, renewal_start_time_) + kMaxContactAge;
  if (expects_lease && get_terms().remaining_time < kMinSubleaseDuration) {
    hit_probe<"lease.relay_held_renewal">();
    co_await lease_renewed_.wait(now + replication::kMaxLeaseDuration);
  }
  co_return get_terms().remaining_time > Duration::zero();
}

proto::LeaseRequest& RelaySession::add_lease(proto::Request& request) {
  proto::LeaseRequest& lease = *request.add_leases();
  lease.set_client(client_id_);
  lease.set_partition(to_underlying(partition_));
  lease.mutable_session()->set_term(id_.first);
  lease.mutable_session()->set_number(id_.second);
  lease.set_applied_sequence(applied_sequence_);
  lease.set_is_relay(true);
  lease.set_client_count(static_cast<std::uint32_t>(subleases_.count_clients()));
  return lease;
}

Task<SharedReply> RelaySession::call_leader(proto::Request& request,
                                            const proto::LeaseRequest& client_lease) {
  proto::LeaseRequest& lease = add_lease(request);
  lease.set_renews_lease(true);
  lease.set_accepts_grants(client_lease.accepts_grants());
  for (const proto::LeaseItem& item : client_lease.released_items()) {
    if (items_.drop_unused_item(protocol::decode(item))) *lease.add_released_items() = item;
  }
  const LeaseTime send_time = LeaseTime::read_clocks(loop_);
  const auto reply = std::make_shared<LeaderReply>();
  reply->response = co_await context_.call_leader(request);
  if (reply->response.has_lease()) {
    proto::LeaseUpdate update = std::move(*reply->response.mutable_lease());
    reply->response.clear_lease();
    install_grants(update, apply_update(update, send_time), *reply);
  }
  co_return reply;
}

SharedReply RelaySession::refuse_queued_request(bool may_repeat) {
  const bool has_contact = context_.get_time() < contact_time_ + kMaxContactAge;
  const auto reply = std::make_shared<LeaderReply>();
  reply->response.set_error(to_underlying(has_contact ? Error::kOverloaded : Error::kUnavailable));
  reply->response.set_is_pending(has_contact && may_repeat);
  if (reply->response.is_pending()) ++context_.counters.pending_responses;
  return reply;
}

void RelaySession::handle_notification(const proto::LeaseUpdate& update) {
  if (update.client() == client_id_) apply_update(update, std::nullopt);
}

bool RelaySession::apply_update(const proto::LeaseUpdate& update,
                                std::optional<LeaseTime> send_time) {
  // The leader honors the lease of a closed session until it ends.
  if (update.closes_session()) return false;
  const SessionId id{update.session().term(), update.session().number()};
  if (id < id_) return false;
  if (id > id_) start_session(id);
  contact_time_ = context_.get_time();
  if (update.base_sequence() > applied_sequence_) {
    has_missed_notification_ = true;
    start_releases();
    return false;
  }
  std::vector<LeaseItem> recalled_items;
  for (const proto::Recall& recall : update.recalls()) {
    if (recall.sequence() <= applied_sequence_) continue;
    recalled_items.push_back(protocol::decode(recall.item()));
  }
  items_.recall_items(recalled_items);
  const bool is_newest = update.sequence() > applied_sequence_;
  applied_sequence_ = std::max(applied_sequence_, update.sequence());
  if (send_time && update.lease_microseconds() > 0) {
    const LeaseTime expiry = *send_time + std::chrono::microseconds(update.lease_microseconds());
    if (expiry.monotonic > expiry_.monotonic) expiry_ = expiry;
    uses_relays_ = update.uses_relays();
  }
  return is_newest;
}

void RelaySession::start_session(SessionId id) {
  id_ = id;
  ++session_count_;
  applied_sequence_ = 0;
  expiry_ = {};
  items_.invalidate_all_replies();
  items_.recall_rare_items(protocol::kMaxRevalidatedItems);
  is_revalidating_ = items_.get_item_count() > 0;
  window_.reset_size(context_.shard.cluster_map.servers_size());
  if (is_revalidating_) renewal_due_.notify_all();
}

void RelaySession::install_grants(proto::LeaseUpdate& update, bool are_current,
                                  LeaderReply& reply) {
  reply.has_all_grants = true;
  for (proto::Grant& grant : *update.mutable_grants()) {
    if (are_current && !is_revalidating_ && items_.install_grant(grant)) {
      reply.response.mutable_lease()->set_squashes_root(update.squashes_root());
      *reply.response.mutable_lease()->add_grants() = std::move(grant);
    } else {
      reply.has_all_grants = false;
      items_.schedule_release(protocol::decode(grant.item()));
    }
  }
  reply.install_number = items_.get_install_number();
  const std::size_t max_count =
      std::max(context_.shard.options.max_grant_count / kGrantBudgetDivisor, kEvictionDivisor);
  if (items_.get_item_count() > max_count) {
    hit_probe<"lease.relay_evicted_items">();
    items_.recall_rare_items(max_count - max_count / kEvictionDivisor);
  }
}

Task<void> RelaySession::renew_while_used() {
  renewal_start_time_ = context_.get_time();
  ++context_.renewing_session_count;
  const absl::Cleanup end_renewals = [this] { --context_.renewing_session_count; };
  while (context_.get_time() < use_time_ + get_idle_timeout(context_) &&
         (renewal_budget_ > 0 || context_.renewing_session_count <= kMaxUnlimitedSessionCount)) {
    const MonotonicTime start_time = context_.get_time();
    const std::uint64_t session_count = session_count_;
    co_await renew_lease();
    if (is_revalidating_ && session_count != session_count_) continue;
    const bool has_lease = get_terms().remaining_time > Duration::zero();
    if (has_lease) lease_renewed_.notify_all();
    const bool is_sufficient = get_terms().remaining_time >= kMinSubleaseDuration;
    if (is_sufficient && renewal_budget_ > 0) --renewal_budget_;
    co_await renewal_due_.wait(std::max(
        context_.get_time(), start_time + (is_sufficient ? kRenewalInterval : kRetryInterval)));
  }
}

Task<void> RelaySession::renew_lease() {
  proto::Request request;
  const bool revalidates = is_revalidating_;
  if (revalidates) items_.list_items(*request.mutable_update_lease());
  const LeaseTime send_time = LeaseTime::read_clocks(loop_);
  const std::uint64_t last_admission = window_.get_last_number();
  proto::Response response = co_await send_update(request, /*renews_lease=*/true);
  const Duration round_trip_time = context_.get_time() - send_time.monotonic;
  if (response.error() != 0) {
    if (round_trip_time >= replication::kMaxLeaseDuration) window_.shrink_size();
    co_return;
  }
  proto::LeaseUpdate& update = *response.mutable_lease();
  if (update.has_session() && !apply_update(update, send_time)) update.clear_grants();
  contact_time_ = context_.get_time();
  window_.record_renewal(last_admission, round_trip_time);
  if (revalidates && update.lease_microseconds() > 0 &&
      id_ == SessionId(update.session().term(), update.session().number())) {
    context_.counters.revalidated_items += items_.revalidate_items(update);
    is_revalidating_ = false;
  }
}

void RelaySession::start_releases() {
  if (release_task_.get_task_count() == 0) release_task_.spawn(send_releases());
}

Task<void> RelaySession::send_releases() {
  // The acknowledgements of one iteration of the loop share a request.
  co_await runtime::sleep_for(loop_, {});
  while (std::exchange(has_missed_notification_, false) || items_.has_releases()) {
    proto::Request request;
    const proto::Response response = co_await send_update(request, /*renews_lease=*/false);
    if (response.has_lease()) apply_update(response.lease(), std::nullopt);
    if (response.error() == 0) continue;
    // No change waits for a release once the lease has ended.
    if (context_.get_time() >= expiry_.monotonic) break;
    co_await runtime::sleep_for(loop_, kRetryInterval);
  }
}

Task<proto::Response> RelaySession::send_update(proto::Request& request, bool renews_lease) {
  request.set_group(to_underlying(partition_));
  request.set_history_id(protocol::get_history_id(context_.shard.cluster_map.history()));
  request.set_deadline_milliseconds(
      rpc::encode_clock(context_.get_time() + replication::kMaxLeaseDuration));
  request.set_accepts_acl_grants(true);
  proto::LeaseRequest& lease = add_lease(request);
  lease.set_renews_lease(renews_lease);
  lease.set_accepts_grants(!request.mutable_update_lease()->revalidated_items().empty());
  items_.take_releases(lease);
  proto::Response response = co_await context_.call_leader(request);
  if (response.error() != 0) {
    for (const proto::LeaseItem& item : lease.released_items()) {
      items_.schedule_release(protocol::decode(item));
    }
  }
  co_return response;
}

}  // namespace tetherfs::server
