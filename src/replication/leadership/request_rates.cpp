#include "replication/leadership/request_rates.h"

#include <algorithm>
#include <chrono>
#include <utility>

namespace tetherfs::replication {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr Seconds kAveragingTime{0.5};
constexpr double kMinBusyRequestsPerSecond = 100;

}  // namespace

void RequestRates::record_count(GroupId group, std::uint64_t request_count,
                                runtime::MonotonicTime now) {
  Group& entry = groups_.try_emplace(group, request_count, now).first->second;
  const auto added_count =
      static_cast<double>(request_count - std::exchange(entry.request_count, request_count));
  const Seconds period = now - std::exchange(entry.sample_time, now);
  entry.requests_per_second = (entry.requests_per_second * kAveragingTime.count() + added_count) /
                              (kAveragingTime + period).count();
}

std::optional<GroupId> RequestRates::find_busiest_group() const {
  const auto get_rate = [](const auto& element) { return element.second.requests_per_second; };
  const auto busiest = std::ranges::max_element(groups_, {}, get_rate);
  if (busiest == groups_.end() || get_rate(*busiest) < kMinBusyRequestsPerSecond)
    return std::nullopt;
  return busiest->first;
}

double RequestRates::get_request_share(GroupId group) const {
  const auto entry = groups_.find(group);
  if (entry == groups_.end() || entry->second.requests_per_second < kMinBusyRequestsPerSecond)
    return 0;
  double total_rate = 0;
  for (const auto& [id, other] : groups_) total_rate += other.requests_per_second;
  return entry->second.requests_per_second / total_rate;
}

}  // namespace tetherfs::replication
