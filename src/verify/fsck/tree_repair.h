#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "protocol/cluster.pb.h"
#include "rpc/routing/caller.h"
#include "runtime/event_loop.h"
#include "tetherfs/task.h"
#include "verify/fsck.h"

namespace tetherfs::verify {

struct RepairReport {
  std::uint64_t removed_entry_count = 0;
  std::uint64_t restored_entry_count = 0;
  std::uint64_t relocated_count = 0;
  // The names that lost their entry and got no other. A path starts with an object id if its
  // directory has none.
  std::vector<std::string> removed_paths;
  // The names that have the file again that an undone rename had replaced.
  std::vector<std::string> reverted_paths;
  std::string lost_and_found_name;  // The new directory in the root, if one was needed.
  // Directories appear to form a cycle, but clients keep renaming them, so it is not repaired.
  bool has_unconfirmed_cycle = false;
  Result<void> status;  // The first failure.
};

// Completes or undoes each operation that a forced recovery has left half applied. An operation
// changes the parent links of an object in one step, so those links decide:
//
// 1. An entry without a parent link is removed. If no other object has that link, the orphan that a
// rename last replaced there gets it back.
// 2. A parent link without an entry gets one. If its directory is absent or its name is in use, the
//    link moves to a new directory in the root, which only root may enter.
// 3. One directory of each cycle moves there too.
// 4. An object that lacks the project of its directory gets it.
//
// No object is deleted. Clients may change the tree meanwhile, and the call is safe to repeat.
Task<RepairReport> repair_tree(runtime::EventLoop& loop, rpc::Caller& caller, proto::ClusterMap map,
                               FsckOptions options);

}  // namespace tetherfs::verify
