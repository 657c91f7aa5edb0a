#pragma once

#include <sys/types.h>

#include <algorithm>
#include <cerrno>
#include <csignal>
#include <cstddef>

#include <absl/container/flat_hash_map.h>

namespace tetherfs::mount {

// One T for each calling thread. Memory is proportional to the number of live threads.
template <typename T>
class ThreadMap {
 public:
  // Creates the value if it is absent. The reference is valid until the next call.
  T& operator[](pid_t thread) {
    if (values_.size() >= prune_threshold_) {
      absl::erase_if(values_, [](const auto& entry) {
        return kill(entry.first, /*sig=*/0) != 0 && errno == ESRCH;
      });
      prune_threshold_ = std::max(2 * values_.size(), kMinPruneThreshold);
    }
    return values_[thread];
  }

  [[nodiscard]] std::size_t size() const { return values_.size(); }

 private:
  static constexpr std::size_t kMinPruneThreshold = 1024;

  absl::flat_hash_map<pid_t, T> values_;
  std::size_t prune_threshold_ = kMinPruneThreshold;
};

}  // namespace tetherfs::mount
