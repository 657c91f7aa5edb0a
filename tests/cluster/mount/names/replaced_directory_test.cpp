// Files of the data directory that something other than the server has replaced.
#include <sys/stat.h>

#include <csignal>
#include <filesystem>
#include <map>
#include <string>

#include <gtest/gtest.h>

#include "base/units.h"
#include "cluster/support/cluster_access.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;

std::map<std::string, fs::file_time_type::rep> list_modification_times(const fs::path& directory) {
  std::map<std::string, fs::file_time_type::rep> times;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(directory)) {
    times[entry.path().lexically_relative(directory)] =
        entry.last_write_time().time_since_epoch().count();
  }
  return times;
}

// Replacing a symbolic link redirects the path as a mount does, and needs no privilege.
TEST(LateMountTest, ServerOnTheEmptyMountPointExitsAndChangesNoFileOfTheDisk) {
  const TestCluster cluster;
  get_value(create_client(cluster)->create_file(kRootId, "file"));
  cluster.stop();
  const fs::path directory = cluster.get_server_directory(1);
  fs::rename(directory / "data", directory / "disk");
  const auto expected_times = list_modification_times(directory / "disk");
  fs::create_directory(directory / "mount_point");
  fs::create_directory_symlink("mount_point", directory / "data");

  const Process server(make_server_command(cluster, 1));
  ASSERT_TRUE(wait_until([&] { return fs::exists(directory / "mount_point" / "identity"); }));
  fs::create_directory_symlink("disk", directory / "link");
  fs::rename(directory / "link", directory / "data");
  const auto has_exited = [&] { return !is_process_running(server.get_pid()); };
  if (!wait_until(has_exited)) {
    ADD_FAILURE() << "the server did not exit after its data directory was replaced";
    ::kill(server.get_pid(), SIGTERM);
    ASSERT_TRUE(wait_until(has_exited));
  }
  EXPECT_EQ(list_modification_times(directory / "disk"), expected_times);
  cluster.start();
  get_value(create_client(cluster)->lookup(kRootId, "file"));
}

TEST(SparseBallastTest, StartAllocatesItsBlocks) {
  const TestCluster cluster(1);
  cluster.stop();
  const fs::path ballast = cluster.get_server_directory(1) / "data" / "ballast";
  const std::uintmax_t size = fs::file_size(ballast);
  ASSERT_GE(size, kMebibyte);
  fs::resize_file(ballast, 0);
  fs::resize_file(ballast, size);
  cluster.start();
  struct stat status{};
  ASSERT_EQ(::stat(ballast.c_str(), &status), 0);
  EXPECT_GT(status.st_blocks * S_BLKSIZE, size / 2);
}

}  // namespace
}  // namespace tetherfs::cluster_test
