#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "metadata/sessions/change_announcer.h"
#include "metadata/shard_context.h"
#include "metadata/state/partition_state.h"
#include "protocol/rpc.pb.h"
#include "runtime/threads/notifier.h"

namespace tetherfs::metadata {

// The size watches of one leader in one term. The reply to a write or a truncation waits until each
// other client with an active watch of the file has acknowledged that change, or its watch has
// ended. The change of an idle watch only waits for the client's next poll. docs/sessions.md
// describes their purpose, and specs/watches.pml is the model.
class SizeWatches {
 public:
  // A client's watches end this long after a change that it has not acknowledged. Without
  // heartbeats, they also end this long after its last poll.
  static constexpr std::chrono::seconds kTimeout{3};
  // After this long without a heartbeat or a poll, a change ends the watches instead of waiting.
  static constexpr std::chrono::seconds kSilenceTimeout{6};
  // After this much longer, they end without a change.
  static constexpr std::chrono::seconds kSilentRetention{60};

  SizeWatches(ShardContext& shard, const replication::Replica& replica, const PartitionState& state,
              Term term)
      : shard_(shard), loop_(shard.loop), replica_(replica), state_(state), term_(term) {}

  // Fails with Error::kOverloaded if a later poll has overtaken `request`, which must outlive the
  // Task.
  Task<Result<proto::WatchSizesReply>> handle_poll(const proto::Request& request);
  // Implements Request.start_watch. Nothing may suspend between the read of the lookup and this.
  void start_watch(const proto::Request& request, proto::Response& response);
  void record_heartbeat(std::uint64_t client, rpc::ClientAddress address);
  // Sets the fields of `reply` for watches and announcements.
  void add_statuses(const proto::ConfirmSessionsRequest& request,
                    proto::ConfirmSessionsReply& reply) const;

  [[nodiscard]] ChangeAnnouncer& get_announcer() { return announcer_; }
  // Call while the mutation of `request_client`, a RequestId.client, is applied.
  void record_change(RecentChanges::Change change, std::uint64_t request_client);
  // Call while the command that removes the file's last name is applied. Nothing waits for it.
  void record_orphan(RecentChanges::Change change);
  // Call after the mutation of `request` has been applied. The arguments must outlive the Task. A
  // retry continues the wait of its earlier attempt, so attempts that are too short still finish.
  Task<void> notify_watchers(const proto::Request& request, const proto::MutationReply& reply);
  [[nodiscard]] bool has_watchers() const { return !armed_watches_.empty(); }
  // Ends the term and all waits. The state is not used afterwards.
  void stop();

 private:
  struct Watch {
    ObjectId file{};
    std::uint64_t acknowledged_version = 0;
    std::uint64_t required_version = 0;  // That of the latest change which waits for the watch.
    std::uint64_t change_number = 0;     // Its key in Watcher::changes, if it has one.
    // For the next acknowledgement, while `acknowledged_version` is below `required_version`.
    runtime::MonotonicTime deadline{};
    bool is_idle = false;
  };

  struct Watcher {
    runtime::Notifier changed;
    std::uint64_t client = 0;
    std::uint64_t epoch = 0;
    std::uint64_t first_client = 0;
    std::uint64_t sequence = 0;  // Of its latest poll.
    runtime::MonotonicTime expiry_time{};
    bool uses_heartbeats = false;
    rpc::ClientAddress address{};
    absl::btree_map<std::uint64_t, Watch> watches{};  // By id.
    // The ids of the watches whose change the client may not have received, by change number.
    absl::btree_map<std::uint64_t, std::uint64_t> changes{};
  };

  struct WatchKey {
    ObjectId file{};
    std::uint64_t client = 0;
    std::uint64_t id = 0;

    auto operator<=>(const WatchKey&) const = default;
  };

  // Returns null if a later poll has overtaken that of `request`.
  Watcher* record_poll(const proto::Request& request);
  // A new watcher ends the watches of the predecessor of a mount's daemon.
  Watcher& get_or_add_watcher(std::uint64_t client, std::uint64_t first_client);
  // Returns the active watches of other clients that have not acknowledged `version` of `file`.
  std::vector<WatchKey> report_change(ObjectId file, std::uint64_t version,
                                      std::uint64_t first_client);
  // Returns false if it refuses the watch.
  bool apply_update(Watcher& watcher, const proto::Request& request,
                    const proto::SizeWatchUpdate& update);
  void queue_change(Watcher& watcher, std::uint64_t id);
  void require_acknowledgement(Watcher& watcher, std::uint64_t id, std::uint64_t version);
  void encode_change(const Watcher& watcher, std::uint64_t id, proto::SizeChange& change) const;
  void list_changes(Watcher& watcher, proto::WatchSizesReply& reply);
  void add_announcement(const proto::Request& request, proto::WatchSizesReply& reply) const;
  // Without `id`, it reports the end of the term.
  void send_notification(const Watcher& watcher, std::optional<std::uint64_t> id) const;
  // Returns nothing if the watch has acknowledged `version`, is idle or has ended.
  [[nodiscard]] std::optional<runtime::MonotonicTime> find_deadline(const WatchKey& key,
                                                                    std::uint64_t version) const;
  void erase_watch(std::uint64_t client, std::uint64_t id);
  void erase_watcher(std::uint64_t client);
  void erase_expired_watchers();

  ShardContext& shard_;
  runtime::EventLoop& loop_;
  const replication::Replica& replica_;
  const PartitionState& state_;
  const Term term_;
  ChangeAnnouncer announcer_;
  std::map<std::uint64_t, Watcher> watchers_;       // By client.
  std::map<std::uint64_t, std::uint64_t> clients_;  // By Watcher::first_client.
  // All but the idle ones with a change that no reply has listed, which further changes skip.
  absl::btree_set<WatchKey> armed_watches_;
  std::size_t watch_count_ = 0;
  std::uint64_t last_number_ = 0;  // Of a change or an epoch.
  runtime::MonotonicTime next_expiry_check_time_{};
  bool is_stopped_ = false;
};

}  // namespace tetherfs::metadata
