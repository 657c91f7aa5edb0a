#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "black_box/workload.h"
#include "verify/history.h"

namespace tetherfs::black_box::library {

// Counts these kinds of operation, and as "KIND_during_faults" those that overlapped a fault:
//  - operations;
//  - conflicting_operations, which overlap another on the same entry, listing or object, where at
//    least one of the two is a mutation;
//  - cross_partition_mutations, whose arguments and result name objects of several partitions;
//  - unknown_outcomes.
// Every operation must have returned. `event_times` has the time of each verify::EventIndex.
[[nodiscard]] std::map<std::string, std::uint64_t> count_operations(
    const verify::History& history, const std::vector<WallTime>& event_times,
    const FaultLog& faults);

}  // namespace tetherfs::black_box::library
