#include "simulation/tree_hints.h"

#include <algorithm>

namespace tetherfs::simulation {

namespace {

constexpr double kMismatchProbability = 0.06;

}  // namespace

TreeHints::TreeHints(Random& random, ObjectId root_id, std::uint32_t name_count,
                     unsigned object_number_bits)
    : random_(random),
      root_id_(root_id),
      name_count_(name_count),
      object_number_bits_(object_number_bits),
      seen_ids_{root_id_},
      ids_by_number_{{get_number(root_id_), {root_id_}}} {}

void TreeHints::set_entry(const EntryKey& key, ObjectId id, ObjectType type) {
  if (key.name == kReservedName) return;
  entries_[key] = {key, id, type};
  std::vector<ObjectId>& ids = ids_by_number_[get_number(id)];
  if (std::ranges::find(ids, id) != ids.end()) return;
  ids.push_back(id);
  seen_ids_.push_back(id);
}

void TreeHints::remove_entries(ObjectId directory) {
  std::erase_if(entries_, [&](const auto& entry) { return entry.first.directory == directory; });
}

void TreeHints::rename_entry(const EntryKey& source, const EntryKey& target, RenameMode mode) {
  const auto moved = entries_.extract(source);
  const auto replaced = entries_.extract(target);
  if (moved) set_entry(target, moved.mapped().id, moved.mapped().type);
  if (replaced && mode == RenameMode::kExchange) {
    set_entry(source, replaced.mapped().id, replaced.mapped().type);
  }
}

std::vector<EntryHint> TreeHints::list_entries(std::optional<ObjectType> type) const {
  std::vector<EntryHint> matches;
  for (const auto& [key, entry] : entries_) {
    if (!type || entry.type == type) matches.push_back(entry);
  }
  return matches;
}

std::size_t TreeHints::get_recycled_count() const {
  return seen_ids_.size() - ids_by_number_.size();
}

std::string TreeHints::choose_name() {
  return {static_cast<char>('a' + random_.generate_below(name_count_))};
}

ObjectId TreeHints::choose_directory() {
  return random_.generate_bool(0.15) ? root_id_ : choose_object(ObjectType::kDirectory);
}

ObjectId TreeHints::choose_object(std::optional<ObjectType> type) {
  if (random_.generate_bool(kMismatchProbability)) return random_.choose_element(seen_ids_);
  const std::vector<EntryHint> entries = list_entries(type);
  if (entries.empty()) return root_id_;
  const ObjectId id = random_.choose_element(entries).id;
  if (!random_.generate_bool(kMismatchProbability)) return id;
  // Any generation of the object's number.
  return random_.choose_element(ids_by_number_.at(get_number(id)));
}

EntryKey TreeHints::choose_existing_key(std::optional<ObjectType> type) {
  const std::vector<EntryHint> entries = list_entries(type);
  if (entries.empty() || random_.generate_bool(2 * kMismatchProbability)) return choose_any_key();
  return random_.choose_element(entries).key;
}

TreeHints::ObjectNumber TreeHints::get_number(ObjectId id) const {
  return {get_partition(id), to_underlying(id) % (std::uint64_t{1} << object_number_bits_)};
}

}  // namespace tetherfs::simulation
