#pragma once

#include "simulation/testbed.h"

namespace tetherfs::simulation {

// Ends all faults, then requires, each within a bound of virtual time, that
//  1. the pending operations finish, and new ones never stall and get definite results;
//  2. the whole tree and every handle can be read, which puts the final state into the history;
//  3. fsck finds no defect and no intent, and the replicas converge to equal digests;
//  4. removing the tree frees every object;
//  5. a retained orphan outlives the grace period and a leader's restart, and is freed after that.
// Throws SeedFailure otherwise.
void run_liveness_phase(Testbed& testbed);

}  // namespace tetherfs::simulation
