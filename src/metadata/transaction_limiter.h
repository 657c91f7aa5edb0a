#pragma once

#include <cstddef>
#include <map>
#include <optional>

#include "metadata/state/lock.h"
#include "runtime/future.h"
#include "runtime/timer.h"
#include "tetherfs/task.h"

namespace tetherfs::metadata {

// Bounds the transactions that one shard coordinates at a time, and admits the oldest first. Under
// overload, requests then queue before they take locks. Otherwise every message would queue, and a
// request that conflicts would wait for that delay many times over.
class TransactionLimiter {
 public:
  // One transaction's admission. It ends by itself after a short time, so that transactions with an
  // unavailable partition do not hold up the others.
  class Permit {
   public:
    explicit Permit(TransactionLimiter& limiter) : limiter_(limiter), expiry_(limiter.loop_) {}
    Permit(const Permit&) = delete;
    Permit& operator=(const Permit&) = delete;
    ~Permit();

    [[nodiscard]] bool was_requested() const { return granted_.has_value(); }
    // Call at most once.
    Task<void> acquire(Priority priority);

   private:
    friend class TransactionLimiter;

    void grant();
    void release();

    TransactionLimiter& limiter_;
    std::optional<runtime::Promise<bool>> granted_;
    std::optional<std::multimap<Priority, Permit*>::iterator> queue_position_;
    runtime::Timer expiry_;  // Pending while the permit counts toward the limit.
  };

  TransactionLimiter(runtime::EventLoop& loop, std::size_t limit)
      : loop_(loop), free_count_(limit) {}

 private:
  runtime::EventLoop& loop_;
  std::size_t free_count_;
  std::multimap<Priority, Permit*> queue_;
};

}  // namespace tetherfs::metadata
