#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <utility>

#include "base/ids.h"
#include "client/notifier.h"
#include "client/size_watch.h"
#include "protocol/rpc.pb.h"
#include "runtime/task_scope.h"
#include "tetherfs/result.h"
#include "tetherfs/types.h"

namespace tetherfs::client {

class LeaseClient;
class Session;

// Keeps one poll at each partition in which the session watches sizes, and runs the refreshes.
class SizeWatchClient {
 public:
  SizeWatchClient(Session& session, LeaseClient& leases);
  SizeWatchClient(const SizeWatchClient&) = delete;
  SizeWatchClient& operator=(const SizeWatchClient&) = delete;
  ~SizeWatchClient();

  // Implements ExtendedClient::watch_size.
  [[nodiscard]] std::unique_ptr<SizeWatch> add_watch(ObjectId file, SizeWatch::Refresh refresh);
  // Returns once each partition without a watch knows that, or after a short timeout.
  Task<void> wait_for_ended_watches();

 private:
  class Watch;
  enum class State : std::uint8_t { kUnregistered, kRegistered, kRefused };
  struct Entry {
    [[nodiscard]] bool has_gap() const { return detects_gaps && refreshed_gap_count != gap_count; }

    const std::uint64_t id;
    Attributes file;  // As in SizeWatch::Refresh.
    SizeWatch::Refresh refresh;
    State state = State::kUnregistered;
    bool is_started = false;  // As in SizeWatch::wait_for_start.
    bool detects_gaps = false;
    std::uint64_t applied_version = 0;
    std::uint64_t gap_count = 1;
    std::uint64_t refreshed_gap_count = 0;  // `gap_count` at the start of a successful refresh.
    std::size_t refresh_count = 0;          // Of those in progress.
  };
  using EntryPointer = std::shared_ptr<Entry>;
  struct Partition {
    const GroupId id;
    Notifier changed;
    std::map<std::uint64_t, EntryPointer> entries{};  // By id. Omits the deferred ones.
    std::set<std::uint64_t> gap_detector_ids{};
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
    proto::WatchSizesReply last_reply{};
  };

  Partition& get_partition_state(ObjectId file);
  void schedule_update(Partition& partition, std::uint64_t id);
  // Returns the sequence of the next poll, which the leader then answers at once.
  std::uint64_t request_answer(Partition& partition) const;
  void register_entry(const EntryPointer& entry);
  bool register_deferred_entries(ObjectId file);
  void remove_entry(Entry& entry);

  Task<void> poll_partition(Partition& partition);
  [[nodiscard]] proto::Request make_poll(const Partition& partition);
  Task<void> send_poll(Partition& partition, proto::Request request,
                       std::optional<Result<proto::Response>>& response);
  void apply_reply(Partition& partition, const proto::WatchSizesRequest& poll,
                   const proto::WatchSizesReply& reply);
  void record_registrations(Partition& partition, const proto::WatchSizesRequest& poll,
                            const proto::WatchSizesReply& reply);
  Task<void> apply_change(Partition& partition, EntryPointer entry);
  static Task<void> run_refresh(Partition& partition, EntryPointer entry,
                                runtime::Promise<bool> finished);

  Session& session_;
  LeaseClient& leases_;
  std::uint64_t entry_count_ = 0;
  std::uint64_t last_sequence_ = 0;
  std::map<GroupId, Partition> partitions_;
  // The watches for which a grant stands in, by file and id.
  std::map<std::pair<ObjectId, std::uint64_t>, EntryPointer> deferred_entries_;
  runtime::TaskScope scope_;
};

}  // namespace tetherfs::client
