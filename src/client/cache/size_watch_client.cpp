#include "client/cache/size_watch_client.h"

#include <algorithm>
#include <utility>

#include <absl/container/flat_hash_set.h>

#include "base/limits.h"
#include "client/session.h"

namespace tetherfs::client {
namespace {

// The leader answers after 1 s, and ends the watch after 3 s.
constexpr std::chrono::seconds kPollTimeout{2};
constexpr std::chrono::milliseconds kRetryDelay{100};
// Two mounts that truncate one file would each wait for the other's refresh.
constexpr std::chrono::milliseconds kRefreshTimeout{500};

}  // namespace

class SizeWatchClient::Watch final : public SizeWatch {
 public:
  Watch(SizeWatchClient& owner, Partition& partition, EntryPointer entry)
      : owner_(owner), partition_(partition), entry_(std::move(entry)) {
    partition_.entries.emplace(number_, entry_);
    request_poll();
  }
  Watch(const Watch&) = delete;
  Watch& operator=(const Watch&) = delete;
  ~Watch() override {
    partition_.entries.erase(number_);
    entry_->refresh = nullptr;
  }

  Task<bool> confirm_continuity(runtime::MonotonicTime deadline) override {
    const std::uint64_t sequence = request_poll();
    while (partition_.answered_sequence < sequence ||
           (entry_->has_gap() && entry_->refresh_count > 0)) {
      if (!co_await partition_.changed.wait(deadline)) co_return false;
    }
    co_return !entry_->has_gap();
  }

 private:
  // Returns the sequence of the next poll, which the leader then answers at once.
  std::uint64_t request_poll() {
    partition_.required_sequence = owner_.last_sequence_ + 1;
    partition_.changed.notify_all();
    return partition_.required_sequence;
  }

  SizeWatchClient& owner_;
  Partition& partition_;
  const EntryPointer entry_;
  const std::uint64_t number_ = ++owner_.entry_count_;
};

std::unique_ptr<SizeWatch> SizeWatchClient::add_watch(ObjectId file, SizeWatch::Refresh refresh) {
  const GroupId id = get_partition(file);
  Partition& partition =
      partitions_.try_emplace(id, Partition{Notifier(session_.get_loop())}).first->second;
  auto watch = std::make_unique<Watch>(*this, partition,
                                       std::make_shared<Entry>(Entry{file, std::move(refresh)}));
  if (!std::exchange(partition.is_polling, true)) scope_.spawn(poll_partition(id, partition));
  return watch;
}

Task<void> SizeWatchClient::poll_partition(GroupId id, Partition& partition) {
  // Lets the creator of the first watch request its confirmation.
  co_await runtime::sleep_for(session_.get_loop(), {});
  for (bool is_last = false; !is_last || !partition.entries.empty();) {
    const std::uint64_t sequence = ++last_sequence_;
    const bool waits = partition.answered_sequence >= partition.required_sequence;
    proto::Request request;
    proto::WatchSizesRequest& poll = *request.mutable_watch_sizes();
    poll.set_client(session_.get_instance_id());
    poll.set_sequence(sequence);
    poll.set_waits(waits);
    poll.set_term(partition.last_reply.term());
    poll.set_epoch(partition.last_reply.epoch());
    poll.set_acknowledged_number(partition.last_reply.change_number());
    std::vector<EntryPointer> entries;
    for (const auto& [number, entry] : partition.entries) {
      if (entries.size() == kMaxOpenReportBatch) break;
      entries.push_back(entry);
      poll.add_files(to_underlying(entry->file));
    }
    is_last = entries.empty();
    std::optional<Result<proto::Response>> response;
    runtime::TaskScope call;
    call.spawn(send_poll(id, partition, std::move(request), response));
    while (!response && !(waits && partition.required_sequence > sequence))
      co_await partition.changed.wait();
    if (!response) continue;
    if (!*response) {
      co_await runtime::sleep_for(session_.get_loop(), kRetryDelay);
      continue;
    }
    co_await apply_reply(partition, std::move(entries), (*response)->watch_sizes());
    if (!waits) partition.answered_sequence = sequence;
    partition.changed.notify_all();
  }
  partition.is_polling = false;
}

Task<void> SizeWatchClient::send_poll(GroupId id, Partition& partition, proto::Request request,
                                      std::optional<Result<proto::Response>>& response) {
  response = co_await session_.send_request(
      id, std::move(request), session_.get_loop().get_monotonic_time() + kPollTimeout);
  partition.changed.notify_all();
}

// The next poll acknowledges `reply`.
Task<void> SizeWatchClient::apply_reply(Partition& partition, std::vector<EntryPointer> entries,
                                        proto::WatchSizesReply reply) {
  const bool is_new_epoch =
      reply.term() != partition.last_reply.term() || reply.epoch() != partition.last_reply.epoch();
  const absl::flat_hash_set<std::uint64_t> changed_files(reply.changed_files().begin(),
                                                         reply.changed_files().end());
  partition.last_reply = std::move(reply);
  std::vector<EntryPointer> changed_entries;
  for (const EntryPointer& entry : entries) {
    if (!entry->refresh) continue;
    if (is_new_epoch) ++entry->gap_count;
    const bool is_changed = changed_files.contains(to_underlying(entry->file));
    if (is_changed) changed_entries.push_back(entry);
    if (is_changed || (entry->has_gap() && entry->refresh_count == 0))
      scope_.spawn(run_refresh(partition, entry));
  }
  const runtime::MonotonicTime deadline =
      session_.get_loop().get_monotonic_time() + kRefreshTimeout;
  for (const EntryPointer& entry : changed_entries) {
    while (entry->refresh_count > 0 && session_.get_loop().get_monotonic_time() < deadline)
      co_await partition.changed.wait(deadline);
    if (entry->refresh_count > 0) ++entry->gap_count;
  }
}

Task<void> SizeWatchClient::run_refresh(Partition& partition, EntryPointer entry) {
  const std::uint64_t gap_count = entry->gap_count;
  ++entry->refresh_count;
  if (co_await entry->refresh(entry->has_gap())) {
    entry->refreshed_gap_count = std::max(entry->refreshed_gap_count, gap_count);
  } else {
    ++entry->gap_count;
  }
  --entry->refresh_count;
  partition.changed.notify_all();
}

}  // namespace tetherfs::client
