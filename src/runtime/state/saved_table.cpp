#include "runtime/state/saved_table.h"

namespace tetherfs::runtime {

SavedTable::~SavedTable() {
  if (store_ != nullptr) std::erase(store_->changed_tables_, this);
}

void SavedTable::mark_saved_keys_changed() {
  for (const auto& [key, record] : records_) add_key(key);
}

void SavedTable::add_key(std::uint64_t key) {
  if (changed_keys_.empty()) store_->changed_tables_.push_back(this);
  changed_keys_.push_back(key);
}

void SavedTable::save_changes() {
  for (const std::uint64_t key : changed_keys_) {
    if (std::optional<StateStore::Record> record = save_key_(key)) {
      records_[key] = std::move(*record);
    } else {
      records_.erase(key);
    }
  }
  changed_keys_.clear();
}

}  // namespace tetherfs::runtime
