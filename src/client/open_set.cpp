#include "client/open_set.h"

#include <algorithm>
#include <iterator>
#include <utility>

namespace tetherfs::client {
namespace {

std::vector<std::uint64_t> subtract_ids(const auto& ids, const auto& subtracted_ids) {
  std::vector<std::uint64_t> difference;
  std::set_difference(ids.begin(), ids.end(), subtracted_ids.begin(), subtracted_ids.end(),
                      std::back_inserter(difference));
  return difference;
}

}  // namespace

void OpenSet::start_round(std::vector<std::uint64_t> objects) {
  objects_ = std::move(objects);
  has_unconfirmed_report_ = std::exchange(is_report_due_, true);
  is_full_report_ = false;
  if (!is_stored_) start_full_report();
}

proto::ReportOpenRequest OpenSet::make_report(std::uint64_t version,
                                              std::size_t max_id_count) const {
  std::vector<std::uint64_t> added = subtract_ids(objects_, confirmed_objects_);
  std::vector<std::uint64_t> removed = subtract_ids(confirmed_objects_, objects_);
  added.resize(std::min(added.size(), max_id_count));
  removed.resize(std::min(removed.size(), max_id_count - added.size()));
  proto::ReportOpenRequest report;
  report.set_base_version(confirmed_version_);
  report.set_version(version);
  report.mutable_objects()->Add(added.begin(), added.end());
  report.mutable_removed_objects()->Add(removed.begin(), removed.end());
  return report;
}

void OpenSet::confirm_report(const proto::ReportOpenRequest& report,
                             const proto::ReportOpenReply& reply) {
  if (!reply.is_stored() && !is_full_report_) return start_full_report();
  is_stored_ = is_stored_ && reply.is_stored();
  const auto kept = subtract_ids(std::exchange(confirmed_objects_, {}), report.removed_objects());
  std::merge(kept.begin(), kept.end(), report.objects().begin(), report.objects().end(),
             std::back_inserter(confirmed_objects_));
  confirmed_version_ = report.version();
  is_report_due_ = confirmed_objects_ != objects_;
}

void OpenSet::start_full_report() {
  is_full_report_ = true;
  is_stored_ = true;
  confirmed_objects_.clear();
  confirmed_version_ = 0;
}

}  // namespace tetherfs::client
