#include "metadata/leader/open_objects.h"

#include <algorithm>
#include <utility>

namespace tetherfs::metadata {
namespace {

// Beyond either, a client has no set and must report all its objects each time.
constexpr std::size_t kMaxSetCount = 65536;
constexpr std::size_t kMaxMemberCount = std::size_t{1} << 24;

std::vector<std::uint64_t> sort_unique_ids(const auto& ids) {
  std::vector<std::uint64_t> sorted(ids.begin(), ids.end());
  std::ranges::sort(sorted);
  sorted.erase(std::ranges::unique(sorted).begin(), sorted.end());
  return sorted;
}

}  // namespace

bool OpenObjects::may_add_object(const auto& table, std::uint64_t object) const {
  return table.size() < state_.header->object_count() || table.contains(object) ||
         state_.objects.find(ObjectId{object});
}

void OpenObjects::protect_temporarily(const auto& objects, std::uint32_t report_period) {
  for (const std::uint64_t object : objects) {
    if (!may_add_object(report_periods_, object)) continue;
    std::uint32_t& last_period = report_periods_[object];
    last_period = std::max(last_period, report_period);
  }
}

void OpenObjects::release_object(const ClientSet& set, std::uint64_t object) {
  --member_count_;
  const auto counts = set_counts_.find(object);
  if (set.is_current) --counts->second.current;
  if (--counts->second.total == 0) set_counts_.erase(counts);
}

void OpenObjects::set_current(ClientSet& set, bool is_current) {
  if (std::exchange(set.is_current, is_current) == is_current) return;
  for (const std::uint64_t object : set.objects)
    set_counts_.at(object).current += is_current ? 1 : -1;
}

bool OpenObjects::apply_report(const proto::ReportOpenRequest& report) {
  const auto position = sets_.find(report.client());
  const std::uint64_t version = position != sets_.end() ? position->second.version : 0;
  if (version != 0 && report.version() <= version) return true;  // A duplicate.
  const bool has_base = report.base_version() == 0 || report.base_version() == version;
  const bool has_capacity = (version != 0 || sets_.size() < kMaxSetCount) &&
                            member_count_ + report.objects_size() <= kMaxMemberCount;
  if (report.version() == 0 || !has_base || !has_capacity) {
    protect_temporarily(report.objects(), period_);
    return false;
  }
  ClientSet& set = sets_[report.client()];
  set.version = report.version();
  set_current(set, true);
  update_objects(set, report);
  set.report_period = period_;
  return true;
}

bool OpenObjects::renew_report(std::uint64_t client) {
  const auto set = sets_.find(client);
  if (set == sets_.end()) return false;
  set_current(set->second, true);
  set->second.report_period = period_;
  return true;
}

void OpenObjects::update_objects(ClientSet& set, const proto::ReportOpenRequest& report) {
  std::vector<std::uint64_t>& objects = set.objects;
  if (report.base_version() == 0) {
    protect_temporarily(objects, set.report_period);  // The new set may take several reports.
    for (const std::uint64_t object : std::exchange(objects, {})) release_object(set, object);
  }
  if (const auto removed = sort_unique_ids(report.removed_objects()); !removed.empty()) {
    std::erase_if(objects, [&](std::uint64_t object) {
      const bool is_removed = std::ranges::binary_search(removed, object);
      if (is_removed) release_object(set, object);
      return is_removed;
    });
  }
  const std::ptrdiff_t kept_count = std::ssize(objects);
  for (const std::uint64_t object : sort_unique_ids(report.objects())) {
    if (std::binary_search(objects.begin(), objects.begin() + kept_count, object) ||
        !may_add_object(set_counts_, object)) {
      continue;
    }
    objects.push_back(object);
    SetCounts& counts = set_counts_[object];
    ++counts.total;
    ++counts.current;
    ++member_count_;
  }
  if (std::ssize(objects) > kept_count) std::ranges::sort(objects);
}

bool OpenObjects::is_protected(std::uint64_t object) const {
  return set_counts_.contains(object) || report_periods_.contains(object);
}

bool OpenObjects::is_in_use(std::uint64_t object) const {
  const auto counts = set_counts_.find(object);
  if (counts != set_counts_.end() && counts->second.current > 0) return true;
  const auto report = report_periods_.find(object);
  return report != report_periods_.end() && period_ - report->second <= kCurrentPeriodCount;
}

void OpenObjects::start_period() {
  ++period_;
  for (auto& [client, set] : sets_)
    set_current(set, period_ - set.report_period <= kCurrentPeriodCount);
  const auto is_expired = [this](std::uint32_t report_period) {
    return period_ - report_period > kProtectedPeriodCount;
  };
  absl::erase_if(report_periods_, [&](const auto& entry) { return is_expired(entry.second); });
  absl::erase_if(sets_, [&](const auto& entry) {
    const ClientSet& set = entry.second;
    if (!is_expired(set.report_period)) return false;
    for (const std::uint64_t object : set.objects) release_object(set, object);
    return true;
  });
}

}  // namespace tetherfs::metadata
