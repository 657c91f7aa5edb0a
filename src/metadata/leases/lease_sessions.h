#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "metadata/shard_context.h"
#include "protocol/lease.h"

namespace tetherfs::metadata {

using protocol::LeaseItem;

struct PendingRecall {
  std::uint64_t sequence = 0;
  LeaseItem item;
};

// What a leader or a relay knows about one client that caches items of its partition.
struct LeaseSession {
  std::uint64_t number = 0;
  std::uint64_t client = 0;
  rpc::ClientAddress address;  // Of its latest request.
  std::uint64_t sequence = 0;  // Of the latest recall, or response with grants.
  std::uint64_t acknowledged_sequence = 0;
  std::uint64_t notified_sequence = 0;
  std::vector<PendingRecall> recalls;  // Those after acknowledged_sequence, in order.
  runtime::MonotonicTime deadline;     // From then on the client uses no grant until it renews.
  runtime::MonotonicTime last_request_time;
  runtime::MonotonicTime cache_use_time = runtime::MonotonicTime::min();
  std::size_t counted_client_count = 0;  // For CacheUserCounter.
  bool is_relay = false;
  // A closed session is never renewed, so it needs no record of its recalls.
  bool is_closed = false;
};

// Returns the lease_microseconds for a lease that the leader honors until `deadline`. The receiver
// counts from its send time, which precedes `now`.
[[nodiscard]] std::uint32_t encode_lease_duration(runtime::MonotonicTime deadline,
                                                  runtime::MonotonicTime now);

// The lease sessions of one leader or relay, and the updates that it sends to them. A session
// exists until its client can no longer use any of its grants.
class LeaseSessions {
 public:
  LeaseSessions(ShardContext& shard, GroupId partition, Term term);

  [[nodiscard]] bool is_empty() const { return sessions_.empty(); }
  [[nodiscard]] bool has_relay_lease() const;
  // Each returns null if there is no such session.
  [[nodiscard]] LeaseSession* find_session(std::uint64_t number);
  [[nodiscard]] LeaseSession* find_session(const proto::LeaseRequest& request);
  // Returns the client's open session or a new one, or null if there are too many.
  LeaseSession* open_session(std::uint64_t client);

  // Returns the recall's sequence number. Closes the session instead if it has too many recalls.
  std::uint64_t add_recall(LeaseSession& session, LeaseItem item);
  // Removes and returns the recalls up to `sequence`.
  [[nodiscard]] std::vector<PendingRecall> acknowledge_recalls(LeaseSession& session,
                                                               std::uint64_t sequence);
  // Asks the client to acknowledge the session's recalls, unless it has been asked already.
  void notify_client(LeaseSession& session);
  // Sets the session, the sequence numbers and the first `max_recall_count` recalls after
  // `base_sequence`.
  void encode_update(const LeaseSession& session, std::uint64_t base_sequence,
                     proto::LeaseUpdate& update, int max_recall_count = INT32_MAX) const;
  // For a request without renews_lease and accepts_grants. Sends the recalls of a lost
  // notification, or closes a session that will not be renewed.
  void answer_acknowledgement(const proto::LeaseRequest& lease, bool is_granting,
                              proto::LeaseUpdate& update);

  // Closes and notifies every session.
  void close_all_sessions();
  [[nodiscard]] runtime::MonotonicTime find_latest_deadline() const;
  // Requires that the client has dropped the session's grants, or that its lease has ended.
  void erase_session(LeaseSession& session);
  void erase_unused_sessions();
  void clear();

 private:
  void close_session(LeaseSession& session);

  ShardContext& shard_;
  const GroupId partition_;
  const Term term_;
  std::uint64_t last_number_;
  std::map<std::uint64_t, LeaseSession> sessions_;                   // By number.
  absl::flat_hash_map<std::uint64_t, LeaseSession*> open_sessions_;  // By client.
};

}  // namespace tetherfs::metadata
