#pragma once

#include <cstdint>
#include <optional>

#include "metadata/state/object.h"
#include "tetherfs/result.h"

// A file records which clients have unstored writes to it, so that no other publishes it.
namespace tetherfs::metadata {

// Call after the extents of `request` are applied to `file`.
void apply_buffer_report(const proto::WriteRequest& request, Timestamp time, Object& file);
// Call after `file` is truncated to zero.
void clear_buffer_reports(Object& file);
// The condition for a rename or link of `object`. See RenameRequest.write_barrier_time. `time` only
// selects the error.
Result<void> check_writes_stored(const Object& object, Timestamp time,
                                 std::optional<std::int64_t> write_barrier_time);

}  // namespace tetherfs::metadata
