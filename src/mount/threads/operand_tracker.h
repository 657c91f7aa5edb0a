#pragma once

#include <sys/types.h>

#include <optional>
#include <utility>
#include <vector>

#include <absl/container/flat_hash_set.h>

#include "mount/node_table.h"
#include "mount/threads/refused_renames.h"
#include "mount/threads/thread_map.h"
#include "tetherfs/result.h"
#include "tetherfs/types.h"

namespace tetherfs::proto {
class SavedThread;
}

namespace tetherfs::mount {

// Records the objects that the kernel looked up for a thread's next RMDIR, RENAME or LINK. Another
// client may change their names before that upcall.
//
// After a successful RMDIR or RENAME the kernel marks the directory that it looked up as deleted,
// permanently. The server must therefore remove that directory or refuse. After a refusal, ESTALE
// makes the kernel repeat the system call, but only once. The repetition looks up an alias, whose
// mark affects no other caller, so it needs no condition and cannot be refused.
class OperandTracker {
 public:
  // Call with the result of each LOOKUP. `is_repeated` is true if the previous upcall of `thread`
  // was a LOOKUP of `entry`, or if this one has already recorded a result. Returns true if the
  // reply must have a new alias.
  [[nodiscard]] bool record_lookup(pid_t thread, const NodeEntry& entry,
                                   const Result<Attributes>& object, bool is_repeated);

  // Returns the non-directory that the last lookup of `thread` found, if that was of `entry`.
  [[nodiscard]] std::optional<ObjectId> find_file(pid_t thread, const NodeEntry& entry);

  // Call for each RMDIR of `entry`, and each RENAME that may replace it. Returns the directory that
  // the server must remove, or nothing if the last lookup of `thread` returned an alias at `entry`.
  // Otherwise that is `cached_directory` if the lookup was of another entry.
  [[nodiscard]] std::optional<ObjectId> start_removal(pid_t thread, const NodeEntry& entry,
                                                      std::optional<ObjectId> cached_directory);
  // Call before that upcall is answered with ESTALE.
  void record_refusal(pid_t thread, NodeEntry entry);

  // Returns where `thread` has found `object` since its last LINK, if that was refused.
  [[nodiscard]] std::optional<NodeEntry> find_link_source(pid_t thread, ObjectId object);
  // Returns the names of all non-directories that `thread` has found since then.
  [[nodiscard]] std::vector<std::string> list_link_source_names(pid_t thread);
  // Call for each LINK. Returns the source of the thread's previous one, if that was refused.
  [[nodiscard]] std::optional<ObjectId> start_link(pid_t thread);
  // Call before that upcall is answered with ESTALE.
  void record_link_refusal(pid_t thread, ObjectId object);

  // An open(2) with O_PATH sends only a LOOKUP, and its close(2) nothing. Call the second once the
  // kernel has forgotten every node of `file`.
  void record_path_open(ObjectId file) { path_opened_files_.insert(file); }
  void remove_file(ObjectId file) { path_opened_files_.erase(file); }
  [[nodiscard]] bool may_have_path_descriptor(ObjectId file) const {
    return path_opened_files_.contains(file);
  }

  [[nodiscard]] RefusedRenames& get_refused_renames() { return refused_renames_; }

  [[nodiscard]] bool has_refusal(pid_t thread);
  // Call when `thread` is known to be in another system call.
  void finish_call(pid_t thread) { threads_[thread] = {}; }

  // In takeover/saved_tables.cpp. A successor that had to guess an operand would use up the
  // kernel's repetition.
  void encode(pid_t thread, proto::SavedThread& saved);
  void restore(pid_t thread, const proto::SavedThread& saved);

 private:
  struct Thread {
    NodeEntry last_entry;
    // Found at `last_entry`. The second is empty if the reply had a new alias.
    std::optional<ObjectId> file;
    std::optional<ObjectId> directory;
    std::optional<NodeEntry> refused_entry;
    bool may_have_ended = false;  // The last lookup failed or was of `refused_entry`.
    std::optional<ObjectId> refused_link_source;
    // The non-directories that were found since that refusal, the latest last.
    std::vector<std::pair<ObjectId, NodeEntry>> link_sources;
  };

  ThreadMap<Thread> threads_;
  absl::flat_hash_set<ObjectId> path_opened_files_;
  RefusedRenames refused_renames_;
};

}  // namespace tetherfs::mount
