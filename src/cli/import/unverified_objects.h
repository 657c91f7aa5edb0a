#pragma once

#include <mutex>

#include <absl/container/flat_hash_set.h>

#include "cli/import/source_entry.h"
#include "tetherfs/blocking_client.h"

namespace tetherfs::cli {

// The files of the target whose change time verifies nothing. A change to one name of a file raises
// that time for its other names too, whose sources may differ by now. Each file has a marker, which
// is an empty file in the target's root, until an import has examined all names. Thread-safe.
// The methods throw RequestError.
class UnverifiedObjects {
 public:
  // Reads the markers of earlier imports. Call it first.
  void load_markers(BlockingClient& client, const SourceEntry& source_root, ObjectId target_root);
  // Call before a change to `object` or to one of its names.
  void add_object(BlockingClient& client, const Attributes& object);
  [[nodiscard]] bool contains_object(ObjectId object);
  // Call once every entry is imported. Keeps another source's markers while their files exist.
  void remove_markers(BlockingClient& client);

 private:
  ObjectId directory_{};
  std::string own_prefix_;  // Of the markers for this source.
  std::mutex mutex_;        // Guards `objects_`.
  absl::flat_hash_set<ObjectId> objects_;
};

}  // namespace tetherfs::cli
