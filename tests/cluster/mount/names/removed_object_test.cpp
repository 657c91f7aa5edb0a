// Calls on objects that have lost a name.
#include <sys/inotify.h>

#include <gmock/gmock.h>

#include "cluster/known_issues/known_issue.h"
#include "cluster/mount/support/kernel_handle.h"
#include "cluster/mount/support/mount_name_fixture.h"
#include "cluster/mount/support/shared_mapping.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;

class MountRemovedObjectTest : public MountNameTest {
 protected:
  // `remove_name` removes the link "work/alias" of a file. Writes make the kernel discard the link
  // count in the replies to its lookups.
  void expect_file_stays_linkable(const std::function<void()>& remove_name) const {
    create_directories({"work"});
    write_text_file(b / "work/file", "");
    const FileDescriptor file = open_file(a / "work/file", O_WRONLY);
    const std::jthread writer = start_loop([&] { EXPECT_EQ(try_write(file, "x"), 0); });
    for (int round = 0; round < 40; ++round) {
      fs::create_hard_link(b / "work/file", b / "work/alias");
      remove_name();
      ASSERT_EQ(try_link(file, a / "published"), 0) << "round " << round;
      fs::remove(a / "published");
    }
  }
};

TEST_F(MountRemovedObjectTest, FileCanBeLinkedAfterTheUnlinkOfALinkThatAnotherMountAdded) {
  expect_file_stays_linkable([&] { EXPECT_EQ(get_errno(unlink((a / "work/alias").c_str())), 0); });
}

TEST_F(MountRemovedObjectTest, FileCanBeLinkedAfterTheReplacementOfALinkThatAnotherMountAdded) {
  expect_file_stays_linkable([&] {
    write_text_file(b / "work/other", "");
    fs::rename(a / "work/other", a / "work/alias");
    fs::remove(b / "work/alias");
  });
}

TEST_F(MountRemovedObjectTest, OnlyTheRemovalOfTheLastNameIsReportedAsADeletion) {
  write_text_file(a / "first", "");
  fs::create_hard_link(a / "first", a / "second");
  const FileDescriptor events(inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
  ASSERT_EQ(get_errno(inotify_add_watch(events.get(), (a / "first").c_str(), IN_DELETE_SELF)), 0);
  std::array<char, sizeof(inotify_event)> event{};
  ASSERT_EQ(get_errno(unlink((a / "first").c_str())), 0);
  EXPECT_EQ(get_errno(read(events.get(), event.data(), event.size())), EAGAIN);
  EXPECT_EQ(get_stat(a / "second").st_nlink, 1);

  ASSERT_EQ(get_errno(unlink((a / "second").c_str())), 0);
  EXPECT_TRUE(wait_until([&] { return read(events.get(), event.data(), event.size()) > 0; }));
}

TEST_F(MountRemovedObjectTest, LinkOfAReplacedNameSucceedsAfterAChangeOfTheOldFile) {
  for (const char* name : {"source", "replacement"}) write_text_file(b / name, name);
  const FileDescriptor file = open_file(a / "source", O_RDONLY);
  run_with_overtaking_change([&] { EXPECT_EQ(try_link(a / "source", a / "locked/target"), 0); },
                             [&] {
                               fs::rename(b / "replacement", b / "source");
                               EXPECT_EQ(get_errno(futimens(file.get(), nullptr)), 0);
                             });
  EXPECT_EQ(read_content(b / "locked/target"), "replacement");
}

TEST_F(MountRemovedObjectTest, HandleOfARemovedFileIsStaleAfterAnOpenHasRacedAnUnlink) {
  const FileDescriptor root = open_file(a, O_RDONLY);
  for (int round = 0; round < 100; ++round) {
    for (const char* name : {"first", "second"}) write_text_file(b / name, "");
    {
      const std::jthread remover([&] { fs::remove(b / "first"); });
      while (try_open(a / "first", O_RDONLY) == 0) std::this_thread::yield();
    }
    KernelHandle handle(a / "second");
    fs::remove(b / "second");
    ASSERT_EQ(get_errno(handle.open_on(root).get()), ESTALE) << "round " << round;
  }
}

// The daemon keeps the descriptor of a write-back for 500 ms. The last RELEASE may follow the
// close.
TEST_F(MountRemovedObjectTest, HandleOfARemovedFileIsStaleAfterAWriteBack) {
  const FileDescriptor root = open_file(a, O_RDONLY);
  const auto is_stale_soon = [&] {
    write_text_file(a / "output.tmp", "old");
    KernelHandle handle(a / "output.tmp");
    {
      const FileDescriptor file = open_file(a / "output.tmp", O_RDWR);
      const SharedMapping mapping(file, 3);
      mapping.store("new");
      fs::rename(a / "output.tmp", a / "output");
    }
    const auto deadline = std::chrono::steady_clock::now() + std::chrono::milliseconds(400);
    fs::remove(a / "output");
    std::this_thread::sleep_for(std::chrono::milliseconds(50));
    return get_errno(handle.open_on(root).get()) == ESTALE &&
           std::chrono::steady_clock::now() < deadline;
  };
  // The descriptor of an earlier round may end by chance, but not in consecutive rounds.
  EXPECT_TRUE(wait_until([&] { return is_stale_soon() && is_stale_soon() && is_stale_soon(); }));
}

using KnownIssueRemovedObjectTest = MountRemovedObjectTest;

TEST_F(KnownIssueRemovedObjectTest, HandleOfARemovedFileOpensWithPathFlag) {
  write_text_file(b / "file", "");
  KernelHandle handle(a / "file");
  const FileDescriptor cached_inode = open_file(a / "file", O_PATH);
  const FileDescriptor root = open_file(a, O_RDONLY);
  fs::remove(b / "file");
  ASSERT_EQ(get_errno(handle.open_on(root).get()), ESTALE);
  expect_known_issue(handle.open_on(root, O_PATH).is_open(), "the handle opens with O_PATH");
}

TEST_F(MountRemovedObjectTest, RemovedFileThatNothingRetainsCannotBeReopened) {
  write_text_file(b / "file", "");
  const FileDescriptor file = open_file(a / "file", O_PATH);
  fs::remove(b / "file");
  EXPECT_EQ(try_open(fmt::format("/proc/self/fd/{}", file.get()), O_RDWR), ESTALE);
}

TEST_F(MountRemovedObjectTest, HandleOfARemovedFifoIsStale) {
  ASSERT_EQ(get_errno(mkfifo((b / "fifo").c_str(), S_IRWXU)), 0);
  KernelHandle handle(a / "fifo");
  fs::remove(b / "fifo");
  EXPECT_EQ(get_errno(handle.open_on(open_file(a, O_RDONLY), O_NONBLOCK).get()), ESTALE);
}

// The first MNT_EXPIRE of a mount without references gives EAGAIN, and each use resets that.
TEST_F(MountRemovedObjectTest, MountIsNotBusyAfterTheUnlinkOfAHardLink) {
  write_text_file(b / "file", "");
  for (int round = 0; round < 30; ++round) {
    fs::create_hard_link(b / "file", b / "link");
    ASSERT_EQ(get_errno(unlink((a / "link").c_str())), 0);
    ASSERT_EQ(get_errno(umount2(a.c_str(), MNT_EXPIRE)), EAGAIN) << "round " << round;
  }
}

// rm(1) returns from a subdirectory in this way.
TEST_F(MountRemovedObjectTest, RemovedParentOfAnOpenDirectoryCanBeOpened) {
  create_directories({"parent/child"});
  const ino_t inode = get_stat(a / "parent").st_ino;
  const FileDescriptor child = open_file(a / "parent/child", O_RDONLY);
  fs::remove_all(b / "parent");

  const FileDescriptor parent = open_file(make_relative_path(child, ".."), O_RDONLY);
  ASSERT_EQ(get_errno(parent.get()), 0);
  EXPECT_EQ(get_stat(make_relative_path(parent, ".")).st_ino, inode);
}

class MountRemovedDirectoryTest : public MountNameTest {
 protected:
  MountRemovedDirectoryTest() { pid_namespace = PidNamespace::kOwn; }
};

// The daemon cannot tell the lookups of the two threads apart.
TEST_F(MountRemovedDirectoryTest, CallerWithoutAThreadIdReusesTheNameOfAnOpenDirectory) {
  create_directories({"out", "busy"});
  const std::jthread load = start_loop([&] { EXPECT_EQ(try_stat(a / "busy"), 0); });
  for (int round = 0; round < 20; ++round) {
    fs::create_directory(a / "out.tmp");
    const FileDescriptor removed = open_file(a / "out", O_RDONLY);
    fs::remove((round % 2 == 0 ? a : b) / "out");
    ASSERT_EQ(try_rename(a / "out.tmp", a / "out"), 0) << "round " << round;
  }
}

class MountRemovedFifoTest : public MountNameTest {
 protected:
  MountRemovedFifoTest() : MountNameTest({"--orphan-grace-seconds", "3"}) {}
};

TEST_F(MountRemovedFifoTest, OpenFifoOutlivesUnlinkAndTheGracePeriod) {
  ASSERT_EQ(get_errno(mkfifo((a / "fifo").c_str(), S_IRWXU)), 0);
  write_text_file(a / "unopened", "");
  const FileDescriptor fifo = open_file(a / "fifo", O_RDWR);
  // Nothing retains this later orphan, so it shows when the collector has run.
  const FileDescriptor unopened = open_file(a / "unopened", O_PATH);
  for (const char* name : {"fifo", "unopened"}) fs::remove(a / name);
  ASSERT_TRUE(wait_until([&] { return try_fstat(unopened) == ESTALE; }));

  EXPECT_EQ(try_fstat(fifo), 0);
}

}  // namespace
}  // namespace tetherfs::cluster_test
