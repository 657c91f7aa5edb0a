#pragma once

#include <optional>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "test_cluster.h"

namespace tetherfs::replication {

inline constexpr GroupId kGroup{0};
inline constexpr ServerId kServer1{1};  // The preferred leader of kGroup.
inline constexpr ServerId kServer2{2};
inline constexpr ServerId kServer3{3};

// Fails the test if the cluster recorded a violation.
class ClusterTest : public testing::Test {
 protected:
  void start_cluster(const ClusterOptions& options = {}) {
    cluster.emplace(options);
    expect_convergence();
  }

  void expect_convergence() {
    EXPECT_TRUE(cluster->wait_until([&] { return cluster->has_converged(); }));
  }

  void run_for(runtime::Duration duration) { cluster->get_simulation().run_for(duration); }

  void TearDown() override { EXPECT_THAT(cluster->get_violations(), testing::IsEmpty()); }

  std::optional<TestCluster> cluster;
};

}  // namespace tetherfs::replication
