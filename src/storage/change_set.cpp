#include "storage/change_set.h"

#include <utility>

namespace tetherfs::storage {

void ChangeSet::set_cell(CellKey key, std::optional<std::string_view> value, bool was_present) {
  auto change = changes_.lower_bound(key);
  if (change != changes_.end() && key == change->first) {
    byte_count_ -= count_bytes(*change);
  } else {
    change = changes_.emplace_hint(change, OwnedKey{key.row, std::string(key.column)},
                                   Change{.is_present_below = was_present});
  }

  if (value || change->second.is_present_below) {
    change->second.value = value;
    byte_count_ += count_bytes(*change);
  } else {
    changes_.erase(change);
  }
}

const std::optional<std::string>* ChangeSet::find_cell(CellKey key) const {
  const auto change = changes_.find(key);
  return change == changes_.end() ? nullptr : &change->second.value;
}

void ChangeSet::scan_merged(CellKey first, RowKey last_row,
                            absl::FunctionRef<void(CellKeyVisitor)> scan_below,
                            CellKeyVisitor visitor) const {
  auto change = changes_.lower_bound(first);
  bool is_active = true;
  const auto visit_change = [&] {
    if (change->second.value) is_active = visitor(change->first, *change->second.value);
    ++change;
  };

  scan_below([&](CellKey key, std::string_view value) {
    while (is_active && change != changes_.end() && key > change->first) visit_change();
    if (!is_active) return false;
    if (change != changes_.end() && key == change->first) {
      visit_change();
    } else {
      is_active = visitor(key, value);
    }
    return is_active;
  });
  while (is_active && change != changes_.end() && change->first.row <= last_row) visit_change();
}

WriteBatch ChangeSet::encode_batch(KeySpace keys) const {
  WriteBatch batch;
  batch.reserve(changes_.size() + 1);  // The caller adds the manifest.
  for (const auto& [key, change] : changes_) {
    batch.push_back({change.value ? Mutation::Type::kPut : Mutation::Type::kErase,
                     keys.encode_key(key), change.value.value_or("")});
  }
  return batch;
}

std::size_t ChangeSet::count_bytes(const Changes::value_type& change) {
  constexpr std::size_t kTreeNodeBytes = 32;
  const std::optional<std::string>& value = change.second.value;
  return kTreeNodeBytes + sizeof change + change.first.column.size() + (value ? value->size() : 0);
}

}  // namespace tetherfs::storage
