#pragma once

#include <cstdint>
#include <limits>
#include <optional>
#include <vector>

#include "metadata/state/object.h"
#include "metadata/state/transactions/step.h"
#include "tetherfs/result.h"

// The BufferReports with which clients of feature version 4 announce their unstored writes.
namespace tetherfs::metadata {

// Call after the extents of `request` are applied to `file`.
void apply_buffer_report(const proto::WriteRequest& request, Timestamp time, Object& file);
struct PendingReport {
  std::uint64_t client = 0;
  Timestamp change_time;  // Of the file at that report.
};
[[nodiscard]] std::vector<PendingReport> list_pending_reports(const Object& file);

// The write_barrier_time of a step that leaves the reports to the writer barrier.
inline constexpr std::int64_t kBeforeAllReports = std::numeric_limits<std::int64_t>::min();

// Returns the write_barrier_time for the steps of a rename or a link.
template <typename Request>
[[nodiscard]] std::optional<std::int64_t> get_step_barrier_time(const Request& request) {
  if (request.has_host()) return kBeforeAllReports;
  return get_write_barrier_time(request);
}
// The condition for a rename or link of `object`. See RenameRequest.write_barrier_time. `time` only
// selects the error.
Result<void> check_writes_stored(const Object& object, Timestamp time,
                                 std::optional<std::int64_t> write_barrier_time);

}  // namespace tetherfs::metadata
