#pragma once

#include <future>
#include <mutex>
#include <optional>
#include <string>

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include "cli/import/import_state.h"
#include "cli/import/source_entry.h"
#include "cli/import/unverified_objects.h"

namespace tetherfs::cli {

// Where an entry of the source goes.
struct TargetEntry {
  BlockingClient& client;
  ObjectId directory;
  std::string name;
  std::optional<Attributes> existing;  // The object that has the name.
};

// Imports the entries that are not directories. Thread-safe.
//
// The target is the only record of progress. A name appears with all its content: atomically with
// the creation, or by a rename from a temporary name, which is derived from the source's version so
// that a later import continues the same file. The modification time is set after the content has
// been verified, and so marks a file that a later import need not read.
class LeafImporter {
 public:
  LeafImporter(ImportState& state, UnverifiedObjects& unverified_objects)
      : state_(state), unverified_objects_(unverified_objects) {}

  // Returns false if the existing object was kept. Throws std::runtime_error.
  bool import_entry(const SourceEntry& source_directory, const SourceEntry& source,
                    const TargetEntry& target);

 private:
  // The names of one inode.
  struct LinkGroup {
    std::shared_future<ObjectId> object;  // Set by the thread that has found the first name.
    Timestamp change_time;                // Of the version that `object` is a copy of.
    std::uint32_t remaining_name_count = 0;
  };

  ObjectId import_object(const SourceEntry& source, const TargetEntry& target,
                         const std::string& temporary_name);
  void import_link(const SourceEntry& source, const TargetEntry& target,
                   const std::string& temporary_name, ObjectId object);
  // Returns whether `target.existing` has the content of `source`. Throws if it is a directory.
  bool validate_existing(const SourceEntry& source, const TargetEntry& target);
  // Returns whether the file `target` has not changed since it was compared with `source`.
  bool is_verified(const SourceEntry& source, const Attributes& target);
  // Makes `object` the copy of `source`. Returns false if it is already that of another inode.
  bool claim_object(const SourceEntry& source, const Attributes& object);
  // Throws unless a different entry may be replaced.
  void require_overwrite() const;
  Attributes create_object(const SourceEntry& source, const TargetEntry& target,
                           const std::string& name);
  Attributes open_temporary_file(const SourceEntry& source, const TargetEntry& target,
                                 const std::string& name);

  ImportState& state_;
  UnverifiedObjects& unverified_objects_;
  std::mutex mutex_;  // Guards the next two members.
  absl::btree_map<SourceInode, LinkGroup> link_groups_;
  // Has the kept objects that have several names.
  absl::flat_hash_map<ObjectId, SourceInode> source_of_object_;
};

}  // namespace tetherfs::cli
