#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <map>
#include <string>
#include <string_view>

namespace tetherfs {

// A string literal as a template argument.
template <std::size_t kSize>
struct ProbeName {
  // NOLINTNEXTLINE(google-explicit-constructor)
  consteval ProbeName(const char (&literal)[kSize]) { std::copy_n(literal, kSize, characters); }

  char characters[kSize]{};
};

// A counter with static storage duration that registers itself before main(). Use hit_probe().
class Probe {
 public:
  explicit Probe(std::string_view name) noexcept;

  void add_hit() { hit_count_.fetch_add(1, std::memory_order_relaxed); }

  // Returns the hit count of every probe that is linked into the program, including counts of 0.
  [[nodiscard]] static std::map<std::string, std::uint64_t> get_hit_counts();

 private:
  std::string_view name_;
  const Probe* next_;
  std::atomic<std::uint64_t> hit_count_ = 0;
};

template <ProbeName kName>
inline Probe named_probe(kName.characters);

// Records that a rare branch ran: hit_probe<"raft.log_truncated">(). A name starts with its area,
// and calls with equal names share a counter. A long simulator run fails if a probe is never hit,
// so a probe belongs only on a branch that the simulator can reach. Thread-safe; a hit costs one
// atomic increment.
template <ProbeName kName>
void hit_probe() {
  named_probe<kName>.add_hit();
}

}  // namespace tetherfs
