#include "metadata/leases/grant_table.h"

#include <algorithm>
#include <utility>

#include "base/probe.h"

namespace tetherfs::metadata {
namespace {

// Each of a client's calls in progress gets the recalls that it has not acknowledged.
constexpr int kMaxRecallsPerResponse = 64;

}  // namespace

void GrantTable::set_grant_count(std::size_t grant_count) {
  LeaseUsage& usage = shard_.lease_usage;
  if (grant_count_ == 0) usage.tables.push_back(this);
  if (grant_count == 0) std::erase(usage.tables, this);
  usage.grant_count += grant_count;
  usage.grant_count -= std::exchange(grant_count_, grant_count);
}

void GrantTable::add_grant(const LeaseSession& session, LeaseItem item) {
  const auto [holder, is_new] = holders_.try_emplace({item, session.number});
  if (is_new || holder->second.is_recalled()) set_grant_count(grant_count_ + 1);
  holder->second = {.sequence = session.sequence};
  ++shard_.counters.grants_issued;
}

LeaseSession* GrantTable::issue_update(const proto::LeaseRequest& lease,
                                       const proto::Request& request,
                                       runtime::MonotonicTime arrival_time,
                                       proto::LeaseUpdate& update) {
  // This may close the client's session, so it comes first.
  evict_grants(shard_, update.grants_size());
  LeaseSession* session = sessions_.open_session(lease.client());
  if (session == nullptr) return nullptr;

  session->is_relay = lease.is_relay();
  session->address = {ServerId{request.forwarding_server()},
                      lease.is_relay() ? rpc::make_relay_connection_id(GroupId{lease.partition()})
                                       : rpc::ConnectionId{request.connection_id()}};
  session->last_request_time = std::max(session->last_request_time, arrival_time);
  if (!update.grants().empty()) ++session->sequence;
  for (const proto::Grant& grant : update.grants()) {
    add_grant(*session, protocol::decode(grant.item()));
  }
  if (!request.has_update_lease() &&
      std::cmp_greater(session->recalls.size(), kMaxRecallsPerResponse)) {
    // Grants and a lease must follow all recalls.
    update.clear_grants();
    sessions_.encode_update(*session, session->acknowledged_sequence, update,
                            kMaxRecallsPerResponse);
    return nullptr;
  }
  sessions_.encode_update(*session, session->acknowledged_sequence, update);
  return session;
}

std::size_t GrantTable::count_holders(LeaseItem item, std::size_t max_count) const {
  std::size_t count = 0;
  for (auto holder = holders_.lower_bound({item, 0});
       count < max_count && holder != holders_.end() && holder->first.first == item; ++holder) {
    ++count;
  }
  return count;
}

bool GrantTable::has_holder(LeaseItem item) {
  for (auto holder = holders_.lower_bound({item, 0});
       holder != holders_.end() && holder->first.first == item; ++holder) {
    if (sessions_.find_session(holder->first.second) != nullptr) return true;
  }
  return false;
}

GrantTable::Holders::iterator GrantTable::erase_holder(Holders::iterator position) {
  if (!position->second.is_recalled()) set_grant_count(grant_count_ - 1);
  return holders_.erase(position);
}

void GrantTable::apply_request(const proto::LeaseRequest& request) {
  LeaseSession* session = sessions_.find_session(request);
  if (session == nullptr) return;
  if (request.closes_session()) {
    sessions_.erase_session(*session);
    update_all_waits();
    return;
  }
  const std::uint64_t applied_sequence = std::min(request.applied_sequence(), session->sequence);
  for (const PendingRecall& recall : sessions_.acknowledge_recalls(*session, applied_sequence)) {
    // The item may have been granted again after this recall.
    if (!request.is_relay()) release_grant(*session, recall.item, recall.sequence);
  }
  for (const proto::LeaseItem& item : request.released_items()) {
    release_grant(*session, protocol::decode(item), applied_sequence);
  }
}

void GrantTable::release_grant(const LeaseSession& session, LeaseItem item,
                               std::uint64_t max_sequence) {
  const auto holder = holders_.find({item, session.number});
  if (holder == holders_.end()) return;
  if (holder->second.sequence > max_sequence) {
    hit_probe<"lease.release_older_than_grant">();
    return;
  }
  erase_holder(holder);
  update_wait(item);
}

LeaseSession* GrantTable::recall_holder(Holders::iterator position, runtime::MonotonicTime now,
                                        std::uint64_t& counter) {
  auto& [key, holder] = *position;
  LeaseSession* session = sessions_.find_session(key.second);
  if (session == nullptr) return nullptr;
  if (!holder.is_recalled()) {
    holder = {sessions_.add_recall(*session, key.first), session->deadline};
    set_grant_count(grant_count_ - 1);
    ++counter;
  }
  return holder.recall_deadline > now ? session : nullptr;
}

LeaseItems GrantTable::recall_items(std::span<const LeaseItem> items) {
  const runtime::MonotonicTime now = shard_.loop.get_monotonic_time();
  LeaseItems held_items;
  std::vector<LeaseSession*> holding_sessions;
  for (const LeaseItem item : items) {
    const bool is_recall_in_progress = waits_.contains(item);
    const std::size_t earlier_holder_count = holding_sessions.size();
    auto holder = is_recall_in_progress ? holders_.end() : holders_.lower_bound({item, 0});
    while (holder != holders_.end() && holder->first.first == item) {
      if (LeaseSession* session = recall_holder(holder, now, shard_.counters.grants_recalled)) {
        holding_sessions.push_back(session);
        ++holder;
      } else {
        hit_probe<"lease.recall_of_lapsed_holder">();
        holder = erase_holder(holder);
      }
    }
    if (is_recall_in_progress || holding_sessions.size() > earlier_holder_count) {
      held_items.push_back(item);
    }
  }
  for (LeaseSession* session : holding_sessions) sessions_.notify_client(*session);
  return held_items;
}

Task<void> GrantTable::wait_for_recall(LeaseItem item) {
  const runtime::Promise<bool> wakeup(shard_.loop);
  waits_.try_emplace(item, shard_.loop).first->second.wakeups.push_back(wakeup);
  update_wait(item);
  co_await wakeup.get_future();
}

void GrantTable::update_wait(LeaseItem item) {
  const auto wait = waits_.find(item);
  if (wait == waits_.end()) return;
  const runtime::MonotonicTime now = shard_.loop.get_monotonic_time();
  for (auto holder = holders_.lower_bound({item, 0});
       holder != holders_.end() && holder->first.first == item; holder = erase_holder(holder)) {
    if (sessions_.find_session(holder->first.second) == nullptr) continue;
    check(holder->second.is_recalled(), "an item is not granted during its recall");
    if (holder->second.recall_deadline > now) {
      wait->second.timer.start_at(holder->second.recall_deadline,
                                  [this, item] { update_wait(item); });
      return;
    }
    hit_probe<"lease.holder_waited_out">();
    ++shard_.counters.recall_timeouts;
  }
  for (const auto& wakeup : wait->second.wakeups) wakeup.set_value(true);
  waits_.erase(wait);
}

void GrantTable::update_all_waits() {
  for (auto wait = waits_.begin(); wait != waits_.end();) update_wait((wait++)->first);
}

void GrantTable::evict_grants(ShardContext& shard, std::size_t new_grant_count) {
  const LeaseUsage& usage = shard.lease_usage;
  const std::size_t total_count = usage.grant_count + new_grant_count;
  if (total_count <= shard.options.max_grant_count || usage.tables.empty()) return;
  hit_probe<"lease.grant_evicted">();
  std::ranges::max(usage.tables, {}, &GrantTable::grant_count_)
      ->recall_next_grants(total_count - shard.options.max_grant_count);
}

// Nobody waits for these recalls, so they send no notification and travel in later responses.
void GrantTable::recall_next_grants(std::size_t max_count) {
  const runtime::MonotonicTime now = shard_.loop.get_monotonic_time();
  auto holder = holders_.upper_bound(eviction_cursor_);
  for (std::size_t count = 0; count < max_count && grant_count_ > 0; ++count) {
    if (holder == holders_.end()) holder = holders_.begin();
    eviction_cursor_ = holder->first;
    const bool is_usable = recall_holder(holder, now, shard_.counters.grants_evicted) != nullptr;
    holder = is_usable ? std::next(holder) : erase_holder(holder);
  }
}

void GrantTable::clear() {
  holders_.clear();
  set_grant_count(0);
  update_all_waits();
}

}  // namespace tetherfs::metadata
