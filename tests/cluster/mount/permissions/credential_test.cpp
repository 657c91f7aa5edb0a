// The daemon's own requests, and checks that the kernel makes with outdated permissions.
#include <numeric>

#include <gmock/gmock.h>

#include "cluster/mount/support/kernel_handle.h"
#include "cluster/mount/support/mount_name_fixture.h"
#include "cluster/security/key_commands.h"
#include "cluster/support/run_as.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;

const Credentials kUser{.uid = 1001, .gid = 2001};

class MountCredentialTest : public MountNameTest {
 protected:
  void remount_a_with_root_squash() {
    const fs::path key = issue_key(*cluster, "squashed.key", {"--root-squash"});
    mount_a.emplace(*cluster, "a", Arguments{"--config", write_config_for_key(*cluster, key)});
  }
};

TEST_F(MountCredentialTest, WalIndexBelowAnUnsearchableDirectoryAdmitsOneMount) {
  remount_a_with_root_squash();
  create_directories({"private/job"});
  for (const char* name : {"db", "db-wal", "db-shm"}) {
    write_text_file(b / "private/job" / name, "");
    fs::permissions(b / "private/job" / name, fs::perms::all);
  }
  const auto try_lock_index = [](const FileDescriptor& index) {
    struct flock lock{.l_type = F_RDLCK, .l_start = 128, .l_len = 1};
    return get_errno(fcntl(index.get(), F_SETLK, &lock));
  };
  const FileDescriptor index = open_file(a / "private/job/db-shm", O_RDWR);
  fs::permissions(b / "private", fs::perms::owner_all);
  run_as(kUser, [&] { EXPECT_EQ(try_lock_index(index), 0); });
  EXPECT_EQ(try_lock_index(open_file(b / "private/job/db-shm", O_RDWR)), EAGAIN);
}

TEST_F(MountCredentialTest, PermissionQueriesOfSquashedRootAreThoseOfNobody) {
  remount_a_with_root_squash();
  create_directories({"search/private", "search/public"});
  write_text_file(b / "search/file", "");
  fs::permissions(b / "search/file", fs::perms{0744});
  fs::permissions(b / "search/private", fs::perms{0700});
  fs::permissions(b / "search/public", fs::perms{0777});
  fs::permissions(b / "search", fs::perms{0711});
  const auto try_access = [&](const char* path, int mode) {
    return get_errno(access((a / path).c_str(), mode));
  };
  EXPECT_EQ(try_access("search/file", R_OK), 0);
  EXPECT_EQ(try_access("search/file", W_OK), EACCES);
  EXPECT_EQ(try_access("search/file", X_OK), EACCES);
  EXPECT_EQ(try_access("search", R_OK), EACCES);
  EXPECT_EQ(try_access("search", X_OK), 0);
  EXPECT_EQ(try_access("search/public", R_OK | W_OK | X_OK), 0);
  EXPECT_EQ(try_access("search/private", F_OK), 0);
  EXPECT_EQ(try_access("search/private/..", R_OK), EACCES);
  EXPECT_EQ(run_command({"env", "--chdir", a / "search", "true"}).exit_status, 0);
  EXPECT_NE(run_command({"env", "--chdir", a / "search/private", "true"}).exit_status, 0);
  EXPECT_EQ(get_stat(a / "search/private").st_mode, S_IFDIR | 0700);
}

TEST_F(MountCredentialTest, DotAndDotDotOfSquashedRootNeedSearchPermission) {
  remount_a_with_root_squash();
  create_directories({"private", "public"});
  write_text_file(b / "file", "");
  fs::permissions(b / "private", fs::perms{0704});
  for (const std::string suffix : {"/.", "/..", "/../file"}) {
    SCOPED_TRACE(suffix);
    EXPECT_EQ(try_stat(a / ("private" + suffix)), EACCES);
    EXPECT_EQ(try_open(a / ("private" + suffix), O_RDONLY), EACCES);
    EXPECT_EQ(try_stat(a / ("public" + suffix)), 0);
  }
  EXPECT_EQ(try_stat(a / "private/"), 0);
  EXPECT_EQ(try_fstat(open_file(a / "private", O_RDONLY)), 0);
}

TEST_F(MountCredentialTest, ExecuteOnlyProgramOfRootRunsWithRootSquash) {
  remount_a_with_root_squash();
  fs::copy_file("/bin/true", b / "true");
  ASSERT_EQ(get_errno(chmod((b / "true").c_str(), 0711)), 0);
  EXPECT_EQ(run_command({"env", a / "true"}).exit_status, 0);
  EXPECT_EQ(get_errno(open_file(a / "true", O_RDONLY).get()), EACCES);
}

TEST_F(MountCredentialTest, WorkingDirectoryFollowsARenameThatSquashedRootCannotLookUp) {
  remount_a_with_root_squash();
  create_directories({"home/run"});
  run_in_directory(a / "home/run", [&] {
    fs::permissions(b / "home", fs::perms::owner_all);
    fs::rename(b / "home/run", b / "home/renamed");
    ASSERT_EQ(try_stat("."), 0);
    EXPECT_EQ(get_working_directory(), a / "home/renamed");
  });
}

TEST_F(MountCredentialTest, DirectoryHandleOpensBelowARootThatSquashedRootCannotList) {
  remount_a_with_root_squash();
  create_directories({"public", "project/job"});
  ASSERT_EQ(get_errno(chmod(b.c_str(), 0711)), 0);

  EXPECT_EQ(get_errno(KernelHandle(b / "project/job").open_on(a / "public").get()), 0);
}

TEST_F(MountCredentialTest, SquashedRootCannotUseNamesThatTheOwnerKeepsUsing) {
  remount_a_with_root_squash();
  create_directories({"busy/inner", "sealed/inner"});
  for (const char* name : {"busy", "sealed"}) {
    ASSERT_EQ(get_errno(chown((b / name).c_str(), kUser.uid, kUser.gid)), 0);
    fs::permissions(b / name, fs::perms::owner_all);
  }
  ASSERT_EQ(
      run_tetherfs({"fs", "seal", "--config", cluster->get_client_config(), "/sealed"}).exit_status,
      0);

  const auto end_time = std::chrono::steady_clock::now() + std::chrono::seconds(3);
  while (std::chrono::steady_clock::now() < end_time) {
    for (const char* name : {"busy/inner", "sealed/inner"}) {
      run_as(kUser, [&] { EXPECT_EQ(try_stat(a / name), 0); });
      ASSERT_EQ(try_stat(a / name), EACCES) << name;
    }
  }
}

TEST_F(MountCredentialTest, EachOfThousandsOfGroupsCounts) {
  Credentials member = kUser;
  member.supplementary_groups.resize(3000);
  std::iota(member.supplementary_groups.begin(), member.supplementary_groups.end(), 10'000);
  create_directories({"shared"});
  ASSERT_EQ(get_errno(chown((b / "shared").c_str(), 0, 12'999)), 0);
  ASSERT_EQ(get_errno(chmod((b / "shared").c_str(), 0770)), 0);
  run_as(member, [&] {
    EXPECT_EQ(try_open(a / "shared/file", O_CREAT), 0);
    EXPECT_EQ(get_errno(chown((a / "shared/file").c_str(), -1, 12'998)), 0);
  });
}

TEST_F(MountCredentialTest, NewOwnerCanChangeTheModeOfAFrequentlyUsedDirectory) {
  create_directories({"job"});
  for (int count = 0; count < 500; ++count) ASSERT_EQ(try_stat(a / "job"), 0);
  ASSERT_EQ(get_errno(chown((b / "job").c_str(), kUser.uid, kUser.gid)), 0);

  run_as(kUser, [&] { EXPECT_EQ(get_errno(chmod((a / "job").c_str(), 0700)), 0); });
}

TEST_F(MountCredentialTest, FchmodSetsSetgidOnlyForAMemberOfThePresentGroup) {
  create_directories({"job"});
  ASSERT_EQ(get_errno(chown((b / "job").c_str(), kUser.uid, 0)), 0);
  const FileDescriptor job = open_file(a / "job", O_RDONLY);
  for (const gid_t group : {gid_t{0}, kUser.gid}) {
    ASSERT_EQ(get_errno(chown((b / "job").c_str(), -1, group)), 0);
    run_as(kUser, [&] { EXPECT_EQ(get_errno(fchmod(job.get(), 02775)), 0); });
    EXPECT_EQ(get_stat(b / "job").st_mode & ALLPERMS, group == kUser.gid ? 02775 : 0775);
  }
}

TEST_F(MountCredentialTest, PreviousOwnerCannotLinkAProtectedFileThroughADescriptor) {
  if (read_text_file("/proc/sys/fs/protected_hardlinks") != "1\n")
    GTEST_SKIP() << "fs.protected_hardlinks is off";
  fs::permissions(b, fs::perms::all);
  run_as(kUser, [&] { write_text_file(a / "file", ""); });
  const FileDescriptor file = open_file(a / "file", O_RDONLY);
  ASSERT_EQ(get_errno(chown((b / "file").c_str(), 0, 0)), 0);
  ASSERT_EQ(get_errno(chmod((b / "file").c_str(), 0644)), 0);
  run_as(kUser, [&] { EXPECT_EQ(try_link(file, a / "link"), EPERM); });

  ASSERT_EQ(get_errno(chmod((b / "file").c_str(), 04666)), 0);
  run_as(kUser, [&] { EXPECT_EQ(try_link(file, a / "link"), EPERM); });
}

TEST_F(MountCredentialTest, RootWithoutCapabilitiesCannotLinkAFileThatItOwnedBefore) {
  if (read_text_file("/proc/sys/fs/protected_hardlinks") != "1\n")
    GTEST_SKIP() << "fs.protected_hardlinks is off";
  for (const mode_t mode : {0644, 04666, 0666}) {
    const std::string name = std::to_string(mode);
    write_text_file(a / name, "");
    const FileDescriptor file = open_file(a / name, O_PATH);
    ASSERT_EQ(get_errno(chown((b / name).c_str(), kUser.uid, kUser.gid)), 0);
    ASSERT_EQ(get_errno(chmod((b / name).c_str(), mode)), 0);
    run_as({}, [&] {
      drop_capabilities();
      EXPECT_EQ(try_link(file, a / (name + "-link")), mode == 0666 ? 0 : EPERM) << mode;
    });
  }
}

// The kernel forgets the inode with the old mode while the lookup of the new name is held.
TEST_F(MountCredentialTest, RenameAndChmodOfADirectoryCauseNoLockTimeout) {
  create_directories({"parent/old"});
  fs::permissions(a / "parent/old", fs::perms::all);
  fs::rename(b / "parent/old", b / "parent/new");
  fs::permissions(b / "parent/new", fs::perms::owner_all);
  std::chrono::steady_clock::time_point start;
  run_with_blocked_status_read(
      [&] { EXPECT_EQ(get_errno(mkdir((a / "parent/new").c_str(), S_IRWXU)), EEXIST); },
      [&] {
        // A remount evicts the unused dentries.
        EXPECT_EQ(get_errno(mount(nullptr, a.c_str(), nullptr, MS_REMOUNT | MS_NOSUID | MS_NODEV,
                                  nullptr)),
                  0);
        start = std::chrono::steady_clock::now();
      });
  // Three attempts would each wait at least 1 s for the lock of "parent".
  EXPECT_LT(std::chrono::steady_clock::now() - start, std::chrono::seconds(3));
}

}  // namespace
}  // namespace tetherfs::cluster_test
