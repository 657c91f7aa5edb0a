#pragma once

#include <cstdint>
#include <map>
#include <utility>
#include <vector>

#include <absl/container/btree_map.h>

#include "metadata/state/partition_state.h"
#include "protocol/rpc.pb.h"
#include "runtime/threads/notifier.h"

namespace tetherfs::metadata {

// The size watches of one leader in one term. The reply to a write or a truncation waits until each
// other client that watches the file has acknowledged that change, or its watch has ended.
// docs/leases.md describes their purpose.
class SizeWatches {
 public:
  // A watch ends this long after its last poll, or after a change that it has not acknowledged.
  static constexpr std::chrono::seconds kTimeout{3};

  SizeWatches(runtime::EventLoop& loop, const PartitionState& state, Term term)
      : loop_(loop), state_(state), term_(term) {}

  // Fails with Error::kOverloaded if a later poll has overtaken `request`, or at the limit of
  // watched files. `request` must outlive the Task.
  Task<Result<proto::WatchSizesReply>> handle_poll(const proto::Request& request);
  // Call after the mutation of `request` has been applied. `request` must outlive the Task. A retry
  // continues the wait of its earlier attempt, so that attempts that are too short still finish.
  Task<void> notify_watchers(const proto::Request& request);
  [[nodiscard]] bool has_watchers() const { return !watchers_.empty(); }
  // Ends the term and all waits. The state is not used afterwards.
  void stop();

 private:
  struct Watcher {
    std::uint64_t epoch = 0;
    std::uint64_t sequence = 0;  // Of its latest poll.
    std::uint64_t acknowledged_number = 0;
    runtime::MonotonicTime expiry_time{};
    // By file: the number of its latest change, or 0.
    absl::btree_map<std::uint64_t, std::uint64_t> change_numbers{};
  };

  struct Notification {
    std::uint64_t number = 0;
    runtime::MonotonicTime deadline{};
    std::vector<std::uint64_t> clients{};  // The watchers that must acknowledge it.
  };
  using MutationId = std::pair<std::uint64_t, std::uint64_t>;  // The client and the sequence.

  Notification start_notification(std::uint64_t file, std::uint64_t changing_client);
  void replace_files(Watcher& watcher, const proto::Request& request);
  [[nodiscard]] proto::WatchSizesReply list_changes(const Watcher& watcher) const;
  [[nodiscard]] bool is_acknowledged(std::uint64_t client, std::uint64_t file,
                                     std::uint64_t number) const;
  void erase_watcher(std::uint64_t client);
  void erase_expired_watchers();

  runtime::EventLoop& loop_;
  const PartitionState& state_;
  const Term term_;
  std::map<std::uint64_t, Watcher> watchers_;         // By client.
  std::map<MutationId, Notification> notifications_;  // The running and the slow ones.
  std::size_t file_count_ = 0;                        // Of all watchers.
  std::uint64_t last_number_ = 0;                     // Of a change or an epoch.
  runtime::Notifier changed_{loop_};
  bool is_stopped_ = false;
};

}  // namespace tetherfs::metadata
