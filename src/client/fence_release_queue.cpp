#include "client/fence_release_queue.h"

#include <utility>

#include "protocol/fence_release.h"

namespace tetherfs::client {

FenceReleaseQueue::Carrier::Carrier(FenceReleaseQueue& queue, GroupId partition,
                                    proto::Mutation& mutation) {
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
  auto release = std::make_shared<Release>(proto::FenceRelease(), Notifier(loop_));
  release->message.set_file(to_underlying(file));
  release->message.set_session(fence.session());
  release->message.set_number(fence.number());
  queues_[get_partition(file)].push_back(release);
  return release;
}

}  // namespace tetherfs::client
