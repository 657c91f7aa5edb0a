#include "simulation/mounts/log_scenario.h"

#include <fcntl.h>

#include <set>

#include <spdlog/spdlog.h>

#include "simulation/mounts/limits.h"

namespace tetherfs::simulation::mounts {

LogScenario::LogScenario(Environment& environment, std::string name)
    : Scenario(environment, std::move(name)),
      has_truncations_(get_random().generate_bool(0.5)),
      has_append_flag_(get_random().generate_bool(0.4)),
      remaining_record_count_(get_random().choose_value({10, 30})) {}

Task<void> LogScenario::run_thread(Application application) {
  while (remaining_record_count_ > 0 && remaining_read_count_-- > 0) {
    co_await application.sleep_for(generate_pause());
    if (get_random().generate_bool(0.5)) {
      co_await follow_file(application);
    } else if (has_truncations_ && get_random().generate_bool(0.4)) {
      co_await truncate_file(application);
    } else {
      co_await append_records(application);
    }
  }
}

Task<void> LogScenario::check_final_state(Application application) {
  const auto file = co_await application.open_file(get_name(), O_RDONLY | O_CREAT);
  if (!check_status(application, "open", file)) co_return;
  const auto content = co_await application.read_file(**file, 0, 100 * get_page_size());
  if (!check_status(application, "read", content)) co_return;
  check_records(application, content->data);
  if (zero_offset_)
    report_violation(application,
                     fmt::format("a read gave a zero at the offset {}", *zero_offset_));
  for (const auto& [offset, data] : observations_) {
    if (offset > content->data.size() || content->data.compare(offset, data.size(), data) != 0) {
      report_violation(application, fmt::format("a read of {}+{} differs from the final content",
                                                offset, data.size()));
    }
  }
}

// A write with RWF_APPEND may be refused, and is only certain to be stored after close.
Task<void> LogScenario::append_records(Application application) {
  Random& random = get_random();
  kernel::WriteOptions options{.has_append_flag = has_append_flag_ && random.generate_bool(0.6),
                               .is_asynchronous = random.generate_bool(0.3)};
  const int flags = (options.has_append_flag ? 0 : O_APPEND) |
                    (options.is_asynchronous ? O_DIRECT : 0) | O_WRONLY | O_CREAT;
  const auto file = co_await application.open_file(get_name(), flags);
  if (!check_unfenced_status(application, "open", get_name(), file)) co_return;
  std::vector<std::string> written_records;
  for (int count = random.generate_between(1, 4); count > 0; --count) {
    --remaining_record_count_;
    std::string data = generate_data(random.generate_between<std::uint64_t>(8, get_page_size()));
    data[0] = static_cast<char>(data.size());
    records_[data].started_at = record_event();
    spdlog::debug("{}: append of {} bytes, RWF_APPEND={}", application.format_name(), data.size(),
                  options.has_append_flag);
    const auto status = co_await application.write_file(**file, 0, data, options);
    if (options.has_append_flag && status.has_error(Error::kWouldBlock)) {
      count_refusal("flagged_append");
      continue;
    }
    if (check_status(application, options.has_append_flag ? "flagged_append" : "append", status))
      written_records.push_back(std::move(data));
    co_await application.sleep_for(generate_pause());
  }
  const auto status = co_await application.close_file(**file);
  if (!check_status(application, "close", status)) co_return;
  for (const std::string& data : written_records) records_.at(data).is_stored = true;
}

Task<void> LogScenario::follow_file(Application application) {
  Random& random = get_random();
  const auto file = co_await application.open_file(get_name(), O_RDONLY | O_CREAT);
  if (!check_status(application, "open", file)) co_return;
  std::uint64_t offset = 0;
  for (int count = random.choose_value({5, 40}); count > 0 && remaining_read_count_-- > 0;
       --count) {
    co_await application.sleep_for(generate_pause());
    if (has_truncations_ && random.generate_bool(0.3)) offset = random.generate_below(offset + 1);
    const std::uint64_t length = random.generate_between<std::uint64_t>(1, 2 * get_page_size());
    const std::uint64_t min_size = count_stored_bytes();
    const int truncation_count = started_truncation_count_;
    spdlog::debug("{}: read of {}+{}", application.format_name(), offset, length);
    const auto result = co_await application.read_file(**file, offset, length);
    if (!check_read_status(application, (*file)->uses_direct_io ? "direct_read" : "cached_read",
                           result))
      break;
    const std::string& data = result->data;
    if (data.find('\0') != std::string::npos && !may_have_padding(application, *result)) {
      zero_offset_ = offset + data.find('\0');
      spdlog::info("possible violation in {}: {} reads a zero at the offset {}", get_name(),
                   application.format_name(), *zero_offset_);
    }
    if (data.size() < length && offset + data.size() < min_size &&
        started_truncation_count_ == truncation_count) {
      report_violation(application, fmt::format("read ends at {}, but {} bytes were stored",
                                                offset + data.size(), min_size));
    }
    // A fault may discard a buffered write with RWF_APPEND that its own host has read.
    if (!has_truncations_ && !(has_append_flag_ && are_faults_active()))
      observations_.push_back({offset, data});
    offset += data.size();
  }
  const auto status = co_await application.close_file(**file);
  check_status(application, "close", status);
}

Task<void> LogScenario::truncate_file(Application application) {
  ++started_truncation_count_;
  ++running_truncation_count_;
  record_truncation(application);
  start_truncation(application, get_name());
  const auto file = co_await application.open_file(get_name(), O_WRONLY | O_CREAT | O_TRUNC);
  if (!check_unfenced_status(application, "truncating_open", get_name(), file)) co_return;
  --running_truncation_count_;
  last_truncation_at_ = record_event();
  const auto status = co_await application.close_file(**file);
  check_status(application, "close", status);
}

std::uint64_t LogScenario::count_stored_bytes() const {
  std::uint64_t byte_count = 0;
  for (const auto& [data, record] : records_) byte_count += is_in_file(record) ? data.size() : 0;
  return byte_count;
}

bool LogScenario::is_in_file(const Record& record) const {
  return record.is_stored && running_truncation_count_ == 0 &&
         record.started_at > last_truncation_at_;
}

void LogScenario::check_records(const Application& application, std::string_view content) {
  std::set<std::string> found_records;
  for (std::size_t offset = 0; offset < content.size();) {
    const std::string data(content.substr(offset, static_cast<std::uint8_t>(content[offset])));
    if (!records_.contains(data) || !found_records.insert(data).second) {
      return report_violation(
          application, fmt::format("the final content has no new record at the offset {}", offset));
    }
    offset += data.size();
  }
  for (const auto& [data, record] : records_) {
    if (is_in_file(record) && !found_records.contains(data))
      report_violation(application,
                       fmt::format("a stored record of {} bytes is lost", data.size()));
  }
}

}  // namespace tetherfs::simulation::mounts
