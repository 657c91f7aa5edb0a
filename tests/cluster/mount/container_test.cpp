// Directories move that are the root of a process, contain a mount or lie below one.
#include <sys/file.h>

#include <barrier>

#include <gmock/gmock.h>

#include "cluster/known_issues/known_issue.h"
#include "cluster/mount/support/kernel_handle.h"
#include "cluster/mount/support/mount_name_fixture.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;

class MountContainerTest : public MountNameTest {
 protected:
  // Returns a new directory of the local file system.
  [[nodiscard]] fs::path create_local_directory() const {
    fs::path path = cluster->get_scratch_directory() / "local";
    fs::create_directory(path);
    return path;
  }

  void expect_parent(const FileDescriptor& directory, const fs::path& parent) const {
    EXPECT_EQ(get_stat(make_relative_path(directory, "..")).st_ino, get_stat(b / parent).st_ino);
  }
};

TEST_F(MountContainerTest, PathStaysInsideARootThatGetsASecondInode) {
  create_directories({"queue/job/work", "queue/job/done", "running"});
  write_text_file(b / "queue/job/input", "inside");
  const std::vector<std::function<void()>> changes{
      [&] {
        move_to_second_inode("queue/job", "running/job");
        EXPECT_EQ(try_stat(a / "running/job/work"), 0);
      },
      [&] {
        EXPECT_EQ(try_rename(b / "running/job/work", b / "work"), 0);
        EXPECT_EQ(try_stat(a / "work"), 0);
        move_to_second_inode("running/job", "job");
        EXPECT_EQ(try_rename(a / "work", a / "job/work"), 0);
      },
      [&] {
        move_to_second_inode("job", "running/job");
        EXPECT_EQ(try_rename(b / "running/job/work", b / "running/job/done/work"), 0);
        move_to_second_inode("running/job", "queue/job");
        EXPECT_EQ(try_stat(a / "queue/job/done/work"), 0);
      }};
  std::barrier barrier(2);
  const std::jthread job(run_in_directory, a / "queue/job/work", [&] {
    EXPECT_EQ(get_errno(chroot("..")), 0);
    for (std::size_t index = 0; index < changes.size(); ++index) {
      barrier.arrive_and_wait();
      barrier.arrive_and_wait();
      EXPECT_EQ(read_content("../../../input"), "inside") << "change " << index;
    }
  });
  for (const auto& change : changes) {
    barrier.arrive_and_wait();
    change();
    barrier.arrive_and_wait();
  }
}

TEST_F(MountContainerTest, ParentResolvesInABindMountWhoseSourceGetsASecondInode) {
  create_directories({"queue/job/work", "running"});
  const fs::path container = create_local_directory();
  const auto bind_mount = create_bind_mount(a / "queue/job", container);
  const FileDescriptor work = open_file(container / "work", O_PATH);
  move_to_second_inode("queue/job", "running/job");
  ASSERT_EQ(try_stat(a / "running/job/work"), 0);

  expect_parent(work, "running/job");
}

TEST_F(MountContainerTest, ParentFollowsAMoveBelowABindMount) {
  create_directories({"project/queue/job", "project/running"});
  const auto bind_mount = create_bind_mount(a / "project", a / "project");
  const FileDescriptor job = open_file(a / "project/queue/job", O_PATH);
  fs::rename(b / "project/queue/job", b / "project/running/job");

  expect_parent(job, "project/running");
}

TEST_F(MountContainerTest, ParentFollowsAMoveInACoveredMount) {
  create_directories({"queue/job", "running"});
  const FileDescriptor job = open_file(a / "queue/job", O_PATH);
  const auto cover = create_bind_mount(create_local_directory(), a);
  fs::rename(b / "queue/job", b / "running/job");

  expect_parent(job, "running");
}

TEST_F(MountContainerTest, LockOfADirectoryHoldsBelowASecondInode) {
  create_directories({"queue/job/work", "running"});
  const FileDescriptor work = open_file(a / "queue/job/work", O_RDONLY);
  ASSERT_EQ(get_errno(flock(work.get(), LOCK_EX)), 0);
  move_to_second_inode("queue/job", "running/job");

  EXPECT_EQ(get_errno(flock(open_file(a / "running/job/work", O_RDONLY).get(), LOCK_EX | LOCK_NB)),
            EAGAIN);
}

TEST_F(MountContainerTest, LookupOfANewNameDetachesNoMount) {
  create_directories({"queue/job/scratch", "running"});
  const fs::path volume = create_local_directory();
  const auto scratch = create_bind_mount(volume, a / "queue/job/scratch");
  const FileDescriptor job = open_file(a / "queue/job", O_PATH);
  move_to_second_inode("queue/job", "running/job");

  write_text_file(make_relative_path(job, "scratch/result"), "");
  EXPECT_THAT(list_names(volume), testing::ElementsAre("result"));
}

TEST_F(MountContainerTest, HandleOfASecondInodeDetachesNoMount) {
  create_directories({"queue/job/scratch", "running"});
  const FileDescriptor first_inode = open_file(a / "queue/job", O_PATH);
  move_to_second_inode("queue/job", "running/job");
  const auto scratch = create_bind_mount(create_local_directory(), b / "running/job/scratch");

  const FileDescriptor job = KernelHandle(a / "running/job").open_on(b);
  expect_parent(job, "running");
  EXPECT_TRUE(is_mounted(b / "running/job/scratch"));
}

class KnownIssueHiddenRootTest : public MountNameTest {
 protected:
  KnownIssueHiddenRootTest() { pid_namespace = PidNamespace::kOwn; }
};

TEST_F(KnownIssueHiddenRootTest, PathLeavesASecondInodeThroughADirectoryThatIsOpenBelowTheFirst) {
  create_directories({"running"});
  write_text_file(b / "running/input", "outside");
  expect_known_issue_in_any_round("\"..\" leaves the root", [&](const std::string& name) {
    std::filesystem::create_directories(b / "queue" / name / "work");
    write_text_file(b / "queue" / name / "input", "inside");
    const FileDescriptor first_inode = open_file(a / "queue" / name, O_PATH);
    const FileDescriptor work = open_file(a / "queue" / name / "work", O_RDONLY);
    move_to_second_inode("queue/" + name, "running/" + name);
    std::string content;
    run_in_directory(a / "running" / name, [&] {
      ASSERT_EQ(get_errno(chroot(".")), 0);
      content = read_content("work/../../input");
    });
    return content == "outside";
  });
}

}  // namespace
}  // namespace tetherfs::cluster_test
