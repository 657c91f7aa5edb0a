#include "metadata/state/recent_link_changes.h"

#include <xxhash.h>

#include <utility>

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
  add_change({file.id, previous_change_time, file.change_time,
              removed_link != nullptr ? hash_link(*removed_link) : 0});
}

void RecentLinkChanges::record_attribute_change(const Attributes& previous_attributes,
                                                Timestamp change_time) {
  if (!removal_counts_.contains(previous_attributes.id)) return;
  add_change({previous_attributes.id, previous_attributes.change_time, change_time, 0,
              std::make_unique<Attributes>(previous_attributes)});
}

void RecentLinkChanges::add_change(Change change) {
  if (changes_.size() == kMaxChangeCount) {
    const Change& oldest_change = changes_.back();
    if (oldest_change.removed_link_hash != 0 && --removal_counts_[oldest_change.file] == 0) {
      removal_counts_.erase(oldest_change.file);
    }
    changes_.pop_back();
  }
  if (change.removed_link_hash != 0) ++removal_counts_[change.file];
  changes_.push_front(std::move(change));
}

std::optional<Attributes> RecentLinkChanges::find_attributes_at_removal(const Object& file,
                                                                        const Link& link) const {
  const std::uint64_t link_hash = hash_link(link);
  Timestamp expected_change_time = file.change_time;
  Attributes attributes = static_cast<const Attributes&>(file);
  for (const Change& change : changes_) {
    if (change.file != file.id) continue;
    if (change.change_time != expected_change_time) return std::nullopt;
    if (change.removed_link_hash == link_hash) return attributes;
    if (change.previous_attributes) attributes = *change.previous_attributes;
    expected_change_time = change.previous_change_time;
  }
  return std::nullopt;
}

}  // namespace tetherfs::metadata
