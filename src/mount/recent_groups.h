#pragma once

#include <sys/types.h>

#include <algorithm>
#include <cstdint>
#include <functional>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "base/namespace_limits.h"

namespace tetherfs::mount {

// Selects the groups for the request of a caller who has more than kMaxSupplementaryGroups. Only
// the groups of its operands matter, and the kernel has just asked for their attributes.
class RecentGroups {
 public:
  void record_use(gid_t group) {
    if (last_uses_.size() == 2 * kRetainedUseCount) {
      absl::erase_if(last_uses_, [this](const auto& use) {
        return use.second + kRetainedUseCount < use_count_;
      });
    }
    last_uses_[group] = ++use_count_;
  }

  // Keeps the most recently used of `groups` that fit in a request.
  void limit_groups(std::vector<gid_t>& groups) const {
    if (groups.size() <= kMaxSupplementaryGroups) return;
    std::ranges::sort(groups, std::greater(), [this](gid_t group) {
      const auto use = last_uses_.find(group);
      return use != last_uses_.end() ? use->second : 0;
    });
    groups.resize(kMaxSupplementaryGroups);
  }

 private:
  static constexpr std::size_t kRetainedUseCount = 65'536;

  std::uint64_t use_count_ = 0;
  absl::flat_hash_map<gid_t, std::uint64_t> last_uses_;
};

}  // namespace tetherfs::mount
