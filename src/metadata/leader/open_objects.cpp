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

void OpenObjects::protect_temporarily(const auto& objects) {
  for (const std::uint64_t object : objects) {
    if (may_add_object(report_periods_, object)) report_periods_[object] = period_;
  }
}

void OpenObjects::release_object(std::uint64_t object) {
  --member_count_;
  const auto count = set_counts_.find(object);
  if (--count->second == 0) set_counts_.erase(count);
}

bool OpenObjects::apply_report(const proto::ReportOpenRequest& report) {
  const auto position = sets_.find(report.client());
  const std::uint64_t version = position != sets_.end() ? position->second.version : 0;
  if (version != 0 && report.version() <= version) return true;  // A duplicate.
  const bool has_base = report.base_version() == 0 || report.base_version() == version;
  const bool has_capacity = (version != 0 || sets_.size() < kMaxSetCount) &&
                            member_count_ + report.objects_size() <= kMaxMemberCount;
  if (report.version() == 0 || !has_base || !has_capacity) {
    protect_temporarily(report.objects());
    return false;
  }
  ClientSet& set = sets_[report.client()];
  set.version = report.version();
  set.report_period = period_;
  update_objects(set, report);
  return true;
}

void OpenObjects::update_objects(ClientSet& set, const proto::ReportOpenRequest& report) {
  std::vector<std::uint64_t>& objects = set.objects;
  if (report.base_version() == 0) {
    protect_temporarily(objects);  // The new set may take several reports.
    for (const std::uint64_t object : std::exchange(objects, {})) release_object(object);
  }
  if (const auto removed = sort_unique_ids(report.removed_objects()); !removed.empty()) {
    std::erase_if(objects, [&](std::uint64_t object) {
      const bool is_removed = std::ranges::binary_search(removed, object);
      if (is_removed) release_object(object);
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
    ++set_counts_[object];
    ++member_count_;
  }
  if (std::ssize(objects) > kept_count) std::ranges::sort(objects);
}

bool OpenObjects::is_open(std::uint64_t object) const {
  return set_counts_.contains(object) || report_periods_.contains(object);
}

void OpenObjects::start_period() {
  ++period_;
  const auto is_expired = [this](std::uint32_t report_period) {
    return period_ - report_period > kProtectedPeriodCount;
  };
  absl::erase_if(report_periods_, [&](const auto& entry) { return is_expired(entry.second); });
  absl::erase_if(sets_, [&](const auto& entry) {
    const ClientSet& set = entry.second;
    if (!is_expired(set.report_period)) return false;
    for (const std::uint64_t object : set.objects) release_object(object);
    return true;
  });
}

}  // namespace tetherfs::metadata
