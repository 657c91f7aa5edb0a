#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <span>
#include <utility>
#include <vector>

#include <absl/container/btree_map.h>

#include "metadata/leases/lease_sessions.h"
#include "metadata/operations/changed_items.h"
#include "runtime/future.h"
#include "runtime/timer.h"

namespace tetherfs::metadata {

// Records which sessions may cache which items. A grant stays in the table until its client has
// released it or acknowledged its recall, or until the lease that it had at the recall has ended.
// Later leases do not matter, because the response that starts one carries the recall. A relay
// acknowledges a recall before its clients do, so only its release counts.
class GrantTable {
 public:
  GrantTable(ShardContext& shard, LeaseSessions& sessions) : shard_(shard), sessions_(sessions) {}

  // Opens the session of `lease`, an element of request.leases. Records the grants in `update`, and
  // adds the session's recalls. Returns the session if `update` may also carry a lease. Without
  // room for a session, `update` gets none.
  LeaseSession* issue_update(const proto::LeaseRequest& lease, const proto::Request& request,
                             runtime::MonotonicTime arrival_time, proto::LeaseUpdate& update);
  // Applies the acknowledgement and the releases in `request`.
  void apply_request(const proto::LeaseRequest& request);

  // Returns whether a client may use `item` now or after a renewal.
  [[nodiscard]] bool has_holder(LeaseItem item);
  [[nodiscard]] std::size_t count_holders(LeaseItem item, std::size_t max_count) const;
  // Recalls every grant on `items`, and returns the items that a client may still use.
  [[nodiscard]] LeaseItems recall_items(std::span<const LeaseItem> items);
  // Ends when no client may use `item`, or at clear. The item must not be granted meanwhile.
  Task<void> wait_for_recall(LeaseItem item);

  // Must be called before the table is destroyed.
  void clear();

 private:
  using Key = std::pair<LeaseItem, std::uint64_t>;  // With the session's number.

  struct Holder {
    std::uint64_t sequence = 0;  // Of the latest grant, or of its recall.
    runtime::MonotonicTime recall_deadline = runtime::kNoDeadline;

    [[nodiscard]] bool is_recalled() const { return recall_deadline != runtime::kNoDeadline; }
  };
  using Holders = absl::btree_map<Key, Holder>;

  struct RecallWait {
    explicit RecallWait(runtime::EventLoop& loop) : timer(loop) {}

    runtime::Timer timer;
    std::vector<runtime::Promise<bool>> wakeups;
  };

  // `item` is granted in the update with the session's current sequence number.
  void add_grant(const LeaseSession& session, LeaseItem item);
  // Recalls a bounded number of grants, so that `new_grant_count` more fit in the shard's budget.
  // They are those of its largest table.
  static void evict_grants(ShardContext& shard, std::size_t new_grant_count);
  void set_grant_count(std::size_t grant_count);
  void recall_next_grants(std::size_t max_count);
  // Returns the session if its client may still use the grant. Otherwise the holder can be erased.
  LeaseSession* recall_holder(Holders::iterator position, runtime::MonotonicTime now,
                              std::uint64_t& counter);
  Holders::iterator erase_holder(Holders::iterator position);
  void release_grant(const LeaseSession& session, LeaseItem item, std::uint64_t max_sequence);
  // Ends the wait for `item`, if there is one, or sets its timer to the next holder's deadline.
  void update_wait(LeaseItem item);
  void update_all_waits();

  ShardContext& shard_;
  LeaseSessions& sessions_;
  Holders holders_;
  std::size_t grant_count_ = 0;  // The holders that are not recalled.
  Key eviction_cursor_;
  std::map<LeaseItem, RecallWait> waits_;
};

}  // namespace tetherfs::metadata
