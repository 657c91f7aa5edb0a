#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "metadata/state/partition_state.h"
#include "protocol/rpc.pb.h"
#include "runtime/threads/notifier.h"

namespace tetherfs::metadata {

// The size watches of one leader in one term. The reply to a write or a truncation waits until each
// other client that watches the file has acknowledged that change, or its watch has ended.
// docs/leases.md describes their purpose.
class SizeWatches {
 public:
  // A client's watches end this long after its last poll, or after a change that it has not
  // acknowledged.
  static constexpr std::chrono::seconds kTimeout{3};

  SizeWatches(runtime::EventLoop& loop, const PartitionState& state, Term term,
              std::size_t max_watch_count)
      : loop_(loop), state_(state), term_(term), max_watch_count_(max_watch_count) {}

  // Fails with Error::kOverloaded if a later poll has overtaken `request`, which must outlive the
  // Task.
  Task<Result<proto::WatchSizesReply>> handle_poll(const proto::Request& request);
  // Call after the mutation of `request` has been applied. The arguments must outlive the Task. A
  // retry continues the wait of its earlier attempt, so attempts that are too short still finish.
  Task<void> notify_watchers(const proto::Request& request, const proto::MutationReply& reply);
  [[nodiscard]] bool has_watchers() const { return !watches_by_file_.empty(); }
  // Ends the term and all waits. The state is not used afterwards.
  void stop();

 private:
  struct Watch {
    ObjectId file{};
    std::uint64_t acknowledged_version = 0;
    std::uint64_t required_version = 0;  // That of the latest change.
    std::uint64_t change_number = 0;     // Its key in Watcher::changes, if it has one.
    // For the next acknowledgement, while `acknowledged_version` is below `required_version`.
    runtime::MonotonicTime deadline{};
  };

  struct Watcher {
    runtime::Notifier changed;
    std::uint64_t epoch = 0;
    std::uint64_t first_client = 0;
    std::uint64_t sequence = 0;  // Of its latest poll.
    runtime::MonotonicTime expiry_time{};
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

  // Ends the watches of the predecessor of a mount's daemon.
  void replace_predecessor(const proto::WatchSizesRequest& poll);
  // Returns the watches of other clients that have not acknowledged `version` of `file`.
  std::vector<WatchKey> report_change(ObjectId file, std::uint64_t version,
                                      std::uint64_t first_client);
  // Returns false if it refuses the watch.
  bool apply_update(Watcher& watcher, const proto::Request& request,
                    const proto::SizeWatchUpdate& update);
  void record_change(Watcher& watcher, std::uint64_t id, std::uint64_t version);
  void list_changes(const Watcher& watcher, proto::WatchSizesReply& reply) const;
  // Returns nothing if the watch has acknowledged `version`, or has ended.
  [[nodiscard]] std::optional<runtime::MonotonicTime> find_deadline(const WatchKey& key,
                                                                    std::uint64_t version) const;
  void erase_watch(std::uint64_t client, std::uint64_t id);
  void erase_watcher(std::uint64_t client);
  void erase_expired_watchers();

  runtime::EventLoop& loop_;
  const PartitionState& state_;
  const Term term_;
  const std::size_t max_watch_count_;
  std::map<std::uint64_t, Watcher> watchers_;       // By client.
  std::map<std::uint64_t, std::uint64_t> clients_;  // By Watcher::first_client.
  absl::btree_set<WatchKey> watches_by_file_;
  std::uint64_t last_number_ = 0;  // Of a change or an epoch.
  runtime::MonotonicTime next_expiry_check_time_{};
  bool is_stopped_ = false;
};

}  // namespace tetherfs::metadata
