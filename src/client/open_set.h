#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <vector>

#include "protocol/namespace.pb.h"

namespace tetherfs::client {

// The open objects of one partition, and those that its leader has confirmed.
class OpenSet {
 public:
  // `objects` is ascending. A report is then due, even if nothing has changed.
  void start_round(std::vector<std::uint64_t> objects);
  [[nodiscard]] bool has_object(std::uint64_t object) const {
    return std::ranges::binary_search(objects_, object);
  }
  [[nodiscard]] bool is_report_due() const { return is_report_due_; }
  // Returns whether the due report would have no id, so that a heartbeat can replace it.
  [[nodiscard]] bool is_unchanged() const {
    return !is_full_report_ && confirmed_objects_ == objects_ && !has_unconfirmed_report_;
  }
  void confirm_heartbeat() { is_report_due_ = false; }

  // Returns the next report, with at most `max_id_count` ids and without `client`. `version`
  // exceeds that of each earlier report of this client.
  [[nodiscard]] proto::ReportOpenRequest make_report(std::uint64_t version,
                                                     std::size_t max_id_count) const;
  void confirm_report(const proto::ReportOpenRequest& report, const proto::ReportOpenReply& reply);

 private:
  void start_full_report();

  std::vector<std::uint64_t> objects_;
  std::vector<std::uint64_t> confirmed_objects_;
  std::uint64_t confirmed_version_ = 0;
  bool is_report_due_ = false;
  bool has_unconfirmed_report_ = false;  // The last round has failed, perhaps after its delivery.
  bool is_stored_ = false;               // The leader has stored every confirmed report.
  bool is_full_report_ = false;          // This round lists all objects.
};

}  // namespace tetherfs::client
