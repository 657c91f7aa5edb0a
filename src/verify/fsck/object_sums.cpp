#include "verify/fsck/object_sums.h"

#include <algorithm>
#include <cstring>
#include <optional>
#include <string>
#include <utility>

#include "base/hash_fields.h"

namespace tetherfs::verify {
namespace {

// Each file is summed in memory. That is about 8 million objects if there are 2 billion.
constexpr std::size_t kFileCount = 256;

struct Term {
  ObjectId object{};
  std::uint64_t value = 0;
};

}  // namespace

ObjectSums::ObjectSums(std::size_t max_count, std::filesystem::path spill_directory)
    : max_count_(max_count), spill_directory_(std::move(spill_directory)) {}

void ObjectSums::add_term(ObjectId object, std::uint64_t term) {
  add_in_memory(object, term);
  if (sums_.size() > max_count_) spill_sums();
}

std::vector<ObjectId> ObjectSums::take_nonzero_objects() {
  if (!files_.empty() && !sums_.empty()) spill_sums();
  while (!has_failed_) {
    for (const auto& [object, sum] : std::exchange(sums_, {})) nonzero_objects_.push_back(object);
    if (files_.empty() || nonzero_objects_.size() >= max_count_) break;
    load_sums(files_.back());
    files_.pop_back();
  }
  if (has_failed_) return {};

  std::ranges::sort(nonzero_objects_);
  const auto count = static_cast<std::ptrdiff_t>(std::min(nonzero_objects_.size(), max_count_));
  std::vector<ObjectId> objects(nonzero_objects_.end() - count, nonzero_objects_.end());
  nonzero_objects_.resize(nonzero_objects_.size() - objects.size());
  return objects;
}

void ObjectSums::add_in_memory(ObjectId object, std::uint64_t term) {
  const auto entry = sums_.try_emplace(object).first;
  entry->second += term;
  if (entry->second == 0) sums_.erase(entry);
}

void ObjectSums::spill_sums() {
  while (files_.size() < kFileCount) files_.emplace_back(spill_directory_);
  std::vector<std::string> records(kFileCount);
  for (const auto& [object, sum] : sums_) {
    const Term term{object, sum};
    records[hash_fields({}, object) % kFileCount].append(reinterpret_cast<const char*>(&term),
                                                         sizeof term);
  }
  sums_.clear();
  for (std::size_t index = 0; index < kFileCount && !has_failed_; ++index) {
    has_failed_ = !records[index].empty() && !files_[index].push_record(records[index]);
  }
}

void ObjectSums::load_sums(runtime::SpillQueue& file) {
  while (!file.is_empty()) {
    const std::optional<std::string> record = file.pop_record();
    has_failed_ = !record;
    if (!record) return;
    for (std::size_t offset = 0; offset < record->size(); offset += sizeof(Term)) {
      Term term;
      std::memcpy(&term, record->data() + offset, sizeof term);
      add_in_memory(term.object, term.value);
    }
  }
}

}  // namespace tetherfs::verify
