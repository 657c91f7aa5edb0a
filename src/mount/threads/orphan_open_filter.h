#pragma once

#include <cstddef>
#include <string_view>

#include <absl/container/flat_hash_map.h>

#include "mount/fuse.h"
#include "runtime/event_loop.h"

namespace tetherfs::mount {

// Decides whether kUnknownThread may open a removed file. Such callers cannot be told apart, so
// this applies the rule of ThreadTracker::record_open to names instead of threads: an open(2) that
// the kernel repeats after ESTALE looks up the name of the refused file again.
class OrphanOpenFilter {
 public:
  explicit OrphanOpenFilter(runtime::EventLoop& loop) : loop_(loop) {}

  // Call for each LOOKUP by kUnknownThread that finds a non-directory.
  void record_lookup(fuse_ino_t node, std::string_view name);
  // Call for each of its OPENs of a removed file. Returns true if it must fail with ESTALE.
  [[nodiscard]] bool record_open(fuse_ino_t node);
  void remove_node(fuse_ino_t node) { lookups_.erase(node); }

 private:
  struct Lookup {
    std::size_t name_hash = 0;
    runtime::MonotonicTime open_deadline{};  // Set if the lookup may belong to a repeated call.
  };

  runtime::EventLoop& loop_;
  absl::flat_hash_map<fuse_ino_t, Lookup> lookups_;
  absl::flat_hash_map<std::size_t, runtime::MonotonicTime> repetition_deadlines_;  // By name hash.
};

}  // namespace tetherfs::mount
