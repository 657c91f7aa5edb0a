#include "metadata/state/entries/undo_log.h"

#include <algorithm>

namespace tetherfs::metadata {

void UndoLog::append_record(std::uint64_t version, UndoRecord record) {
  if (version != get_next_version()) {
    records_.clear();
    runs_.clear();
    oldest_version_ = unindexed_version_ = version;
  }
  records_.push_back(std::move(record));
  if (get_next_version() - unindexed_version_ < kRunLength) return;

  Run& run = runs_.emplace_back();
  run.reserve(kRunLength);
  for (; unindexed_version_ <= version; ++unindexed_version_) {
    run.emplace_back(records_[unindexed_version_ - oldest_version_].cookie, unindexed_version_);
  }
  std::ranges::sort(run, {}, &Run::value_type::first);
}

void UndoLog::remove_oldest_record() {
  records_.pop_front();
  ++oldest_version_;
  if (runs_.empty()) {
    unindexed_version_ = oldest_version_;
  } else if (unindexed_version_ - oldest_version_ <= (runs_.size() - 1) * kRunLength) {
    runs_.erase(runs_.begin());
  }
}

void UndoLog::visit_records(std::uint64_t first_version, std::uint64_t first_cookie,
                            std::uint64_t last_cookie, Visitor visitor) const {
  for (std::uint64_t version = std::max(first_version, unindexed_version_);
       version < get_next_version(); ++version) {
    const UndoRecord& record = records_[version - oldest_version_];
    if (first_cookie <= record.cookie && record.cookie <= last_cookie) {
      last_cookie = visitor(version, record);
    }
  }
  std::uint64_t end_version = unindexed_version_;
  for (auto run = runs_.rbegin(); run != runs_.rend() && end_version > first_version;
       ++run, end_version -= kRunLength) {
    for (auto item = std::ranges::lower_bound(*run, first_cookie, {}, &Run::value_type::first);
         item != run->end() && item->first <= last_cookie; ++item) {
      if (item->second < first_version) continue;
      last_cookie = visitor(item->second, records_[item->second - oldest_version_]);
    }
  }
}

}  // namespace tetherfs::metadata
