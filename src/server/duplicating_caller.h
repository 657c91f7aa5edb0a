#pragma once

#include <cstdint>
#include <utility>

#include "rpc/routing/caller.h"
#include "runtime/task_scope.h"
#include "runtime/timer.h"

namespace tetherfs::server {

// Injects a fault: sends each request once more after `delay`, and discards the second response.
// A duplicate lasts no longer than the deadline of its original, or than `delay`.
class DuplicatingCaller final : public rpc::Caller {
 public:
  DuplicatingCaller(runtime::EventLoop& loop, rpc::Caller& caller, runtime::Duration delay)
      : loop_(loop), caller_(caller), delay_(delay) {}

  Task<Result<proto::Response>> call(proto::Request request,
                                     runtime::MonotonicTime deadline) override {
    duplicates_.spawn(send_duplicate(request, deadline));
    return caller_.call(std::move(request), deadline);
  }

  // Returns the number of duplicates that a leader has executed without an error.
  [[nodiscard]] std::uint64_t get_executed_count() const { return executed_count_; }

 private:
  Task<void> send_duplicate(proto::Request request, runtime::MonotonicTime deadline) {
    co_await runtime::sleep_for(loop_, delay_);
    if (co_await caller_.call(std::move(request), deadline)) ++executed_count_;
  }

  runtime::EventLoop& loop_;
  rpc::Caller& caller_;
  runtime::Duration delay_;
  std::uint64_t executed_count_ = 0;
  runtime::TaskScope duplicates_;
};

}  // namespace tetherfs::server
