#pragma once

#include <sys/types.h>

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>

#include <absl/container/flat_hash_map.h>

#include "tetherfs/types.h"

namespace tetherfs::mount {

// Infers from the order of one thread's upcalls which system call they belong to, because FUSE does
// not say. Memory is proportional to the number of live threads.
class ThreadTracker {
 public:
  // Call for each GETATTR. With default_permissions and a zero attribute timeout, one precedes the
  // LOOKUP of each path component.
  void record_get_attributes(pid_t thread);

  // Call for each successful LOOKUP. Returns true if the reply must carry an alias node id.
  //
  // rename(2) looks up its source and then its target, with no GETATTR in between, and returns 0
  // without a RENAME upcall if both give the same inode. They do when another client performs the
  // same rename between the two lookups, so both clients would succeed. An alias for the target
  // makes the kernel send the RENAME, and the server decides.
  [[nodiscard]] bool record_lookup(pid_t thread, ObjectId directory, std::string_view name,
                                   ObjectId object);

  // Call for each OPEN that found `object`. Returns true if it must fail with ESTALE.
  //
  // An orphan must be stale for open_by_handle_at(2), but not for an open(2) whose lookup came just
  // before the unlink. The kernel repeats either call once after ESTALE, and only open(2) repeats a
  // lookup. An orphan is therefore refused unless a lookup has found it since the last refusal.
  [[nodiscard]] bool record_open(pid_t thread, ObjectId object, bool is_orphan);

  [[nodiscard]] std::size_t get_thread_count() const { return threads_.size(); }

 private:
  struct Lookup {
    ObjectId directory{};
    std::string name;
    ObjectId object{};
  };

  struct Thread {
    std::optional<Lookup> first_lookup;  // Since the last GETATTR.
    std::optional<ObjectId> last_found_object;
    bool is_repeating_open = false;
  };

  static constexpr std::size_t kMinPruneThreshold = 1024;

  Thread& get_thread(pid_t thread);

  absl::flat_hash_map<pid_t, Thread> threads_;
  std::size_t prune_threshold_ = kMinPruneThreshold;
};

}  // namespace tetherfs::mount
