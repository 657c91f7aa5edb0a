#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "metadata/state/partition_state.h"

namespace tetherfs::metadata {

// The objects that clients have reported as open to one leader. A report protects its objects for
// kProtectedPeriodCount whole periods, or until a later report of that client removes them.
class OpenObjects {
 public:
  static constexpr std::uint32_t kProtectedPeriodCount = 7;
  // A client that is in contact repeats its report within this many whole periods.
  static constexpr std::uint32_t kCurrentPeriodCount = 2;

  explicit OpenObjects(const PartitionState& state) : state_(state) {}

  // Returns ReportOpenReply.is_stored.
  [[nodiscard]] bool apply_report(const proto::ReportOpenRequest& report);
  // Repeats the last report of `client`. Returns false if its set is not stored.
  [[nodiscard]] bool renew_report(std::uint64_t client);
  // Returns whether a client may have `object` open, even one that is out of contact.
  [[nodiscard]] bool is_protected(std::uint64_t object) const;
  // Returns whether a current report lists `object`. A client that has exited, or has closed its
  // last object in the partition, sends no further report.
  [[nodiscard]] bool is_in_use(std::uint64_t object) const;
  void start_period();

 private:
  struct ClientSet {
    std::uint64_t version = 0;
    std::vector<std::uint64_t> objects;  // Ascending.
    std::uint32_t report_period = 0;
    bool is_current = true;
  };
  struct SetCounts {
    std::uint32_t total = 0;
    std::uint32_t current = 0;
  };

  // A client may report any id. Only ids that exist may grow a table beyond the object count.
  [[nodiscard]] bool may_add_object(const auto& table, std::uint64_t object) const;
  void protect_temporarily(const auto& objects, std::uint32_t report_period);
  void release_object(const ClientSet& set, std::uint64_t object);
  void set_current(ClientSet& set, bool is_current);
  void update_objects(ClientSet& set, const proto::ReportOpenRequest& report);

  const PartitionState& state_;
  absl::flat_hash_map<std::uint64_t, ClientSet> sets_;        // By client.
  absl::flat_hash_map<std::uint64_t, SetCounts> set_counts_;  // By object.
  std::size_t member_count_ = 0;                              // Over all sets.
  // Objects that belong to no set, such as those of clients of release 0.1.0, with the period of
  // their last report.
  absl::flat_hash_map<std::uint64_t, std::uint32_t> report_periods_;
  std::uint32_t period_ = 0;
};

}  // namespace tetherfs::metadata
