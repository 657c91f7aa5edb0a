#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <variant>

#include <absl/container/flat_hash_map.h>
#include <absl/functional/any_invocable.h>

#include "protocol/rpc.pb.h"
#include "replication/replica.h"
#include "rpc/connections/connection_pool.h"
#include "rpc/routing/retry_pacer.h"
#include "rpc/routing/router.h"
#include "runtime/event_loop.h"
#include "runtime/future.h"
#include "runtime/timer.h"
#include "server/relay/offload_policy.h"
#include "server/sessions/last_outage.h"

namespace tetherfs::server {

// Takes each request for a group to that group's leader: directly if this shard leads, otherwise by
// forwarding it once. Retrying is left to the sender.
class Dispatcher {
 public:
  using Handler = absl::AnyInvocable<Task<proto::Response>(const proto::Request&)>;

  // The references must outlive the Dispatcher, which shares the map and leader cache of `router`.
  Dispatcher(runtime::EventLoop& loop, rpc::ConnectionPool& pool, rpc::Router& router,
             const rpc::ServerIdentity& identity, runtime::Duration forward_timeout,
             OffloadPolicy offload_policy, std::optional<runtime::MonotonicTime> last_run_time)
      : loop_(loop),
        pool_(pool),
        router_(router),
        identity_(identity),
        forward_timeout_(forward_timeout),
        offload_policy_(std::move(offload_policy)),
        last_run_time_(last_run_time) {
    record_tick();
  }

  // `handler` answers the requests for the group of `replica` while that leads.
  void add_group(const replication::Replica& replica, Handler handler);
  // Dispatches no further request to `group`, and completes once those in progress have ended.
  Task<void> remove_group(GroupId group);

  // Runs `task`, which uses the state machine of the added `group`, as one of its requests. The
  // result must be awaited at once.
  Task<proto::Response> track_request(GroupId group, Task<proto::Response> task);
  [[nodiscard]] std::uint64_t get_request_count(GroupId group) const {
    return groups_.at(group)->request_count;
  }

  // Returns nothing unless this shard leads the group of `request`.
  [[nodiscard]] std::optional<Task<proto::Response>> handle_if_leader(
      const proto::Request& request);

  // The response names the leader if that is known and is another server. Its error is
  // Error::kStale if the group does not exist, and Error::kInterrupted if `request` may have been
  // forwarded but was not answered. `request` must outlive the Task.
  Task<proto::Response> dispatch_request(const proto::Request& request);

  // For a response that needs no group: reports a recent pause of this shard.
  void add_pause_to_response(proto::Response& response);

  [[nodiscard]] std::uint64_t get_forwarded_count() const { return forwarded_count_; }

 private:
  struct Group {
    const replication::Replica* replica;
    Handler handler;
    LastOutage outage;  // This shard was paused, or `replica` knew no leader.
    std::uint64_t request_count = 0;
    std::uint64_t finished_count = 0;
    std::optional<runtime::Promise<std::monostate>> all_finished;  // Set by remove_group.
  };

  Task<proto::Response> run_request(Group& group, Task<proto::Response> task);
  Task<proto::Response> try_sealed_read(const proto::Request& request);
  Task<proto::Response> redirect_request(const proto::Request& request);
  Task<proto::Response> forward_request(proto::Request request, ServerId target);
  void skip_replica(GroupId group, ServerId target);
  void record_tick();
  // A request that has waited through a pause can precede the overdue tick.
  void detect_pause(runtime::MonotonicTime now);

  runtime::EventLoop& loop_;
  rpc::ConnectionPool& pool_;
  rpc::Router& router_;
  rpc::ServerIdentity identity_;
  runtime::Duration forward_timeout_;
  OffloadPolicy offload_policy_;
  std::optional<runtime::MonotonicTime> last_run_time_;  // See ServerRuntime.
  absl::flat_hash_map<GroupId, std::unique_ptr<Group>> groups_;
  rpc::RetryPacer forward_pacer_;
  std::uint64_t forwarded_count_ = 0;
  runtime::MonotonicTime tick_time_ = loop_.get_monotonic_time();
  LastOutage pause_{last_run_time_, tick_time_};
  runtime::Timer tick_timer_{loop_};
};

}  // namespace tetherfs::server
