#pragma once

#include <optional>

#include <absl/container/inlined_vector.h>

#include "verify/history.h"

namespace tetherfs::verify {

using ObjectIds = absl::InlinedVector<ObjectId, 4>;

[[nodiscard]] bool is_mutation(const Call& call);
[[nodiscard]] bool is_create(const Call& call);

// Returns whether the result reports a change, as opposed to a read or a failure.
[[nodiscard]] bool reports_change(const Operation& operation);
// Returns whether a change through a File has failed with Error::kWriterRevoked.
[[nodiscard]] bool is_revoked_change(const Operation& operation);

// Returns the id of the new object if the result reports one.
[[nodiscard]] std::optional<ObjectId> get_created_id(const Operation& operation);

[[nodiscard]] ObjectIds get_argument_ids(const Call& call);
[[nodiscard]] ObjectIds get_result_ids(const Result<Reply>& result);

}  // namespace tetherfs::verify
