#include <linux/capability.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <thread>

#include <absl/cleanup/cleanup.h>
#include <gmock/gmock.h>

#include "cluster/mount/support/mount_calls.h"
#include "cluster/mount/support/mount_fixture.h"
#include "cluster/support/cluster_access.h"
#include "cluster/support/run_as.h"
#include "tetherfs/types.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;

constexpr gid_t kSharedGroup = 3000;
const Credentials kOwner{.uid = 1001, .gid = 2001};
const Credentials kMember{.uid = 1002, .gid = 2002, .supplementary_groups = {kSharedGroup}};
const Credentials kOther{.uid = 1003, .gid = 2003};

void set_owner_and_mode(const fs::path& path, mode_t mode) {
  ASSERT_EQ(get_errno(chown(path.c_str(), kOwner.uid, kSharedGroup)), 0);
  ASSERT_EQ(get_errno(chmod(path.c_str(), mode)), 0);
}

class MountPermissionTest : public MountTest {
 protected:
  void SetUp() override {
    if (geteuid() != 0) GTEST_SKIP() << "changing credentials requires root";
    MountTest::SetUp();
    if (!IsSkipped()) set_owner_and_mode(a, 0777);
  }
};

TEST_F(MountPermissionTest, ChecksOwnerGroupAndOtherBits) {
  write_text_file(a / "f", "data");
  set_owner_and_mode(a / "f", 0640);
  run_as(kOwner, [&] { EXPECT_EQ(try_open(b / "f", O_RDWR), 0); });
  run_as(kMember, [&] {
    EXPECT_EQ(try_open(b / "f", O_RDONLY | O_TRUNC), EACCES);
    EXPECT_EQ(try_open(b / "f", O_WRONLY | O_CREAT), EACCES);
    EXPECT_EQ(get_errno(truncate((b / "f").c_str(), 0)), EACCES);
    EXPECT_EQ(get_errno(chmod((b / "f").c_str(), 0666)), EPERM);
    EXPECT_EQ(read_content(b / "f"), "data");
  });
  run_as(kOther, [&] { EXPECT_EQ(try_open(b / "f", O_RDONLY), EACCES); });
}

TEST_F(MountPermissionTest, WriteFromOutsideTheGroupClearsSetgidWithoutGroupExecution) {
  write_text_file(a / "f", "data");
  set_owner_and_mode(a / "f", 02666);
  run_as(kMember, [&] { EXPECT_EQ(try_write(open_file(b / "f", O_WRONLY), "x"), 0); });
  EXPECT_EQ(get_stat(a / "f").st_mode & ALLPERMS, 02666);
  run_as(kOther, [&] { EXPECT_EQ(try_write(open_file(b / "f", O_WRONLY), "x"), 0); });
  EXPECT_EQ(get_stat(a / "f").st_mode & ALLPERMS, 0666);
}

TEST_F(MountPermissionTest, WriteOfAMemberThroughADescriptorOfRootKeepsALaterSetgid) {
  write_text_file(a / "f", "data");
  set_owner_and_mode(a / "f", 0666);
  FileDescriptor file = open_file(b / "f", O_WRONLY);
  set_owner_and_mode(b / "f", 02666);
  run_as(kMember, [&] {
    EXPECT_EQ(try_write(file, "x"), 0);
    file = {};
  });
  EXPECT_EQ(get_stat(a / "f").st_mode & ALLPERMS, 02666);
}

TEST_F(MountPermissionTest, RevokedSearchPermissionAppliesToCachedEntries) {
  fs::create_directory(a / "d");
  write_text_file(a / "d/f", "");
  run_as(kOther, [&] { EXPECT_EQ(try_stat(b / "d/f"), 0); });
  set_owner_and_mode(a / "d", 0700);
  run_as(kOther, [&] {
    EXPECT_EQ(try_stat(b / "d/f"), EACCES);
    EXPECT_EQ(try_stat(b / "d/.."), EACCES);
    EXPECT_EQ(try_open(b / "d", O_RDONLY), EACCES);
  });
}

TEST_F(MountPermissionTest, CreatorOwnsAndMayWriteAReadOnlyFile) {
  set_owner_and_mode(a, 01777);
  run_as(kMember, [&] {
    const FileDescriptor file = open_file(a / "f", O_WRONLY | O_CREAT, 0444);
    EXPECT_EQ(try_write(file, "data"), 0);
    EXPECT_EQ(get_errno(ftruncate(file.get(), 2)), 0);
    EXPECT_EQ(get_errno(fchown(file.get(), -1, kSharedGroup)), 0);
  });
  EXPECT_EQ(get_stat(b / "f").st_uid, kMember.uid);
  run_as(kOther, [&] { EXPECT_EQ(get_errno(unlink((b / "f").c_str())), EPERM); });
  EXPECT_EQ(read_content(b / "f"), "da");
}

TEST_F(MountPermissionTest, WriteAndTruncateByAnotherUserClearSetuid) {
  write_text_file(a / "f", "data");
  set_owner_and_mode(a / "f", 04777);
  run_as(kOther, [&] { fs::resize_file(b / "f", 1); });
  EXPECT_EQ(get_stat(a / "f").st_mode, S_IFREG | 0777);
  set_owner_and_mode(a / "f", 04777);
  run_as(kOther, [&] { EXPECT_EQ(try_write(open_file(b / "f", O_WRONLY), "x"), 0); });
  EXPECT_EQ(get_stat(a / "f").st_mode, S_IFREG | 0777);
}

TEST_F(MountPermissionTest, WriteClearsSetuidThatWasSetAfterTheOpen) {
  write_text_file(a / "f", "data");
  set_owner_and_mode(a / "f", 0777);
  const FileDescriptor file = open_file(b / "f", O_RDWR);
  set_owner_and_mode(a / "f", 06777);
  EXPECT_EQ(get_stat(b / "f").st_mode, S_IFREG | 06777);
  run_as(kOther, [&] {
    EXPECT_EQ(get_errno(fchmod(file.get(), 0777)), EPERM);
    EXPECT_EQ(try_write(file, "x"), 0);
  });
  EXPECT_EQ(get_stat(a / "f").st_mode, S_IFREG | 0777);
}

TEST_F(MountPermissionTest, ChownClearsSetuidAndNeedsMembership) {
  write_text_file(a / "f", "");
  set_owner_and_mode(a / "f", 06755);
  run_as(kOwner, [&] {
    EXPECT_EQ(get_errno(chown((b / "f").c_str(), -1, kOther.gid)), EPERM);
    EXPECT_EQ(get_errno(chown((b / "f").c_str(), kOther.uid, -1)), EPERM);
    EXPECT_EQ(get_errno(chown((b / "f").c_str(), -1, kOwner.gid)), 0);
  });
  EXPECT_EQ(get_stat(a / "f").st_mode, S_IFREG | 0755);
}

TEST_F(MountPermissionTest, SetgidDirectoryPassesOnItsGroupAndTheUmaskApplies) {
  set_owner_and_mode(a, 02775);
  const mode_t previous_mask = umask(027);
  run_as(kMember, [&] {
    EXPECT_EQ(get_errno(mkdir((b / "d").c_str(), 0777)), 0);
    EXPECT_TRUE(open_file(b / "d/f", O_WRONLY | O_CREAT, 0666).is_open());
    EXPECT_EQ(get_errno(mkfifo((b / "d/fifo").c_str(), 0666)), 0);
  });
  umask(previous_mask);
  run_as(kOther, [&] { EXPECT_EQ(get_errno(mkdir((b / "e").c_str(), 0777)), EACCES); });
  EXPECT_EQ(get_stat(a / "d").st_mode, S_IFDIR | 02750);
  EXPECT_EQ(get_stat(a / "d/f").st_mode, S_IFREG | 0640);
  EXPECT_EQ(get_stat(a / "d/fifo").st_mode, S_IFIFO | 0640);
  for (const char* name : {"d", "d/f", "d/fifo"})
    EXPECT_EQ(get_stat(a / name).st_gid, kSharedGroup) << name;
}

TEST_F(MountPermissionTest, StickyDirectoryProtectsEntriesFromRenames) {
  set_owner_and_mode(a, 01777);
  run_as(kMember, [&] { write_text_file(a / "first", ""); });
  run_as(kOther, [&] {
    write_text_file(b / "second", "");
    EXPECT_EQ(try_rename(b / "first", b / "third"), EPERM);
    EXPECT_EQ(try_rename(b / "second", b / "first"), EPERM);
    EXPECT_EQ(try_rename(b / "second", b / "third"), 0);
  });
  run_as(kOwner, [&] { EXPECT_EQ(try_rename(b / "third", b / "first"), 0); });
}

TEST_F(MountPermissionTest, XattrsFollowThePermissionsOfTheirFile) {
  write_text_file(a / "f", "");
  set_owner_and_mode(a / "f", 0460);
  const fs::path path = b / "f";
  run_as(kMember, [&] { EXPECT_EQ(get_errno(setxattr(path.c_str(), "user.x", "v", 1, 0)), 0); });
  run_as(kOwner, [&] {
    EXPECT_EQ(getxattr(path.c_str(), "user.x", nullptr, 0), 1);
    EXPECT_EQ(get_errno(removexattr(path.c_str(), "user.x")), EACCES);
  });
  run_as(kOther,
         [&] { EXPECT_EQ(get_errno(getxattr(path.c_str(), "user.x", nullptr, 0)), EACCES); });
}

TEST_F(MountPermissionTest, ListsADirectoryWithoutSearchPermission) {
  fs::create_directory(a / "d");
  write_text_file(a / "d/f", "");
  set_owner_and_mode(a / "d", 0740);
  run_as(kMember, [&] {
    EXPECT_THAT(list_names(b / "d"), testing::ElementsAre("f"));
    EXPECT_EQ(try_stat(b / "d/f"), EACCES);
  });
}

TEST_F(MountPermissionTest, LoserOfACreateRaceIsCheckedAgainstTheExistingFile) {
  for (int round = 0; round < 100; ++round) {
    std::array<int, 2> results{};
    run_concurrently(2, [&](int index) {
      run_as(index == 0 ? kOwner : kOther, [&] {
        const fs::path path = (index == 0 ? a : b) / std::to_string(round);
        results.at(index) = try_open(path, O_WRONLY | O_CREAT | O_TRUNC);
      });
    });
    ASSERT_THAT(results, testing::UnorderedElementsAre(0, EACCES));
  }
}

TEST_F(MountPermissionTest, ClearingSetuidDoesNotUndoAConcurrentChmod) {
  write_text_file(a / "f", "data");
  const FileDescriptor file = open_file(b / "f", O_RDWR);
  for (int round = 0; round < 200; ++round) {
    set_owner_and_mode(a / "f", 04777);
    ASSERT_EQ(get_stat(b / "f").st_mode & ALLPERMS, 04777);
    run_concurrently(2, [&](int index) {
      if (index == 0) return fs::permissions(a / "f", fs::perms{0600});
      usleep(round * 10);
      run_as(round % 2 == 0 ? kOwner : kOther,
             [&] { EXPECT_EQ(get_errno(fallocate(file.get(), 0, 0, 1)), 0); });
    });
    ASSERT_EQ(get_stat(a / "f").st_mode & ALLPERMS, 0600) << "round " << round;
  }
}

TEST_F(MountPermissionTest, ChownWithoutIdsClearsSetuidOnlyForTheOwner) {
  write_text_file(a / "f", "");
  set_owner_and_mode(a / "f", 04755);
  run_as(kOther, [&] { std::ignore = chown((b / "f").c_str(), -1, -1); });
  EXPECT_EQ(get_stat(a / "f").st_mode & ALLPERMS, 04755);
  run_as(kOwner, [&] { EXPECT_EQ(get_errno(chown((b / "f").c_str(), -1, -1)), 0); });
  EXPECT_EQ(get_stat(a / "f").st_mode & ALLPERMS, 0755);
}

TEST_F(MountPermissionTest, CoveredMountAppliesNewPermissionsBelowAnOpenDirectory) {
  fs::create_directory(a / "d");
  write_text_file(a / "d/f", "");
  const FileDescriptor root = open_file(b, O_RDONLY);
  const FileDescriptor file = open_file(b / "d/f", O_RDONLY);
  ASSERT_EQ(get_errno(mount("cover", b.c_str(), "tmpfs", 0, nullptr)), 0);
  const absl::Cleanup remove_cover = [&] { umount2(b.c_str(), MNT_DETACH); };
  for (const mode_t mode : {0700, 0755}) {
    set_owner_and_mode(a / "d", mode);
    run_as(kOther, [&] {
      EXPECT_EQ(get_errno(faccessat(root.get(), "d/f", F_OK, 0)), mode == 0700 ? EACCES : 0);
    });
  }
}

TEST_F(MountPermissionTest, LinkChecksEachFileThatReplacesItsSource) {
  const bool are_links_protected = read_content("/proc/sys/fs/protected_hardlinks") != "0\n";
  const auto client = create_client(*cluster);
  get_value(client->create_file(kRootId, "source"));
  const auto replace_source = [&](const std::stop_token& stop, std::uint32_t other_bits) {
    const std::string name = "new-" + std::to_string(other_bits);
    for (std::uint32_t count = 0; !stop.stop_requested(); ++count) {
      ASSERT_TRUE(client->create_file(kRootId, name, {.mode = (count << 3 & 0770) | other_bits}));
      ASSERT_TRUE(client->rename(kRootId, name, kRootId, "source"));
    }
  };
  const std::jthread first_writer(replace_source, S_IROTH | S_IWOTH);
  const std::jthread second_writer(replace_source, S_IROTH);
  run_as(kOther, [&] {
    for (int round = 0; round < 240; ++round) {
      const fs::path target = a / std::to_string(round);
      const int result = get_errno(link((a / "source").c_str(), target.c_str()));
      if (result == ESTALE || (are_links_protected && result == EPERM)) continue;
      ASSERT_EQ(result, 0) << "round " << round;
      ASSERT_TRUE(!are_links_protected || (get_stat(target).st_mode & S_IWOTH) != 0);
    }
  });
}

// MS_MOVE fails below a mount with shared propagation.
void move_mount(const fs::path& source, const fs::path& target) {
  fs::create_directory(target);
  ASSERT_EQ(get_errno(mount(source.c_str(), target.c_str(), nullptr, MS_BIND, nullptr)), 0);
  ASSERT_EQ(get_errno(umount2(source.c_str(), MNT_DETACH)), 0);
}

struct OwnerRace {
  bool has_writer = false;
  bool daemon_can_open_handles = true;
  bool is_mount_moved = false;
  bool is_mount_covered = false;
  // With `is_mount_covered`, PidNamespace::kOwn makes the inode unreachable for the daemon.
  PidNamespace pid_namespace = PidNamespace::kShared;
};

class MountOwnerRaceTest : public MountPermissionTest,
                           public testing::WithParamInterface<OwnerRace> {
 protected:
  MountOwnerRaceTest() { pid_namespace = GetParam().pid_namespace; }
};

INSTANTIATE_TEST_SUITE_P(Races, MountOwnerRaceTest,
                         testing::Values(OwnerRace{}, OwnerRace{.has_writer = true},
                                         OwnerRace{.daemon_can_open_handles = false},
                                         OwnerRace{.has_writer = true, .is_mount_moved = true},
                                         OwnerRace{.has_writer = true, .is_mount_covered = true},
                                         OwnerRace{.has_writer = true,
                                                   .is_mount_covered = true,
                                                   .pid_namespace = PidNamespace::kOwn}));

TEST_P(MountOwnerRaceTest, ConcurrentAccessChecksSeeEachNewOwner) {
  if (!GetParam().daemon_can_open_handles) {
    std::thread([&] {
      ASSERT_EQ(prctl(PR_CAPBSET_DROP, CAP_DAC_READ_SEARCH), 0);
      remount_b();
    }).join();
  }
  write_text_file(a / "f", "");
  set_owner_and_mode(a / "f", 0600);
  const FileDescriptor file = open_file(b / "f", O_WRONLY);
  const fs::path new_mountpoint = b.parent_path() / "moved mount";
  if (GetParam().is_mount_moved) move_mount(b, new_mountpoint);
  if (GetParam().is_mount_covered) {
    ASSERT_EQ(get_errno(mount("cover", b.c_str(), "tmpfs", 0, nullptr)), 0);
  }
  const absl::Cleanup restore_mount = [&] {
    if (GetParam().is_mount_covered) umount2(b.c_str(), MNT_DETACH);
    if (GetParam().is_mount_moved) move_mount(new_mountpoint, b);
  };
  const int last_step = GetParam().is_mount_covered ? 120 : 1200;
  std::atomic<int> step = 0;  // Odd during a chown. kOwner owns the file at multiples of 4.
  std::atomic<int> checked_count = 0;
  const auto change_owners = [&] {
    while (step < last_step) {
      const uid_t owner = ++step % 4 == 1 ? kOther.uid : kOwner.uid;
      EXPECT_EQ(get_errno(chown((a / "f").c_str(), owner, -1)), 0);
      ++step;
      const int expected_count = checked_count + 8;
      while (step < last_step && checked_count < expected_count) usleep(100);
    }
  };
  std::atomic<int> wrong_count = 0;
  const auto check_access = [&] {
    for (int start_step = 0; (start_step = step) < last_step;) {
      const int result = get_errno(syscall(SYS_faccessat2, file.get(), "", R_OK, AT_EMPTY_PATH));
      if (start_step % 2 != 0 || start_step != step) continue;
      ++checked_count;
      if (result == ESTALE && pid_namespace == PidNamespace::kOwn) continue;
      if (result != (start_step % 4 == 0 ? 0 : EACCES)) ++wrong_count;
    }
  };
  run_concurrently(10, [&](int index) {
    if (index == 0) return change_owners();
    if (index > 1) return run_as(kOwner, check_access);
    while (GetParam().has_writer && step < last_step) ASSERT_EQ(pwrite(file.get(), "x", 1, 0), 1);
  });
  EXPECT_EQ(wrong_count, 0) << "of " << checked_count;
}

}  // namespace
}  // namespace tetherfs::cluster_test
