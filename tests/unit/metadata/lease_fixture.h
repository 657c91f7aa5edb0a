#pragma once

#include <map>
#include <utility>
#include <vector>

#include "protocol/lease.h"
#include "unit/metadata/partition_fixture.h"

namespace tetherfs::metadata {

using protocol::LeaseItem;

// The minimal client of the lease protocol. Its id is also its connection id.
struct LeaseHolder {
  struct Session {
    std::pair<Term, std::uint64_t> id;
    std::uint64_t applied_sequence = 0;
    bool is_closed = false;
    runtime::MonotonicTime expiry;
    std::map<LeaseItem, proto::Grant> grants;
  };

  void apply_update(const proto::LeaseUpdate& update, runtime::MonotonicTime send_time);
  // Returns the element of `request.leases` for `partition`, which it adds if necessary.
  proto::LeaseRequest& add_lease_request(GroupId partition, proto::Request& request);
  [[nodiscard]] bool has_grant(LeaseItem item) {
    return sessions[get_partition(item.object)].grants.contains(item);
  }
  [[nodiscard]] const proto::Grant& get_grant(LeaseItem item) {
    return sessions[get_partition(item.object)].grants.at(item);
  }

  std::uint64_t id = 0;
  bool is_frozen = false;  // Notifications are lost.
  int notification_count = 0;
  std::map<GroupId, Session> sessions;
};

class LeaseTest : public PartitionTest {
 protected:
  // Far below a lease, and above any number of round trips that one mutation needs.
  static constexpr auto kMaxUndelayedLatency = std::chrono::milliseconds(30);

  LeaseTest();

  // Starts `request` as `holder`, which first drops `released_items`.
  const Call& start_as(LeaseHolder& holder, proto::Request request,
                       const std::vector<LeaseItem>& released_items = {});
  Reply send_as(LeaseHolder& holder, proto::Request request,
                const std::vector<LeaseItem>& released_items = {}) {
    return wait_for(start_as(holder, std::move(request), released_items));
  }
  // Sends `request`, which must succeed, as a client without leases.
  runtime::Duration measure_latency(proto::Request request);

  // Elects a leader that must wait for the leases of the present one.
  void fail_over(std::size_t partition);

  // Looks up `path` below `directory`, with attributes.
  proto::Request make_walk(ObjectId directory, const std::vector<std::string>& path);
  proto::Request make_stat(ObjectId object);
  static proto::Request make_renewal(GroupId partition);
  [[nodiscard]] static LeaseItem make_entry_item(ObjectId directory, const std::string& name);

  // Fails the test unless each grant that a holder may use has the value that the partition stores.
  // Returns the number of those grants.
  int check_usable_grants();
  [[nodiscard]] runtime::MonotonicTime get_time() {
    return process_.get_loop().get_monotonic_time();
  }

  std::vector<LeaseHolder> holders_{{.id = 1}, {.id = 2}, {.id = 3}};
  LeaseHolder& reader_ = holders_[0];
  LeaseHolder& writer_ = holders_[1];

 private:
  Task<void> run_call(LeaseHolder& holder, proto::Request request, Call& pending);
  Task<void> deliver_notification(LeaseHolder& holder, proto::LeaseUpdate update);

  std::deque<Call> holder_calls_;
  runtime::TaskScope holder_tasks_;
};

}  // namespace tetherfs::metadata
