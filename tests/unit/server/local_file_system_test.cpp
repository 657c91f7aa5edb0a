// The data directory on real file systems, each in an image file.
#include <fcntl.h>
#include <sched.h>
#include <sys/mount.h>
#include <unistd.h>

#include <cstdlib>
#include <filesystem>
#include <optional>
#include <string>

#include <gtest/gtest.h>

#include "runtime/disk/posix_disk.h"
#include "server/data_directory.h"
#include "server/disk_state_file.h"
#include "unit/storage/scratch_directory.h"

namespace tetherfs::server {
namespace {

// The parameter is the type of the file system.
class LocalFileSystemTest : public testing::TestWithParam<std::string> {
 protected:
  void SetUp() override {
    ASSERT_TRUE(run_shell("mkdir disk && truncate --size=320M image && /sbin/mkfs." + GetParam() +
                          " -q image"));
    if (unshare(CLONE_NEWNS) != 0 ||
        mount(nullptr, "/", nullptr, MS_REC | MS_SLAVE, nullptr) != 0 ||
        !run_shell("mount -o loop image disk")) {
      GTEST_SKIP() << "this process cannot mount " << GetParam();
    }
    format_data_directory(path_, ServerId{1}, {});
    ASSERT_TRUE(run_shell(
        std::string("cd disk/data && mkdir store chunks && touch store/CURRENT wal-000000000001 ") +
        kDiskStateFileName + " && sync --file-system ."));
    ASSERT_EQ(start_server(), "");
  }

  void TearDown() override {
    directory_.reset();
    umount2(path_.parent_path().c_str(), MNT_DETACH);
  }

  [[nodiscard]] bool run_shell(const std::string& command) const {
    // NOLINTNEXTLINE(bugprone-command-processor)
    return std::system(("cd " + scratch_.get_path().string() + " && " + command).c_str()) == 0;
  }

  // Returns the evidence of an old disk.
  std::string start_server() {
    directory_.emplace(path_, scratch_.get_path() / "server.backup", FileSystemId{}, ServerId{1});
    directory_->record_start(directory_->get_disk());
    return directory_->get_old_disk_evidence();
  }

  // A copy of the image lacks what is only in the mounted file system's page cache.
  void simulate_power_loss() {
    ASSERT_TRUE(run_shell("cp image crashed"));
    directory_.reset();
    ASSERT_TRUE(run_shell("umount disk && cp crashed image && mount -o loop image disk"));
  }

  storage::ScratchDirectory scratch_;
  std::filesystem::path path_ = scratch_.get_path() / "disk" / "data";
  std::optional<DataDirectory> directory_;
};

TEST_P(LocalFileSystemTest, PowerLossAfterAStartIsNoEvidence) {
  directory_->record_log_position(1);
  ASSERT_NO_FATAL_FAILURE(simulate_power_loss());
  EXPECT_EQ(start_server(), "");
}

TEST_P(LocalFileSystemTest, CopyOfARunningServerIsNoEvidenceAgainstTheSource) {
  ASSERT_TRUE(run_shell("cp -a disk/data disk/backup"));
  directory_->record_log_position(1);
  EXPECT_EQ(start_server(), "");
}

TEST_P(LocalFileSystemTest, WitnessThatIsRewrittenInPlaceIsEvidence) {
  ASSERT_TRUE(
      run_shell("cp disk/data/witness copy && "
                "dd if=copy of=disk/data/witness conv=notrunc status=none"));
  EXPECT_NE(start_server(), "");
}

TEST_P(LocalFileSystemTest, StartMakesCopiedFilesDurable) {
  ASSERT_TRUE(run_shell("seq 100000 > chunk && cp chunk disk/data/chunks"));
  start_server();
  ASSERT_NO_FATAL_FAILURE(simulate_power_loss());
  EXPECT_TRUE(run_shell("cmp chunk disk/data/chunks/chunk"));
}

INSTANTIATE_TEST_SUITE_P(Types, LocalFileSystemTest, testing::Values("ext4", "xfs", "btrfs"),
                         [](const auto& info) { return info.param; });

}  // namespace
}  // namespace tetherfs::server
