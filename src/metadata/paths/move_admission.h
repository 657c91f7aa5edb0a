#pragma once

#include <cstddef>
#include <map>

#include "metadata/state/transactions/lock.h"
#include "runtime/future.h"
#include "tetherfs/task.h"

namespace tetherfs::metadata {

// Limits the directory moves that one shard coordinates at a time, and admits the oldest first.
//
// A move that conflicts with others takes many rounds, and each round queues behind all moves in
// progress. Here a backlog delays every move once instead. See journal/rename-ordering.md.
class MoveAdmission {
 public:
  // The share of one move, which it keeps across restarts.
  class Slot {
   public:
    explicit Slot(MoveAdmission& admission) : admission_(admission) {}
    Slot(const Slot&) = delete;
    Slot& operator=(const Slot&) = delete;
    ~Slot();

    // Exceeds the limit after a second, so that moves which wait for an unavailable partition do
    // not stop all others. Call at most once.
    Task<void> acquire(Priority priority);
    [[nodiscard]] bool is_acquired() const { return is_acquired_; }

   private:
    friend class MoveAdmission;

    MoveAdmission& admission_;
    bool is_acquired_ = false;
  };

  MoveAdmission(runtime::EventLoop& loop, std::size_t max_move_count)
      : loop_(loop), max_move_count_(max_move_count) {}

 private:
  struct QueuedMove {
    Slot* slot;
    runtime::Promise<bool> wakeup;
  };
  using Queue = std::multimap<Priority, QueuedMove>;

  void admit_move(Queue::iterator position);
  void admit_oldest_moves();

  runtime::EventLoop& loop_;
  std::size_t max_move_count_;
  std::size_t move_count_ = 0;
  Queue queue_;
};

}  // namespace tetherfs::metadata
