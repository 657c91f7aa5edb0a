#include "client/fence_release_queue.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "protocol/fence_release.h"

namespace tetherfs::client {
namespace {

// A release waits for a mutation until the client has had no request in progress for this long.
constexpr std::chrono::milliseconds kMaxIdleDuration{50};
// Only a client that has renamed within this time waits beyond the first kMaxIdleDuration.
constexpr std::chrono::seconds kMaxRenameAge{10};
// Both count from the queuing. A fence is certain to be valid for 9 s after its confirmation.
constexpr std::chrono::seconds kMaxQueueDuration{3};
constexpr std::chrono::seconds kMaxCarrierDuration{6};

}  // namespace

FenceReleaseQueue::Activity::~Activity() {
  if (--queue_.activity_count_ == 0) queue_.activity_end_time_ = queue_.loop_.get_monotonic_time();
}

FenceReleaseQueue::Carrier::Carrier(FenceReleaseQueue& queue, GroupId partition,
                                    proto::Mutation& mutation)
    : activity_(queue) {
  if (mutation.has_rename()) queue.rename_time_ = queue.loop_.get_monotonic_time();
  const auto entry = queue.queues_.find(partition);
  if (entry == queue.queues_.end()) return;
  for (auto& waiting = entry->second;
       !waiting.empty() && mutation.released_fences_size() < protocol::kMaxCarriedFenceReleases;
       waiting.pop_front()) {
    std::shared_ptr<Release> release = waiting.front().lock();
    if (!release) continue;
    release->state = Release::State::kCarried;
    *mutation.add_released_fences() = release->message;
    releases_.push_back(std::move(release));
  }
}

void FenceReleaseQueue::Carrier::finish_releases(Release::State state) {
  for (const auto& release : std::exchange(releases_, {})) {
    release->state = state;
    release->changed.notify_all();
  }
}

std::shared_ptr<FenceReleaseQueue::Release> FenceReleaseQueue::add_release(
    ObjectId file, const proto::WriterFence& fence) {
  auto release =
      std::make_shared<Release>(proto::FenceRelease(), Notifier(loop_), loop_.get_monotonic_time());
  release->message.set_file(to_underlying(file));
  release->message.set_session(fence.session());
  release->message.set_number(fence.number());
  queues_[get_partition(file)].push_back(release);
  return release;
}

// Under load, the rename waits for the lookups of its path, and in the kernel for other renames.
runtime::MonotonicTime FenceReleaseQueue::get_deadline(const Release& release) const {
  if (release.state != Release::State::kQueued) return release.queue_time + kMaxCarrierDuration;
  runtime::MonotonicTime idle_time = release.queue_time;
  if (rename_time_ > release.queue_time - kMaxRenameAge) {
    idle_time =
        activity_count_ > 0 ? loop_.get_monotonic_time() : std::max(idle_time, activity_end_time_);
  }
  return std::min(idle_time + kMaxIdleDuration, release.queue_time + kMaxQueueDuration);
}

}  // namespace tetherfs::client
