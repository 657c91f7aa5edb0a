#pragma once

#include <compare>
#include <cstdint>

#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include "protocol/partition.pb.h"

namespace tetherfs::metadata {

using LockHolderPredicate = absl::FunctionRef<bool(std::uint64_t client, std::uint64_t token)>;

// The locked ranges of one file, ordered so that a search visits few ranges without a conflict.
class LockRangeIndex {
 public:
  void add_ranges(const proto::FileLockRecord& record);
  void remove_ranges(const proto::FileLockRecord& record);
  [[nodiscard]] bool is_empty() const { return ranges_.empty(); }

  // Returns the first conflicting range whose holder `is_match` accepts.
  [[nodiscard]] proto::TestFileLockReply find_conflict(const proto::FileLockOwner& owner,
                                                       const proto::FileLockRange& range,
                                                       LockHolderPredicate is_match) const;

 private:
  // Ranges of one kind whose lengths are within a factor of two.
  struct Bucket {
    bool is_flock = false;
    proto::FileLockRange::Mode mode{};
    std::uint64_t max_span = 0;  // At least last_byte - first_byte.

    auto operator<=>(const Bucket&) const = default;
  };

  struct Range {
    Bucket bucket;
    std::uint64_t first_byte = 0;
    std::uint64_t last_byte = 0;
    std::uint64_t client = 0;
    std::uint64_t token = 0;
    std::uint32_t pid = 0;

    auto operator<=>(const Range&) const = default;
  };

  static Range make_range(const proto::FileLockOwner& owner, const proto::FileLockRange& range);

  absl::btree_set<Range> ranges_;
};

}  // namespace tetherfs::metadata
