#include "mount/threads/orphan_open_filter.h"

#include <chrono>

#include <absl/hash/hash.h>

namespace tetherfs::mount {
namespace {

// Limits the time from a refusal to the repeated lookup, and from that to the OPEN.
constexpr std::chrono::seconds kRepetitionTimeout{5};

}  // namespace

void OrphanOpenFilter::record_lookup(fuse_ino_t node, std::string_view name, uid_t uid) {
  const runtime::MonotonicTime now = loop_.get_monotonic_time();
  Lookup& lookup = lookups_[node];
  lookup.name_hash = absl::HashOf(name);
  const auto deadline = repetition_deadlines_.find({lookup.name_hash, uid});
  if (deadline != repetition_deadlines_.end() && now < deadline->second) {
    lookup.open_deadline = now + kRepetitionTimeout;
  }
}

bool OrphanOpenFilter::record_open(fuse_ino_t node, uid_t uid) {
  const auto lookup = lookups_.find(node);
  if (lookup != lookups_.end() && loop_.get_monotonic_time() < lookup->second.open_deadline)
    return false;
  record_refusal(node, uid);
  return true;
}

void OrphanOpenFilter::record_refusal(fuse_ino_t node, uid_t uid) {
  const runtime::MonotonicTime now = loop_.get_monotonic_time();
  const auto lookup = lookups_.find(node);
  if (lookup == lookups_.end()) return;
  absl::erase_if(repetition_deadlines_, [now](const auto& name) { return name.second <= now; });
  repetition_deadlines_[{lookup->second.name_hash, uid}] = now + kRepetitionTimeout;
}

}  // namespace tetherfs::mount
