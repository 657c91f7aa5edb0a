#pragma once

#include <cstdint>
#include <optional>

#include "metadata/state/content/extent_table.h"

namespace tetherfs::metadata {

// Frees what truncations and deletions leave behind, with bounded work per command. The change
// itself is immediate however large the file is; the rest is erased by later commands.
class TrimQueue {
 public:
  TrimQueue(PreservingStore& store, ObjectTable& objects, ExtentTable& extents)
      : store_(store), objects_(objects), extents_(extents) {}

  // Sets the size in the caller's copy of `file`, which the caller then stores. Error::kConflict
  // means that the file cannot grow yet. Some dead extents were then erased and the file was
  // stored, so repeating the command makes progress.
  Result<void> resize(Object& file, std::uint64_t size, LogIndex index);

  // Makes an orphan stale for good.
  void delete_object(ObjectId id, LogIndex index);

  [[nodiscard]] bool is_empty() const;
  // Continues with the first queued object.
  void trim_next(LogIndex index);
  // Continues with a truncated file that has the project or the owner of `file`. Returns false if
  // there is none among the first queued objects. After true, the caller must not store `file`.
  bool trim_related_file(const Object& file, LogIndex index);

 private:
  [[nodiscard]] std::optional<ObjectId> find_first() const;
  // Returns true once `object` is erased.
  bool erase_deleted_object(Object& object, LogIndex index);

  PreservingStore& store_;
  ObjectTable& objects_;
  ExtentTable& extents_;
};

}  // namespace tetherfs::metadata
