#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/functional/any_invocable.h>

#include "protocol/cluster.pb.h"
#include "rpc/connections/connection_pool.h"
#include "rpc/routing/backoff.h"
#include "rpc/routing/caller.h"
#include "rpc/routing/contact_observer.h"
#include "rpc/routing/retry_pacer.h"
#include "rpc/slow_call_log.h"
#include "runtime/task_scope.h"

namespace tetherfs::rpc {

class WaitProfile;

// Immutable, so Routers on any threads may share one.
using SharedClusterMap = std::shared_ptr<const proto::ClusterMap>;

struct SeedServer {
  ServerId id{};
  std::string address;
};

// Returns a map of version 0 that lists `seeds` and no groups. A client builds its Router on it and
// calls refresh_cluster_map.
[[nodiscard]] SharedClusterMap make_seed_map(std::span<const SeedServer> seeds);

struct RouterOptions {
  // Every request goes to this server only.
  std::optional<ServerId> pinned_server;
  // For a server's Router: call sets Request.no_forward and tries only the group's replicas, unless
  // one of them has been unreachable for longer than an election.
  bool no_forward = false;
  // For a client: a small request for a leader without a connection goes through a connected
  // server, and only some of them open that connection. So a call waits for no handshake, and
  // thousands of clients that start to use one server spread theirs over time.
  bool forwards_first_calls = false;
  bool logs_slow_calls = false;
  // The delay between rounds of attempts doubles from the first to the second value, with jitter.
  runtime::Duration min_backoff = std::chrono::milliseconds(1);
  runtime::Duration max_backoff = std::chrono::milliseconds(25);
  // After Error::kOverloaded it doubles from max_backoff to this.
  runtime::Duration max_overload_backoff = std::chrono::milliseconds(400);
  // If this is set, it replaces protocol::is_map_consistent as the test of each fetched map.
  std::function<bool(const proto::ClusterMap&)> is_map_valid;

  // For a long-lived client: returns the servers of its current config, which are asked when no
  // server of the map answers. If this is set, the Router also asks for a newer map while a
  // call gets no response or keeps failing, and at the following interval.
  std::function<std::vector<SeedServer>()> load_seeds;
  runtime::Duration map_poll_interval = std::chrono::seconds(30);
};

// Chooses the server for each request, and retries. Every call follows the contract of
// Caller::call, and gives Error::kIncompatible once every candidate server has refused the
// handshake, or if the servers persistently follow another history than the Router's map.
//
// A server that forwards a request with call must answer Error::kInterrupted in place of
// Error::kOutcomeUnknown, so that the client retries.
class Router final : public Caller {
 public:
  // Returns the Task that answers `request` on this shard, or nothing if this shard does not lead
  // request.group(). `request` outlives the Task.
  using LocalHandler =
      absl::AnyInvocable<std::optional<Task<proto::Response>>(const proto::Request& request)>;
  using MapHandler = absl::AnyInvocable<void(SharedClusterMap)>;

  // `loop` and `pool` must outlive the Router. No Task of the Router may resume after its
  // destruction, but a suspended one may be destroyed then.
  Router(runtime::EventLoop& loop, ConnectionPool& pool, SharedClusterMap cluster_map,
         RouterOptions options = {});

  // Tries the cached leader (at first the preferred one), leader hints, the other replicas, and
  // then a server outside the group.
  Task<Result<proto::Response>> call(proto::Request request,
                                     runtime::MonotonicTime deadline) override;
  // For a request that every server answers, such as resolve_paths. Stays with one server until it
  // fails. request.group() selects the shard.
  Task<Result<proto::Response>> call_any_server(proto::Request request,
                                                runtime::MonotonicTime deadline);
  // Asks only `endpoint`, until `deadline`. ConnectionPool::call makes a single attempt.
  Task<Result<proto::Response>> call_endpoint(Endpoint endpoint, proto::Request request,
                                              runtime::MonotonicTime deadline);

  // Returns the client's relay: the server that caches its items of hot partitions and carries its
  // heartbeats. At first it is a random active server. It changes if it fails, is drained, or
  // cannot reach a leader that others can. Requires a map with groups.
  [[nodiscard]] ServerId get_relay();
  // Makes one attempt at `relay`, which is a present or earlier result of get_relay, on any of its
  // shards. A nonzero Response.error is returned as the Error if it is final, and any other
  // failure as Error::kUnavailable. After a closed or silent connection, get_relay returns another
  // server.
  Task<Result<proto::Response>> call_relay(ServerId relay, proto::Request request,
                                           runtime::MonotonicTime deadline);
  // Makes `server` the relay, unless it is not active or has recently failed as one.
  void prefer_relay(ServerId server);
  // If `server` is the relay, get_relay returns another one from now on.
  void abandon_relay(ServerId server);

  // Fetches the map from any server, and adopts it if it is newer or the current map has no groups.
  Task<Result<void>> refresh_cluster_map(runtime::MonotonicTime deadline);
  // On success, the map is as new as any that the control group had committed before the call.
  Task<Result<void>> fetch_current_map(runtime::MonotonicTime deadline);
  // The same with one attempt at `server`, which waits up to `wait_time` for a newer map.
  Task<Result<void>> fetch_cluster_map(ServerId server, runtime::Duration wait_time = {});
  // Succeeds once the map has `group`. Error::kStale means that the group did not exist at some
  // time during the call, as the control group has confirmed. Otherwise Error::kUnavailable.
  Task<Result<void>> confirm_group(GroupId group, runtime::MonotonicTime deadline);
  // Each starts a paced refresh in the background; the first only if `version` is newer. The Router
  // does so with each Response.map_version.
  void observe_map_version(ServerId server, std::uint64_t version);
  void request_map_refresh();
  // `handler` runs with each map that the Router has fetched and adopted.
  void set_map_handler(MapHandler handler) { map_handler_ = std::move(handler); }
  void set_cluster_map(SharedClusterMap cluster_map);
  [[nodiscard]] const SharedClusterMap& get_cluster_map() const { return cluster_map_; }

  // Returns the server that last answered for `group` or was last named as its leader.
  [[nodiscard]] std::optional<ServerId> get_cached_leader(GroupId group) const;
  // Returns that server, or else the preferred leader, or 0 for an unknown group.
  [[nodiscard]] ServerId guess_leader(GroupId group) const;
  void set_cached_leader(GroupId group, ServerId leader);

  // Thousands of clients use a hot group, and must not all connect to one of its replicas at once.
  // For up to a second, a call to it therefore goes to the leader only on an existing connection,
  // and otherwise through a server that this Router uses for other groups, or a random one. A
  // request that names a session with a relay starts at get_relay instead.
  void set_group_hot(GroupId group, bool is_hot);
  [[nodiscard]] bool is_group_hot(GroupId group) const { return hot_groups_.contains(group); }

  [[nodiscard]] bool is_server_silent(ServerId server) const {
    return pool_.is_server_silent(server);
  }

  // call offers each attempt to `handler` first. Its Tasks run in `scope`, to completion like those
  // of remote requests, even if the caller is cancelled or its deadline passes.
  void set_local_handler(runtime::TaskScope& scope, LocalHandler handler);

  // `observer` must outlive the calls.
  void set_contact_observer(ContactObserver& observer) { contact_observer_ = &observer; }
  // `test` decides Request.is_urgent for each attempt of a mutation.
  void set_urgency_test(std::function<bool(const proto::Mutation&)> test) {
    urgency_test_ = std::move(test);
  }

  // Raises the observed time to `time`. The Router does so with each Response.time, and raises each
  // Request.observed_time to the highest time that no later one has shown to be a minute ahead.
  // `time` was read from a server's clock at most `max_age` ago.
  void observe_time(Timestamp time, runtime::Duration max_age = {});
  // Returns the observed time plus the monotonic time since it rose, or nothing before the first
  // observation. A later observation may lower the estimate.
  [[nodiscard]] std::optional<Timestamp> estimate_server_time() const;
  // As estimate_server_time, but without a time that a later one has shown to be a minute ahead.
  // Returns the epoch before the first observation.
  [[nodiscard]] Timestamp estimate_commit_time() const;

 private:
  struct Route;
  struct Attempt;

  struct MapSource {
    ServerId server;
    std::uint64_t version;
  };

  Task<Result<proto::Response>> call_with_retries(Route route, proto::Request message,
                                                  runtime::MonotonicTime deadline);
  std::optional<Attempt> start_attempt(Route& route, const std::shared_ptr<proto::Request>& request,
                                       runtime::MonotonicTime deadline);
  Task<Result<proto::Response>> await_local_handler(std::shared_ptr<const proto::Request> request,
                                                    Task<proto::Response> handler_task,
                                                    runtime::MonotonicTime deadline);
  std::optional<Endpoint> choose_endpoint(Route& route);
  std::optional<Endpoint> choose_any_server(const Route& route);
  [[nodiscard]] std::optional<Endpoint> find_untried_endpoint(const Route& route,
                                                              ServerId server) const;
  bool record_link_state(ServerId server, bool has_responded);
  Task<void> wait_for_next_round(Route& route, Backoff& backoff, runtime::MonotonicTime deadline);
  void learn_from_response(const Route& route, std::optional<ServerId> server,
                           const proto::Response& response);
  void log_if_slow(const proto::Request& request, const WaitProfile& profile,
                   const std::string& server_report);

  // router_relay.cpp
  [[nodiscard]] bool is_routed_as_hot(GroupId group) const;
  std::optional<Endpoint> choose_hot_endpoint(Route& route);
  std::optional<Endpoint> choose_first_call_forwarder(Route& route);
  [[nodiscard]] bool is_usable_relay(ServerId server) const;
  std::optional<Endpoint> choose_relay_endpoint(Route& route);
  [[nodiscard]] bool may_bypass_relay(const Route& route) const;
  void update_relay(Route& route, ServerId server, const Result<proto::Response>& result,
                    runtime::MonotonicTime start_time, runtime::MonotonicTime deadline);
  void update_forwarder(Route& route, ServerId server, const Result<proto::Response>& result);

  // router_map_updates.cpp
  [[nodiscard]] proto::Request make_map_request() const;
  Result<void> adopt_cluster_map(proto::Response& response);
  Task<Result<void>> fetch_cluster_map(ServerId server, proto::Request request);
  [[nodiscard]] bool admit_history(const proto::ClusterMap& map);
  void record_history_refusal(Route& route, ServerId server, proto::Response& response);
  [[nodiscard]] bool is_history_refused(const Route& route);
  Task<void> refresh_while_requested();
  Task<void> refresh_from_seeds();
  Task<void> poll_cluster_map();

  runtime::EventLoop& loop_;
  ConnectionPool& pool_;
  SharedClusterMap cluster_map_;
  std::uint64_t map_checksum_ = 0;
  RouterOptions options_;
  absl::flat_hash_map<GroupId, ServerId> leaders_;
  // The first attempt without a response since each server's last response.
  absl::flat_hash_map<ServerId, runtime::MonotonicTime> link_failure_times_;
  // Modulo the server count, the index in the map of the server that call_any_server tries first.
  std::size_t any_server_index_ = 0;
  absl::flat_hash_set<GroupId> hot_groups_;
  std::optional<ServerId> relay_;
  // For each group that the relay has last failed to reach: from when calls also try its replicas.
  absl::flat_hash_map<GroupId, runtime::MonotonicTime> relay_bypass_times_;
  // Forwards the calls for leaders without a connection. It has answered recently.
  std::optional<ServerId> forwarder_;
  runtime::MonotonicTime forwarder_response_time_ = runtime::MonotonicTime::min();
  // This server has failed as a relay, and is avoided until the following time.
  ServerId failed_relay_{};
  runtime::MonotonicTime failed_relay_end_time_ = runtime::MonotonicTime::min();
  RetryPacer retry_pacer_;
  SlowCallLog slow_calls_{loop_};
  runtime::TaskScope* local_scope_ = nullptr;
  LocalHandler local_handler_;
  ContactObserver* contact_observer_ = nullptr;
  std::function<bool(const proto::Mutation&)> urgency_test_;
  Timestamp causal_time_{};
  runtime::MonotonicTime causal_time_observed_at_;
  Timestamp observed_time_{};
  runtime::MonotonicTime observed_at_;

  MapHandler map_handler_;
  std::optional<MapSource> newer_map_;
  std::optional<ServerId> other_history_server_;  // Its map is to be fetched, whatever its version.
  // Since the last change of the map.
  bool has_seen_sibling_history_ = false;
  bool has_logged_older_history_ = false;
  bool is_map_refresh_requested_ = false;
  runtime::TaskScope map_refresh_;
  runtime::TaskScope map_poll_;
};

}  // namespace tetherfs::rpc
