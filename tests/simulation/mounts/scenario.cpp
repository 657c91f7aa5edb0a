#include "simulation/mounts/scenario.h"

#include <fcntl.h>

#include <algorithm>

#include <spdlog/spdlog.h>

namespace tetherfs::simulation::mounts {

using namespace std::chrono_literals;

void Scenario::check_results() const {
  if (const auto violation = find_deferred_violation())
    throw SeedFailure(Outcome::kViolation, *violation);
  if (first_violation_) throw SeedFailure(Outcome::kViolation, *first_violation_);
  for (const CallError& call : errors_) {
    if (!is_permitted(call)) throw SeedFailure(Outcome::kViolation, call.message);
  }
}

bool Scenario::is_permitted(const CallError& call) const {
  if (!are_faults_active()) return false;
  const FaultLog& faults = get_fault_log();
  if (faults.permits_host_error(call.host_index, call.error, call.cause_range)) return true;
  if (!call.is_publication) return false;
  const bool may_be_abandoned = faults.may_have_abandoned_file(call.cause_range);
  if (call.error == Error::kFileAbandoned) return may_be_abandoned;
  // The writer must have learned of its loss, unless it was killed or revoked.
  const auto reports_loss = [](const CallError& other) { return !other.is_publication; };
  // Its own truncation to zero supersedes a loss that it has not yet reported.
  const auto supersedes_loss = [&](const auto& entry) {
    const auto [host_index, truncation_time] = entry;
    return faults.may_have_lost_session(
        host_index, {call.cause_range.begin, std::min(call.cause_range.end, truncation_time)});
  };
  return call.error == Error::kWriteLost &&
         (may_be_abandoned || std::ranges::any_of(errors_, reports_loss) ||
          std::ranges::any_of(host_truncation_times_, supersedes_loss));
}

std::string Scenario::generate_data(std::uint64_t length) const {
  std::string data = get_random().generate_bytes(length);
  std::ranges::replace(data, '\0', '0');
  return data;
}

Duration Scenario::generate_pause() const {
  return get_random().generate_duration(
      {0us, get_random().choose_value<Duration>({20us, 500us, 500us, 4ms})});
}

void Scenario::count_refusal(std::string_view call_name) {
  spdlog::debug("{}: {} is refused", name_, call_name);
  ++environment_.counters[fmt::format("mount.refusal.{}", call_name)];
}

void Scenario::report_violation(const Application& application, std::string_view message) {
  if (first_violation_) return;
  first_violation_ = fmt::format("{}, {}: {}", name_, application.format_name(), message);
  spdlog::info("violation in {}", *first_violation_);
}

Task<Result<FilePointer>> Scenario::open_scenario_file(Application& application, int flags) {
  if ((flags & O_ACCMODE) == O_RDONLY) co_return co_await application.open_file(name_, flags);
  WritableOpens& opens = writable_opens_[application.get_host_index()];
  ++opens.running_count;
  auto file = co_await application.open_file(name_, flags);
  --opens.running_count;
  opens.last_end_time = get_fault_log().get_time();
  co_return file;
}

bool Scenario::may_meet_rerun(const Application& application, std::string_view call_name,
                              const std::string& path) const {
  const Duration now = get_fault_log().get_time();
  const Duration duration = application.get_last_call_duration();
  // The clock of the host may be slow.
  const auto contact_time = get_fault_log()
                                .get_lapses(application.get_host_index())
                                .find_contact_time(now - duration - duration / 16, now);
  if (!are_faults_active() || !contact_time) return false;
  const auto has_later_remote_open = [&](const auto& entry) {
    const auto& [host_index, opens] = entry;
    return host_index != application.get_host_index() &&
           (opens.running_count > 0 || opens.last_end_time >= *contact_time);
  };
  if (call_name == "link" && path == name_ &&
      std::ranges::any_of(writable_opens_, has_later_remote_open))
    return true;
  const auto is_operand = [&](const std::string& file) {
    return file == path || file.starts_with(path + '/');
  };
  return std::ranges::any_of(truncated_paths_,
                             [&](const auto& entry) { return is_operand(entry.second); }) ||
         std::ranges::any_of(truncation_end_times_, [&](const auto& entry) {
           return is_operand(entry.first) && entry.second >= *contact_time;
         });
}

void Scenario::record_call(const Application& application, std::string_view call_name,
                           std::optional<Error> error) {
  const auto truncation = truncated_paths_.extract(application.format_name());
  if (truncation && error != Error::kWriterRevoked)
    truncation_end_times_[truncation.mapped()] = get_fault_log().get_time();
  if (!error) {
    if (truncation)
      host_truncation_times_[application.get_host_index()] = get_fault_log().get_time();
    ++environment_.counters[fmt::format("mount.success.{}", call_name)];
    spdlog::debug("{}: {} returns", application.format_name(), call_name);
    return;
  }
  ++environment_.counters[fmt::format("mount.error.{}", get_message(*error))];
  const std::string message = fmt::format("{}, {}: {} fails: {}", name_, application.format_name(),
                                          call_name, get_message(*error));
  spdlog::info(message);
  const bool is_publication = call_name == "link" || call_name.ends_with("rename");
  errors_.push_back({.host_index = application.get_host_index(),
                     .error = *error,
                     .is_publication = is_publication,
                     .cause_range = {is_publication ? start_time_ : phase_start_time_,
                                     get_fault_log().get_time()},
                     .message = message});
}

}  // namespace tetherfs::simulation::mounts
