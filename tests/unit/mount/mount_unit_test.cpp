#include "mount/takeover/mount_unit.h"

#include <unistd.h>

#include <fstream>
#include <string>

#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>

namespace tetherfs::mount {
namespace {

namespace fs = std::filesystem;

// Returns the process id that a successor writes to `group`, that of its predecessor, or 0.
pid_t read_joined_process(const std::string& group) {
  const fs::path root = fs::path(testing::TempDir()) / ("mount-unit-" + std::to_string(getpid()));
  const absl::Cleanup remove_root = [&] { fs::remove_all(root); };
  fs::create_directories(root / group);
  std::ofstream(root / "cgroup") << "1:cpu:/other.mount\n0::/" << group << "\n";
  join_mount_unit(/*proc_directory=*/root, /*cgroup_root=*/root);
  pid_t process = 0;
  std::ifstream(root / group / "cgroup.procs") >> process;
  return process;
}

TEST(MountUnitTest, SuccessorJoinsTheControlGroupOfAMountUnit) {
  EXPECT_EQ(read_joined_process("system.slice/data.mount"), getpid());
}

TEST(MountUnitTest, SuccessorJoinsNoServiceOrSession) {
  EXPECT_EQ(read_joined_process("system.slice/data.service"), 0);
  EXPECT_EQ(read_joined_process("user.slice/session-1.scope"), 0);
}

}  // namespace
}  // namespace tetherfs::mount
