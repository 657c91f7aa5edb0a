#include "simulation/mounts/burst_scenario.h"

#include <fcntl.h>

#include <algorithm>
#include <set>

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

namespace tetherfs::simulation::mounts {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kRecordBytes = 5;
constexpr std::size_t kMaxFileSize = 200 * kRecordBytes;

}  // namespace

Task<void> BurstScenario::run_thread(Application application) {
  while ((remaining_burst_count_ > 0 || is_burst_running_) && remaining_call_count_-- > 0) {
    if (!std::exchange(is_burst_running_, true)) {
      --remaining_burst_count_;
      co_await append_records(application, get_random().generate_between(12, 60));
      is_burst_running_ = false;
      continue;
    }
    co_await application.sleep_for(get_random().generate_duration({0ms, 1s}));
    co_await (get_random().generate_bool(0.4) ? append_records(application, 1)
                                              : check_sizes(application));
  }
}

Task<void> BurstScenario::append_records(Application application, int record_count) {
  const auto file = co_await application.open_file(get_name(), O_WRONLY | O_CREAT | O_APPEND);
  if (!check_status(application, "open", file)) co_return;
  for (; record_count > 0; --record_count) {
    const std::size_t index = records_.size();
    records_.push_back({.started_at = record_event()});
    spdlog::debug("{}: append of record {}", application.format_name(), index);
    const auto status =
        co_await application.write_file(**file, 0, fmt::format("{:{}}\n", index, kRecordBytes - 1));
    if (!check_status(application, "append", status)) break;
    record_unstored_write(application);
    records_[index].returned_at = record_event();
    returned_byte_count_ += kRecordBytes;
    co_await application.sleep_for(get_random().generate_duration({0ms, 30ms}));
  }
  const auto status = co_await application.close_file(**file);
  check_status(application, "close", status);
}

Task<void> BurstScenario::check_sizes(Application application) {
  const auto file = co_await application.open_file(get_name(), O_RDONLY | O_CREAT);
  if (!check_status(application, "open", file)) co_return;
  for (int count = get_random().generate_between(1, 3); count > 0; --count) {
    co_await application.sleep_for(get_random().generate_duration({0ms, 500ms}));
    const std::uint64_t min_size = returned_byte_count_;
    Result<std::uint64_t> size = Error::kUnavailable;
    if (get_random().generate_bool(0.5)) {
      size = co_await application.stat_file(**file);
    } else if (const auto content = co_await application.read_file(**file, 0, kMaxFileSize)) {
      size = content->data.size();
    } else {
      size = content.error();
    }
    if (check_status(application, "size_query", size) && *size < min_size)
      report_violation(
          application,
          fmt::format("the size is {}, but appends of {} bytes had returned", *size, min_size));
  }
  const auto status = co_await application.close_file(**file);
  check_status(application, "close", status);
}

Task<void> BurstScenario::check_final_state(Application application) {
  const auto file = co_await application.open_file(get_name(), O_RDONLY | O_CREAT);
  if (!check_status(application, "open", file)) co_return;
  const auto content = co_await application.read_file(**file, 0, kMaxFileSize);
  if (!check_status(application, "read", content)) co_return;
  std::set<std::size_t> found_indexes;
  EventIndex latest_start = 0;
  for (std::size_t offset = 0; offset < content->data.size(); offset += kRecordBytes) {
    const std::string text = content->data.substr(offset, kRecordBytes);
    std::size_t index = 0;
    if (!text.ends_with('\n') || !absl::SimpleAtoi(text, &index) || index >= records_.size() ||
        !found_indexes.insert(index).second) {
      co_return report_violation(application,
                                 fmt::format("no new record is at the offset {}", offset));
    }
    if (records_[index].returned_at < latest_start)
      report_violation(application, fmt::format("record {} follows a later append", index));
    latest_start = std::max(latest_start, records_[index].started_at);
  }
  for (std::size_t index = 0; index < records_.size(); ++index) {
    if (records_[index].returned_at != kNever && !found_indexes.contains(index))
      report_violation(application, fmt::format("the stored record {} is lost", index));
  }
}

}  // namespace tetherfs::simulation::mounts
