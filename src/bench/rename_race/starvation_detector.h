#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>

#include "runtime/event_loop.h"

namespace tetherfs::bench {

// Counts the renames that take long while the other clients keep getting answers. A failover or a
// slow machine delays all clients, and so starves none. Thread-safe.
class StarvationDetector {
 public:
  struct RenameStart {
    runtime::MonotonicTime time;
    std::uint64_t answer_count = 0;
  };

  explicit StarvationDetector(std::size_t client_count) : client_count_(client_count) {}

  [[nodiscard]] RenameStart start_rename(runtime::MonotonicTime now) const {
    return {.time = now, .answer_count = answer_count_};
  }
  void finish_rename(const RenameStart& start, runtime::MonotonicTime now);

  // Returns false while even a rename that had waited from the start would not count as starved.
  [[nodiscard]] bool has_enough_answers() const;
  [[nodiscard]] std::uint64_t get_starved_count() const { return starved_count_; }
  // Returns nothing unless a rename has starved.
  [[nodiscard]] std::optional<std::string> describe_violation() const;

 private:
  std::size_t client_count_;
  std::atomic<std::uint64_t> answer_count_ = 0;
  std::atomic<std::uint64_t> starved_count_ = 0;
};

}  // namespace tetherfs::bench
