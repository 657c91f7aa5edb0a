#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <span>
#include <string_view>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "client/cache/grant_pins.h"
#include "client/cache/metadata_cache.h"
#include "client/cache/relay_affinity.h"
#include "client/cache/relay_bypass.h"
#include "rpc/routing/router.h"
#include "runtime/task_scope.h"
#include "runtime/threads/notifier.h"

namespace tetherfs::client {

// Connects a MetadataCache to the servers: adds its sessions to requests, applies the updates in
// responses and notifications, acknowledges recalls and renews leases.
class LeaseClient {
 public:
  // Gets each object whose attributes are recalled or released. If it returns true for a recall,
  // no request acknowledges that until resume_acknowledgements. It must not call the LeaseClient.
  using GrantEndHandler = std::function<bool(ObjectId object)>;

  // Construct it before `pool` connects. `max_cache_bytes` 0 leaves all requests unchanged.
  LeaseClient(runtime::EventLoop& loop, rpc::ConnectionPool& pool, rpc::Router& router,
              std::uint64_t client_id, std::size_t max_cache_bytes);
  LeaseClient(const LeaseClient&) = delete;
  LeaseClient& operator=(const LeaseClient&) = delete;

  [[nodiscard]] MetadataCache& get_cache() { return cache_; }
  // Each request with the state of a session must first wait for their pending ends.
  [[nodiscard]] GrantPins& get_grant_pins() { return pins_; }
  void add_counters(ClientCounters& counters) const;

  // Each is Router::call for a request with that body, and asks for grants.
  Task<Result<proto::Response>> send_query(proto::Request request, runtime::MonotonicTime deadline);
  Task<Result<proto::Response>> send_mutation(proto::Request request,
                                              runtime::MonotonicTime deadline);

  // Waits for a renewal, for at most half of the time until `deadline`. All callers share it, so
  // that they send no queries for items that the client still holds. The partitions that were used
  // together with `partition` are renewed at the same time, so a path walk waits only once.
  Task<void> wait_for_renewal(GroupId partition, runtime::MonotonicTime deadline);

  void set_grant_end_handler(GrantEndHandler handler) { on_grant_end_ = std::move(handler); }
  void resume_acknowledgements(GroupId partition);

  // Implements Client::close_cache.
  Task<void> close_sessions();

 private:
  // The newest notification of a partition that is not acknowledged.
  struct Notification {
    LeaseSession::Id session;
    std::uint64_t sequence = 0;  // The maximum if it closes the session.

    auto operator<=>(const Notification&) const = default;
  };

  // Where the session for one partition is. Each change of `relay` takes a new `client_id`, so that
  // no update of the previous issuer is applied.
  struct Issuer {
    ServerId relay{};  // 0 for the leader.
    std::uint64_t client_id = 0;
  };

  struct FormerIssuer {
    Issuer issuer;
    std::uint64_t applied_sequence = 0;
  };

  // A renewal in progress.
  struct Resumption {
    runtime::Notifier ended;
    bool is_batched = false;  // The relay answers at once, also if it has no lease to pass on.
  };

  [[nodiscard]] Issuer get_issuer(GroupId partition) const;
  // Returns whether the issuer has changed, which drops the grants of `partition`.
  bool update_issuer(GroupId partition);
  proto::LeaseRequest& add_session(proto::Request& request, GroupId partition) const;
  void request_grants(proto::Request& request);
  void add_released_items(proto::Request& request,
                          std::span<const protocol::LeaseItem> items) const;
  // Returns the server that gets a request for `partition`, unless its leader has changed.
  [[nodiscard]] ServerId guess_server(GroupId partition) const;
  // Adds the sessions in use whose relay gets the mutation in `request`.
  void add_carried_renewals(proto::Request& request);
  void record_file_creation(GroupId partition);
  [[nodiscard]] proto::Request make_lease_request(GroupId partition) const;
  Task<Result<proto::Response>> call_and_apply(proto::Request request,
                                               runtime::MonotonicTime deadline);
  Task<Result<proto::Response>> release_and_mutate(proto::Request request,
                                                   runtime::MonotonicTime deadline);
  void apply_acknowledgement_limit(proto::LeaseRequest& lease) const;
  bool report_grant_end(const proto::LeaseItem& item);
  void apply_update(const proto::LeaseUpdate& update, std::optional<LeaseTime> send_time);

  void handle_notification(std::string_view payload);
  void acknowledge_former_issuer(FormerIssuer& former, const proto::LeaseUpdate& notification);
  Task<void> acknowledge_notifications(GroupId partition);
  Task<void> send_acknowledgement(proto::Request request);
  void start_renewal(GroupId partition);
  Task<void> renew_lease(GroupId partition);
  // Starts one request for the sessions on the relay's server, and one for each of the others.
  void start_resumptions(GroupId partition, bool includes_direct_sessions);
  void start_resumption(std::vector<GroupId> partitions);
  Task<void> resume_leases(std::vector<GroupId> partitions);

  runtime::EventLoop& loop_;
  rpc::Router& router_;
  const std::uint64_t client_id_;
  GrantPins pins_{loop_};
  MetadataCache cache_;
  std::map<GroupId, Issuer> issuers_;  // By default the leader, with `client_id_`.
  absl::flat_hash_map<GroupId, FormerIssuer> former_issuers_;  // Those before the last change.
  RelayAffinity relay_affinity_;
  RelayBypass relay_bypass_;
  runtime::MonotonicTime mutation_time_ = runtime::MonotonicTime::min();  // Of the latest.
  absl::flat_hash_map<GroupId, Notification> notifications_;  // Each has a task that acknowledges.
  GrantEndHandler on_grant_end_;
  absl::flat_hash_map<GroupId, Notification> acknowledgement_limits_;
  // When the last query or mutation that renews the lease of each partition was sent.
  absl::flat_hash_map<GroupId, runtime::MonotonicTime> request_times_;
  std::map<GroupId, Resumption> resumptions_;  // Each belongs to a resume_leases task.
  std::uint64_t renewal_count_ = 0;
  std::uint64_t acknowledgement_count_ = 0;
  runtime::TaskScope scope_;
};

}  // namespace tetherfs::client
