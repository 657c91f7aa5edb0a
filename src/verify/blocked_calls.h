#pragma once

#include <chrono>
#include <vector>

#include "verify/history.h"
#include "verify/history_checker.h"

namespace tetherfs::verify {

// The client's 3 s, less the drift of its clock.
inline constexpr std::chrono::milliseconds kMinBlockedChangeDuration{2800};

// For a call without a File that has waited and then failed with Error::kWriterRevoked, returns the
// files whose truncation to zero may have fallen into that wait. The error is right if the call
// changes or publishes one of them. The result is empty for any other call or result.
[[nodiscard]] std::vector<ObjectId> list_truncated_files(const History& history,
                                                         const Operation& operation,
                                                         const CheckOptions& options);

}  // namespace tetherfs::verify
