#pragma once

#include <cstddef>
#include <deque>
#include <memory>
#include <optional>

#include "chunk/memory_budget.h"
#include "runtime/future.h"
#include "runtime/timer.h"
#include "tetherfs/result.h"

namespace tetherfs::chunk {

// Flow control for the chunks that the leaders of one shard distribute.
//
// The writer of a large chunk asks for admission before it sends the bytes, so excess writes wait
// at their clients, in the order of arrival. The *window* bounds the large chunks that are admitted
// or being stored. An admission is advisory: only the memory budget refuses a write.
class WriteAdmission {
 public:
  // The resources of one write, which its destruction releases.
  class Permit {
   public:
    Permit(WriteAdmission& admission, MemoryBudget::Reservation reservation,
           std::size_t window_bytes);
    Permit(const Permit&) = delete;
    Permit& operator=(const Permit&) = delete;
    ~Permit();

    // Keeps the memory. For a chunk that only waits for a slow minority.
    void leave_window();

   private:
    WriteAdmission& admission_;
    std::optional<MemoryBudget::Reservation> reservation_;
    std::size_t window_bytes_;
  };

  // Must outlive its permits.
  WriteAdmission(runtime::EventLoop& loop, std::size_t max_window_bytes,
                 std::size_t max_memory_bytes)
      : loop_(loop), max_window_bytes_(max_window_bytes), memory_(max_memory_bytes) {}

  // Gives Error::kOverloaded if too many writers wait, or after a timeout.
  runtime::Future<Result<void>> wait_for_admission(std::size_t byte_count);
  // Call when a chunk has arrived. Returns null if the memory budget is used up.
  [[nodiscard]] std::unique_ptr<Permit> try_start_write(std::size_t byte_count);

 private:
  struct Waiter {
    runtime::Promise<Result<void>> result;
    std::size_t byte_count;
    runtime::MonotonicTime deadline;
  };

  // Occupies the window for a chunk that has not arrived yet.
  struct Grant {
    std::size_t byte_count;
    runtime::MonotonicTime expiry;
  };

  [[nodiscard]] bool has_capacity() const;
  void remove_oldest_grant();
  void admit_waiters();

  runtime::EventLoop& loop_;
  std::size_t max_window_bytes_;
  MemoryBudget memory_;
  std::size_t granted_bytes_ = 0;
  std::size_t active_bytes_ = 0;  // Of the permits in the window.
  std::deque<Waiter> waiters_;
  std::deque<Grant> grants_;
  runtime::Timer timer_{loop_};
};

}  // namespace tetherfs::chunk
