#pragma once

#include "replication/replica.h"
#include "runtime/threads/notifier.h"

namespace tetherfs::metadata {

// Tells a leader when no client can use a grant of an earlier term.
class EarlierLeases {
 public:
  EarlierLeases(runtime::EventLoop& loop, const replication::Replica& replica)
      : loop_(loop), replica_(replica) {}

  // Returns at most how long a change must still wait.
  [[nodiscard]] runtime::Duration get_remaining_time();
  Task<void> wait_until_ended();
  // Also call it at the end of the term. The replica is not used afterwards.
  void mark_ended();

 private:
  runtime::EventLoop& loop_;
  const replication::Replica& replica_;
  bool have_ended_ = false;
  runtime::Notifier ended_{loop_};
};

}  // namespace tetherfs::metadata
