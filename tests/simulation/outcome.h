#pragma once

#include <cstdint>
#include <map>
#include <stdexcept>
#include <string>

namespace tetherfs::simulation {

enum class Outcome : std::uint8_t {
  kPassed,
  kViolation,   // The history, fsck, the digests or the orphans show a wrong state.
  kNoProgress,  // The liveness phase timed out, or an operation in it had no definite result.
  kUndecided,   // The history checker exhausted its budget.
  kAborted,     // A failed check(), an exception, a sanitizer report or the CPU limit.
};

// Ends the run of a seed.
class SeedFailure : public std::runtime_error {
 public:
  SeedFailure(Outcome outcome, const std::string& message)
      : std::runtime_error(message), outcome_(outcome) {}

  [[nodiscard]] Outcome get_outcome() const { return outcome_; }

 private:
  Outcome outcome_;
};

// How often each kind of event occurred.
using Counters = std::map<std::string, std::uint64_t>;

struct SeedResult {
  Outcome outcome = Outcome::kPassed;
  std::uint64_t trace_hash = 0;
  Counters counters;
  Counters probe_hit_counts;
};

}  // namespace tetherfs::simulation
