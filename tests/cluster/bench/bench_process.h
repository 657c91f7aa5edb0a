#pragma once

#include <functional>

#include "cluster/support/process.h"
#include "cluster/support/test_cluster.h"

namespace tetherfs::cluster_test {

// Runs `tetherfs bench` and calls `inject_fault` once the measurement has begun. The report is in
// the result's output, and the log in its error_output.
CommandResult run_bench(const TestCluster& cluster, Arguments arguments,
                        const std::function<void()>& inject_fault);

// Requires a run that did some work and found no wrong answer.
void expect_correct_run(const CommandResult& result);

}  // namespace tetherfs::cluster_test
