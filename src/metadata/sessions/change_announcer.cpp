#include "metadata/sessions/change_announcer.h"

#include <algorithm>

#include "base/planted_bug.h"

namespace tetherfs::metadata {

void ChangeAnnouncer::inherit_changes(const RecentChanges& changes) {
  announced_ = changes;
  if (is_planted(PlantedBug::kNoEarlierAnnouncement)) announced_.reset(changes.get_min_cursor());
}

void ChangeAnnouncer::record_change(RecentChanges::Change change) {
  if (mark_as_known(change.file) && !is_planted(PlantedBug::kNoFirstChangeAnnouncement))
    announced_.add_change(change);
}

bool ChangeAnnouncer::mark_as_known(ObjectId file) {
  if (known_files_.size() == RecentChanges::kMaxChangeCount) known_files_.clear();
  return known_files_.insert(file).second;
}

ChangeAnnouncer::Announcement ChangeAnnouncer::make_announcement(LogIndex cursor) const {
  Announcement announcement{.min_cursor = std::max(cursor, announced_.get_min_cursor())};
  absl::flat_hash_set<ObjectId> listed_files;
  const auto& changes = announced_.get_changes();
  for (auto change = changes.rbegin();
       change != changes.rend() && change->index > announcement.min_cursor; ++change) {
    if (listed_files.size() == kMaxAnnouncedFileCount) {
      announcement.min_cursor = change->index;
    } else if (listed_files.insert(change->file).second) {
      announcement.changes.push_back(*change);
    }
  }
  return announcement;
}

}  // namespace tetherfs::metadata
