#pragma once

#include "simulation/testbed.h"

namespace tetherfs::simulation {

// Ends all faults, then requires, each within a bound of virtual time, that
//  1. the pending operations finish, every move finishes, every group is fully replicated, and
//     new operations never stall and get definite results;
//  2. the applications get no error, and a lock outlives several lease periods; they and new
//     operations also succeed while the link between two servers is cut;
//  3. the whole tree and every handle can be read, which puts the final state into the history;
//  4. fsck finds no defect and no intent, and the replicas converge to equal digests;
//  5. removing the tree frees every object;
//  6. a retained orphan outlives the grace period and a leader's restart, and is freed after that;
//  7. no server keeps any chunk file, or any cell of an extent, chunk, lock or queue.
// Throws SeedFailure otherwise. Calls `check_settled_tree` before step 3.
void run_liveness_phase(Testbed& testbed, absl::FunctionRef<void()> check_settled_tree);

}  // namespace tetherfs::simulation
