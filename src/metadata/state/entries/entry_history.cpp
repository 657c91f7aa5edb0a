#include "metadata/state/entries/entry_history.h"

#include <algorithm>
#include <string>
#include <utility>

#include <absl/container/btree_map.h>

#include "base/ids.h"
#include "base/planted_bug.h"

namespace tetherfs::metadata {
namespace {

constexpr std::size_t kRecordOverheadBytes = 136;
constexpr std::size_t kDirectoryOverheadBytes = 768;

struct EntryState {
  std::uint64_t version = 0;
  std::optional<EntryTarget> target;
};

// By cookie and name.
using RestoredEntries = absl::btree_map<std::pair<std::uint64_t, std::string_view>, EntryState>;

// Returns the state at `version` of the names in the range of `page` that have changed since.
// Shortens that range if it has more than about `max_entries` of them.
RestoredEntries find_changed_entries(const UndoLog& log, std::uint64_t version,
                                     std::uint64_t after_cookie, std::uint32_t max_entries,
                                     proto::ReadDirectoryReply& page) {
  RestoredEntries entries;
  if (after_cookie == UINT64_MAX) return entries;
  const auto get_last_cookie = [&] { return page.is_last() ? UINT64_MAX : page.last_cookie(); };
  const auto add_record = [&](std::uint64_t record_version, const UndoRecord& record) {
    // The first change to a name at or after `version` holds its state at that version.
    const EntryState state{record_version, record.previous_target};
    EntryState& first_state =
        entries.try_emplace({record.cookie, record.name}, state).first->second;
    if (record_version < first_state.version) first_state = state;

    const std::uint64_t highest_cookie = entries.rbegin()->first.first;
    if (entries.size() > max_entries && entries.begin()->first.first != highest_cookie) {
      entries.erase(entries.lower_bound({highest_cookie, {}}), entries.end());
      page.set_is_last(false);
      page.set_last_cookie(highest_cookie - 1);
    }
    return get_last_cookie();
  };
  log.visit_records(version, after_cookie + 1, get_last_cookie(), add_record);
  return entries;
}

}  // namespace

void EntryHistory::record_change(const Object& directory, std::uint64_t cookie,
                                 std::string_view name,
                                 std::optional<EntryTarget> previous_target) {
  if (is_recorded(directory)) {
    add_record(directory.id, directory.entry_version, {cookie, std::string(name), previous_target});
  }
}

void EntryHistory::add_record(ObjectId directory, std::uint64_t version, UndoRecord record) {
  const auto byte_count = static_cast<std::uint32_t>(kRecordOverheadBytes + record.name.size());
  const auto [history, is_new] = directories_.try_emplace(directory);
  history->second.append_record(version, std::move(record));
  ++added_count_;
  eviction_queue_.push_back({directory, byte_count, version});
  byte_count_ += byte_count + (is_new ? kDirectoryOverheadBytes : 0);
  while (byte_count_ > options_.max_bytes && !eviction_queue_.empty()) evict_oldest();
}

void EntryHistory::remove_partition(GroupId partition) {
  byte_count_ -= kDirectoryOverheadBytes * absl::erase_if(directories_, [&](const auto& history) {
                   return get_partition(history.first) == partition;
                 });
}

void EntryHistory::evict_oldest() {
  const QueuedRecord oldest = eviction_queue_.front();
  eviction_queue_.pop_front();
  byte_count_ -= oldest.byte_count;
  const auto history = directories_.find(oldest.directory);
  if (history == directories_.end() || history->second.get_oldest_version() != oldest.version)
    return;
  history->second.remove_oldest_record();
  if (!history->second.is_empty()) return;
  directories_.erase(history);
  byte_count_ -= kDirectoryOverheadBytes;
}

bool EntryHistory::can_restore(const Object& directory, std::uint64_t version) const {
  if (version == directory.entry_version) return true;
  const auto history = directories_.find(directory.id);
  return history != directories_.end() && history->second.get_oldest_version() <= version &&
         version < directory.entry_version &&
         history->second.get_next_version() == directory.entry_version;
}

void EntryHistory::restore_page(ObjectId directory, std::uint64_t version,
                                std::uint64_t after_cookie, std::uint32_t max_entries,
                                proto::ReadDirectoryReply& page) const {
  if (version == page.version()) return;
  page.set_version(version);
  if (is_planted(PlantedBug::kNoListingSnapshot)) return;

  RestoredEntries targets =
      find_changed_entries(directories_.at(directory), version, after_cookie, max_entries, page);
  for (const proto::Entry& entry : page.entries()) {
    if (!page.is_last() && entry.cookie() > page.last_cookie()) break;
    targets.try_emplace({entry.cookie(), entry.name()}, version,
                        EntryTarget{ObjectId{entry.id()}, static_cast<ObjectType>(entry.type())});
  }

  google::protobuf::RepeatedPtrField<proto::Entry> entries;
  for (const auto& [key, state] : targets) {
    const std::optional<EntryTarget>& target = state.target;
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
