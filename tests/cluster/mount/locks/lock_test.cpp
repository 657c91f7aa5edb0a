#include <sys/file.h>
#include <sys/mman.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <future>
#include <thread>

#include <gmock/gmock.h>

#include "base/ids.h"
#include "cluster/known_issues/known_issue.h"
#include "cluster/mount/support/mount_calls.h"
#include "cluster/mount/support/mount_fixture.h"
#include "cluster/support/cluster_access.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

enum class LockCall : std::uint8_t { kFcntl, kOfd, kFlock };

struct flock make_range(short type, off_t start = 0, off_t length = 0) {
  return {.l_type = type, .l_whence = SEEK_SET, .l_start = start, .l_len = length, .l_pid = 0};
}

int try_fcntl(const FileDescriptor& file, int command, struct flock range) {
  return get_errno(fcntl(file.get(), command, &range));
}

// Locks the whole file. `type` is F_RDLCK, F_WRLCK or F_UNLCK. Returns 0 or the errno value.
int try_lock(LockCall call, const FileDescriptor& file, short type, bool waits) {
  if (call == LockCall::kFcntl)
    return try_fcntl(file, waits ? F_SETLKW : F_SETLK, make_range(type));
  if (call == LockCall::kOfd)
    return try_fcntl(file, waits ? F_OFD_SETLKW : F_OFD_SETLK, make_range(type));
  int operation = type == F_RDLCK ? LOCK_SH : LOCK_EX;
  if (type == F_UNLCK) operation = LOCK_UN;
  return get_errno(flock(file.get(), waits ? operation : operation | LOCK_NB));
}

// Returns the type of the lock that would exclude an exclusive one, or F_UNLCK.
short find_conflict_type(const FileDescriptor& file) {
  struct flock range = make_range(F_WRLCK);
  EXPECT_EQ(get_errno(fcntl(file.get(), F_OFD_GETLK, &range)), 0);
  return range.l_type;
}

// Each mount is another lock owner, even for the fcntl locks of one process.
class MountLockTest : public MountTest {
 protected:
  using MountTest::MountTest;

  void SetUp() override {
    MountTest::SetUp();
    if (IsSkipped()) return;
    file_a = open_file(a / "f", O_RDWR | O_CREAT);
    file_b = open_file(b / "f", O_RDWR);
  }

  FileDescriptor file_a;
  FileDescriptor file_b;
};

class MountLockCallTest : public MountLockTest, public testing::WithParamInterface<LockCall> {
 protected:
  using MountLockTest::MountLockTest;

  static int set_lock(const FileDescriptor& file, short type) {
    return try_lock(GetParam(), file, type, /*waits=*/false);
  }
  static int wait_for_lock(const FileDescriptor& file, short type) {
    return try_lock(GetParam(), file, type, /*waits=*/true);
  }
};

class MountLockExpiryTest : public MountLockCallTest {
 protected:
  MountLockExpiryTest() : MountLockCallTest({"--lock-lease-seconds", "3"}) {}
};

std::string get_call_name(const testing::TestParamInfo<LockCall>& parameter) {
  return std::array{"Fcntl", "Ofd", "Flock"}.at(to_underlying(parameter.param));
}

const auto kAllCalls = testing::Values(LockCall::kFcntl, LockCall::kOfd, LockCall::kFlock);
INSTANTIATE_TEST_SUITE_P(, MountLockCallTest, kAllCalls, get_call_name);
INSTANTIATE_TEST_SUITE_P(, MountLockExpiryTest, kAllCalls, get_call_name);

TEST_P(MountLockCallTest, SharedLocksExcludeOnlyExclusiveOnes) {
  EXPECT_EQ(set_lock(file_a, F_RDLCK), 0);
  EXPECT_EQ(set_lock(file_b, F_WRLCK), EAGAIN);
  EXPECT_EQ(set_lock(file_b, F_RDLCK), 0);
  EXPECT_EQ(set_lock(file_a, F_UNLCK), 0);
  EXPECT_EQ(set_lock(file_b, F_WRLCK), 0);
  EXPECT_EQ(set_lock(file_a, F_RDLCK), EAGAIN);
}

TEST_P(MountLockCallTest, SurvivesFailoverAndExpiresAfterTheDaemonIsKilled) {
  ASSERT_EQ(set_lock(file_a, F_WRLCK), 0);
  const GroupId partition = get_partition(ObjectId{get_stat(a / "f").st_ino});
  cluster->kill_server(find_leader(*cluster, static_cast<int>(to_underlying(partition))));
  EXPECT_EQ(set_lock(file_b, F_WRLCK), EAGAIN);
  mount_a->kill_daemon();
  EXPECT_EQ(wait_for_lock(file_b, F_WRLCK), 0);
}

TEST_P(MountLockCallTest, CloseReleasesTheLockAndWakesAWaiter) {
  ASSERT_EQ(set_lock(file_a, F_WRLCK), 0);
  ASSERT_EQ(try_write(file_a, "data"), 0);
  auto waiter = std::async(std::launch::async, [&] { return wait_for_lock(file_b, F_WRLCK); });
  EXPECT_EQ(waiter.wait_for(200ms), std::future_status::timeout);
  file_a = {};
  EXPECT_EQ(waiter.get(), 0);
  EXPECT_EQ(read_content(file_b), "data");
}

TEST_P(MountLockCallTest, OnlyFcntlLocksEndWithTheCloseOfADuplicate) {
  ASSERT_EQ(set_lock(file_a, F_WRLCK), 0);
  close(dup(file_a.get()));
  EXPECT_EQ(try_open(a / "f", O_RDONLY), 0);
  EXPECT_EQ(set_lock(file_b, F_WRLCK), GetParam() == LockCall::kFcntl ? 0 : EAGAIN);
}

TEST_P(MountLockCallTest, ReopeningAtOnceKeepsTheNewLock) {
  for (int round = 0; round < 50; ++round) {
    file_a = {};
    file_a = open_file(a / "f", O_RDWR);
    ASSERT_EQ(wait_for_lock(file_a, F_WRLCK), 0);
    ASSERT_EQ(set_lock(file_b, F_RDLCK), EAGAIN);
  }
}

TEST_P(MountLockCallTest, SignalEndsAWaitAndLeavesNoLock) {
  struct sigaction action{};
  action.sa_handler = [](int /*signal*/) {};
  ASSERT_EQ(sigaction(SIGUSR1, &action, nullptr), 0);
  ASSERT_EQ(set_lock(file_a, F_WRLCK), 0);
  std::atomic<int> result = -1;
  std::jthread waiter([&] { result = wait_for_lock(file_b, F_WRLCK); });
  EXPECT_TRUE(wait_until(
      [&] { return result != -1 || pthread_kill(waiter.native_handle(), SIGUSR1) != 0; }));
  ASSERT_EQ(set_lock(file_a, F_UNLCK), 0);
  waiter.join();
  EXPECT_EQ(result, EINTR);
  std::this_thread::sleep_for(200ms);
  EXPECT_EQ(set_lock(file_a, F_WRLCK), 0);
}

TEST_P(MountLockCallTest, CounterReachesTheExactTotal) {
  constexpr int kThreadCount = 2;
  constexpr int kIncrementCount = 150;
  ASSERT_EQ(try_write(file_a, "0"), 0);
  ASSERT_EQ(get_errno(fsync(file_a.get())), 0);
  run_concurrently(kThreadCount, [&](int thread) {
    const FileDescriptor& file = thread == 0 ? file_a : file_b;
    for (int round = 0; round < kIncrementCount; ++round) {
      ASSERT_EQ(wait_for_lock(file, F_WRLCK), 0);
      const std::string value = std::to_string(std::stoi(read_content(file)) + 1);
      EXPECT_EQ(pwrite(file.get(), value.data(), value.size(), 0), value.size());
      ASSERT_EQ(set_lock(file, F_UNLCK), 0);
    }
  });
  EXPECT_EQ(read_content(a / "f"), std::to_string(kThreadCount * kIncrementCount));
}

TEST_P(MountLockExpiryTest, RenewalKeepsALockThroughARestartOfAllServers) {
  ASSERT_EQ(set_lock(file_a, F_WRLCK), 0);
  cluster->stop();
  std::this_thread::sleep_for(4s);
  cluster->start();
  std::this_thread::sleep_for(4s);
  EXPECT_EQ(set_lock(file_b, F_WRLCK), EAGAIN);
  EXPECT_EQ(try_write(file_a, "data"), 0);
  EXPECT_EQ(get_errno(fsync(file_a.get())), 0);
}

TEST_P(MountLockExpiryTest, StoppedDaemonCannotWriteAfterItsLockExpired) {
  ASSERT_EQ(set_lock(file_a, F_WRLCK), 0);
  ASSERT_EQ(try_write(file_a, "buffered by a"), 0);
  kill(mount_a->get_pid(), SIGSTOP);
  EXPECT_EQ(wait_for_lock(file_b, F_WRLCK), 0);
  EXPECT_EQ(try_write(file_b, "written by b."), 0);
  EXPECT_EQ(set_lock(file_b, F_UNLCK), 0);
  kill(mount_a->get_pid(), SIGCONT);

  // The write fails at once if the daemon has learned of the expiry.
  const int write_error = try_write(file_a, "late");
  EXPECT_EQ(write_error != 0 ? write_error : get_errno(fsync(file_a.get())), EIO);
  EXPECT_EQ(set_lock(file_a, F_WRLCK), EIO);
  EXPECT_EQ(try_write(open_file(a / "f", O_WRONLY | O_APPEND), "late"), EIO);
  EXPECT_EQ(read_content(b / "f"), "written by b.");

  EXPECT_EQ(set_lock(file_a, F_UNLCK), 0);
  file_a = {};
  file_a = open_file(a / "f", O_RDWR);
  EXPECT_EQ(wait_for_lock(file_a, F_WRLCK), 0);
  EXPECT_EQ(read_content(file_a), "written by b.");
  EXPECT_EQ(try_write(file_a, "WRITTEN"), 0);
  EXPECT_EQ(set_lock(file_a, F_UNLCK), 0);
  EXPECT_EQ(read_content(b / "f"), "WRITTEN by b.");
}

TEST_F(MountLockTest, RangesSplitAndGetlkReportsTheConflict) {
  ASSERT_EQ(try_fcntl(file_a, F_SETLK, make_range(F_WRLCK, 10)), 0);
  ASSERT_EQ(try_fcntl(file_a, F_SETLK, make_range(F_UNLCK, 20, 10)), 0);
  EXPECT_EQ(try_fcntl(file_b, F_SETLK, make_range(F_WRLCK, 20, 10)), 0);
  EXPECT_EQ(try_fcntl(file_b, F_SETLK, make_range(F_RDLCK, 20, 11)), EAGAIN);
  EXPECT_EQ(get_errno(flock(file_b.get(), LOCK_EX | LOCK_NB)), 0);

  const auto find_conflict = [](const FileDescriptor& file, int command, struct flock range) {
    EXPECT_EQ(get_errno(fcntl(file.get(), command, &range)), 0);
    return std::tuple(range.l_type, range.l_start, range.l_len, range.l_pid);
  };
  using testing::FieldsAre;
  EXPECT_THAT(find_conflict(file_b, F_GETLK, make_range(F_RDLCK, 0, 25)),
              FieldsAre(F_WRLCK, 10, 10, 0));
  EXPECT_THAT(find_conflict(file_a, F_OFD_GETLK, make_range(F_RDLCK, 99, 1)),
              FieldsAre(F_WRLCK, 30, 0, testing::AnyOf(getpid(), -1)));
  EXPECT_EQ(std::get<0>(find_conflict(file_b, F_GETLK, make_range(F_WRLCK, 0, 10))), F_UNLCK);
}

TEST_F(MountLockTest, GetlkOnTheSameMountSeesAnOfdLockOnlyUntilTheLastClose) {
  for (int round = 0; round < 10; ++round) {
    FileDescriptor holder = open_file(a / "f", O_RDWR);
    ASSERT_EQ(try_lock(LockCall::kOfd, holder, F_WRLCK, /*waits=*/false), 0);
    close(dup(holder.get()));
    ASSERT_EQ(find_conflict_type(file_a), F_WRLCK);
    holder = {};
    ASSERT_EQ(find_conflict_type(file_a), F_UNLCK);
  }
}

// The kernel sends RELEASE only after the read-ahead.
TEST_P(MountLockCallTest, CloseDuringReadAheadReleasesTheLockForTheSameMount) {
  constexpr std::size_t kFileBytes = 1 << 20;
  for (int round = 0; round < 10; ++round) {
    ASSERT_EQ(try_write(file_b, std::string(kFileBytes, 'x')), 0);
    ASSERT_EQ(get_errno(fsync(file_b.get())), 0);
    FileDescriptor holder = open_file(a / "f", O_RDONLY);
    ASSERT_EQ(set_lock(holder, F_RDLCK), 0);
    ASSERT_EQ(posix_fadvise(holder.get(), round * kFileBytes, kFileBytes, POSIX_FADV_WILLNEED), 0);
    holder = {};
    if (round % 2 == 0) {
      ASSERT_EQ(find_conflict_type(file_a), F_UNLCK);
    }
    ASSERT_EQ(set_lock(file_a, F_WRLCK), 0);
    ASSERT_EQ(set_lock(file_a, F_UNLCK), 0);
  }
}

// RELEASE waits in the kernel while the read-ahead of another file occupies all background upcalls.
TEST_P(MountLockCallTest, CloseAtTheBackgroundLimitReleasesTheLockForTheSameMount) {
  constexpr off_t kBackgroundLimit = 128;
  constexpr off_t kStrideBytes = 128 << 10;
  const FileDescriptor writer = open_file(b / "other", O_WRONLY | O_CREAT);
  ASSERT_EQ(try_write(writer, std::string(kBackgroundLimit * kStrideBytes, 'x')), 0);
  ASSERT_EQ(get_errno(fsync(writer.get())), 0);
  const FileDescriptor reader = open_file(a / "other", O_RDONLY);
  FileDescriptor holder = open_file(a / "f", O_RDONLY);
  ASSERT_EQ(set_lock(holder, F_RDLCK), 0);

  for (int server = 1; server <= server_count; ++server) cluster->pause_server(server);
  const std::jthread resumer([&] {
    std::this_thread::sleep_for(500ms);
    for (int server = 1; server <= server_count; ++server) cluster->resume_server(server);
  });
  for (off_t index = 0; index < kBackgroundLimit; ++index) {
    ASSERT_EQ(posix_fadvise(reader.get(), index * kStrideBytes, 1, POSIX_FADV_WILLNEED), 0);
  }
  holder = {};
  std::this_thread::sleep_for(100ms);
  EXPECT_EQ(find_conflict_type(file_a), F_UNLCK);
  EXPECT_EQ(set_lock(file_a, F_WRLCK), 0);
}

TEST_F(MountLockTest, TwoFlockUpgradesDoNotDeadlock) {
  ASSERT_EQ(get_errno(flock(file_a.get(), LOCK_SH)), 0);
  ASSERT_EQ(get_errno(flock(file_b.get(), LOCK_SH)), 0);
  run_concurrently(2, [&](int thread) {
    const FileDescriptor& file = thread == 0 ? file_a : file_b;
    EXPECT_EQ(get_errno(flock(file.get(), LOCK_EX)), 0);
    EXPECT_EQ(get_errno(flock(file.get(), LOCK_UN)), 0);
  });
}

TEST_F(MountLockTest, OneOfTwoFcntlUpgradesGetsEdeadlkAfterAFailover) {
  ASSERT_EQ(try_fcntl(file_a, F_SETLK, make_range(F_RDLCK)), 0);
  ASSERT_EQ(try_fcntl(file_b, F_SETLK, make_range(F_RDLCK)), 0);
  const auto upgrade_and_unlock = [](const FileDescriptor& file) {
    const int error = try_fcntl(file, F_SETLKW, make_range(F_WRLCK));
    EXPECT_EQ(try_fcntl(file, F_SETLK, make_range(F_UNLCK)), 0);
    return error;
  };
  auto first = std::async(std::launch::async, upgrade_and_unlock, std::cref(file_a));
  EXPECT_EQ(first.wait_for(200ms), std::future_status::timeout);
  const GroupId partition = get_partition(ObjectId{get_stat(a / "f").st_ino});
  cluster->kill_server(find_leader(*cluster, static_cast<int>(to_underlying(partition))));
  const std::array errors{upgrade_and_unlock(file_b), first.get()};
  EXPECT_THAT(errors, testing::UnorderedElementsAre(0, EDEADLK));
}

TEST_F(MountLockTest, OneWaiterInACycleOverTwoFilesGetsEdeadlk) {
  const FileDescriptor second_a = open_file(a / "second", O_RDWR | O_CREAT);
  const FileDescriptor second_b = open_file(b / "second", O_RDWR);
  ASSERT_EQ(try_fcntl(file_a, F_SETLK, make_range(F_WRLCK)), 0);
  ASSERT_EQ(try_fcntl(second_b, F_SETLK, make_range(F_WRLCK)), 0);
  const auto lock_and_release = [](const FileDescriptor& file, const FileDescriptor& held_file) {
    const int error = try_fcntl(file, F_SETLKW, make_range(F_WRLCK));
    EXPECT_EQ(try_fcntl(held_file, F_SETLK, make_range(F_UNLCK)), 0);
    return error;
  };
  auto first = std::async(std::launch::async, [&] { return lock_and_release(second_a, file_a); });
  const std::array errors{lock_and_release(file_b, second_b), first.get()};
  EXPECT_THAT(errors, testing::UnorderedElementsAre(0, EDEADLK));
}

using KnownIssueClosedLockTest = MountTest;

TEST_F(KnownIssueClosedLockTest, NonblockingRequestFailsForAClosedLockOfAStoppedDaemon) {
  expect_known_issue_in_any_round("flock gives EAGAIN", [&](const std::string& name) {
    std::optional holder = open_file(a / name, O_RDONLY | O_CREAT);
    const FileDescriptor remote_file = open_file(b / name, O_RDONLY);
    EXPECT_EQ(get_errno(flock(holder->get(), LOCK_EX)), 0);
    // The unlock must first store these bytes.
    const FileDescriptor output = open_file(a / "output", O_WRONLY | O_CREAT);
    EXPECT_EQ(try_write(output, std::string(1 << 20, 'x')), 0);
    holder.reset();
    kill(mount_a->get_pid(), SIGSTOP);
    const int error = get_errno(flock(remote_file.get(), LOCK_EX | LOCK_NB));
    kill(mount_a->get_pid(), SIGCONT);
    return error == EAGAIN;
  });
}

TEST_F(MountLockTest, NonblockingRequestsAndOfdLocksCauseNoEdeadlk) {
  ASSERT_EQ(try_fcntl(file_a, F_SETLK, make_range(F_RDLCK)), 0);
  ASSERT_EQ(try_fcntl(file_b, F_OFD_SETLK, make_range(F_RDLCK)), 0);
  auto first =
      std::async(std::launch::async, try_fcntl, std::cref(file_a), F_SETLKW, make_range(F_WRLCK));
  EXPECT_EQ(first.wait_for(200ms), std::future_status::timeout);
  EXPECT_EQ(try_fcntl(file_b, F_OFD_SETLK, make_range(F_WRLCK)), EAGAIN);
  auto second = std::async(std::launch::async, try_fcntl, std::cref(file_b), F_OFD_SETLKW,
                           make_range(F_WRLCK));
  EXPECT_EQ(second.wait_for(1200ms), std::future_status::timeout);
  EXPECT_EQ(try_fcntl(file_b, F_OFD_SETLK, make_range(F_UNLCK)), 0);
  EXPECT_EQ(first.get(), 0);
  EXPECT_EQ(try_fcntl(file_a, F_SETLK, make_range(F_UNLCK)), 0);
  EXPECT_EQ(second.get(), 0);
}

TEST_F(MountLockTest, LocksOrderStoresThroughSharedMappings) {
  constexpr int kIncrementCount = 50;
  ASSERT_EQ(get_errno(ftruncate(file_a.get(), sizeof(int))), 0);
  run_concurrently(2, [&](int thread) {
    const FileDescriptor file = open_file((thread == 0 ? a : b) / "f", O_RDWR);
    void* mapping = mmap(nullptr, sizeof(int), PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
    ASSERT_NE(mapping, MAP_FAILED);
    for (int round = 0; round < kIncrementCount; ++round) {
      ASSERT_EQ(get_errno(flock(file.get(), LOCK_EX)), 0);
      ++*static_cast<int*>(mapping);
      ASSERT_EQ(get_errno(flock(file.get(), LOCK_UN)), 0);
    }
    munmap(mapping, sizeof(int));
  });
  int total = 0;
  EXPECT_EQ(read(open_file(b / "f", O_RDONLY).get(), &total, sizeof total), sizeof total);
  EXPECT_EQ(total, 2 * kIncrementCount);
}

TEST_F(MountLockTest, KilledProcessLosesItsLock) {
  const Process holder({"flock", "--no-fork", a / "f", "sleep", "1000"});
  ASSERT_TRUE(wait_until([&] {
    return try_lock(LockCall::kFlock, open_file(b / "f", O_RDONLY), F_RDLCK, false) == EAGAIN;
  }));
  kill(holder.get_pid(), SIGKILL);
  EXPECT_EQ(get_errno(flock(file_b.get(), LOCK_EX)), 0);
}

TEST_F(MountLockTest, UnmountReleasesAllLocks) {
  ASSERT_EQ(get_errno(flock(file_a.get(), LOCK_EX)), 0);
  ASSERT_EQ(try_fcntl(file_a, F_SETLK, make_range(F_WRLCK)), 0);
  mount_a.reset();
  EXPECT_EQ(get_errno(flock(file_b.get(), LOCK_EX | LOCK_NB)), 0);
  EXPECT_EQ(try_fcntl(file_b, F_SETLK, make_range(F_WRLCK)), 0);
}

TEST_F(MountLockTest, SqliteTransactionsFromTwoMountsAddUp) {
  constexpr int kProcessCount = 4;
  constexpr int kTransactionCount = 25;
  const auto run_sqlite = [](const fs::path& mount, const std::string& statements) {
    const CommandResult result = run_command(
        {"sqlite3", "-bail", "-cmd", ".timeout 200000", mount / "db", statements}, 200s);
    EXPECT_EQ(result.exit_status, 0) << result;
    return result.output;
  };
  run_sqlite(a,
             "CREATE TABLE counter(total); INSERT INTO counter VALUES(0); CREATE TABLE log(total "
             "UNIQUE, padding);");
  std::string statements;
  for (int index = 0; index < kTransactionCount; ++index) {
    statements +=
        "BEGIN IMMEDIATE; UPDATE counter SET total = total + 1;"
        "INSERT INTO log SELECT total, randomblob(3000) FROM counter; COMMIT;";
  }
  run_concurrently(kProcessCount,
                   [&](int index) { run_sqlite(index % 2 == 0 ? a : b, statements); });
  EXPECT_EQ(run_sqlite(b,
                       "PRAGMA journal_mode; PRAGMA integrity_check; SELECT total FROM counter; "
                       "SELECT count(*) FROM log;"),
            fmt::format("delete\nok\n{0}\n{0}\n", kProcessCount * kTransactionCount));
}

}  // namespace
}  // namespace tetherfs::cluster_test
