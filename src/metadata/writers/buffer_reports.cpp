#include "metadata/writers/buffer_reports.h"

#include <chrono>
#include <string_view>

#include "metadata/state/tables.h"
#include "protocol/conversions.h"

namespace tetherfs::metadata {
namespace {

constexpr std::size_t kFieldBytes = sizeof(std::uint64_t);
constexpr std::size_t kWriterBytes = Object::kPendingWriterBytes;
constexpr std::chrono::seconds kMaxReportAge{10};
// Bounds the size of an ObjectRecord. Further writers are not recorded.
constexpr std::size_t kMaxWriterCount = 256;

std::uint64_t read_writer_field(const Object& file, std::size_t offset) {
  return read_big_endian(std::string_view(file.pending_writers).substr(offset, kFieldBytes));
}

}  // namespace

void apply_buffer_report(const proto::WriteRequest& request, Timestamp time, Object& file) {
  const proto::BufferReport& report = request.buffer_report();
  for (std::size_t offset = 0; offset < file.pending_writers.size(); offset += kWriterBytes) {
    if (read_writer_field(file, offset) != report.client()) continue;
    // A repeated report is no commit, and must not end the wait of a rename.
    if (request.extents().empty() && report.state() == proto::BufferReport::PENDING) return;
    file.pending_writers.erase(offset, kWriterBytes);
    break;
  }
  if (request.extents().empty() &&
      protocol::decode_time(report.base_change_time()) < file.truncation_time) {
    return;
  }
  if (report.state() == proto::BufferReport::LOST) file.has_lost_write = true;
  if (report.state() == proto::BufferReport::PENDING &&
      file.pending_writers.size() < kMaxWriterCount * kWriterBytes) {
    const std::uint64_t change_time = protocol::encode_time(file.change_time);
    const std::uint64_t report_time = protocol::encode_time(time);
    file.pending_writers += make_column({report.client(), change_time, report_time});
  }
}

std::vector<PendingReport> list_pending_reports(const Object& file) {
  std::vector<PendingReport> reports;
  for (std::size_t offset = 0; offset < file.pending_writers.size(); offset += kWriterBytes) {
    const auto change_time =
        static_cast<std::int64_t>(read_writer_field(file, offset + kFieldBytes));
    reports.push_back({read_writer_field(file, offset), protocol::decode_time(change_time)});
  }
  return reports;
}

Result<void> check_writes_stored(const Object& object, Timestamp time,
                                 std::optional<std::int64_t> write_barrier_time) {
  // A client of an earlier release sends no time, and does not know Error::kWriteLost.
  if (object.has_lost_write) return write_barrier_time ? Error::kWriteLost : Error::kCorrupt;
  if (!write_barrier_time) return {};
  Result<void> status;
  for (std::size_t offset = 0; offset < object.pending_writers.size(); offset += kWriterBytes) {
    const auto change_time =
        static_cast<std::int64_t>(read_writer_field(object, offset + kFieldBytes));
    if (change_time > *write_barrier_time) continue;
    const auto report_time =
        static_cast<std::int64_t>(read_writer_field(object, offset + (2 * kFieldBytes)));
    if (protocol::decode_time(report_time) < time - kMaxReportAge) return Error::kWritesOverdue;
    status = Error::kWritesPending;
  }
  return status;
}

}  // namespace tetherfs::metadata
