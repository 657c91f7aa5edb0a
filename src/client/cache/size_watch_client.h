#pragma once

#include <chrono>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_set.h>

#include "base/ids.h"
#include "client/cache/poll_budget.h"
#include "client/notifier.h"
#include "client/sessions/heartbeat_client.h"
#include "client/size_watch.h"
#include "protocol/rpc.pb.h"
#include "runtime/task_scope.h"
#include "tetherfs/result.h"
#include "tetherfs/types.h"

namespace tetherfs::client {

class LeaseClient;
class Session;

// The size watches of one session, and their refreshes. Heartbeats renew them. A partition is
// polled only to start, acknowledge or end a watch, or for the changes that a heartbeat has
// flagged. Before Feature::kHeartbeats, one poll always waits at each partition.
//
// A new leader has no watch. Each is then *inherited*, and is registered again only when the leader
// announces a change of its file, or at its next use. specs/watches.pml is the model.
//
// While watches outlast their deferral, each lookup also *prestarts* a watch of the file that it
// finds. The next watch of that file adopts it, and so needs no poll.
//
// Two budgets keep a delay from multiplying the polls: one for unconfirmed partitions, and one for
// the retries that no caller waits for.
class SizeWatchClient {
 public:
  // Identifies the Request.start_watch of one call.
  struct PrestartTicket {
    GroupId partition;
    std::uint64_t token;
    std::uint64_t invalidation_count;  // That of the partition.
    runtime::MonotonicTime send_time;
  };

  SizeWatchClient(Session& session, LeaseClient& leases, HeartbeatClient& heartbeats);
  SizeWatchClient(const SizeWatchClient&) = delete;
  SizeWatchClient& operator=(const SizeWatchClient&) = delete;
  ~SizeWatchClient();

  // These two implement ExtendedClient::watch_size and ExtendedClient::confirm_size_watches.
  [[nodiscard]] std::unique_ptr<SizeWatch> add_watch(ObjectId file, SizeWatch::Refresh refresh);
  Task<std::vector<ObjectId>> confirm_watches(runtime::MonotonicTime deadline);
  // Returns once each partition without a watch knows that, or after a short timeout.
  Task<void> wait_for_ended_watches();

  // Sets request.start_watch if `request` is a lookup that a watch will probably follow.
  [[nodiscard]] std::optional<PrestartTicket> request_prestart(proto::Request& request);
  void record_prestart(const PrestartTicket& ticket, const proto::Response& response);
  // Returns the files for which a watch shows that they had a name at `min_time` or later.
  [[nodiscard]] absl::flat_hash_set<ObjectId> list_named_files(
      runtime::MonotonicTime min_time) const;

 private:
  // For how long a grant stands in for a watch. Its lease must then have kRenewalMargin left.
  static constexpr std::chrono::milliseconds kMaxDeferral{20};

  class Watch;
  enum class State : std::uint8_t { kUnregistered, kRegistered, kInherited, kRefused };
  struct Entry {
    [[nodiscard]] bool has_gap() const { return detects_gaps && refreshed_gap_count != gap_count; }

    std::uint64_t id;  // Only an adoption changes it.
    Attributes file;   // As in SizeWatch::Refresh.
    SizeWatch::Refresh refresh;
    State state = State::kUnregistered;
    bool is_started = false;  // As in SizeWatch::wait_for_start.
    bool detects_gaps = false;
    bool is_idle = false;
    bool is_orphan = false;  // The file has had no name at some time.
    bool was_used = true;    // Since the last change.
    runtime::MonotonicTime use_time = runtime::MonotonicTime::min();
    // Set once the leader has the watch as active. It starts with the refresh of this version.
    std::optional<std::uint64_t> start_version{};
    std::uint64_t applied_version = 0;
    std::uint64_t gap_count = 1;
    std::uint64_t refreshed_gap_count = 0;  // `gap_count` at the start of a successful refresh.
    std::size_t refresh_count = 0;          // Of those in progress.
    std::size_t change_count = 0;           // Of those that are not yet acknowledged.
  };
  using EntryPointer = std::shared_ptr<Entry>;
  struct Partition {
    const GroupId id;
    Notifier changed;
    std::map<std::uint64_t, EntryPointer> entries{};  // By id. Omits the deferred ones.
    std::set<std::uint64_t> gap_detector_ids{};
    std::set<std::uint64_t> refused_ids{};
    absl::btree_set<std::pair<ObjectId, std::uint64_t>> inherited_ids{};  // With their files.
    // The watches whose start, acknowledgement or end the leader has not confirmed. By id: the
    // sequence of the first poll that can have it.
    std::map<std::uint64_t, std::uint64_t> pending_updates{};
    bool is_polling = false;
    // Sequences of polls. A waiting poll before `update_sequence` is abandoned. Until
    // `answered_sequence` is `required_sequence`, no poll waits.
    std::uint64_t update_sequence = 0;
    std::uint64_t required_sequence = 0;
    std::uint64_t answered_sequence = 0;
    std::uint64_t recall_sequence = 0;  // Recalls are acknowledged once this poll has ended.
    runtime::MonotonicTime recall_time{};
    // Until then, a caller may wait for a poll, so its retries need no budget.
    runtime::MonotonicTime urgency_end_time = runtime::MonotonicTime::min();
    bool has_unconfirmed_token = false;  // For its next poll, from `unconfirmed_budget_`.
    bool has_failed_poll = false;  // Until its retry, or a heartbeat that the leader has answered.
    // As in the last WatchSizesReply. The epoch is 0 if only a heartbeat has shown the term.
    Term term = 0;
    std::uint64_t epoch = 0;
    std::uint64_t change_number = 0;
    std::uint64_t recovery_version = 0;
    // Each registered or inherited watch has received its changes up to this log index, or 0.
    LogIndex cursor = 0;
    // The sequence of the last poll or heartbeat that has advanced `cursor`.
    std::uint64_t confirmed_sequence = 0;
    runtime::MonotonicTime confirmation_time = runtime::MonotonicTime::min();  // Its send time.
    std::size_t announced_count = 0;  // Of the files that this term has announced.
    // Of the events after which no earlier prestarted watch may be adopted.
    std::uint64_t invalidation_count = 0;
    runtime::MonotonicTime contact_time{};
    runtime::MonotonicTime use_time = runtime::MonotonicTime::min();  // Of any entry.
  };
  // What a poll or a heartbeat has shown, if it has left no change pending.
  struct Confirmation {
    std::uint64_t sequence;
    runtime::MonotonicTime send_time;
    bool has_requested_announcement;
    LogIndex applied_index;
    const proto::ChangeAnnouncement& announcement;
  };
  struct PrestartedWatch {
    PrestartedWatch(runtime::EventLoop& loop, const PrestartTicket& request_ticket)
        : ticket(request_ticket), expiry_timer(loop) {}

    PrestartTicket ticket;
    proto::StartWatchReply reply;
    std::uint64_t content_version = 0;
    std::uint64_t recovery_version = 0;
    runtime::Timer expiry_timer;
  };

  // size_watch_client.cpp
  Partition& get_partition_state(GroupId id);
  Partition& get_partition_state(ObjectId file) { return get_partition_state(get_partition(file)); }
  void start_polling(Partition& partition);
  void schedule_update(Partition& partition, std::uint64_t id);
  // Returns the sequence of the next poll, which the leader then answers at once.
  std::uint64_t request_answer(Partition& partition);
  void mark_urgent(Partition& partition);
  void register_entry(const EntryPointer& entry);
  bool register_deferred_entries(ObjectId file);
  void activate_entry(Partition& partition, Entry& entry);
  void remove_entry(Entry& entry);
  // For a change of a watch that is prestarted, has ended, or is that of an unanswered lookup.
  void end_unknown_watch(Partition& partition, std::uint64_t id);
  static void set_state(Partition& partition, Entry& entry, State state);

  Task<void> poll_partition(Partition& partition);
  // Returns whether the retry has taken a token of `retry_budget_`.
  Task<bool> wait_for_retry(Partition& partition, runtime::Duration delay);
  [[nodiscard]] bool needs_poll(const Partition& partition) const;
  [[nodiscard]] proto::Request make_poll(const Partition& partition);
  Task<void> send_poll(Partition& partition, proto::Request request,
                       std::optional<Result<proto::Response>>& response);
  void apply_reply(Partition& partition, const proto::WatchSizesRequest& poll,
                   const proto::WatchSizesReply& reply, runtime::MonotonicTime send_time);
  void record_registrations(Partition& partition, const proto::WatchSizesRequest& poll,
                            const proto::WatchSizesReply& reply);
  void receive_change(Partition& partition, const proto::SizeChange& change);
  Task<void> apply_change(Partition& partition, EntryPointer entry);
  static Task<void> run_refresh(Partition& partition, EntryPointer entry,
                                runtime::Promise<bool> finished);

  // size_watch_heartbeats.cpp
  [[nodiscard]] HeartbeatClient::ReplyHandler add_state(proto::SessionHeartbeatRequest& request);
  void poll_unconfirmed_partitions();
  void apply_heartbeat(const HeartbeatClient::Exchange& exchange, std::uint64_t sequence);
  void handle_notification(const proto::SessionNotification& notification);
  // Call when the leader no longer has the watches of the partition's term and epoch. Those that
  // are not inherited are registered again, from the poll with `sequence` on.
  void change_epoch(Partition& partition, Term term, std::uint64_t epoch, std::uint64_t sequence);
  void apply_confirmation(Partition& partition, const Confirmation& confirmation);
  // A lock does not wait for such a partition.
  [[nodiscard]] bool is_unreachable(const Partition& partition) const;
  [[nodiscard]] bool is_recent_use(runtime::MonotonicTime use_time) const;

  // size_watch_prestarts.cpp
  // Returns whether `entry` is now registered. Requires a grant on its version.
  bool adopt_prestarted_watch(Partition& partition, const EntryPointer& entry);
  void end_prestarted_watch(ObjectId file);

  Session& session_;
  LeaseClient& leases_;
  HeartbeatClient& heartbeats_;
  std::uint64_t entry_count_ = 0;
  std::uint64_t last_sequence_ = 0;  // Of a poll or a heartbeat.
  std::map<GroupId, Partition> partitions_;
  // The watches for which a grant stands in, by file and id.
  std::map<std::pair<ObjectId, std::uint64_t>, EntryPointer> deferred_entries_;
  std::map<ObjectId, PrestartedWatch> prestarted_watches_;
  // The watches that have outlasted kMaxDeferral since the last brief or unadopted one.
  std::uint64_t long_watch_count_ = 0;
  PollBudget unconfirmed_budget_{32, std::chrono::milliseconds(250)};
  PollBudget retry_budget_{16, std::chrono::milliseconds(500)};
  runtime::TaskScope scope_;
};

}  // namespace tetherfs::client
