#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <string>

#include "verify/history.h"

namespace tetherfs::verify {

struct CheckOptions {
  // The root's owner, from FileSystemParameters.
  std::uint32_t root_uid = 0;
  std::uint32_t root_gid = 0;
  // Accepts Error::kNoSpace from any create. Set it when the object number space is narrow.
  bool allow_no_space = false;
  // Lets a client's locks expire, provided that its later calls on the file fail.
  bool allow_lock_expiry = false;
  // If set, a lock expires only once this is true for the invocation of its request and the return
  // of the call that shows the expiry.
  std::function<bool(EventIndex first, EventIndex last)> has_lease_elapsed{};
  // Returns the time between two events. If set, a change through a File may give
  // Error::kWriterRevoked where the truncation of a rerun has revoked it.
  std::function<std::chrono::nanoseconds(EventIndex first, EventIndex last)> get_elapsed_time{};
  // Returns whether the client of `call` has had a lapse whose guard covers that call, and whose
  // last contact does not follow `event`. Without it, the checker infers that from the history.
  std::function<bool(const Operation& call, EventIndex event)> is_guarded_against{};
  // Bounds the time and memory of the search. A step evaluates one operation in one state.
  std::uint64_t max_step_count = 20'000'000;
};

enum class Verdict : std::uint8_t {
  kLinearizable,
  kViolation,
  kBudgetExhausted,  // The search reached max_step_count. This proves nothing and is not a pass.
};

struct CheckResult {
  Verdict verdict = Verdict::kBudgetExhausted;
  std::uint64_t step_count = 0;
  // Unless the history is linearizable: the operation that no order explains, and the operations
  // that concern it, one per line.
  std::string explanation;
};

// Searches for an order of the operations that respects real time and in which a sequential POSIX
// tree, starting from an empty root, gives every recorded result. Timestamps are not checked.
// Deterministic.
//
// A mutation of unknown outcome may take effect at any time after its invocation, or never, and
// each one widens the search. Unique file contents and frequent reads narrow it.
[[nodiscard]] CheckResult check_history(const History& history, const CheckOptions& options);

}  // namespace tetherfs::verify
