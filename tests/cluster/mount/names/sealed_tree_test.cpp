// `tetherfs fs seal`, as mounts see it.
#include <dirent.h>
#include <sys/file.h>

#include <future>
#include <latch>

#include <gmock/gmock.h>

#include "cluster/known_issues/known_issue.h"
#include "cluster/mount/support/daemon_pause.h"
#include "cluster/mount/support/kernel_handle.h"
#include "cluster/mount/support/mount_name_fixture.h"
#include "cluster/mount/support/reply_count.h"
#include "cluster/mount/support/shared_mapping.h"
#include "cluster/security/key_commands.h"
#include "cluster/support/cluster_access.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

class MountSealedTreeTest : public MountNameTest {
 protected:
  explicit MountSealedTreeTest(Arguments options = {}) : MountNameTest(std::move(options)) {}

  void SetUp() override {
    MountNameTest::SetUp();
    if (IsSkipped() || HasFatalFailure()) return;
    create_directories({"top/inner"});
    write_text_file(b / "top/inner/file", "content");
  }

  [[nodiscard]] CommandResult run_fs_command(Arguments arguments) const {
    arguments.insert(arguments.begin(), "fs");
    arguments.insert(arguments.end(), {"--config", cluster->get_client_config()});
    return run_tetherfs(arguments);
  }

  // The writable descriptors of a silent mount do not prevent a seal. A child process would block
  // in closing them. Returns the number of sealed objects.
  [[nodiscard]] std::uint64_t seal_without_mount_a() const {
    const auto client = create_client(*cluster);
    const ObjectId top = get_value(client->lookup_path("/top")).id;
    const auto pause = pause_daemon(mount_a->get_pid());
    SealReport report;
    EXPECT_TRUE(client->seal_tree(top, &report));
    return report.sealed_object_count;
  }

  void seal_tree(const std::string& path) const {
    EXPECT_EQ(run_fs_command({"seal", path}).exit_status, 0);
  }
};

TEST_F(MountSealedTreeTest, CommandPrintsTheCountOfNewlySealedObjects) {
  EXPECT_EQ(run_fs_command({"seal", "/top/inner"}).output, "2 objects sealed\n");
  write_text_file(b / "top/first", "");
  write_text_file(b / "top/second", "");
  EXPECT_EQ(run_fs_command({"seal", "/top"}).output, "3 objects sealed\n");
}

TEST_F(MountSealedTreeTest, ChangesFailAndReadsAndLocksWork) {
  const FileDescriptor earlier_descriptor = open_file(a / "top/inner/file", O_WRONLY);
  ASSERT_EQ(seal_without_mount_a(), 3);
  EXPECT_EQ(run_fs_command({"seal", "/top"}).output, "0 objects sealed\n");
  EXPECT_EQ(get_errno(write(earlier_descriptor.get(), "x", 1)), EROFS);
  EXPECT_EQ(try_open(a / "top/inner/file", O_RDWR), EROFS);
  EXPECT_EQ(try_open(a / "top/inner/new", O_CREAT), EROFS);
  EXPECT_EQ(get_errno(chmod((a / "top").c_str(), 0)), EROFS);
  EXPECT_EQ(get_errno(unlink((a / "top/inner/file").c_str())), EROFS);
  EXPECT_EQ(try_rename(a / "top/inner", a / "moved"), EROFS);
  EXPECT_EQ(try_link(a / "top/inner/file", a / "link"), EXDEV);
  EXPECT_EQ(read_content(a / "top/inner/file"), "content");
  const FileDescriptor holder = open_file(a / "top/inner/file", O_RDONLY);
  ASSERT_EQ(get_errno(flock(holder.get(), LOCK_EX)), 0);
  EXPECT_EQ(get_errno(flock(open_file(b / "top/inner/file", O_RDONLY).get(), LOCK_SH | LOCK_NB)),
            EAGAIN);
}

TEST_F(MountSealedTreeTest, WritableDescriptorFromBeforeTheSealAffectsNoReader) {
  const FileDescriptor earlier_descriptor = open_file(a / "top/inner/file", O_RDWR);
  ASSERT_EQ(seal_without_mount_a(), 3);
  const SharedMapping mapping(earlier_descriptor, 1);
  EXPECT_EQ(read_content(a / "top/inner/file"), "content");
  const FileDescriptor zeros = open_file("/dev/zero", O_RDONLY);
  EXPECT_EQ(get_errno(read(zeros.get(), mapping.get_address(), 1)), EFAULT);
  EXPECT_EQ(read_content(a / "top/inner/file"), "content");
}

// The daemon learns of a mapping only at its first page fault.
TEST_F(MountSealedTreeTest, WritableMappingWithoutAPageFaultPreventsTheSeal) {
  const FileDescriptor descriptor = open_file(a / "top/inner/file", O_RDWR);
  const SharedMapping mapping(descriptor, 1);
  EXPECT_THAT(run_fs_command({"seal", "/top"}).error_output, HasSubstr("a client is writing"));
  const FileDescriptor zeros = open_file("/dev/zero", O_RDONLY);
  EXPECT_EQ(read(zeros.get(), mapping.get_address(), 1), 1);
}

TEST_F(MountSealedTreeTest, WarmStatOnItsOwnMountSendsNoUpcall) {
  ASSERT_EQ(run_fs_command({"seal", "/top"}).exit_status, 0);
  const TestMount mount(*cluster, "sealed", {"--read-only", "--subdir", "/top"});
  EXPECT_TRUE(repeat_until_cached(mount.get_pid(), 0, [&] {
    EXPECT_EQ(get_stat(mount.get_path() / "inner/file").st_size, 7);
    EXPECT_EQ(try_stat(mount.get_path() / "inner/absent"), ENOENT);
  }));
}

TEST_F(MountSealedTreeTest, SuccessorKeepsCachingOnItsOwnMount) {
  seal_tree("/top");
  TestMount mount(*cluster, "sealed", {"--read-only", "--subdir", "/top"});
  ASSERT_EQ(try_stat(mount.get_path() / "inner/file"), 0);
  mount.restart_daemon();
  EXPECT_TRUE(repeat_until_cached(
      mount.get_pid(), 0, [&] { EXPECT_EQ(try_stat(mount.get_path() / "inner/absent"), ENOENT); }));
}

TEST_F(MountSealedTreeTest, DotDotStaysInAChrootThatWasMovedIntoASealedDirectory) {
  create_directories({"staging/root/usr/lib"});
  write_text_file(b / "outside", "");
  std::latch has_entered(1);
  std::latch is_sealed(1);
  const std::jthread job([&] {
    run_in_directory(a / "staging/root/usr/lib", [&] {
      EXPECT_EQ(get_errno(chroot((a / "staging/root").c_str())), 0);
      const FileDescriptor open_directory = open_file("/usr", O_RDONLY);
      has_entered.count_down();
      is_sealed.wait();
      EXPECT_EQ(try_open("../../../../outside", O_RDONLY), ENOENT);
    });
  });
  has_entered.wait();
  move_to_second_inode("staging/root", "top/root");
  EXPECT_EQ(try_stat(a / "top/root/usr/lib"), 0);
  seal_tree("/top");
  EXPECT_EQ(try_stat(a / "top/root/usr/lib"), 0);
  is_sealed.count_down();
}

TEST_F(MountSealedTreeTest, DotDotFollowsAMoveOutOfADirectoryThatIsThenSealed) {
  create_directories({"top/inner/run", "top/archive"});
  write_text_file(b / "top/archive/file", "new parent");
  const FileDescriptor run = open_file(a / "top/inner/run", O_PATH);
  fs::rename(b / "top/inner/run", b / "top/archive/run");
  seal_tree("/top");
  ASSERT_EQ(get_errno(mkdir((a / "top/archive/run").c_str(), S_IRWXU)), EEXIST);
  ASSERT_EQ(read_content(a / "top/inner/file"), "content");
  EXPECT_EQ(read_content(make_relative_path(run, "../file")), "new parent");
}

TEST_F(MountSealedTreeTest, HandleOfASecondInodeOpensBesideTheFirst) {
  create_directories({"old/job"});
  const FileDescriptor first_inode = open_file(a / "old/job", O_PATH);
  move_to_second_inode("old/job", "top/job");
  KernelHandle handle(a / "top/job");
  seal_tree("/top");
  const TestMount mount(*cluster, "sealed", {"--read-only", "--subdir", "/top"});
  for (const auto& [root, top] : {std::pair(b, b / "top"), {mount.get_path(), mount.get_path()}}) {
    const ino_t expected_inode = get_stat(top / "job").st_ino;
    const std::jthread user = start_loop([&] { EXPECT_EQ(try_stat(top / "job"), 0); });
    const FileDescriptor job = handle.open_on(root);
    ASSERT_TRUE(job.is_open()) << root;
    EXPECT_EQ(get_stat(make_relative_path(job, ".")).st_ino, expected_inode);
    EXPECT_EQ(read_content(make_relative_path(job, "../inner/file")), "content");
  }
}

TEST_F(MountSealedTreeTest, RenameThroughASealedDirectorySucceedsAfterAChmod) {
  create_directories({"top/inner/config"});
  fs::create_symlink(a, b / "top/inner/config/link");
  seal_tree("/top");
  run_in_directory(a / "top/inner", [&] {
    write_text_file(a / "output.tmp", "");
    fs::permissions(a / "output.tmp", fs::perms::owner_read);
    EXPECT_EQ(try_rename("config/link/output.tmp", "config/link/output"), 0);
  });
}

// 128 entries of 32 bytes fill one page of the kernel's cache of a listing.
TEST_F(MountSealedTreeTest, ListingContinuesAtThePositionOfARemovedEntry) {
  const fs::path directory = b / "top/inner";
  for (int index = 0; index < 126; ++index) write_text_file(directory / std::to_string(index), "");
  using Stream = std::unique_ptr<DIR, int (*)(DIR*)>;
  Stream stream(opendir(directory.c_str()), closedir);
  constexpr int kSkippedCount = 12;
  std::string name;
  for (int count = 0; count < kSkippedCount; ++count) name = readdir(stream.get())->d_name;
  const long position = telldir(stream.get());
  fs::remove(directory / name);
  seal_tree("/top");
  const TestMount mount(*cluster, "sealed", {"--read-only", "--subdir", "/top"});
  for (int count = 0; count < 2; ++count)
    ASSERT_EQ(list_names(mount.get_path() / "inner").size(), 126);
  stream.reset(opendir((mount.get_path() / "inner").c_str()));
  seekdir(stream.get(), position);
  int entry_count = 0;
  while (readdir(stream.get()) != nullptr) ++entry_count;
  EXPECT_EQ(entry_count, 129 - kSkippedCount);
}

// The servers remove the extents of a large truncation in the background.
TEST_F(MountSealedTreeTest, BlocksOfATruncatedFileFallAfterItsSeal) {
  {
    const FileDescriptor file = open_file(b / "top/sparse", O_CREAT | O_WRONLY);
    const std::string block(4096, 'x');
    for (off_t index = 0; index < 6000; ++index)
      ASSERT_EQ(get_errno(pwrite(file.get(), block.data(), block.size(), index * 65536)), 0);
  }
  fs::resize_file(b / "top/sparse", 4096);
  seal_tree("/top");
  std::ignore = get_stat(a / "top/sparse");
  const TestMount mount(*cluster, "sealed", {"--read-only", "--subdir", "/top"});
  for (const fs::path& top : {mount.get_path(), a / "top"})
    EXPECT_TRUE(wait_until([&] { return get_stat(top / "sparse").st_blocks == 8; })) << top;
}

TEST_F(MountSealedTreeTest, RevokedKeyReadsNothingOnItsOwnMount) {
  seal_tree("/top");
  const fs::path key = issue_key(*cluster, "guest.key", {"--read-only"});
  const TestMount mount(*cluster, "sealed",
                        {"--subdir", "/top", "--config", write_config_for_key(*cluster, key)});
  const fs::path file = mount.get_path() / "inner/file";
  for (int count = 0; count < 3; ++count) ASSERT_EQ(read_content(file), "content");
  require_key_command(*cluster, {"revoke", get_key_id(key)});
  EXPECT_TRUE(wait_until([&] { return try_open(file, O_RDONLY) != 0; }));
  EXPECT_TRUE(wait_until([&] { return try_stat(file) != 0; }));
}

TEST_F(MountSealedTreeTest, StateFromBeforeTheSealIsNotCached) {
  const FileDescriptor earlier_descriptor = open_file(a / "top/inner/file", O_RDONLY);
  ASSERT_EQ(try_stat(a / "top/inner/new"), ENOENT);
  write_text_file(b / "top/inner/file", "longer content");
  write_text_file(b / "top/inner/new", "");
  fs::permissions(b / "top/inner/file", fs::perms::owner_read);
  ASSERT_EQ(run_fs_command({"seal", "/top"}).exit_status, 0);
  for (int round = 0; round < 3; ++round) {
    EXPECT_EQ(get_stat(a / "top/inner/file").st_size, 14);
    EXPECT_EQ(get_stat(a / "top/inner/file").st_mode, S_IFREG | S_IRUSR);
    EXPECT_EQ(read_content(a / "top/inner/file"), "longer content");
    EXPECT_THAT(list_names(a / "top/inner"), testing::UnorderedElementsAre("file", "new"));
    if (round == 1) mount_a->restart_daemon();
  }
}

TEST_F(MountSealedTreeTest, ErrorNamesTheFileWithALinkFromOutside) {
  fs::create_hard_link(b / "top/inner/file", b / "link");
  const CommandResult result = run_fs_command({"seal", "/top"});
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.error_output, HasSubstr("/top/inner/file: it has a hard link outside"));
  EXPECT_EQ(try_open(a / "top/inner/file", O_RDWR), 0);
}

TEST_F(MountSealedTreeTest, RenameAndRemovalOfTheTopAreVisibleAtOnce) {
  ASSERT_EQ(run_fs_command({"seal", "/top"}).exit_status, 0);
  ASSERT_EQ(read_content(a / "top/inner/file"), "content");
  fs::rename(b / "top", b / "moved");
  EXPECT_EQ(try_stat(a / "top/inner/file"), ENOENT);
  EXPECT_EQ(read_content(a / "moved/inner/file"), "content");
  EXPECT_EQ(get_errno(rmdir((a / "moved").c_str())), ENOTEMPTY);
  EXPECT_THAT(run_fs_command({"rm", "/moved"}).error_output, HasSubstr("--sealed-tree"));
  ASSERT_EQ(run_fs_command({"rm", "--sealed-tree", "/moved"}).exit_status, 0);
  EXPECT_EQ(try_stat(a / "moved/inner/file"), ENOENT);
  EXPECT_EQ(run_tetherfs({"fsck", "--config", cluster->get_admin_config()}).exit_status, 0);
}

class MountSealedTreeOutageTest : public MountSealedTreeTest {
 protected:
  MountSealedTreeOutageTest() : MountSealedTreeTest({"--partitions", "1"}) { server_count = 3; }
};

TEST_F(MountSealedTreeOutageTest, OneReplicaServesCallsThatStartBelowTheTop) {
  seal_tree("/top");
  const TestMount mount(*cluster, "sealed", {"--read-only", "--subdir", "/top"});
  const FileDescriptor directory = open_file(mount.get_path() / "inner", O_RDONLY);
  ASSERT_EQ(try_stat(mount.get_path() / "inner/file"), 0);
  cluster->kill_server(1);
  cluster->kill_server(2);
  auto calls = std::async(std::launch::async, [&] {
    for (int round = 0; round < 2; ++round) {
      // Exceeds the kernel's timeouts and the lifetime of sealed grants.
      std::this_thread::sleep_for(std::chrono::milliseconds(1500));
      EXPECT_EQ(try_fstat(directory), 0);
      EXPECT_EQ(try_stat(make_relative_path(directory, "file")), 0);
    }
  });
  EXPECT_EQ(calls.wait_for(kDefaultTimeout), std::future_status::ready);
  cluster->start();
}

using KnownIssueSealedHandleTest = MountSealedTreeTest;

TEST_F(KnownIssueSealedHandleTest, HandleInARemovedTreeOpensUntilItsFileIsFreed) {
  seal_tree("/top");
  KernelHandle handle(b / "top/inner/file");
  ASSERT_EQ(run_fs_command({"rm", "--sealed-tree", "/top"}).exit_status, 0);
  ASSERT_EQ(try_open(a / "top", O_RDONLY), ENOENT);
  expect_known_issue(handle.open_on(a).is_open(), "the handle of a removed file opens");
}

class MountRemovedSealedTreeTest : public MountSealedTreeTest {
 protected:
  MountRemovedSealedTreeTest() : MountSealedTreeTest({"--orphan-grace-seconds", "1"}) {}
};

// The reads of the other tree keep the mount's sealed grants usable.
TEST_F(MountRemovedSealedTreeTest, HandleOfAFreedFileBecomesStaleOnItsOwnMount) {
  create_directories({"other"});
  write_text_file(b / "other/file", "other");
  for (const char* path : {"/top", "/other"}) seal_tree(path);
  KernelHandle handle(b / "top/inner/file");
  const ino_t inode = get_stat(b / "top/inner/file").st_ino;
  KernelHandle other_handle(b / "other/file");
  const TestMount mount(*cluster, "sealed", {"--read-only", "--subdir", "/top"});
  const FileDescriptor other_file = other_handle.open_on(mount.get_path());
  ASSERT_EQ(read_content(mount.get_path() / "inner/file"), "content");
  ASSERT_EQ(run_fs_command({"rm", "--sealed-tree", "/top"}).exit_status, 0);
  const auto client = create_client(*cluster);
  ASSERT_TRUE(
      wait_until([&] { return client->get_attributes(ObjectId{inode}).has_error(Error::kStale); }));
  const auto is_stale = [&] {
    EXPECT_EQ(read_content(other_handle.open_on(other_file)), "other");
    return get_errno(handle.open_on(other_file).get()) == ESTALE;
  };
  // One open can fall into a lapse of the grants.
  EXPECT_TRUE(wait_until([&] { return is_stale() && is_stale() && is_stale(); }));
}

// Each read of the mounted tree renews all sealed grants.
TEST_F(MountRemovedSealedTreeTest, HandleOfAFreedFileIsStaleOnTheMountOfAnotherTree) {
  create_directories({"other/inner"});
  write_text_file(b / "other/inner/file", "other");
  for (const char* path : {"/top", "/other"}) seal_tree(path);
  KernelHandle handle(b / "other/inner/file");
  KernelHandle directory_handle(b / "other/inner");
  const ObjectId id{get_stat(b / "other/inner/file").st_ino};
  const TestMount mount(*cluster, "sealed", {"--read-only", "--subdir", "/top"});
  ASSERT_EQ(read_content(mount.get_path() / "inner/file"), "content");
  ASSERT_EQ(get_errno(directory_handle.open_on(mount.get_path()).get()), ESTALE);
  ASSERT_EQ(read_content(handle.open_on(mount.get_path())), "other");
  ASSERT_EQ(run_fs_command({"rm", "--sealed-tree", "/other"}).exit_status, 0);
  const auto client = create_client(*cluster);
  ASSERT_TRUE(wait_until([&] { return client->get_attributes(id).has_error(Error::kStale); }));
  for (int round = 0; round < 5; ++round) {
    EXPECT_EQ(read_content(mount.get_path() / "inner/file"), "content");
    EXPECT_EQ(get_errno(handle.open_on(mount.get_path()).get()), ESTALE);
  }
}

}  // namespace
}  // namespace tetherfs::cluster_test
