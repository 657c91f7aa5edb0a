#pragma once

#include <memory>

#include <gtest/gtest.h>

#include "unit/server/simulated_cluster.h"
#include "verify/fsck.h"

namespace tetherfs::server {

inline verify::FsckReport run_fsck(SimulatedCluster& cluster) {
  simulation::Process process(cluster.get_simulation(), "fsck:1");
  rpc::ConnectionPool pool(process.get_loop(), process.get_network(), {});
  rpc::Router router(process.get_loop(), pool,
                     std::make_shared<const proto::ClusterMap>(cluster.get_map()));
  return cluster.get_simulation().run_task(
      verify::run_fsck(process.get_loop(), router, cluster.get_map()));
}

// Runs fsck on `cluster`, and fails the test if it finds a defect.
inline verify::FsckReport check_tree(SimulatedCluster& cluster) {
  verify::FsckReport report = run_fsck(cluster);
  EXPECT_TRUE(report.is_consistent()) << verify::format_report(report);
  return report;
}

}  // namespace tetherfs::server
