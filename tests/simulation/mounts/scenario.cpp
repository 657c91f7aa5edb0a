#include "simulation/mounts/scenario.h"

#include <algorithm>

#include <spdlog/spdlog.h>

namespace tetherfs::simulation::mounts {

using namespace std::chrono_literals;

void Scenario::check_results() const {
  if (first_violation_at_ < find_first_uncertain_event())
    throw SeedFailure(Outcome::kViolation, *first_violation_);
  if (first_unexpected_error_) throw SeedFailure(Outcome::kViolation, *first_unexpected_error_);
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
  first_violation_at_ = record_event();
  first_violation_ = fmt::format("{}, {}: {}", name_, application.format_name(), message);
  spdlog::info("violation in {}", *first_violation_);
}

void Scenario::record_call(const Application& application, std::string_view call_name,
                           std::optional<Error> error) {
  if (!error) {
    ++environment_.counters[fmt::format("mount.success.{}", call_name)];
    spdlog::debug("{}: {} returns", application.format_name(), call_name);
    return;
  }
  ++environment_.counters[fmt::format("mount.error.{}", get_message(*error))];
  const std::string message = fmt::format("{}, {}: {} fails: {}", name_, application.format_name(),
                                          call_name, get_message(*error));
  spdlog::info(message);
  if (!are_faults_active() && !first_unexpected_error_) first_unexpected_error_ = message;
}

}  // namespace tetherfs::simulation::mounts
