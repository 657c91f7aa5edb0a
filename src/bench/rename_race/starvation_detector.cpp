#include "bench/rename_race/starvation_detector.h"

#include <chrono>

#include <fmt/format.h>

namespace tetherfs::bench {
namespace {

// A starved rename exceeds both limits. The second is an average over the clients.
constexpr std::chrono::seconds kStarvationTime{5};
constexpr std::uint64_t kStarvationAnswersPerClient = 10;

}  // namespace

void StarvationDetector::finish_rename(const RenameStart& start, runtime::MonotonicTime now) {
  const std::uint64_t other_answer_count = answer_count_++ - start.answer_count;
  if (now - start.time > kStarvationTime &&
      other_answer_count > kStarvationAnswersPerClient * client_count_) {
    ++starved_count_;
  }
}

bool StarvationDetector::has_enough_answers() const {
  return answer_count_ > kStarvationAnswersPerClient * client_count_ + 1;
}

std::optional<std::string> StarvationDetector::describe_violation() const {
  if (starved_count_ == 0) return std::nullopt;
  return fmt::format(
      "{} renames starved: each took over {} s while other clients got over {} answers each",
      get_starved_count(), kStarvationTime.count(), kStarvationAnswersPerClient);
}

}  // namespace tetherfs::bench
