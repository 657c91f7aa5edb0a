#pragma once

#include <optional>

#include "cluster/mount/support/mount_fixture.h"
#include "cluster/support/cluster_proxy.h"

namespace tetherfs::cluster_test {

// All connections of the mounts and of the servers pass through `proxy`.
class ProxiedMountTest : public MountTest {
 protected:
  using MountTest::MountTest;

  void SetUp() override {
    MountTest::SetUp();
    if (IsSkipped() || HasFatalFailure()) return;
    proxy.emplace(*cluster);
    cluster->start();
  }

  // A filter may use members of a derived fixture, and unmounting releases locks through `proxy`.
  void TearDown() override {
    if (proxy) proxy->heal();
    mount_a.reset();
    mount_b.reset();
  }

  std::optional<ClusterProxy> proxy;
};

}  // namespace tetherfs::cluster_test
