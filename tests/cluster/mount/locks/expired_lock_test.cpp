// Changes to names and files after a lock has expired.
#include <sys/file.h>
#include <sys/stat.h>

#include <atomic>
#include <future>

#include <absl/cleanup/cleanup.h>

#include "cluster/mount/support/expired_lock_fixture.h"
#include "cluster/mount/support/failpoints.h"
#include "cluster/mount/support/mount_calls.h"
#include "cluster/mount/support/shared_mapping.h"
#include "cluster/support/run_as.h"

namespace tetherfs::cluster_test {
namespace {

TEST_F(MountExpiredLockTest, HolderAndItsChildrenChangeNoNamesUntilTheUnlock) {
  write_text_file(a / "first", "output");
  const FileDescriptor lock = open_file(a / "lock", O_RDONLY | O_CREAT);
  ASSERT_EQ(get_errno(flock(lock.get(), LOCK_EX)), 0);
  expire_lock_of_a("lock");
  EXPECT_EQ(try_rename(a / "first", a / "second"), EIO);
  EXPECT_NE(run_command({"rm", a / "first"}).exit_status, 0);
  ASSERT_EQ(get_errno(flock(lock.get(), LOCK_UN)), 0);
  EXPECT_EQ(try_rename(a / "first", a / "second"), 0);
}

TEST_F(MountExpiredLockTest, DescriptorHolderIsFencedIfTheLockingProcessHasExited) {
  write_text_file(a / "out.tmp", "output");
  const FileDescriptor lock = open_file(a / "lock", O_RDONLY | O_CREAT);
  ASSERT_EQ(get_errno(fcntl(lock.get(), F_SETFD, 0)), 0);
  ASSERT_EQ(run_command({"flock", std::to_string(lock.get())}).exit_status, 0);
  expire_lock_of_a("lock");
  EXPECT_EQ(try_rename(a / "out.tmp", a / "out"), EIO);
}

TEST_F(MountExpiredLockTest, FenceEndsWithTheClose) {
  write_text_file(a / "first", "output");
  const FileDescriptor log = open_file(a / "log", O_WRONLY | O_CREAT);
  {
    const FileDescriptor lock = open_file(a / "lock", O_RDWR | O_CREAT);
    ASSERT_EQ(get_errno(flock(lock.get(), LOCK_EX)), 0);
    expire_lock_of_a("lock");
    ASSERT_EQ(try_rename(a / "first", a / "second"), EIO);
    const std::string text(8 << 20, 'x');
    ASSERT_EQ(get_errno(write(log.get(), text.data(), text.size())), EIO);
  }
  EXPECT_EQ(try_rename(a / "first", a / "second"), 0);
  EXPECT_EQ(try_rename(a / "lock", a / "old_lock"), 0);
}

TEST_F(MountExpiredLockTest, OutageWithoutAConflictFailsNothing) {
  remount_a_with_preload(select_failpoint(kNoTimedSeal));
  const FileDescriptor data = open_file(a / "data", O_WRONLY | O_CREAT);
  const FileDescriptor lock = open_file(a / "lock", O_RDONLY | O_CREAT);
  ASSERT_EQ(get_errno(flock(lock.get(), LOCK_EX)), 0);
  ASSERT_EQ(try_write(data, "new"), 0);
  kill(mount_a->get_pid(), SIGSTOP);
  std::this_thread::sleep_for(std::chrono::seconds(5));
  kill(mount_a->get_pid(), SIGCONT);
  EXPECT_EQ(try_rename(a / "data", a / "out"), 0);
  EXPECT_EQ(read_content(b / "out"), "new");
  EXPECT_EQ(get_errno(flock(open_file(b / "lock", O_RDONLY).get(), LOCK_EX | LOCK_NB)),
            EWOULDBLOCK);
}

TEST_F(MountExpiredLockTest, ThreadThatSharesTheLockIsFenced) {
  write_text_file(a / "out.tmp", "output");
  const FileDescriptor lock = open_file(a / "lock", O_RDONLY | O_CREAT);
  ASSERT_EQ(get_errno(flock(lock.get(), LOCK_EX)), 0);
  expire_lock_of_a("lock");
  auto error = std::async(std::launch::async, [&] { return try_rename(a / "out.tmp", a / "out"); });
  EXPECT_EQ(error.get(), EIO);
}

TEST_F(MountExpiredLockTest, HolderChangesNoOtherFile) {
  write_text_file(a / "data", "old");
  const FileDescriptor data = open_file(a / "data", O_WRONLY);
  const FileDescriptor lock = open_file(a / "lock", O_RDONLY | O_CREAT);
  ASSERT_EQ(get_errno(flock(lock.get(), LOCK_EX)), 0);
  expire_lock_of_a("lock");
  EXPECT_EQ(get_errno(write(data.get(), "new", 3)), EIO);
  EXPECT_EQ(get_errno(ftruncate(data.get(), 0)), EIO);
  EXPECT_EQ(get_errno(mkdir((a / "done").c_str(), 0755)), EIO);
  EXPECT_EQ(get_errno(fsync(data.get())), 0);
  EXPECT_EQ(read_content(b / "data"), "old");
}

TEST_F(MountExpiredLockTest, UnrelatedProcessIsFencedUntilTheHolderExits) {
  auto holder = std::async(std::launch::async, [&] {
    return run_command(
        {"flock", a / "lock", "bash", "-c",
         R"(mkdir "$1/locked"; until [ -d "$2/done" ]; do sleep 0.05; done; mkdir "$1/late")",
         "holder", a, b});
  });
  EXPECT_TRUE(wait_until([&] { return std::filesystem::exists(b / "locked"); }));
  expire_lock_of_a("lock");
  EXPECT_EQ(try_rename(a / "locked", a / "renamed"), EIO);
  std::filesystem::create_directory(b / "done");
  EXPECT_NE(holder.get().exit_status, 0);
  EXPECT_EQ(try_rename(a / "locked", a / "renamed"), 0);
}

TEST_F(MountExpiredLockTest, AnotherMountDoesNotPublishAFileWithALostWrite) {
  write_text_file(a / "out.tmp", "old");
  const FileDescriptor file = open_file(a / "out.tmp", O_RDWR);
  ASSERT_EQ(get_errno(flock(file.get(), LOCK_EX)), 0);
  const SharedMapping mapping(file, 3);
  store_under_expired_lock("out.tmp", mapping, "new");
  ASSERT_EQ(mapping.sync(), EIO);
  EXPECT_EQ(try_rename(b / "out.tmp", b / "out"), EIO);
  write_text_file(b / "out.tmp", "rerun");
  EXPECT_EQ(try_rename(b / "out.tmp", b / "out"), 0);
}

TEST_F(MountExpiredLockTest, ReadThatWaitsForAFencedCommitDoesNotDeadlock) {
  remount_a_with_preload(select_failpoint(kNoTimedSeal));
  const FileDescriptor reader = open_file(a / "data", O_RDWR | O_CREAT);
  const FileDescriptor writer = open_file(a / "data", O_WRONLY);
  ASSERT_EQ(get_errno(flock(reader.get(), LOCK_EX)), 0);
  ASSERT_EQ(get_errno(close(dup(reader.get()))), 0);  // Its RELEASE may now be pending.
  const FileDescriptor next_holder = open_file(b / "data", O_RDONLY);
  ASSERT_EQ(write(writer.get(), "x", 1), 1);
  kill(mount_a->get_pid(), SIGSTOP);
  EXPECT_EQ(get_errno(flock(next_holder.get(), LOCK_EX)), 0);
  const auto byte_count = std::async(std::launch::async, [&] {
    char byte = 0;
    return pread(reader.get(), &byte, 1, 0);
  });
  EXPECT_EQ(byte_count.wait_for(std::chrono::milliseconds(200)), std::future_status::timeout);
  kill(mount_a->get_pid(), SIGCONT);
  if (byte_count.wait_for(std::chrono::seconds(20)) == std::future_status::timeout) {
    kill_without_successor(mount_a->get_pid());
    FAIL() << "pread did not return within 20 s";
  }
}

TEST_F(MountExpiredLockTest, ReadAheadThatFillsTheKernelsQueueDoesNotDeadlock) {
  constexpr off_t kQueueLength = 65535;  // Further background requests block.
  constexpr off_t kRequestCount = 80000;
  constexpr off_t kStride = 8192;
  remount_a_with_preload(select_failpoint(kNoTimedSeal));
  const FileDescriptor holder = open_file(a / "data", O_RDWR | O_CREAT);
  ASSERT_EQ(get_errno(ftruncate(holder.get(), kRequestCount * kStride)), 0);
  ASSERT_EQ(get_errno(flock(holder.get(), LOCK_EX)), 0);
  ASSERT_EQ(get_errno(close(dup(holder.get()))), 0);  // Its RELEASE may now be pending.
  const FileDescriptor writer = open_file(a / "output", O_WRONLY | O_CREAT);
  const FileDescriptor next_holder = open_file(b / "data", O_RDONLY);
  ASSERT_EQ(write(writer.get(), "x", 1), 1);
  kill(mount_a->get_pid(), SIGSTOP);
  EXPECT_EQ(get_errno(flock(next_holder.get(), LOCK_EX)), 0);
  std::atomic<off_t> request_count = 0;
  auto error = std::async(std::launch::async, [&] {
    for (; request_count < kRequestCount; ++request_count)
      posix_fadvise(holder.get(), request_count * kStride, 1, POSIX_FADV_WILLNEED);
    return get_errno(fsync(writer.get()));
  });
  EXPECT_TRUE(wait_until([&] { return request_count >= kQueueLength; }));
  kill(mount_a->get_pid(), SIGCONT);
  if (error.wait_for(std::chrono::seconds(60)) == std::future_status::timeout) {
    kill_without_successor(mount_a->get_pid());
    FAIL() << "fsync did not return within 60 s";
  }
  EXPECT_EQ(error.get(), EIO);
  EXPECT_EQ(get_errno(flock(holder.get(), LOCK_UN)), 0);
}

TEST_F(MountExpiredLockTest, MappedStoreToAnotherFileIsFenced) {
  write_text_file(a / "data", "old");
  const FileDescriptor data = open_file(a / "data", O_RDWR);
  const SharedMapping mapping(data, 3);
  const FileDescriptor lock = open_file(a / "lock", O_RDONLY | O_CREAT);
  ASSERT_EQ(get_errno(flock(lock.get(), LOCK_EX)), 0);
  expire_lock_of_a("lock");
  mapping.store("new");
  EXPECT_EQ(mapping.sync(), EIO);
  EXPECT_EQ(read_content(b / "data"), "old");
}

TEST_F(MountExpiredLockTest, RefusedStoreOfAProcessWithoutALockBlocksPublication) {
  auto holder = std::async(std::launch::async, [&] {
    return run_command({"flock", a / "lock", "bash", "-c",
                        R"(exec 8<> "$1/out.tmp"; mkdir "$2/locked"
                        until [ -d "$2/done" ]; do sleep 0.05; done)",
                        "holder", a, b});
  });
  absl::Cleanup stop_holder = [this] { std::filesystem::create_directory(b / "done"); };
  ASSERT_TRUE(wait_until([&] { return std::filesystem::exists(b / "locked"); }));
  write_text_file(a / "out.tmp", "old");
  const SharedMapping mapping(open_file(a / "out.tmp", O_RDWR), 3);
  mapping.store("old");
  expire_lock_of_a("lock");
  mapping.store("new");
  ASSERT_EQ(mapping.sync(), EIO);
  EXPECT_EQ(try_rename(b / "out.tmp", b / "out"), EIO);
  write_text_file(b / "out.tmp", "rerun");
  EXPECT_EQ(try_rename(b / "out.tmp", b / "out"), 0);
  std::move(stop_holder).Invoke();
  EXPECT_EQ(holder.get().exit_status, 0);
}

TEST_F(MountExpiredLockTest, StoreThatAReadersExpiredLockRefusesBlocksPublication) {
  write_text_file(a / "out.tmp", "old");
  auto reader = std::async(std::launch::async, [&] {
    return run_command({"flock", "--shared", a / "out.tmp", "bash", "-c",
                        R"(mkdir "$1/locked"; until [ -d "$1/done" ]; do sleep 0.05; done)",
                        "reader", b});
  });
  absl::Cleanup stop_reader = [this] { std::filesystem::create_directory(b / "done"); };
  ASSERT_TRUE(wait_until([&] { return std::filesystem::exists(b / "locked"); }));
  const SharedMapping mapping(open_file(a / "out.tmp", O_RDWR), 3);
  store_under_expired_lock("out.tmp", mapping, "new");
  ASSERT_EQ(mapping.sync(), EIO);
  EXPECT_EQ(try_rename(b / "out.tmp", b / "out"), EIO);
  std::move(stop_reader).Invoke();
  reader.wait();
}

TEST_F(MountExpiredLockTest, StoreUnderAnExpiredLockMarksTheRerunAndDoesNotChangeIt) {
  write_text_file(a / "out.tmp", "old");
  const FileDescriptor file = open_file(a / "out.tmp", O_RDWR);
  ASSERT_EQ(get_errno(flock(file.get(), LOCK_EX)), 0);
  const SharedMapping mapping(file, 3);
  mapping.store("one");
  kill(mount_a->get_pid(), SIGSTOP);
  EXPECT_EQ(get_errno(flock(open_file(b / "out.tmp", O_RDONLY).get(), LOCK_EX)), 0);
  write_text_file(b / "out.tmp", "two");
  kill(mount_a->get_pid(), SIGCONT);
  ASSERT_EQ(get_errno(flock(file.get(), LOCK_UN)), 0);
  EXPECT_EQ(try_rename(b / "out.tmp", b / "out"), EIO);
  EXPECT_EQ(run_command({"cat", b / "out.tmp"}).output, "two");
  write_text_file(b / "out.tmp", "two");
  EXPECT_EQ(try_rename(b / "out.tmp", b / "out"), 0);
}

TEST_F(MountExpiredLockTest, FsyncOfALaterDescriptorReportsALossThatOnlyCloseHasReturned) {
  write_text_file(a / "data", "old");
  {
    const FileDescriptor data = open_file(a / "data", O_RDWR);
    ASSERT_EQ(get_errno(flock(data.get(), LOCK_EX)), 0);
    const SharedMapping mapping(data, 3);
    store_under_expired_lock("data", mapping, "new");
    ASSERT_EQ(get_errno(flock(data.get(), LOCK_UN)), 0);
    ASSERT_EQ(get_errno(close(dup(data.get()))), EIO);
  }
  EXPECT_EQ(get_errno(fsync(open_file(a / "data", O_RDWR).get())), EIO);
  EXPECT_EQ(get_errno(fsync(open_file(a / "data", O_RDWR).get())), 0);
}

TEST_F(MountExpiredLockTest, OpenDropsThePagesOfALostStore) {
  // Reads of a large file use the page cache.
  write_text_file(b / "data", std::string(65536, 'o'));
  const FileDescriptor idle_file = open_file(a / "data", O_RDONLY);
  const FileDescriptor lock = open_file(a / "lock", O_RDONLY | O_CREAT);
  ASSERT_EQ(get_errno(flock(lock.get(), LOCK_EX)), 0);
  const SharedMapping mapping(open_file(a / "data", O_RDWR), 3);
  expire_lock_of_a("lock");
  mapping.store("new");
  ASSERT_EQ(mapping.sync(), EIO);
  ASSERT_EQ(get_errno(close(dup(idle_file.get()))), 0);  // Confirms the version of its open.
  EXPECT_EQ(read_content(a / "data").substr(0, 3), "ooo");
}

TEST_F(MountExpiredLockTest, MappedStoreOfAnUnrelatedProcessIsFenced) {
  write_text_file(a / "data", "old");
  auto holder = std::async(std::launch::async, [&] {
    return run_command({"bash", "-c", R"(exec 8< "$1/data" 9> "$1/lock"; flock 9; mkdir "$2/locked"
                        until [ -d "$2/done" ]; do sleep 0.05; done)",
                        "holder", a, b});
  });
  EXPECT_TRUE(wait_until([&] { return std::filesystem::exists(b / "locked"); }));
  const FileDescriptor data = open_file(a / "data", O_RDWR);
  const SharedMapping mapping(data, 3);
  expire_lock_of_a("lock");
  mapping.store("new");
  EXPECT_EQ(mapping.sync(), EIO);
  EXPECT_EQ(read_content(b / "data"), "old");
  std::filesystem::create_directory(b / "done");
  EXPECT_EQ(holder.get().exit_status, 0);
}

TEST_F(MountExpiredLockTest, MappedStoreBeforeTheUnlockDoesNotOverwriteTheRerun) {
  write_text_file(a / "out.tmp", "old");
  const FileDescriptor data = open_file(a / "out.tmp", O_RDWR);
  const SharedMapping mapping(data, 3);
  const FileDescriptor lock = open_file(a / "lock", O_RDONLY | O_CREAT);
  ASSERT_EQ(get_errno(flock(lock.get(), LOCK_EX)), 0);
  expire_lock_of_a("lock");
  write_text_file(b / "out.tmp", "two");
  EXPECT_EQ(std::filesystem::file_size(a / "out.tmp"), 3);
  mapping.store("new");
  ASSERT_EQ(get_errno(flock(lock.get(), LOCK_UN)), 0);
  EXPECT_EQ(mapping.sync(), EIO);
  EXPECT_EQ(read_content(b / "out.tmp"), "two");
  EXPECT_EQ(try_rename(b / "out.tmp", b / "out"), EIO);  // The lost store followed the truncation.
}

TEST_F(MountExpiredLockTest, LostStoreAfterARemoteTruncationBlocksEveryRename) {
  write_text_file(a / "out.tmp", "old");
  const FileDescriptor file = open_file(a / "out.tmp", O_RDWR);
  ASSERT_EQ(get_errno(flock(file.get(), LOCK_EX)), 0);
  const SharedMapping mapping(file, 3);
  ASSERT_EQ(get_errno(mlock(mapping.get_address(), 3)), 0);  // A later page fault would fail.
  // The daemon stays stopped until the store, because it may evict the page of an expired lock.
  kill(mount_a->get_pid(), SIGSTOP);
  EXPECT_EQ(get_errno(flock(open_file(b / "out.tmp", O_RDONLY).get(), LOCK_EX)), 0);
  write_text_file(b / "out.tmp", "two");  // Revokes the registration of `a`.
  mapping.store("new");  // Precedes the eviction of the page, after which it would give SIGBUS.
  kill(mount_a->get_pid(), SIGCONT);
  ASSERT_EQ(mapping.sync(), EIO);
  ASSERT_EQ(get_errno(flock(file.get(), LOCK_UN)), 0);
  EXPECT_EQ(try_rename(a / "out.tmp", a / "out"), EIO);
  EXPECT_EQ(try_rename(b / "out.tmp", b / "out"), EIO);
  EXPECT_EQ(run_command({"cat", b / "out.tmp"}).output, "two");
}

class MountUnidentifiedHolderTest : public MountExpiredLockTest {
 protected:
  MountUnidentifiedHolderTest() { pid_namespace = PidNamespace::kOwn; }
};

TEST_F(MountUnidentifiedHolderTest, HolderInAnotherPidNamespaceIsFenced) {
  write_text_file(a / "out.tmp", "output");
  const FileDescriptor lock = open_file(a / "lock", O_RDONLY | O_CREAT);
  ASSERT_EQ(get_errno(flock(lock.get(), LOCK_EX)), 0);
  expire_lock_of_a("lock");
  EXPECT_EQ(try_rename(a / "out.tmp", a / "out"), EIO);
  ASSERT_EQ(get_errno(flock(lock.get(), LOCK_UN)), 0);
  EXPECT_EQ(try_rename(a / "out.tmp", a / "out"), 0);
}

TEST_F(MountUnidentifiedHolderTest, HolderIsFencedUnderAnotherUid) {
  const FileDescriptor data = open_file(a / "data", O_WRONLY | O_CREAT | O_SYNC);
  const FileDescriptor lock = open_file(a / "lock", O_RDONLY | O_CREAT);
  ASSERT_EQ(get_errno(set_flock_lock(lock.get())), 0);
  expire_lock_of_a("lock");
  run_as({.uid = 1001, .gid = 2001}, [&] { EXPECT_EQ(try_write(data, "late"), EIO); });
  EXPECT_EQ(read_content(b / "data"), "");
}

using MountKilledDaemonTest = MountTest;

TEST_F(MountKilledDaemonTest, FileWithLostMappedStoresIsNotPublished) {
  write_text_file(a / "out.tmp", "old");
  const FileDescriptor file = open_file(a / "out.tmp", O_RDWR);
  const SharedMapping mapping(file, 3);
  mapping.store("new");
  mount_a->kill_daemon();
  EXPECT_EQ(try_rename(b / "out.tmp", b / "out"), EIO);
}

TEST_F(MountExpiredLockTest, ExpiryWarningEscapesTheName) {
  const std::string name = "lock\nforged line";
  {
    const FileDescriptor file = open_file(a / name, O_RDONLY | O_CREAT);
    ASSERT_EQ(get_errno(set_flock_lock(file.get())), 0);
    expire_lock_of_a(name);
    EXPECT_EQ(try_open(a / "new", O_CREAT), EIO);
  }
  EXPECT_EQ(mount_a->stop_daemon().find("\nforged line"), std::string::npos);
}

}  // namespace
}  // namespace tetherfs::cluster_test
