#pragma once

#include <cstdint>
#include <optional>
#include <ostream>

#include <gtest/gtest.h>

#include "cluster/support/cluster_proxy.h"
#include "cluster/support/concurrent_load.h"
#include "cluster/support/test_cluster.h"

namespace tetherfs::cluster_test {

enum class Fault : std::uint8_t {
  kKillEachServer,
  kPauseEachServer,
  kIsolateEachServer,
  kRestartEachServerWithOtherCores,
  kKillAllServers,
};

void PrintTo(Fault fault, std::ostream* stream);

// Runs a workload once for each Fault. The cluster has more servers than replicas, so each server
// also gets requests for partitions that it does not hold.
class FaultTest : public testing::TestWithParam<Fault> {
 protected:
  static constexpr int kServerCount = 4;
  // Server i + 1 is the preferred leader of partitions 2i and 2i + 1.
  static constexpr std::uint32_t kPartitionCount = 8;

  // `options` are further format options.
  const TestCluster& start_cluster(Arguments options = {});

  // Requires `load` to progress before, during and after each fault, and stops it at the end.
  void inject_faults(ConcurrentLoad& load);

 private:
  void expect_others_running(int server) const;
  void inject_fault(int server);
  void repair_fault(int server);

  std::optional<TestCluster> cluster_;
  std::optional<ClusterProxy> proxy_;
};

}  // namespace tetherfs::cluster_test
