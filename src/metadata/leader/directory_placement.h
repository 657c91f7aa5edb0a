#pragma once

#include <cstdint>
#include <optional>

#include "metadata/leader/leader_term.h"

namespace tetherfs::metadata {

// Chooses the partition of each new directory. Directories near the root are spread over all
// partitions. Deeper ones stay with their parent, which keeps most renames local, unless this
// partition is much larger or busier than a recently sampled one.
class DirectoryPlacement {
 public:
  explicit DirectoryPlacement(LeaderTerm& term);

  // Returns nothing for the home partition.
  [[nodiscard]] std::optional<GroupId> choose_partition(const proto::CreateRequest& request);

  void count_request() { ++request_count_; }
  [[nodiscard]] proto::GetLoadReply measure_load();

 private:
  struct Sample {
    GroupId partition{};
    proto::GetLoadReply load;
  };

  [[nodiscard]] GroupId apply_policy(const proto::CreateRequest& request);
  [[nodiscard]] GroupId get_next_partition();
  Task<void> sample_load();

  LeaderTerm& term_;
  std::uint32_t spread_fraction_;  // In units of 2^-32.

  std::optional<Sample> sample_;
  runtime::MonotonicTime next_sample_time_;

  std::uint64_t request_count_ = 0;
  runtime::MonotonicTime window_start_;
  std::uint64_t requests_per_second_ = 0;
};

}  // namespace tetherfs::metadata
