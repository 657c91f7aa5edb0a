#include "mount/redundant_change_filter.h"

#include <sys/stat.h>

namespace tetherfs::mount {
namespace {

bool has_effect(const Attributes& file, const AttributeChanges& changes) {
  // Either call may clear setuid and setgid.
  return (file.mode & (S_ISUID | S_ISGID)) != 0 || changes.size || changes.access_time ||
         changes.modification_time || changes.mode.value_or(file.mode) != file.mode ||
         changes.uid.value_or(file.uid) != file.uid || changes.gid.value_or(file.gid) != file.gid;
}

}  // namespace

void RedundantChangeFilter::record_creation(uid_t caller, const Attributes& file) {
  if (file.uid == caller)
    changes_[file.id] = {file.change_time, loop_.get_monotonic_time(), caller};
}

void RedundantChangeFilter::record_change(const Attributes& file) {
  const auto change = changes_.find(file.id);
  if (change == changes_.end()) return;
  change->second.change_time = file.change_time;
  change->second.reply_time = loop_.get_monotonic_time();
}

bool RedundantChangeFilter::is_redundant(uid_t caller, const Attributes& file,
                                         const AttributeChanges& changes) const {
  const auto entry = changes_.find(file.id);
  if (entry == changes_.end() || has_effect(file, changes)) return false;
  const Change& change = entry->second;
  return caller == change.owner && caller == file.uid && file.change_time == change.change_time &&
         loop_.get_monotonic_time() - change.reply_time < kChangeTimeGranularity;
}

}  // namespace tetherfs::mount
