#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/ids.h"
#include "simulation/runtime/random.h"
#include "tetherfs/types.h"

namespace tetherfs::simulation {

// Hints ignore this name, so that no scenario touches what it names.
inline constexpr const char* kReservedName = "reserved";

struct EntryKey {
  ObjectId directory{};
  std::string name;

  auto operator<=>(const EntryKey&) const = default;
};

struct EntryHint {
  EntryKey key;
  ObjectId id{};
  ObjectType type = ObjectType::kFile;
};

// An approximate copy of the tree, built from replies and shared by all clients. It only steers the
// choice of arguments towards existing names; no check depends on it.
class TreeHints {
 public:
  TreeHints(Random& random, ObjectId root_id, std::uint32_t name_count,
            unsigned object_number_bits);

  void set_entry(const EntryKey& key, ObjectId id, ObjectType type);
  void remove_entry(const EntryKey& key) { entries_.erase(key); }
  void remove_entries(ObjectId directory);
  void rename_entry(const EntryKey& source, const EntryKey& target, RenameMode mode);

  [[nodiscard]] std::size_t get_entry_count() const { return entries_.size(); }
  [[nodiscard]] std::vector<EntryHint> list_entries(std::optional<ObjectType> type) const;
  // Returns every id that a reply has contained, in the order of first appearance.
  [[nodiscard]] const std::vector<ObjectId>& get_seen_ids() const { return seen_ids_; }
  // Returns how many of those ids have the partition and object number of an earlier one.
  [[nodiscard]] std::size_t get_recycled_count() const;

  // Each of these usually chooses something that exists and has `type`, and sometimes something
  // that is absent, stale or of another type.
  [[nodiscard]] std::string choose_name();
  [[nodiscard]] ObjectId choose_directory();
  [[nodiscard]] ObjectId choose_object(std::optional<ObjectType> type = std::nullopt);
  [[nodiscard]] EntryKey choose_existing_key(std::optional<ObjectType> type = std::nullopt);
  [[nodiscard]] EntryKey choose_any_key() { return {choose_directory(), choose_name()}; }

 private:
  using ObjectNumber = std::pair<GroupId, std::uint64_t>;

  [[nodiscard]] ObjectNumber get_number(ObjectId id) const;

  Random& random_;
  ObjectId root_id_;
  std::uint32_t name_count_;
  unsigned object_number_bits_;
  std::map<EntryKey, EntryHint> entries_;
  std::vector<ObjectId> seen_ids_;
  std::map<ObjectNumber, std::vector<ObjectId>> ids_by_number_;
};

}  // namespace tetherfs::simulation
