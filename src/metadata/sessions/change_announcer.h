#pragma once

#include <vector>

#include <absl/container/flat_hash_set.h>

#include "metadata/sessions/recent_changes.h"

namespace tetherfs::metadata {

// Tells the clients with watches from an earlier term which files have changed. It announces the
// recent changes from before its term, and then the first change of each file that is older than
// the term. A client registers the watch of an announced file, and so gets its later changes.
// specs/watches.pml is the model.
class ChangeAnnouncer {
 public:
  static constexpr std::size_t kMaxAnnouncedFileCount = 16384;

  struct Announcement {
    LogIndex min_cursor = 0;                       // `changes` is incomplete for a lower cursor.
    std::vector<RecentChanges::Change> changes{};  // The latest of each file.
  };

  // Call at the start of the term.
  void inherit_changes(const RecentChanges& changes);
  // No watch of an earlier term can name `file`.
  void record_creation(ObjectId file) { mark_as_known(file); }
  void record_change(RecentChanges::Change change);

  // Returns the changes after `cursor`, or the latest of them if there are too many.
  [[nodiscard]] Announcement make_announcement(LogIndex cursor) const;
  [[nodiscard]] LogIndex get_min_cursor() const { return announced_.get_min_cursor(); }

 private:
  // Returns whether `file` was not yet known.
  bool mark_as_known(ObjectId file);

  RecentChanges announced_;
  // Files that this term has created or announced. Forgetting one only announces it again.
  absl::flat_hash_set<ObjectId> known_files_;
};

}  // namespace tetherfs::metadata
