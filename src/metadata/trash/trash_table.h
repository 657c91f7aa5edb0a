#pragma once

#include <chrono>
#include <compare>
#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "metadata/state/content/trim_queue.h"

namespace tetherfs::metadata {

struct TrashKey {
  std::uint64_t project = 0;
  Timestamp removal_time{};  // Never before the epoch.
  ObjectId object{};

  auto operator<=>(const TrashKey&) const = default;
};

// The removed names of the partition's objects. Each entry is a cell in its object's row, and a
// cell in the index, which is ordered by TrashKey. An object is freed only after its last entry.
class TrashTable {
 public:
  // A project with entries always has one.
  struct Policy {
    std::chrono::seconds retention{};
    Timestamp expired_time{};  // The latest removal time of an expired entry.
  };
  struct IndexItem {
    TrashKey key;
    bool is_directory = false;
  };
  struct UnverifiedRemoval {
    LogIndex index = 0;
    TrashKey key;
    ObjectId directory{};
  };

  TrashTable(storage::RowStore& store, const Header& header, ObjectTable& objects, TrimQueue& trims)
      : store_(store), header_(header), objects_(objects), trims_(trims) {}

  // Has no effect unless key.project keeps trash. Returns the key of the entry, whose time may be
  // later. The caller must put `object`.
  std::optional<TrashKey> add_entry(Object& object, TrashKey key, proto::TrashRecord record);
  // Has no effect if no project keeps trash.
  void add_unverified_removal(LogIndex index, const TrashKey& key, proto::TrashRecord record);
  // Returns whether an object has changed its project.
  bool verify_removals(const proto::VerifyRemovalsCommand& command, LogIndex index);
  // Has no effect if the entry does not exist.
  void erase_entry(const TrashKey& key, LogIndex index);
  void expire_entries(const proto::ExpireTrashCommand& command, LogIndex index);
  void set_policies(const proto::SetTrashPoliciesCommand& command);

  [[nodiscard]] std::optional<proto::TrashRecord> find_entry(const TrashKey& key) const;
  // Returns up to `max_count` entries of first_key.project, from `first_key` to `max_time`.
  [[nodiscard]] std::vector<IndexItem> list_entries(const TrashKey& first_key, Timestamp max_time,
                                                    std::size_t max_count) const;
  // Returns the first `max_count` of those up to `max_index`.
  [[nodiscard]] std::vector<UnverifiedRemoval> list_unverified_removals(
      LogIndex max_index, std::size_t max_count) const;
  [[nodiscard]] std::optional<Policy> find_policy(std::uint64_t project) const;
  [[nodiscard]] std::map<std::uint64_t, Policy> list_policies() const;
  // Returns whether any project keeps trash.
  [[nodiscard]] bool has_retention() const;
  // Reads the object's row, not its record.
  [[nodiscard]] bool has_entries(ObjectId object) const;

  // As RowStore::prefetch_cells.
  [[nodiscard]] bool prefetch_index(const TrashKey& first_key, std::size_t count) const;
  [[nodiscard]] bool prefetch_entry(const TrashKey& key) const;

 private:
  void put_policy(std::uint64_t project, Policy policy);

  storage::RowStore& store_;
  const Header& header_;
  ObjectTable& objects_;
  TrimQueue& trims_;
};

[[nodiscard]] NumericColumn<3> make_trash_index_column(const TrashKey& key);
[[nodiscard]] TrashKey parse_trash_index_column(std::string_view column);
// For a cell of the row of `object`.
[[nodiscard]] TrashKey parse_trash_entry_column(ObjectId object, std::string_view column);

[[nodiscard]] proto::TrashKey encode(const TrashKey& key);
[[nodiscard]] TrashKey decode(const proto::TrashKey& message);

}  // namespace tetherfs::metadata
