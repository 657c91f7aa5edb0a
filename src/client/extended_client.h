#pragma once

#include <optional>
#include <string>

#include "tetherfs/client.h"

namespace tetherfs::client {

class MetadataCache;

// An entry that a mutation removes, replaces or moves.
struct EntryOperand {
  ObjectId directory{};
  std::string name;
  // Only for the entry that rmdir removes or that a rename replaces. The mutation fails with
  // Error::kWouldBlock if it would succeed without removing this object. Servers ignore the
  // condition until Feature::kMountConditions is active.
  std::optional<ObjectId> required_object{};
};

// Adds the operations that only the mount needs. They are not part of the public API.
class ExtendedClient : public Client {
 public:
  // For a CacheView.
  [[nodiscard]] virtual MetadataCache& get_cache() = 0;

  // Client::remove_directory and Client::rename with a condition.
  virtual Task<Result<void>> remove_directory_entry(Context context, EntryOperand entry) = 0;
  virtual Task<Result<void>> rename_entry(Context context, EntryOperand source, EntryOperand target,
                                          RenameMode mode) = 0;
  // Updates the change time of `object`. For its owner or root, also clears setuid and setgid as a
  // change of the owner does.
  virtual Task<Result<Attributes>> clear_privilege_bits(Context context, ObjectId object) = 0;
};

}  // namespace tetherfs::client
