#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/ids.h"
#include "metadata/projects/usage_table.h"
#include "metadata/state/header.h"
#include "metadata/state/object.h"
#include "tetherfs/result.h"

namespace tetherfs::metadata {

// The partition's objects, stored by number, with their parent links. Functions that
// take an Object& change the caller's copy, which the caller then passes to put.
class ObjectTable {
 public:
  ObjectTable(storage::RowStore& store, Header& header, UsageTable& usage, GroupId partition,
              unsigned number_bits);

  // Call after the content of the store was replaced.
  void forget_free_numbers() { free_run_end_ = 0; }

  // Returns Error::kStale if the number of `id` is free or has another generation. Finds orphans.
  Result<Object> find(ObjectId id) const;
  Result<Object> find_including_trashed(ObjectId id) const;
  // As find, but also finds an object that is trashed, or deleted and not yet erased.
  Result<Object> find_including_deleted(ObjectId id) const;
  // This and `erase` also update the usage counters.
  void put(const Object& object);
  // Saves the read of the stored record, whose charge and usage scope must be those of `object`.
  void put_with_same_charge(const Object& object);
  // As mark_changed, for a change that leaves the size and the bytes. Stores nothing.
  void mark_metadata_changed(Attributes& attributes, Timestamp time) const;

  // Returns an id that was never issued and whose number is free. The caller must put an object
  // with that id in the same command. Error::kConflict means that the search reached its bound and
  // that another command will continue it.
  Result<ObjectId> allocate();
  // Returns how many numbers `allocate` has issued again since the last call. It is not replicated.
  std::uint64_t take_recycled_count() { return std::exchange(recycled_count_, 0); }
  // Frees the number of an object whose row has no other cell.
  void erase(ObjectId id);

  // Adds the objects within the next `max_cell_count` cells to the usage counters.
  void count_objects(std::size_t max_cell_count);
  [[nodiscard]] bool is_counted(ObjectId id) const {
    return get_row(id).id < header_->first_uncounted_number();
  }
  [[nodiscard]] bool are_all_counted() const {
    return header_->first_uncounted_number() == kEndOfNumbers;
  }

  [[nodiscard]] bool has_link(const Object& object, const Link& link) const;
  // Returns up to `max_count` of the directories that have a link of `object`, by ascending id.
  [[nodiscard]] std::vector<ObjectId> list_link_directories(const Object& object,
                                                            std::size_t max_count) const;
  void add_link(Object& object, const Link& link);
  void remove_link(Object& object, const Link& link);
  // Returns the `first_link` that `object` gets when that link is removed.
  [[nodiscard]] Link make_removed_link(const Object& object) const;
  void move_link(Object& object, const Link& old_link, Link new_link);

  [[nodiscard]] storage::RowKey get_row(ObjectId id) const;
  [[nodiscard]] Object parse_object(std::uint64_t number, std::string_view record_bytes) const;

 private:
  static constexpr std::uint64_t kEndOfNumbers = ~std::uint64_t{0};

  bool is_number_free(std::uint64_t serial);
  // Replaces the charge of the stored record of `id`, if it has one, by `charge` in `scope`.
  void replace_charge(ObjectId id, UsageScope scope, Usage charge);

  storage::RowStore& store_;
  Header& header_;
  UsageTable& usage_;
  GroupId partition_;
  unsigned number_bits_;
  std::uint64_t recycled_count_ = 0;
  // In the range with this seed and first serial, the unissued serials below the end have free
  // numbers.
  std::pair<std::uint64_t, std::uint64_t> free_run_range_;
  std::uint64_t free_run_end_ = 0;
  int free_probe_count_ = 0;  // Consecutive reads that found a free number.
};

}  // namespace tetherfs::metadata
