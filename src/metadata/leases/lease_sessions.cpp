#include "metadata/leases/lease_sessions.h"

#include <algorithm>
#include <chrono>

#include "base/probe.h"
#include "replication/leadership/lease_timing.h"

namespace tetherfs::metadata {
namespace {

constexpr std::size_t kMaxSessionCount = 65536;
constexpr std::size_t kMaxRecallsPerSession = 8192;
// The recalls of idle sessions must not close those that acknowledge theirs.
constexpr std::size_t kReservedRecallsPerSession = 4;
constexpr runtime::Duration kMaxIdleTime = std::chrono::minutes(30);

auto find_recall_after(const LeaseSession& session, std::uint64_t sequence) {
  return std::ranges::upper_bound(session.recalls, sequence, {}, &PendingRecall::sequence);
}

}  // namespace

std::uint32_t encode_lease_duration(runtime::MonotonicTime deadline, runtime::MonotonicTime now) {
  if (deadline <= now) return 0;
  return static_cast<std::uint32_t>(replication::subtract_drift_margin(deadline - now) /
                                    std::chrono::microseconds(1));
}

// Numbers start at the time, because a term can repeat after an undetected rollback of a disk.
LeaseSessions::LeaseSessions(ShardContext& shard, GroupId partition, Term term)
    : shard_(shard),
      partition_(partition),
      term_(term),
      last_number_(protocol::encode_time(shard.clock.get_time())) {}

LeaseSession* LeaseSessions::find_session(std::uint64_t number) {
  const auto session = sessions_.find(number);
  return session == sessions_.end() ? nullptr : &session->second;
}

LeaseSession* LeaseSessions::find_session(const proto::LeaseRequest& request) {
  if (request.session().term() != term_) return nullptr;
  LeaseSession* session = find_session(request.session().number());
  return session != nullptr && session->client == request.client() ? session : nullptr;
}

bool LeaseSessions::has_relay_lease() const {
  const runtime::MonotonicTime now = shard_.loop.get_monotonic_time();
  return std::ranges::any_of(sessions_, [now](const auto& entry) {
    return entry.second.is_relay && entry.second.deadline > now;
  });
}

LeaseSession* LeaseSessions::open_session(std::uint64_t client) {
  if (const auto open = open_sessions_.find(client); open != open_sessions_.end()) {
    return open->second;
  }
  if (sessions_.size() >= kMaxSessionCount) return nullptr;
  ++shard_.counters.lease_sessions_opened;
  LeaseSession& session = sessions_[++last_number_];
  session.number = last_number_;
  session.client = client;
  open_sessions_.emplace(client, &session);
  return &session;
}

std::uint64_t LeaseSessions::add_recall(LeaseSession& session, LeaseItem item) {
  if (session.is_closed) return session.sequence;
  const bool is_shard_full = shard_.lease_usage.recall_count >= shard_.options.max_grant_count;
  if (session.recalls.size() >=
      (is_shard_full ? kReservedRecallsPerSession : kMaxRecallsPerSession)) {
    hit_probe<"lease.recall_backlog_overflowed">();
    close_session(session);
  } else {
    session.recalls.push_back({++session.sequence, item});
    ++shard_.lease_usage.recall_count;
  }
  return session.sequence;
}

std::vector<PendingRecall> LeaseSessions::acknowledge_recalls(LeaseSession& session,
                                                              std::uint64_t sequence) {
  session.acknowledged_sequence = std::max(session.acknowledged_sequence, sequence);
  const auto end = find_recall_after(session, sequence);
  std::vector<PendingRecall> acknowledged(session.recalls.cbegin(), end);
  session.recalls.erase(session.recalls.cbegin(), end);
  if (session.recalls.empty()) session.recalls.shrink_to_fit();
  shard_.lease_usage.recall_count -= acknowledged.size();
  return acknowledged;
}

void LeaseSessions::notify_client(LeaseSession& session) {
  const std::uint64_t base_sequence =
      std::max(session.acknowledged_sequence, session.notified_sequence);
  const bool is_notified = session.is_closed
                               ? base_sequence == session.sequence
                               : find_recall_after(session, base_sequence) == session.recalls.end();
  if (is_notified) return;
  session.notified_sequence = session.sequence;
  proto::LeaseUpdate update;
  encode_update(session, base_sequence, update);
  update.set_client(session.client);
  ++shard_.counters.recall_notifications;
  shard_.notification_sender.send_notification(session.address, update.SerializeAsString());
}

void LeaseSessions::encode_update(const LeaseSession& session, std::uint64_t base_sequence,
                                  proto::LeaseUpdate& update, int max_recall_count) const {
  update.set_partition(to_underlying(partition_));
  update.mutable_session()->set_term(term_);
  update.mutable_session()->set_number(session.number);
  update.set_base_sequence(base_sequence);
  update.set_sequence(session.sequence);
  update.set_closes_session(session.is_closed);
  for (auto recall = find_recall_after(session, base_sequence); recall != session.recalls.end();
       ++recall) {
    if (update.recalls_size() == max_recall_count) return update.set_sequence(recall->sequence - 1);
    proto::Recall& message = *update.add_recalls();
    message.set_sequence(recall->sequence);
    protocol::encode(recall->item, *message.mutable_item());
  }
}

void LeaseSessions::answer_acknowledgement(const proto::LeaseRequest& lease, bool is_granting,
                                           proto::LeaseUpdate& update) {
  if (lease.session().number() == 0 || lease.closes_session()) return;
  if (const LeaseSession* session = find_session(lease); session != nullptr && is_granting) {
    return encode_update(*session, session->acknowledged_sequence, update);
  }
  update.set_partition(lease.partition());
  *update.mutable_session() = lease.session();
  update.set_closes_session(true);
}

void LeaseSessions::close_session(LeaseSession& session) {
  if (std::exchange(session.is_closed, true)) return;
  ++session.sequence;
  shard_.lease_usage.recall_count -= std::exchange(session.recalls, {}).size();
  open_sessions_.erase(session.client);
}

void LeaseSessions::close_all_sessions() {
  const runtime::MonotonicTime now = shard_.loop.get_monotonic_time();
  for (auto& [number, session] : sessions_) {
    close_session(session);
    if (session.deadline > now) notify_client(session);
  }
}

runtime::MonotonicTime LeaseSessions::find_latest_deadline() const {
  runtime::MonotonicTime latest_deadline;
  for (const auto& [number, session] : sessions_) {
    latest_deadline = std::max(latest_deadline, session.deadline);
  }
  return latest_deadline;
}

void LeaseSessions::erase_session(LeaseSession& session) {
  close_session(session);
  sessions_.erase(sessions_.find(session.number));
}

void LeaseSessions::erase_unused_sessions() {
  const runtime::MonotonicTime now = shard_.loop.get_monotonic_time();
  std::vector<LeaseSession*> unused_sessions;
  for (auto& [number, session] : sessions_) {
    if (now >= (session.is_closed ? session.deadline : session.last_request_time + kMaxIdleTime))
      unused_sessions.push_back(&session);
  }
  for (LeaseSession* session : unused_sessions) erase_session(*session);
}

void LeaseSessions::clear() {
  while (!sessions_.empty()) erase_session(sessions_.begin()->second);
}

}  // namespace tetherfs::metadata
