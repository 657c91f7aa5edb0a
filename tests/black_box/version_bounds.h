#pragma once

#include <atomic>
#include <functional>
#include <optional>

namespace tetherfs::black_box {

// The versions that a linearizable read may return from a register whose one writer counts up from
// 0 and stops after a write of unknown outcome. A read must return at least get_minimum() as of its
// invocation, and at most get_maximum() as of its return. Thread-safe.
class VersionBounds {
 public:
  // Call before the write. Returns its version.
  int begin_write() { return ++maximum_; }
  // Call once a write of `version` was acknowledged, or a read has returned it.
  void raise_minimum(int version) {
    int previous = minimum_;
    while (previous < version && !minimum_.compare_exchange_weak(previous, version)) {
    }
  }
  // Call after a read that began at `minimum`. Returns the first possible version that `matches`
  // its result, or nothing if the read is wrong.
  [[nodiscard]] std::optional<int> find_version(int minimum,
                                                const std::function<bool(int)>& matches) const {
    for (int version = minimum, maximum = maximum_; version <= maximum; ++version) {
      if (matches(version)) return version;
    }
    return std::nullopt;
  }

  [[nodiscard]] int get_minimum() const { return minimum_; }
  [[nodiscard]] int get_maximum() const { return maximum_; }

 private:
  std::atomic<int> minimum_ = 0;
  std::atomic<int> maximum_ = 0;
};

}  // namespace tetherfs::black_box
