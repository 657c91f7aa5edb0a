#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <set>

#include "client/cache/drop_observer.h"
#include "runtime/event_loop.h"
#include "runtime/task_scope.h"
#include "runtime/threads/notifier.h"
#include "runtime/timer.h"

namespace tetherfs::client {

// The attribute grants on which something outside the client relies until a deadline, such as a
// timeout in the kernel. No server may learn that the client has dropped such a grant before that
// use has ended.
class GrantPins final : public DropObserver {
 public:
  // Ends the use early. It must not wait for a request of this client.
  using EndUse = std::function<Task<void>()>;

  explicit GrantPins(runtime::EventLoop& loop) : loop_(loop), ended_(loop) {}

  // The cache must hold the grant until `expiry_time`. Replaces an earlier pin of `object`. Returns
  // the time by which the use should end by itself, which may have passed. `end_use` runs then too,
  // because a kernel timeout starts only when its caller next runs.
  [[nodiscard]] runtime::MonotonicTime add_pin(ObjectId object, runtime::MonotonicTime expiry_time,
                                               EndUse end_use);

  [[nodiscard]] bool has_pending_ends() const { return !pending_ends_.empty(); }
  // Await this before a request acknowledges a recall, releases a grant or leaves a session.
  // Returns once the uses of all grants that were dropped before the call have ended or expired.
  Task<void> wait_for_pending_ends();

  void record_dropped_item(protocol::LeaseItem item) override;
  void record_closed_session() override;

 private:
  struct Pin {
    explicit Pin(runtime::EventLoop& loop) : timer(loop) {}

    runtime::MonotonicTime expiry_time{};
    EndUse end_use;
    runtime::Timer timer;
  };

  void end_pin(ObjectId object);
  Task<void> end_use(runtime::MonotonicTime expiry_time, EndUse function);

  runtime::EventLoop& loop_;
  std::map<ObjectId, Pin> pins_;
  std::uint64_t end_count_ = 0;
  std::set<std::uint64_t> pending_ends_;  // The values of that count before their start.
  runtime::Notifier ended_;
  runtime::TaskScope scope_;
};

}  // namespace tetherfs::client
