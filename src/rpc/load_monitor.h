#pragma once

#include <cstddef>

#include "protocol/rpc.pb.h"
#include "runtime/event_loop.h"

namespace tetherfs::rpc {

// Observes the requests of one shard in intervals of 100 ms. It decides which requests would miss
// their deadlines (journal/overload.md), and when the loop should trade latency for larger batches
// (journal/request-path.md).
class LoadMonitor {
 public:
  LoadMonitor(runtime::EventLoop& loop, runtime::Duration batching_interval)
      : loop_(loop), batching_interval_(batching_interval) {}

  void record_client_request(const proto::Request& request, runtime::MonotonicTime now);
  // For each mutation that has succeeded.
  void record_mutation(runtime::MonotonicTime start_time, runtime::MonotonicTime now);

  // `active_request_count` is that of the shard.
  [[nodiscard]] bool should_refuse(const proto::Request& request, std::size_t active_request_count,
                                   runtime::MonotonicTime now);

 private:
  struct Interval {
    runtime::MonotonicTime start_time;
    std::size_t request_count = 0;
    std::size_t latency_bound_count = 0;  // Requests with follows_response.
    runtime::Duration min_latency = runtime::Duration::max();
  };

  void advance_interval(runtime::MonotonicTime now);

  runtime::EventLoop& loop_;
  runtime::Duration batching_interval_;
  Interval interval_;
  // The latency of the previous interval's fastest mutation. Only a queue delays all of them.
  runtime::Duration queueing_delay_{};
};

}  // namespace tetherfs::rpc
