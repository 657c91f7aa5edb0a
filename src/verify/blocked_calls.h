#pragma once

#include <vector>

#include "verify/history.h"
#include "verify/history_checker.h"

namespace tetherfs::verify {

// Returns whether `call` may run under the guard of a lapse whose last contact does not follow
// `event`. Requires options.get_elapsed_time.
[[nodiscard]] bool is_guarded_against(const History& history, const Operation& call,
                                      EventIndex event, const CheckOptions& options);

// For a call without a File that has failed with Error::kWriterRevoked, returns the files that
// another client may have truncated to zero since a lapse that guards it. For a rename or a link,
// it adds those on which another may have acquired a fence since. The error is right if the call
// changes or publishes one of them. The result is empty for any other call or result.
[[nodiscard]] std::vector<ObjectId> list_truncated_files(const History& history,
                                                         const Operation& operation,
                                                         const CheckOptions& options);

}  // namespace tetherfs::verify
