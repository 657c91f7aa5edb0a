#pragma once

#include <cstdint>
#include <limits>
#include <map>
#include <optional>

#include "metadata/state/header.h"
#include "metadata/state/object.h"
#include "protocol/usage.h"
#include "tetherfs/result.h"

namespace tetherfs::metadata {

using protocol::Usage;
using protocol::UsageScope;

[[nodiscard]] inline UsageScope get_usage_scope(const Object& object) {
  return {object.project, object.uid};
}

// Returns what `object` adds to the counter of its scope.
[[nodiscard]] inline Usage get_charge(const Object& object) {
  const bool is_live = !object.is_orphan() || object.is_orphan_in_use;
  if (object.is_deleted || (!is_live && !object.has_trash_entries)) return {};
  return protocol::make_object_usage(object.allocated_bytes, /*is_trash=*/!is_live);
}

// The partition's usage counters, one per project and owner, and its copy of every quota. Both are
// replicated, so applying a command may check a quota.
class UsageTable {
 public:
  struct Quota {
    static constexpr std::uint64_t kNoLimit = std::numeric_limits<std::uint64_t>::max();

    Usage limit;
    Usage local_usage;   // Equals the sum of the counters in the quota's scope.
    Usage remote_usage;  // Of the other partitions, as last logged.
  };
  using Counters = std::map<UsageScope, Usage>;

  UsageTable(storage::RowStore& store, Header& header) : store_(store), header_(header) {}

  [[nodiscard]] bool has_objects(std::uint64_t project) const {
    const Counters counters = list_counters({project, 0}, /*max_count=*/1);
    return !counters.empty() && counters.begin()->first.project == project;
  }

  // Only ObjectTable calls this. `change` may be a difference that has wrapped.
  void add_usage(UsageScope scope, Usage change);
  void set_quotas(const proto::SetQuotasCommand& command);

  // Returns Error::kQuotaExceeded if a nonzero part of `growth` exceeds a quota over `scope`.
  Result<void> check_growth(UsageScope scope, Usage growth) const;
  // The same for renaming `object` into `project`, which its owner's total does not depend on. If
  // it has other links or children, this is check_boundary.
  Result<void> check_transfer(const Object& object, std::uint64_t project) const;
  // For a name in `project` whose usage cannot be charged there in the same commit. Returns
  // Error::kCrossesQuota if that is not the project of `object`, and either of them has a quota.
  Result<void> check_boundary(const Object& object, std::uint64_t project) const;

  [[nodiscard]] std::optional<Quota> find_quota(UsageScope scope) const;
  [[nodiscard]] std::map<UsageScope, Quota> list_quotas() const;
  // Returns up to `max_count` nonzero counters from `first_scope` on.
  [[nodiscard]] Counters list_counters(UsageScope first_scope, std::size_t max_count) const;
  // As ScanReply.usage_checksum.
  [[nodiscard]] std::uint64_t compute_checksum() const;

 private:
  void visit_counters(UsageScope first_scope,
                      absl::FunctionRef<bool(UsageScope, Usage)> visitor) const;
  // Includes the quotas of users within `project`.
  [[nodiscard]] bool has_quota(std::uint64_t project) const;
  [[nodiscard]] bool exceeds_quota(UsageScope scope, Usage growth) const;
  void put_quota(UsageScope scope, const Quota& quota);

  storage::RowStore& store_;
  Header& header_;
};

// An absent limit gives Quota::kNoLimit.
[[nodiscard]] Usage decode_limit(const proto::Quota& message);
// The message has the sum of the local and the remote usage.
[[nodiscard]] proto::Quota encode_quota(UsageScope scope, const UsageTable::Quota& quota);

}  // namespace tetherfs::metadata
