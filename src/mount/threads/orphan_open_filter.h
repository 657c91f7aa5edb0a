#pragma once

#include <sys/types.h>

#include <cstddef>
#include <string_view>
#include <utility>

#include <absl/container/flat_hash_map.h>

#include "mount/fuse.h"
#include "runtime/event_loop.h"

namespace tetherfs::mount {

// Decides whether kUnknownThread may open a removed file. Such callers cannot be told apart, so
// this applies the rule of ThreadTracker::record_open to names instead of threads: an open(2) that
// the kernel repeats after ESTALE looks up the name of the refused file again, with its uid.
class OrphanOpenFilter {
 public:
  explicit OrphanOpenFilter(runtime::EventLoop& loop) : loop_(loop) {}

  // Call for each LOOKUP by kUnknownThread that finds a non-directory.
  void record_lookup(fuse_ino_t node, std::string_view name, uid_t uid);
  // Call for each of its OPENs of a removed file. Returns true if it must fail with ESTALE.
  [[nodiscard]] bool record_open(fuse_ino_t node, uid_t uid);
  // Call when an OPEN of `node` fails with ESTALE for another reason.
  void record_refusal(fuse_ino_t node, uid_t uid);
  void remove_node(fuse_ino_t node) { lookups_.erase(node); }

 private:
  struct Lookup {
    std::size_t name_hash = 0;
    runtime::MonotonicTime open_deadline{};  // Set if the lookup may belong to a repeated call.
  };

  runtime::EventLoop& loop_;
  absl::flat_hash_map<fuse_ino_t, Lookup> lookups_;
  // By name hash and uid.
  absl::flat_hash_map<std::pair<std::size_t, uid_t>, runtime::MonotonicTime> repetition_deadlines_;
};

}  // namespace tetherfs::mount
