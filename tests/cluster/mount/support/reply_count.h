#pragma once

#include <sys/types.h>

#include <cstdint>
#include <fstream>
#include <functional>
#include <string>

#include "cluster/support/process.h"

namespace tetherfs::cluster_test {

// A daemon makes one write(2) for each reply, and few others. Returns 0 if /proc lacks the count.
[[nodiscard]] inline std::uint64_t read_write_call_count(pid_t process) {
  std::ifstream counters("/proc/" + std::to_string(process) + "/io");
  std::uint64_t count = 0;
  for (std::string name; counters >> name >> count;) {
    if (name == "syscw:") return count;
  }
  return 0;
}

// Repeats `call` until `daemon` sends at most `max_count` replies per call. A sample has several
// calls, because the kernel counts a reply only after it has woken the caller.
[[nodiscard]] inline bool repeat_until_cached(pid_t daemon, std::uint64_t max_count,
                                              const std::function<void()>& call) {
  constexpr std::uint64_t kCallsPerSample = 20;
  constexpr std::uint64_t kMaxOtherWriteCount = 5;
  const auto deadline = std::chrono::steady_clock::now() + kDefaultTimeout;
  while (std::chrono::steady_clock::now() < deadline) {
    const std::uint64_t initial_count = read_write_call_count(daemon);
    if (initial_count == 0) return false;
    for (std::uint64_t count = 0; count < kCallsPerSample; ++count) call();
    if (read_write_call_count(daemon) - initial_count <=
        kCallsPerSample * max_count + kMaxOtherWriteCount)
      return true;
  }
  return false;
}

}  // namespace tetherfs::cluster_test
