#pragma once

#include <cstdint>
#include <iterator>

#include <absl/container/btree_map.h>

#include "runtime/event_loop.h"

namespace tetherfs::rpc {

[[nodiscard]] inline runtime::MonotonicTime get_late_time(runtime::MonotonicTime start_time,
                                                          runtime::MonotonicTime deadline) {
  constexpr int kTimeoutPerWaitingTime = 8;
  return start_time + (deadline - start_time) / kTimeoutPerWaitingTime;
}

// Calls that wait to be sent. They leave in the order of arrival, but in a queue that only grows,
// that would send each just before its deadline. A call that has waited for an eighth of its
// timeout is therefore *late*: it yields to all newer ones.
template <typename Call>
class CallQueue {
 public:
  [[nodiscard]] bool is_empty() const { return timely_calls_.empty() && late_calls_.empty(); }

  // Returns the key for remove_call. `call` must stay valid while it is in the queue.
  [[nodiscard]] std::uint64_t add_call(Call& call, runtime::MonotonicTime now,
                                       runtime::MonotonicTime deadline) {
    timely_calls_.emplace_hint(timely_calls_.end(), ++last_key_,
                               Entry{&call, get_late_time(now, deadline)});
    return last_key_;
  }

  // Does nothing if the call has been taken.
  void remove_call(std::uint64_t key) {
    if (late_calls_.erase(key) == 0) timely_calls_.erase(key);
  }

  // The queue must not be empty.
  [[nodiscard]] Call& take_next_call(runtime::MonotonicTime now) {
    while (!timely_calls_.empty()) {
      auto oldest = timely_calls_.extract(timely_calls_.begin());
      if (now <= oldest.mapped().late_time) return *oldest.mapped().call;
      late_calls_.insert(late_calls_.end(), std::move(oldest));
    }
    return *late_calls_.extract(std::prev(late_calls_.end())).mapped().call;
  }

 private:
  struct Entry {
    Call* call = nullptr;
    runtime::MonotonicTime late_time;
  };

  std::uint64_t last_key_ = 0;
  absl::btree_map<std::uint64_t, Entry> timely_calls_;
  absl::btree_map<std::uint64_t, Entry> late_calls_;
};

}  // namespace tetherfs::rpc
