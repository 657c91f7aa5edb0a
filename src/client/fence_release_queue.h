#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <vector>

#include "base/ids.h"
#include "client/notifier.h"
#include "protocol/namespace.pb.h"

namespace tetherfs::client {

// The fence releases that wait for the client's next mutation of their partition, which is normally
// the rename that publishes the file. It is used only on the client's event loop.
class FenceReleaseQueue {
 public:
  // Its destruction removes it from the queue.
  struct Release {
    // With kFailed, the release may or may not have been applied.
    enum class State : std::uint8_t { kQueued, kCarried, kApplied, kFailed };

    proto::FenceRelease message;
    Notifier changed;  // Notified for kApplied and kFailed.
    State state = State::kQueued;
  };

  // Exists while a mutation is in progress. Without record_success, its releases have failed.
  class Carrier {
   public:
    // Moves the oldest releases of `partition` into Mutation.released_fences.
    Carrier(FenceReleaseQueue& queue, GroupId partition, proto::Mutation& mutation);
    Carrier(const Carrier&) = delete;
    Carrier& operator=(const Carrier&) = delete;
    ~Carrier() { finish_releases(Release::State::kFailed); }

    void record_success() { finish_releases(Release::State::kApplied); }

   private:
    void finish_releases(Release::State state);

    std::vector<std::shared_ptr<Release>> releases_;
  };

  explicit FenceReleaseQueue(runtime::EventLoop& loop) : loop_(loop) {}

  [[nodiscard]] std::shared_ptr<Release> add_release(ObjectId file,
                                                     const proto::WriterFence& fence);

 private:
  runtime::EventLoop& loop_;
  std::map<GroupId, std::deque<std::weak_ptr<Release>>> queues_;
};

}  // namespace tetherfs::client
