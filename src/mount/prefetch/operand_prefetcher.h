#pragma once

#include <array>
#include <cstddef>
#include <string_view>
#include <vector>

#include "client/extended_client.h"
#include "mount/prefetch/name_predictor.h"
#include "mount/prefetch/path_prefetcher.h"
#include "mount/prefetch/rename_predictor.h"
#include "runtime/task_scope.h"

namespace tetherfs::mount {

// The kernel looks up the operands of a mutation under its directory and rename locks, and a
// directory that several clients change has no cached listing. This class puts such entries into
// the client's cache beforehand. It never affects an answer. See journal/mount-mutations.md.
class OperandPrefetcher {
 public:
  explicit OperandPrefetcher(client::ExtendedClient& client) : client_(client) {}

  // Call before the request that creates a file. Fetches the predicted target of its rename, and
  // the name that `thread` is predicted to create next. Returns those that the request must carry.
  std::vector<client::EntryOperand> record_creation(const Credentials& caller, pid_t thread,
                                                    ObjectId directory, std::string_view name);
  // Call after a rename. Its reply cannot grant a target in another partition, so that is fetched
  // if recent targets were removed or renamed again.
  void record_rename(const Credentials& caller, const client::EntryOperand& source,
                     const client::EntryOperand& target);
  void record_removal(const client::EntryOperand& entry);
  // Returns whether record_creation was recently called for `directory`.
  [[nodiscard]] bool has_creation(ObjectId directory) const;
  // Returns false if a lookup of `entry` was recently deferred. Such a name probably exists, as
  // that of a lock file does, and a lookup costs less than a refused mutation.
  [[nodiscard]] bool record_deferred_lookup(const client::EntryOperand& entry);

  [[nodiscard]] PathPrefetcher& get_path_prefetcher() { return paths_; }

 private:
  static constexpr std::size_t kTargetHashCount = 1024;

  void start_lookup(const Credentials& caller, client::EntryOperand entry, bool is_predicted);

  client::ExtendedClient& client_;
  PathPrefetcher paths_{client_};
  NamePredictor names_;
  RenamePredictor renames_;
  std::array<std::size_t, kTargetHashCount> target_hashes_{};  // Direct-mapped.
  std::array<std::size_t, kTargetHashCount> deferred_hashes_{};
  std::array<ObjectId, kTargetHashCount> creation_directories_{};
  std::size_t remaining_target_count_ = 0;  // That may be fetched.
  runtime::TaskScope lookups_;
};

}  // namespace tetherfs::mount
