#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "metadata/state/partition_state.h"

namespace tetherfs::metadata {

// The objects that clients have reported as open to one leader. A report protects its objects until
// the end of the next period, or until a later report of that client removes them.
class OpenObjects {
 public:
  explicit OpenObjects(const PartitionState& state) : state_(state) {}

  // Returns ReportOpenReply.is_stored.
  [[nodiscard]] bool apply_report(const proto::ReportOpenRequest& report);
  [[nodiscard]] bool is_open(std::uint64_t object) const;
  void start_period();

 private:
  struct ClientSet {
    std::uint64_t version = 0;
    std::vector<std::uint64_t> objects;  // Ascending.
    bool is_reported_in_this_period = true;
  };

  // A client may report any id. Only ids that exist may grow a table beyond the object count.
  [[nodiscard]] bool may_add_object(const auto& table, std::uint64_t object) const;
  void protect_temporarily(const auto& objects);
  void release_object(std::uint64_t object);
  void update_objects(ClientSet& set, const proto::ReportOpenRequest& report);

  const PartitionState& state_;
  absl::flat_hash_map<std::uint64_t, ClientSet> sets_;            // By client.
  absl::flat_hash_map<std::uint64_t, std::uint32_t> set_counts_;  // By object.
  std::size_t member_count_ = 0;                                  // Over all sets.
  // Objects that belong to no set, such as those of clients of release 0.1.0.
  absl::flat_hash_set<std::uint64_t> reported_in_this_period_;
  absl::flat_hash_set<std::uint64_t> reported_in_previous_period_;
};

}  // namespace tetherfs::metadata
