#pragma once

#include <cstddef>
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
    runtime::MonotonicTime queue_time;
    State state = State::kQueued;
  };

  // Exists while a request is in progress.
  class Activity {
   public:
    explicit Activity(FenceReleaseQueue& queue) : queue_(queue) { ++queue_.activity_count_; }
    Activity(const Activity&) = delete;
    Activity& operator=(const Activity&) = delete;
    ~Activity();

   private:
    FenceReleaseQueue& queue_;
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

    const Activity activity_;
    std::vector<std::shared_ptr<Release>> releases_;
  };

  explicit FenceReleaseQueue(runtime::EventLoop& loop) : loop_(loop) {}

  [[nodiscard]] std::shared_ptr<Release> add_release(ObjectId file,
                                                     const proto::WriterFence& fence);
  // Returns until when to wait for `release` before it is sent alone. Call again at that time.
  [[nodiscard]] runtime::MonotonicTime get_deadline(const Release& release) const;

 private:
  runtime::EventLoop& loop_;
  std::size_t activity_count_ = 0;
  runtime::MonotonicTime activity_end_time_ = runtime::MonotonicTime::min();
  runtime::MonotonicTime rename_time_ = runtime::MonotonicTime::min();
  std::map<GroupId, std::deque<std::weak_ptr<Release>>> queues_;
};

}  // namespace tetherfs::client
