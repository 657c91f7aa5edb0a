#pragma once

#include <chrono>

#include "verify/history.h"
#include "verify/history_checker.h"

namespace tetherfs::verify {

// The client's 3 s, less the drift of its clock.
inline constexpr std::chrono::milliseconds kMinBlockedChangeDuration{2800};

// Returns whether `operation` is a call without a File that has rightly failed with
// Error::kWriterRevoked: it has waited, and a truncation to zero may have fallen into that wait.
// Such a call changes nothing.
[[nodiscard]] bool has_waited_through_truncation(const History& history, const Operation& operation,
                                                 const CheckOptions& options);

}  // namespace tetherfs::verify
