// Servers start once without their disks, which then return intact.
#include <chrono>

#include "cluster_fixture.h"

namespace tetherfs::replication {
namespace {

class EmptyMountPointTest : public ClusterTest {
 protected:
  void SetUp() override {
    start_cluster();
    ASSERT_TRUE(cluster->commit_commands(5));
  }

  DiskImage unmount_disk(ServerId server) {
    cluster->crash_server(server);
    DiskImage image = cluster->capture_disk(server);
    cluster->restore_disk(server, cluster->make_empty_disk());
    cluster->mark_disk_old(server);
    return image;
  }

  void mount_disk(ServerId server, const DiskImage& image) {
    cluster->crash_server(server);
    cluster->restore_disk(server, image);
  }
};

TEST_F(EmptyMountPointTest, MajorityResumesOnItsDisks) {
  const DiskImage second_disk = unmount_disk(kServer2);
  const DiskImage third_disk = unmount_disk(kServer3);
  for (const ServerId server : {kServer2, kServer3}) cluster->start_server(server);
  run_for(std::chrono::seconds(10));

  mount_disk(kServer2, second_disk);
  mount_disk(kServer3, third_disk);
  for (const ServerId server : {kServer2, kServer3}) cluster->start_server(server);
  EXPECT_TRUE(cluster->commit_commands(5));
  expect_convergence();
}

TEST_F(EmptyMountPointTest, DiskIsOldOnceTheMountPointHasAcknowledged) {
  const DiskImage disk = unmount_disk(kServer2);
  cluster->start_server(kServer2);
  ASSERT_TRUE(cluster->commit_commands(5));
  expect_convergence();

  mount_disk(kServer2, disk);
  ASSERT_EQ(cluster->count_old_disks(), 0);
  cluster->start_server(kServer2);
  EXPECT_TRUE(cluster->wait_until([&] { return cluster->count_old_disks() == 1; }));
}

}  // namespace
}  // namespace tetherfs::replication
