#include "metadata/leases/size_watches.h"

#include <algorithm>
#include <utility>

#include "protocol/key_scope.h"

namespace tetherfs::metadata {
namespace {

constexpr std::chrono::seconds kPollTimeout{1};
// How long after its deadline a notification is kept for a retry of its mutation.
constexpr std::chrono::seconds kRetryTimeout{30};
constexpr std::chrono::milliseconds kMinRetryDelay{100};
constexpr std::size_t kMaxFileCount = std::size_t{1} << 20;

// Returns 0 unless `mutation` may change the size of a file.
std::uint64_t get_resized_file(const proto::Mutation& mutation) {
  if (mutation.set_attributes().has_size()) return mutation.set_attributes().object();
  const proto::WriteRequest& write = mutation.write();
  return write.extents().empty() || write.keeps_size() ? 0 : write.object();
}

}  // namespace

Task<Result<proto::WatchSizesReply>> SizeWatches::handle_poll(const proto::Request& request) {
  if (is_stopped_) co_return Error::kNotLeader;
  const proto::WatchSizesRequest& poll = request.watch_sizes();
  erase_expired_watchers();
  std::erase_if(notifications_, [this](const auto& entry) {
    return entry.second.deadline + kRetryTimeout < loop_.get_monotonic_time();
  });
  const auto previous = watchers_.find(poll.client());
  if (previous != watchers_.end() && poll.sequence() < previous->second.sequence)
    co_return Error::kOverloaded;
  if (poll.files().empty()) {
    erase_watcher(poll.client());
    co_return proto::WatchSizesReply();
  }
  if (file_count_ + poll.files().size() > kMaxFileCount) co_return Error::kOverloaded;
  const auto [entry, is_new] = watchers_.try_emplace(poll.client());
  Watcher& watcher = entry->second;
  if (is_new) watcher.epoch = ++last_number_;
  const bool is_known = poll.term() == term_ && poll.epoch() == watcher.epoch;
  if (is_known) watcher.acknowledged_number = poll.acknowledged_number();
  watcher.sequence = poll.sequence();
  watcher.expiry_time = loop_.get_monotonic_time() + kTimeout;
  replace_files(watcher, request);
  changed_.notify_all();

  const runtime::MonotonicTime deadline = loop_.get_monotonic_time() + kPollTimeout;
  for (bool can_wait = poll.waits() && is_known; !is_stopped_;) {
    const auto current = watchers_.find(poll.client());
    if (current == watchers_.end()) co_return Error::kOverloaded;
    proto::WatchSizesReply reply = list_changes(current->second);
    if (!can_wait || !reply.changed_files().empty() || current->second.sequence != poll.sequence())
      co_return reply;
    can_wait = co_await changed_.wait(deadline);
  }
  co_return Error::kNotLeader;
}

Task<void> SizeWatches::notify_watchers(const proto::Request& request) {
  const std::uint64_t file = get_resized_file(request.mutation());
  if (file == 0) co_return;
  const MutationId id(request.mutation().id().client(), request.mutation().id().sequence());
  auto entry = notifications_.find(id);
  if (entry == notifications_.end()) {
    entry =
        notifications_.emplace(id, start_notification(file, request.size_lease().client())).first;
  }
  const Notification notification = entry->second;
  const auto& [number, deadline, clients] = notification;
  for (const std::uint64_t client : clients) {
    while (!is_stopped_ && !is_acknowledged(client, file, number)) {
      const runtime::MonotonicTime end_time = std::min(deadline, watchers_.at(client).expiry_time);
      if (loop_.get_monotonic_time() < end_time) {
        co_await changed_.wait(end_time);
      } else {
        erase_watcher(client);
      }
    }
  }
  // The client may have given up a slow attempt.
  if (loop_.get_monotonic_time() < deadline - kTimeout + kMinRetryDelay) notifications_.erase(id);
}

auto SizeWatches::start_notification(std::uint64_t file, std::uint64_t changing_client)
    -> Notification {
  Notification notification{++last_number_, loop_.get_monotonic_time() + kTimeout};
  for (auto& [client, watcher] : watchers_) {
    const auto entry = watcher.change_numbers.find(file);
    if (entry == watcher.change_numbers.end() || client == changing_client) continue;
    entry->second = notification.number;
    notification.clients.push_back(client);
  }
  if (!notification.clients.empty()) changed_.notify_all();
  return notification;
}

void SizeWatches::stop() {
  is_stopped_ = true;
  changed_.notify_all();
}

void SizeWatches::replace_files(Watcher& watcher, const proto::Request& request) {
  absl::btree_map<std::uint64_t, std::uint64_t> change_numbers;
  for (const std::uint64_t id : request.watch_sizes().files()) {
    if (const auto entry = watcher.change_numbers.find(id); entry != watcher.change_numbers.end()) {
      change_numbers.insert(*entry);
    } else if (const auto file = state_.objects.find(ObjectId{id});
               file && protocol::is_in_scope(request.key_scope(), file->project)) {
      change_numbers.emplace(id, 0);
    }
  }
  file_count_ += change_numbers.size() - watcher.change_numbers.size();
  watcher.change_numbers = std::move(change_numbers);
}

proto::WatchSizesReply SizeWatches::list_changes(const Watcher& watcher) const {
  proto::WatchSizesReply reply;
  reply.set_term(term_);
  reply.set_epoch(watcher.epoch);
  reply.set_change_number(last_number_);
  for (const auto& [file, number] : watcher.change_numbers) {
    if (number > watcher.acknowledged_number) reply.add_changed_files(file);
  }
  return reply;
}

// The next epoch tells a client that it may have missed a change.
bool SizeWatches::is_acknowledged(std::uint64_t client, std::uint64_t file,
                                  std::uint64_t number) const {
  const auto entry = watchers_.find(client);
  if (entry == watchers_.end()) return true;
  const Watcher& watcher = entry->second;
  return watcher.epoch > number || watcher.acknowledged_number >= number ||
         !watcher.change_numbers.contains(file);
}

void SizeWatches::erase_watcher(std::uint64_t client) {
  const auto entry = watchers_.extract(client);
  if (!entry) return;
  file_count_ -= entry.mapped().change_numbers.size();
  changed_.notify_all();
}

void SizeWatches::erase_expired_watchers() {
  const runtime::MonotonicTime now = loop_.get_monotonic_time();
  for (auto entry = watchers_.begin(); entry != watchers_.end();) {
    const auto& [client, watcher] = *entry++;
    if (watcher.expiry_time <= now) erase_watcher(client);
  }
}

}  // namespace tetherfs::metadata
