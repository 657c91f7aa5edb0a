#include "metadata/state/entry_history.h"

#include <algorithm>
#include <limits>

#include "base/ids.h"
#include "base/planted_bug.h"

namespace tetherfs::metadata {
namespace {

constexpr std::size_t kRecordOverheadBytes = 160;

}  // namespace

void EntryHistory::record_change(const Object& directory, std::uint64_t cookie,
                                 std::string_view name, std::optional<EntryTarget> previous_target,
                                 Timestamp time) {
  if (is_recorded(directory)) {
    DirectoryHistory& history = directories_[directory.id];
    // The history is new, or a Raft snapshot has skipped some changes.
    if (history.next_version != directory.entry_version) {
      history.oldest_version = directory.entry_version;
    }
    history.next_version = directory.entry_version + 1;
    const auto [record, is_new] = history.records.try_emplace(
        {cookie, directory.entry_version}, UndoRecord{std::string(name), previous_target});
    if (is_new) {
      eviction_queue_.push_back({directory.id, record, time});
      byte_count_ += kRecordOverheadBytes + name.size();
    }
  }
  while (!eviction_queue_.empty() && (byte_count_ > options_.max_bytes ||
                                      eviction_queue_.front().time + options_.max_age < time)) {
    evict_oldest();
  }
}

void EntryHistory::evict_oldest() {
  const QueuedRecord oldest = eviction_queue_.front();
  eviction_queue_.pop_front();
  DirectoryHistory& history = directories_.at(oldest.directory);
  history.oldest_version = std::max(history.oldest_version, oldest.record->first.second + 1);
  byte_count_ -= kRecordOverheadBytes + oldest.record->second.name.size();
  history.records.erase(oldest.record);
  if (history.records.empty()) directories_.erase(oldest.directory);
}

bool EntryHistory::can_restore(const Object& directory, std::uint64_t version) const {
  if (version == directory.entry_version) return true;
  const auto history = directories_.find(directory.id);
  return history != directories_.end() && history->second.oldest_version <= version &&
         version < directory.entry_version &&
         history->second.next_version == directory.entry_version;
}

void EntryHistory::restore_page(ObjectId directory, std::uint64_t version,
                                std::uint64_t after_cookie, std::uint32_t max_entries,
                                proto::ReadDirectoryReply& page) const {
  if (version == page.version()) return;
  page.set_version(version);
  if (is_planted(PlantedBug::kNoListingSnapshot)) return;

  // The first change to a name at or after `version` holds its state at that version.
  using Key = std::pair<std::uint64_t, std::string_view>;
  std::map<Key, std::optional<EntryTarget>> targets;
  const UndoRecords& records = directories_.at(directory).records;
  for (auto record = records.upper_bound({after_cookie, std::numeric_limits<std::uint64_t>::max()});
       record != records.end(); ++record) {
    const auto [cookie, record_version] = record->first;
    if (!page.is_last() && cookie > page.last_cookie()) break;
    if (targets.size() >= max_entries && cookie != targets.rbegin()->first.first) {
      page.set_is_last(false);
      page.set_last_cookie(targets.rbegin()->first.first);
      break;
    }
    if (record_version >= version) {
      targets.try_emplace({cookie, record->second.name}, record->second.previous_target);
    }
  }
  for (const proto::Entry& entry : page.entries()) {
    if (!page.is_last() && entry.cookie() > page.last_cookie()) break;
    targets.try_emplace({entry.cookie(), entry.name()},
                        EntryTarget{ObjectId{entry.id()}, static_cast<ObjectType>(entry.type())});
  }

  google::protobuf::RepeatedPtrField<proto::Entry> entries;
  for (const auto& [key, target] : targets) {
    if (!target) continue;
    if (std::cmp_greater_equal(entries.size(), max_entries) &&
        key.first != entries.rbegin()->cookie()) {
      page.set_is_last(false);
      page.set_last_cookie(entries.rbegin()->cookie());
      break;
    }
    proto::Entry& entry = *entries.Add();
    entry.set_cookie(key.first);
    entry.set_name(std::string(key.second));
    entry.set_id(to_underlying(target->id));
    entry.set_type(to_underlying(target->type));
  }
  *page.mutable_entries() = std::move(entries);
}

}  // namespace tetherfs::metadata
