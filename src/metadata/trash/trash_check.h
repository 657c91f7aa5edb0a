#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "metadata/state/partition_state.h"
#include "protocol/scan.pb.h"

// Fills ScanReply.trash_mismatches. Each comparison is made at one log index.
namespace tetherfs::metadata {

// For one page of the object table.
class TrashCheck {
 public:
  TrashCheck(const PartitionState& state, proto::ScanReply& page) : state_(state), page_(page) {}

  // Neither calls the store, so its visitors may call them.
  void add_object(const Object& object);
  void add_entry(const Object& object, std::string_view column);

  // Call after the last cell.
  void check_cells();

 private:
  const PartitionState& state_;
  proto::ScanReply& page_;
  std::vector<ObjectId> objects_without_entry_;  // In this page, although their records claim one.
  std::vector<TrashKey> keys_;
};

// Checks `max_cell_count` cells of the index from `first_column` on. Returns the next column, if
// any.
[[nodiscard]] std::optional<std::string> check_trash_index(const PartitionState& state,
                                                           std::string_view first_column,
                                                           std::size_t max_cell_count,
                                                           proto::ScanReply& page);

}  // namespace tetherfs::metadata
