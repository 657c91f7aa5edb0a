#pragma once

#include "black_box/library/checker.h"

// One checker per promise of docs/guarantees.md. Each runs until the workload is stopped.
namespace tetherfs::black_box::library {

// These record rounds, and compare each with the sequential model.
Task<void> check_linearizability(Checker& checker);
Task<void> check_atomic_rename(Checker& checker);
Task<void> check_exactly_once(Checker& checker);

// These check what the model leaves open, and what outlasts a round.
Task<void> check_snapshot_listing(Checker& checker);
Task<void> check_handle_identity(Checker& checker);
Task<void> check_minority_refusal(Checker& checker);
Task<void> check_durability(Checker& checker);
Task<void> check_publication(Checker& checker);
Task<void> check_open_orphans(Checker& checker);
Task<void> check_locks(Checker& checker);
Task<void> check_timestamps(Checker& checker);
Task<void> check_hot_path(Checker& checker);

}  // namespace tetherfs::black_box::library
