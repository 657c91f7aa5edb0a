#pragma once

#include <cstddef>
#include <cstdint>
#include <mutex>

#include "verify/history.h"

namespace tetherfs::verify {

// Collects the operations of any number of clients. Events are ordered by one counter, so the order
// agrees with real time without reading a clock. Thread-safe.
class HistoryRecorder {
 public:
  // Call before the request is sent. Returns the operation's index in the history.
  std::size_t record_invocation(std::uint32_t client, Credentials credentials, Call call);
  // Call after the result has arrived.
  void record_return(std::size_t index, Result<Reply> result);
  // Appends `page` to the listing that the operation has returned.
  void extend_listing(std::size_t index, const DirectoryPage& page);

  // Returns a copy. Calls that are still running have an unknown outcome in it.
  [[nodiscard]] History get_history() const;
  [[nodiscard]] std::size_t get_operation_count() const;

 private:
  mutable std::mutex mutex_;
  History history_;
  EventIndex next_event_ = 0;
};

}  // namespace tetherfs::verify
