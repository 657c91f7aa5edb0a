#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <string_view>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "client/cache/lease_session.h"
#include "client/cache/object_cache.h"
#include "client/cache/release_policy.h"
#include "protocol/rpc.pb.h"
#include "tetherfs/client_counters.h"

namespace tetherfs::client {

class DropObserver;

// The items that servers have granted to one client, and the sessions that cover them. It does no
// I/O. docs/leases.md describes the protocol.
//
// LeaseClient passes it the servers' updates, OwnMutation releases items, and CacheView reads them.
class MetadataCache {
 public:
  // Must not call the cache before it returns.
  using RenewalHandler = std::function<void(GroupId partition)>;

  // `max_bytes` 0 disables the cache.
  MetadataCache(const runtime::EventLoop& loop, std::size_t max_bytes,
                RenewalHandler start_renewal);

  // Returns whether requests should ask for grants.
  [[nodiscard]] bool is_enabled() const { return is_enabled_; }
  void add_counters(ClientCounters& counters) const;
  // `observer` is null, or valid until the next call.
  void set_drop_observer(DropObserver* observer) { drop_observer_ = observer; }
  // A second observer, which must outlive the use of the cache.
  void set_pin_observer(DropObserver& observer) { pin_observer_ = &observer; }

  // Sessions

  [[nodiscard]] bool has_lease(GroupId partition) const;
  // Returns null if `partition` has never had one.
  [[nodiscard]] const LeaseSession* find_session(GroupId partition) const;
  // Returns whether the entry `name` of `object` is held under a lapsed lease. An empty name
  // stands for the attributes, and ".." for the parent. It counts as a use.
  [[nodiscard]] bool is_suspended(ObjectId object, std::string_view name);
  // Both ignore leases and permissions, so their results are only hints.
  [[nodiscard]] std::optional<EntryTarget> find_held_entry(ObjectId directory,
                                                           std::string_view name);
  [[nodiscard]] bool holds_attributes(ObjectId object);
  // Returns the other partitions that were in use during the last lease of `partition`, and whose
  // leases end soon or have lapsed. The most recently used is first.
  [[nodiscard]] std::vector<GroupId> list_related_partitions(GroupId partition) const;
  // Sets the fields of `request` that describe the session. Returns false if there is none.
  bool describe_session(GroupId partition, proto::LeaseRequest& request) const;
  // `send_time` precedes the request that `update` answers, and is empty for a notification.
  void apply_update(const proto::LeaseUpdate& update, std::optional<LeaseTime> send_time,
                    std::uint64_t name_hash_seed);
  // Drops the grants of `partition`, and accepts any session for it.
  void forget_session(GroupId partition);
  // Drops all grants and disables the cache. Returns the partitions where a change could still have
  // to wait for this client.
  [[nodiscard]] std::vector<GroupId> close_sessions();

  [[nodiscard]] ReleasePolicy& get_release_policy() { return release_policy_; }
  // Drops the items that the policy has chosen in the partition of `request`, and lists them there.
  void release_unused_items(proto::LeaseRequest& request);

  // Permits the next call of the RenewalHandler for `partition`.
  void finish_renewal(GroupId partition);

  // Sealed trees

  // Caches their interior without a session, so that it also outlives their removal.
  void accept_sealed_grants() { accepts_sealed_grants_ = true; }
  // Also drops those that it has.
  void refuse_sealed_grants() {
    accepts_sealed_grants_ = false;
    drop_sealed_grants();
  }
  // Asks for such grants on the objects that a lookup or a listing finds, and lets any replica
  // answer a query about an object that has them.
  void prepare_sealed_query(proto::Request& request);
  // Makes all such grants usable for one lease duration from `send_time`, because a server has
  // accepted the client's key since then.
  void install_sealed_grants(const proto::LeaseUpdate& update, LeaseTime send_time,
                             std::uint64_t name_hash_seed);
  void drop_sealed_grants() { objects_.erase_sealed_objects(); }

  // Data that a grant covers without containing it. Each is ignored unless its version is granted.

  // `page` starts at offset 0.
  void store_content(const proto::Attributes& file, const proto::ExtentPage& page);
  void store_symlink_target(ObjectId symlink, const std::string& target);  // It never changes.
  void drop_content(ObjectId file);
  void store_page(const proto::ReadDirectoryRequest& request,
                  const proto::ReadDirectoryReply& reply);

 private:
  friend class CacheView;
  friend class OwnMutation;

  void store_content(ObjectId id, std::optional<Timestamp> change_time,
                     const proto::ExtentPage& page);

  void install_grants(const proto::LeaseUpdate& update, std::uint64_t epoch);
  [[nodiscard]] CachedObject* find_object(ObjectId id);  // Also during a lapse of the lease.
  bool drop_item(protocol::LeaseItem item);
  void close_session(LeaseSession& session);
  void report_closed_session();
  void start_renewal(GroupId partition, LeaseSession& session);

  const runtime::EventLoop& loop_;
  const RenewalHandler start_renewal_;
  DropObserver* drop_observer_ = nullptr;
  DropObserver* pin_observer_ = nullptr;
  bool is_enabled_;
  bool accepts_sealed_grants_ = false;
  LeaseTime sealed_expiry_{};

  absl::flat_hash_map<GroupId, LeaseSession> sessions_;
  const std::size_t max_listing_entries_;  // For a listing of several pages.
  ObjectCache objects_;
  ReleasePolicy release_policy_;
  std::uint64_t name_hash_seed_ = 0;
  bool squashes_root_ = false;
  std::uint64_t last_version_ = 0;
  std::uint64_t recall_count_ = 0;
};

}  // namespace tetherfs::client
