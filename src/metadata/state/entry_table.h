#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "metadata/state/object_table.h"

namespace tetherfs::metadata {

// The object that a directory entry points to.
struct EntryTarget {
  ObjectId id{};
  ObjectType type = ObjectType::kFile;

  [[nodiscard]] bool is_directory() const { return type == ObjectType::kDirectory; }
};

// Directory entries, stored in their directory's row in the order of a keyed hash of the name. That
// hash is the readdir cookie, so a cookie is valid on every replica and across changes.
class EntryTable {
 public:
  EntryTable(storage::RowStore& store, ObjectTable& objects, std::uint64_t name_hash_seed);

  [[nodiscard]] std::optional<EntryTarget> find(ObjectId directory, std::string_view name) const;

  // Points `name` to `target`, or removes it, and stores `directory` with its new counts and times.
  void set(Object& directory, std::string_view name, std::optional<EntryTarget> target,
           Timestamp time);

  // Names with equal cookies stay on one page, which may then exceed `max_entries`.
  [[nodiscard]] proto::ReadDirectoryReply list(ObjectId directory, std::uint64_t after_cookie,
                                               std::uint32_t max_entries) const;

  [[nodiscard]] std::uint64_t compute_cookie(std::string_view name) const;

 private:
  storage::RowStore& store_;
  ObjectTable& objects_;
  std::uint64_t name_hash_seed_;
};

void decode_entry_cell(NamedColumn column, std::string_view value, proto::Entry& entry);

}  // namespace tetherfs::metadata
