#include "client/cache/release_policy.h"

#include <algorithm>
#include <utility>

namespace tetherfs::client {
namespace {

constexpr std::size_t kMaxFileCount = 1024;
constexpr std::size_t kMaxDirectoryCount = 1024;
constexpr std::uint32_t kMaxWindowFileCount = 1024;

}  // namespace

void ReleasePolicy::record_fetch(EntryPosition entry, ObjectId file) {
  if (files_.size() == kMaxFileCount) files_.clear();
  FetchedFile& record = files_[file];
  if (record.is_used) windows_.erase(entry.directory);
  record.entry = entry;
}

void ReleasePolicy::record_use(ObjectId file) {
  const auto record = files_.find(file);
  if (record == files_.end()) return;
  const EntryPosition entry = record->second.entry;
  if (std::exchange(record->second.is_used, true)) {
    windows_.erase(entry.directory);
    files_.erase(record);
    return;
  }
  const auto window = windows_.find(entry.directory);
  if (window == windows_.end() || window->second.remaining_count == 0) return;
  --window->second.remaining_count;
  add_item({entry.directory, entry.cookie});
  add_item({file});
}

void ReleasePolicy::record_recall(ObjectId object) {
  const auto record = files_.extract(object);
  if (!record || !record.mapped().is_used) return;
  if (windows_.size() == kMaxDirectoryCount) windows_.clear();
  ReleaseWindow& window = windows_[record.mapped().entry.directory];
  window.remaining_count = window.file_count;
  window.file_count = std::clamp(2 * window.file_count, 1U, kMaxWindowFileCount);
}

std::vector<protocol::LeaseItem> ReleasePolicy::take_items(GroupId partition) {
  auto items = items_.extract(partition);
  if (!items) return {};
  return std::move(items.mapped());
}

void ReleasePolicy::add_item(protocol::LeaseItem item) {
  std::vector<protocol::LeaseItem>& items = items_[get_partition(item.object)];
  if (items.size() < kMaxItemsPerPartition) items.push_back(item);
}

}  // namespace tetherfs::client
