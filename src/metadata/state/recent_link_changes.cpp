#include "metadata/state/recent_link_changes.h"

#include <xxhash.h>

namespace tetherfs::metadata {
namespace {

std::uint64_t hash_link(const Link& link) {
  return XXH3_64bits_withSeed(link.name.data(), link.name.size(),
                              XXH3_64bits(&link.directory, sizeof link.directory));
}

}  // namespace

void RecentLinkChanges::record_change(const Object& file, Timestamp previous_change_time,
                                      const Link* removed_link) {
  if (file.type != ObjectType::kFile) return;
  if (changes_.size() == kMaxChangeCount) changes_.pop_back();
  changes_.push_front({file.id, previous_change_time, file.change_time,
                       removed_link != nullptr ? hash_link(*removed_link) : 0});
}

bool RecentLinkChanges::is_unmodified_since_removal(const Object& file, const Link& link) const {
  const std::uint64_t link_hash = hash_link(link);
  Timestamp expected_change_time = file.change_time;
  for (const Change& change : changes_) {
    if (change.file != file.id) continue;
    if (change.change_time != expected_change_time) return false;
    if (change.removed_link_hash == link_hash) return true;
    expected_change_time = change.previous_change_time;
  }
  return false;
}

}  // namespace tetherfs::metadata
