#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>

#include <absl/container/btree_set.h>

#include "runtime/future.h"
#include "tetherfs/task.h"

namespace tetherfs::server {

// Limits the requests that one relay has in the queue of a partition's leader, so that an overload
// waits in the relays. The round trip of each renewal measures that queue.
class RelayWindow {
 public:
  // The two take turns, so that a backlog of mutations delays no refill of a cache.
  enum class Queue : std::uint8_t { kQueries, kMutations };

  // One request, until its response. It must not outlive the window.
  class Slot {
   public:
    explicit Slot(RelayWindow& window) : window_(window) {}
    Slot(const Slot&) = delete;
    Slot& operator=(const Slot&) = delete;
    ~Slot();

    // Admits the earliest `start_time` of a queue first. Returns false at `deadline`.
    Task<bool> wait_for_admission(Queue queue, runtime::MonotonicTime start_time,
                                  runtime::MonotonicTime deadline);

   private:
    friend class RelayWindow;
    using Waiters = std::multimap<runtime::MonotonicTime, Slot*>;

    void leave_queue();

    RelayWindow& window_;
    Waiters* queue_ = nullptr;  // While it waits.
    Waiters::iterator position_;
    std::optional<runtime::Promise<bool>> admission_;
    std::uint64_t number_ = 0;  // From its admission.
  };

  RelayWindow(runtime::EventLoop& loop, std::size_t server_count) : loop_(loop) {
    reset_size(server_count);
  }

  // For a new leader.
  void reset_size(std::size_t server_count);
  [[nodiscard]] std::size_t get_size() const { return size_; }

  // Returns the number of the latest admission.
  [[nodiscard]] std::uint64_t get_last_number() const { return last_number_; }
  // Call when a renewal has been answered, with the get_last_number from its start. The requests up
  // to that have left the leader's queue, also those that now wait for a lock.
  void record_renewal(std::uint64_t last_number, runtime::Duration round_trip_time);
  // For a renewal that has had no answer in time.
  void shrink_size();

 private:
  void admit_request(Slot& slot);
  void admit_waiters();

  runtime::EventLoop& loop_;
  std::size_t min_size_ = 0;
  std::size_t size_ = 0;
  runtime::Duration min_round_trip_time_{};
  absl::btree_set<std::uint64_t> admitted_numbers_;
  std::uint64_t last_number_ = 0;
  std::array<Slot::Waiters, 2> queues_;
  std::size_t next_queue_index_ = 0;
};

}  // namespace tetherfs::server
