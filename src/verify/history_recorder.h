#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <mutex>
#include <utility>

#include "verify/history.h"

namespace tetherfs::verify {

// Collects the operations of any number of clients. Events are ordered by one counter, so the order
// agrees with real time without reading a clock. Thread-safe.
class HistoryRecorder {
 public:
  // Is called once per event, in the order of their indexes, and must not call the recorder.
  using EventObserver = std::function<void(const Operation&)>;

  HistoryRecorder() = default;
  explicit HistoryRecorder(EventObserver observer) : observer_(std::move(observer)) {}

  // Call before the request is sent. Returns the operation's index in the history.
  std::size_t record_invocation(std::uint32_t client, Credentials credentials, Call call,
                                EventIndex opened_at = 0);
  // Call after the result has arrived.
  void record_return(std::size_t index, Result<Reply> result);
  // Appends `page` to the listing that the operation has returned.
  void extend_listing(std::size_t index, const DirectoryPage& page);

  // Returns a copy. Calls that are still running have an unknown outcome in it.
  [[nodiscard]] History get_history() const;
  [[nodiscard]] std::size_t get_operation_count() const;
  [[nodiscard]] EventIndex get_next_event() const;

 private:
  EventObserver observer_;
  mutable std::mutex mutex_;
  History history_;
  EventIndex next_event_ = 0;
};

}  // namespace tetherfs::verify
