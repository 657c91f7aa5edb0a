// A process is killed and reaped while its changes cannot reach the servers, and its rerun uses
// another mount. The same blocked commits show which files an unlock waits for.
#include <sys/file.h>

#include <atomic>
#include <csignal>
#include <future>
#include <mutex>
#include <set>
#include <thread>

#include "cluster/known_issues/known_issue.h"
#include "cluster/mount/support/mount_calls.h"
#include "cluster/mount/support/proxied_mount_fixture.h"
#include "cluster/mount/support/shared_mapping.h"

namespace tetherfs::cluster_test {
namespace {

class MountKilledCallerTest : public ProxiedMountTest {
 protected:
  using ProxiedMountTest::ProxiedMountTest;

  void SetUp() override {
    ProxiedMountTest::SetUp();
    if (!proxy) return;
    proxy->discard_frames([this](const ClusterProxy::Frame& frame) {
      const auto& extents = frame.envelope.request().mutation().write().extents();
      if (is_reply_blocked) {
        return frame.envelope.response().mutation().attributes().size() == kBlockedData.size();
      }
      const bool is_blocked =
          is_commit_blocked && !extents.empty() && extents[0].data().starts_with(kBlockedData);
      if (is_blocked) {
        const std::scoped_lock lock(mutex_);
        blocked_files_.insert(frame.envelope.request().mutation().write().object());
        has_blocked_commit = true;
      }
      // A writer that is not silent would be revoked only after 60 s.
      const proto::Request& request = frame.envelope.request();
      return is_blocked ||
             (is_commit_blocked && (request.has_poll_writer_callbacks() ||
                                    !request.heartbeat().writer_partitions().empty()));
    });
  }

  // Runs `script` with the path of out.tmp as $1, and kills its shell.
  void run_killed_job(const std::string& script = R"(exec > "$1"; printf killed)") const {
    const auto job = run_command({"bash", "-c", script + "; kill -KILL $$", "job", a / "out.tmp"});
    ASSERT_EQ(job.exit_status, 128 + SIGKILL);
  }

  // Returns whether `unlock` returns 0 within `timeout`, while commits are blocked.
  bool finishes_unlock(const std::function<int()>& unlock, std::chrono::seconds timeout) {
    auto status = std::async(std::launch::async, unlock);
    const bool has_finished = status.wait_for(timeout) == std::future_status::ready;
    is_commit_blocked = false;
    EXPECT_EQ(status.get(), 0);
    return has_finished;
  }

  // `command` creates the directory "locked" under its lock, and unlocks once "written" exists.
  bool finishes_beside_blocked_write(const Arguments& command, std::chrono::seconds timeout) {
    const FileDescriptor log = open_file(a / "log", O_WRONLY | O_CREAT);
    auto holder = std::async(std::launch::async, [&] { return run_command(command); });
    while (!std::filesystem::exists(a / "locked") &&
           holder.wait_for(std::chrono::milliseconds(10)) != std::future_status::ready) {
    }
    EXPECT_EQ(write(log.get(), "killed", 6), 6);
    std::filesystem::create_directory(a / "written");
    return finishes_unlock([&] { return holder.get().exit_status; }, timeout);
  }

  std::size_t get_blocked_file_count() {
    const std::scoped_lock lock(mutex_);
    return blocked_files_.size();
  }

  static constexpr std::string_view kBlockedData = "killed";
  std::atomic<bool> is_commit_blocked = true;
  std::atomic<bool> has_blocked_commit = false;
  std::atomic<bool> is_reply_blocked = false;

 private:
  std::mutex mutex_;
  std::set<std::uint64_t> blocked_files_;
};

TEST_F(MountKilledCallerTest, BufferedWritesDoNotOverwriteTheRerun) {
  run_killed_job();
  write_text_file(b / "out.tmp", "rerun output");
  is_commit_blocked = false;
  FileDescriptor file;
  // The guard of the lapse refuses the open at first.
  ASSERT_TRUE(wait_until([&] {
    file = FileDescriptor(open((a / "out.tmp").c_str(), O_WRONLY | O_CLOEXEC));
    return file.is_open();
  }));
  // The truncation has superseded the loss.
  EXPECT_EQ(get_errno(fsync(file.get())), 0);
  EXPECT_EQ(read_content(b / "out.tmp"), "rerun output");
}

TEST_F(MountKilledCallerTest, BufferedWritesAreStoredIfOnlyTheModeHasChanged) {
  run_killed_job();
  std::filesystem::permissions(b / "out.tmp", std::filesystem::perms::owner_all);
  is_commit_blocked = false;
  EXPECT_EQ(get_errno(fsync(open_file(a / "out.tmp", O_WRONLY).get())), 0);
  ASSERT_EQ(try_rename(b / "out.tmp", b / "out.failed"), 0);
  EXPECT_EQ(read_content(b / "out.failed"), "killed");
}

TEST_F(MountKilledCallerTest, WritesBehindAnAppliedCommitWithALostReplyAreStored) {
  is_commit_blocked = false;
  is_reply_blocked = true;
  // The first block is committed after 1 s. The second write keeps that commit from releasing the
  // registration, which the exit of a child such as sleep(1) would also do.
  run_killed_job(
      R"(exec > "$1"; exec perl -e '$| = 1; sub pause { select undef, undef, undef, shift }
      print "kil"; pause 0.5; print "led"; pause 1; print " later"; kill KILL => $$')");
  is_reply_blocked = false;
  EXPECT_EQ(get_errno(fsync(open_file(a / "out.tmp", O_WRONLY).get())), 0);
  EXPECT_EQ(read_content(b / "out.tmp"), "killed later");
}

TEST_F(MountKilledCallerTest, ChildWithAnInheritedDescriptorKeepsTheWritesOfItsParent) {
  const FileDescriptor file = open_file(a / "out.tmp", O_WRONLY | O_CREAT);
  const FileDescriptor other_file = open_file(b / "out.tmp", O_WRONLY);
  ASSERT_EQ(get_errno(fcntl(file.get(), F_SETFD, 0)), 0);
  ASSERT_EQ(write(file.get(), "killed", 6), 6);
  // The FLUSH of one of these descriptors is cancelled before that of `file` arrives.
  run_killed_job(R"(exec > "$1.child" 200>&1; printf killed)");
  ASSERT_EQ(pwrite(other_file.get(), " child", 6, 6), 6);
  is_commit_blocked = false;
  EXPECT_EQ(get_errno(fsync(file.get())), 0);
  EXPECT_EQ(read_content(b / "out.tmp"), "killed child");
  EXPECT_EQ(get_errno(fsync(open_file(a / "out.tmp.child", O_WRONLY).get())), 0);
}

TEST_F(MountKilledCallerTest, ProcessThatIsBlockedInItsExitDoesNotOverwriteTheRerun) {
  auto job = std::async(std::launch::async, [&] {
    return run_command({"bash", "-c", R"(exec > "$1"; printf killed)", "job", a / "out.tmp"});
  });
  EXPECT_TRUE(wait_until([&] { return has_blocked_commit.load(); }));
  write_text_file(b / "out.tmp", "rerun output");
  is_commit_blocked = false;
  job.wait();
  EXPECT_EQ(try_rename(b / "out.tmp", b / "out"), 0);
  EXPECT_EQ(read_content(b / "out"), "rerun output");
}

TEST_F(MountKilledCallerTest, CloseOfADescriptorWithoutWritesReturnsInAnOutage) {
  const FileDescriptor written = open_file(a / "out.tmp", O_WRONLY | O_CREAT);
  const FileDescriptor unwritten = open_file(a / "out.tmp", O_WRONLY);
  ASSERT_EQ(write(written.get(), "killed", 6), 6);
  EXPECT_TRUE(
      finishes_unlock([&] { return close(dup(unwritten.get())); }, std::chrono::seconds(30)));
  EXPECT_EQ(get_errno(fsync(written.get())), 0);
  EXPECT_EQ(read_content(b / "out.tmp"), "killed");
}

using MountUnlockOrderTest = MountKilledCallerTest;

TEST_F(MountUnlockOrderTest, UnlockStoresTheMappedStoresToAnotherFile) {
  write_text_file(a / "data", "old");
  const FileDescriptor lock = open_file(a / "lock", O_RDONLY | O_CREAT);
  ASSERT_EQ(get_errno(flock(lock.get(), LOCK_EX)), 0);
  const FileDescriptor data = open_file(a / "data", O_RDWR);
  const SharedMapping mapping(data, 3);
  mapping.store("new");
  ASSERT_EQ(get_errno(flock(lock.get(), LOCK_UN)), 0);
  EXPECT_EQ(read_content(b / "data"), "new");
}

TEST_F(MountUnlockOrderTest, UnlockWaitsForAnUnavailableFileOfTheHolder) {
  const FileDescriptor lock = open_file(a / "lock", O_RDONLY | O_CREAT);
  const FileDescriptor journal = open_file(a / "journal", O_WRONLY | O_CREAT);
  ASSERT_EQ(get_errno(flock(lock.get(), LOCK_EX)), 0);
  ASSERT_EQ(write(journal.get(), "killed", 6), 6);
  EXPECT_FALSE(
      finishes_unlock([&] { return flock(lock.get(), LOCK_UN); }, std::chrono::seconds(4)));
}

TEST_F(MountUnlockOrderTest, CloseKeepsTheLockOfAnExitedThreadUntilTheHolderHasStoredItsFiles) {
  const FileDescriptor journal = open_file(a / "journal", O_WRONLY | O_CREAT);
  {
    const FileDescriptor lock = open_file(a / "lock", O_RDONLY | O_CREAT);
    ASSERT_EQ(std::async(std::launch::async, flock, lock.get(), LOCK_EX).get(), 0);
    ASSERT_EQ(write(journal.get(), "killed", 6), 6);
  }
  EXPECT_FALSE(
      finishes_unlock([&] { return run_command({"flock", b / "lock", "true"}).exit_status; },
                      std::chrono::seconds(4)));
}

TEST_F(MountUnlockOrderTest, UnlockByARunningChildWaitsForTheFilesOfItsParent) {
  write_text_file(a / "lock", "");
  // The parent closes its descriptor of the lock before it writes.
  const Arguments holder{"perl", "-e", R"(
      sub wait_for_directory { select(undef, undef, undef, 0.05) until -d $_[0] }
      chdir $ARGV[0] and open(LOCK, "<lock") or die;
      if (fork == 0) {
        flock(LOCK, 2) and mkdir "locked" or die;
        wait_for_directory("written");
        flock(LOCK, 8) or die;
        exit;
      }
      close LOCK;
      wait_for_directory("locked");
      open(JOURNAL, ">journal") and syswrite(JOURNAL, "killed") and mkdir "written" or die;
      wait;
      exit($? != 0))",
                         a};
  auto job = std::async(std::launch::async, [&] { return run_command(holder).exit_status; });
  EXPECT_TRUE(wait_until([&] { return std::filesystem::exists(b / "written"); }));
  EXPECT_FALSE(
      finishes_unlock([&] { return run_command({"flock", b / "lock", "true"}).exit_status; },
                      std::chrono::seconds(4)));
  EXPECT_EQ(job.get(), 0);
}

TEST_F(MountKilledCallerTest, SecondOutputOfAFailedProcessDoesNotOverwriteARerunInPlace) {
  auto job = std::async(std::launch::async, [&] {
    return run_command({"bash", "-c", R"(cd "$1"; exec 3>first 4>second
        exec perl -MPOSIX -e 'POSIX::write($_, "killed", 6) for 3, 4; POSIX::_exit(1)')",
                        "job", a});
  });
  EXPECT_TRUE(wait_until([&] { return get_blocked_file_count() == 2; }));
  for (const char* name : {"first", "second"}) {
    EXPECT_EQ(try_write(open_file(b / name, O_WRONLY), "rerun!"), 0);
  }
  is_commit_blocked = false;
  EXPECT_EQ(job.get().exit_status, 1);
  for (const char* name : {"first", "second"}) EXPECT_EQ(read_content(b / name), "rerun!");
}

// A truncation to zero waits for the poll of the mount, which holds a fence. Any other needs none.
TEST_F(MountKilledCallerTest, BlockedCloseOfARunningProcessKeepsWritesAfterAnUnseenTruncation) {
  write_text_file(a / "log", "old");
  FileDescriptor file = open_file(a / "log", O_WRONLY);
  auto truncation =
      std::async(std::launch::async, [&] { std::filesystem::resize_file(b / "log", 0); });
  EXPECT_EQ(truncation.wait_for(std::chrono::seconds(4)), std::future_status::timeout);
  is_commit_blocked = false;
  truncation.get();
  is_commit_blocked = true;
  std::filesystem::resize_file(b / "log", 2);
  std::filesystem::resize_file(b / "log", 1);
  EXPECT_EQ(try_write(file, "killed"), 0);
  auto error = std::async(std::launch::async, [&] { return get_errno(close(file.release())); });
  EXPECT_EQ(error.wait_for(std::chrono::seconds(4)), std::future_status::timeout);
  is_commit_blocked = false;
  EXPECT_EQ(error.get(), 0);
  EXPECT_EQ(read_content(b / "log"), "killed");
}

TEST_F(MountKilledCallerTest, BlockedCloseDoesNotOverwriteATruncatingRerun) {
  FileDescriptor file = open_file(a / "out.tmp", O_WRONLY | O_CREAT);
  EXPECT_EQ(try_write(file, "killed"), 0);
  auto error = std::async(std::launch::async, [&] { return get_errno(close(file.release())); });
  EXPECT_TRUE(wait_until([&] { return has_blocked_commit.load(); }));
  write_text_file(b / "out.tmp", "rerun output");
  is_commit_blocked = false;
  EXPECT_EQ(error.get(), EIO);
  EXPECT_EQ(try_rename(b / "out.tmp", b / "out"), 0);
  EXPECT_EQ(read_content(b / "out"), "rerun output");
}

TEST_F(MountKilledCallerTest, OverdueWritesToAnOpenFileDoNotOverwriteATruncatingRerun) {
  const FileDescriptor file = open_file(a / "out.tmp", O_WRONLY | O_CREAT);
  EXPECT_EQ(try_write(file, "killed"), 0);
  EXPECT_TRUE(wait_until([&] { return has_blocked_commit.load(); }));
  write_text_file(b / "out.tmp", "rerun output");
  is_commit_blocked = false;
  EXPECT_EQ(get_errno(fsync(file.get())), EIO);
  EXPECT_EQ(read_content(b / "out.tmp"), "rerun output");
}

TEST_F(MountKilledCallerTest, BlockedExitDoesNotOverwriteARerunThatDoesNotTruncate) {
  auto job = std::async(std::launch::async, [&] {
    return run_command({"bash", "-c", R"(exec > "$1"; printf killed)", "job", a / "out.tmp"});
  });
  EXPECT_TRUE(wait_until([&] { return has_blocked_commit.load(); }));
  EXPECT_EQ(write(open_file(b / "out.tmp", O_WRONLY).get(), "second", 6), 6);
  is_commit_blocked = false;
  job.wait();
  EXPECT_EQ(read_content(b / "out.tmp"), "second");
}

using KnownIssueUnlockOrderTest = MountKilledCallerTest;

TEST_F(KnownIssueUnlockOrderTest, UnlockWaitsForAnUnavailableFileOfAnotherProcess) {
  const Arguments holder{"perl", "-e", R"(
      chdir $ARGV[0] and open(LOCK, ">lock") and flock(LOCK, 2) and mkdir "locked" or die;
      select(undef, undef, undef, 0.05) until -d "written";
      flock(LOCK, 8) or die)",
                         a};
  expect_known_issue(!finishes_beside_blocked_write(holder, std::chrono::seconds(4)),
                     "an unlock waits for the unavailable file of an unrelated writer");
}

TEST_F(MountKilledCallerTest, RerunRevokesEveryDescriptorOfAKilledWritersMount) {
  const FileDescriptor file = open_file(a / "out.tmp", O_WRONLY | O_CREAT);
  run_killed_job();
  // The blocked commit releases the registration, so this write waits for its outcome.
  auto error =
      std::async(std::launch::async, [&] { return get_errno(pwrite(file.get(), "alive", 5, 10)); });
  EXPECT_EQ(write(open_file(b / "out.tmp", O_WRONLY).get(), "rerun", 5), 5);
  is_commit_blocked = false;
  EXPECT_EQ(error.get(), EIO);
  EXPECT_EQ(get_errno(fsync(file.get())), EIO);
  EXPECT_EQ(try_write(file, "later"), EIO);
  EXPECT_EQ(get_errno(ftruncate(file.get(), 0)), EIO);
  EXPECT_EQ(read_content(b / "out.tmp"), "rerun");
  EXPECT_EQ(try_rename(b / "out.tmp", b / "out"), EIO);
}

class MountBlockedHolderTest : public MountKilledCallerTest {
 protected:
  MountBlockedHolderTest() : MountKilledCallerTest({"--lock-lease-seconds", "3"}) {}

  // Locks `name` on `a`, creates the directory "locked", and exits once "done" exists.
  [[nodiscard]] int run_idle_holder(const std::string& name) const {
    return run_command({"flock", a / name, "bash", "-c",
                        R"(mkdir "$1/locked"; until [ -d "$1/done" ]; do sleep 0.05; done)",
                        "holder", b})
        .exit_status;
  }

  // Pauses the mount `a` until its lock has expired and `holder` has returned.
  void run_next_holder(const std::function<void()>& holder) {
    kill(mount_a->get_pid(), SIGSTOP);
    EXPECT_EQ(get_errno(flock(open_file(b / "lock", O_RDONLY).get(), LOCK_EX)), 0);
    holder();
    is_commit_blocked = false;
    kill(mount_a->get_pid(), SIGCONT);
  }

  // Lets the lock expire while a write to another file is in progress, or buffered.
  void expect_fenced_write(int flags, bool requests_unlock = false) {
    const FileDescriptor data = open_file(a / "data", O_WRONLY | O_CREAT | flags);
    const FileDescriptor lock = open_file(a / "lock", O_RDONLY | O_CREAT);
    ASSERT_EQ(get_errno(flock(lock.get(), LOCK_EX)), 0);
    auto error = std::async(std::launch::async, [&] {
      return write(data.get(), "killed", 6) < 0 ? errno : get_errno(fsync(data.get()));
    });
    EXPECT_TRUE(wait_until([&] { return has_blocked_commit.load(); }));
    auto unlock = std::async(std::launch::async,
                             [&] { return requests_unlock ? flock(lock.get(), LOCK_UN) : 0; });
    unlock.wait_for(std::chrono::milliseconds(500));
    run_next_holder([&] { write_text_file(b / "data", "successor"); });
    EXPECT_EQ(error.get(), EIO);
    EXPECT_EQ(read_content(b / "data"), "successor");
  }
};

TEST_F(MountBlockedHolderTest, ExpiredLockFencesABufferedWriteToAnotherFile) {
  expect_fenced_write(0);
}

TEST_F(MountBlockedHolderTest, ExpiredLockFencesAWriteForWhichItsUnlockWaits) {
  expect_fenced_write(0, /*requests_unlock=*/true);
}

TEST_F(MountBlockedHolderTest, WriteOfAnExitedThreadDoesNotOverwriteTheNextHolder) {
  const FileDescriptor data = open_file(a / "data", O_WRONLY | O_CREAT);
  const FileDescriptor lock = open_file(a / "lock", O_RDONLY | O_CREAT);
  ASSERT_EQ(get_errno(flock(lock.get(), LOCK_EX)), 0);
  ASSERT_EQ(std::async(std::launch::async, write, data.get(), "killed", 6).get(), 6);
  run_next_holder([&] { write_text_file(b / "data", "successor"); });
  EXPECT_EQ(get_errno(fsync(data.get())), EIO);
  EXPECT_EQ(read_content(b / "data"), "successor");
}

TEST_F(MountBlockedHolderTest, CloseOfADescriptorThatAChildHasLockedKeepsTheFence) {
  FileDescriptor data;
  {
    const FileDescriptor lock = open_file(a / "lock", O_RDONLY | O_CREAT);
    ASSERT_EQ(get_errno(fcntl(lock.get(), F_SETFD, 0)), 0);
    ASSERT_EQ(run_command({"flock", std::to_string(lock.get())}).exit_status, 0);
    data = open_file(a / "data", O_WRONLY | O_CREAT);
    ASSERT_EQ(write(data.get(), "killed", 6), 6);
  }
  EXPECT_TRUE(wait_until([&] { return has_blocked_commit.load(); }));
  run_next_holder([&] { write_text_file(b / "data", "successor"); });
  EXPECT_EQ(get_errno(fsync(data.get())), EIO);
  EXPECT_EQ(read_content(b / "data"), "successor");
}

class MountWriteFenceTest : public MountBlockedHolderTest {
 protected:
  // Runs the Perl `script` in `a`, with `data` as DATA. It must lock "lock". After the expiry, the
  // next holder syncs "second" at offset 0. Returns the errno of a subsequent fsync of `data`.
  int sync_after_expiry(const FileDescriptor& data, const std::string& script,
                        const std::function<void()>& before_expiry = {}) {
    EXPECT_EQ(get_errno(fcntl(data.get(), F_SETFD, 0)), 0);
    const std::string program =
        R"(chdir $ARGV[0] and open(DATA, ">&=$ARGV[2]") or die;)" + script + R"(;
        mkdir "$ARGV[1]/written" or die;
        select(undef, undef, undef, 0.05) while -d "$ARGV[1]/written")";
    auto holder = std::async(std::launch::async, [&] {
      return run_command({"perl", "-e", program, a, b, std::to_string(data.get())});
    });
    if (before_expiry) before_expiry();
    EXPECT_TRUE(
        wait_until([&] { return std::filesystem::exists(b / "written") && has_blocked_commit; }));
    run_next_holder(
        [&] { EXPECT_EQ(write(open_file(b / "data", O_WRONLY | O_SYNC).get(), "second", 6), 6); });
    const int error = get_errno(fsync(data.get()));
    std::filesystem::remove(b / "written");
    EXPECT_EQ(holder.get().exit_status, 0);
    return error;
  }
};

TEST_F(MountWriteFenceTest, LaterWriterOfASharedDescriptorKeepsTheFence) {
  const FileDescriptor data = open_file(a / "data", O_WRONLY | O_CREAT);
  const std::string script = R"(
      open(LOCK, ">lock") and flock(LOCK, 2) and mkdir "$ARGV[1]/locked" or die;
      select(undef, undef, undef, 0.05) until -d "$ARGV[1]/started";
      syswrite(DATA, "holder") or die)";
  const int error = sync_after_expiry(data, script, [&] {
    EXPECT_TRUE(wait_until([&] { return std::filesystem::exists(b / "locked"); }));
    // The blocked commit keeps the next two writes in the buffer.
    EXPECT_EQ(pwrite(data.get(), "kil", 3, 13), 3);
    std::this_thread::sleep_for(std::chrono::milliseconds(500));  // The commit must not release.
    EXPECT_EQ(pwrite(data.get(), "led", 3, 16), 3);
    EXPECT_TRUE(wait_until([&] { return has_blocked_commit.load(); }));
    std::filesystem::create_directory(b / "started");
    EXPECT_TRUE(wait_until([&] { return std::filesystem::exists(b / "written"); }));
    EXPECT_EQ(write(data.get(), " other ", 7), 7);
  });
  EXPECT_EQ(error, EIO);
  EXPECT_EQ(read_content(b / "data"), "second");
}

TEST_F(MountWriteFenceTest, CloseOfAnInheritedLockDescriptorKeepsTheFence) {
  // flock(1) inherits descriptors up to $^F. The pipe orders the child's close after the parent's.
  const FileDescriptor data = open_file(a / "data", O_WRONLY | O_CREAT);
  const int error = sync_after_expiry(data, R"(
      $^F = 1023;
      open(LOCK, ">lock") and system("flock", fileno(LOCK)) == 0 and pipe(READER, WRITER) or die;
      if (fork() // die) { close LOCK; close WRITER; wait; exit($? != 0) }
      close WRITER;
      <READER>;
      syswrite(DATA, "killed") and close LOCK or die)");
  EXPECT_EQ(error, EIO);
  EXPECT_EQ(read_content(b / "data"), "second");
}

TEST_F(MountWriteFenceTest, OrphanThatHasInheritedTheLockDescriptorIsFenced) {
  // The first process holds no lock, and reads the pipe until the orphan has exited.
  const FileDescriptor data = open_file(a / "data", O_WRONLY | O_CREAT);
  const int error = sync_after_expiry(data, R"(
      pipe(READER, WRITER) or die;
      if (fork() // die) { close WRITER; <READER>; exit }
      $locker = $$;
      open(LOCK, ">lock") and flock(LOCK, 2) or die;
      exit if fork() // die;
      select(undef, undef, undef, 0.05) while getppid() == $locker;
      syswrite(DATA, "killed") and close LOCK or die)");
  EXPECT_EQ(error, EIO);
  EXPECT_EQ(read_content(b / "data"), "second");
}

TEST_F(MountBlockedHolderTest, ExpiryFencesTheBufferedWriteOfAnotherProcess) {
  auto holder = std::async(std::launch::async, [&] { return run_idle_holder("lock"); });
  EXPECT_TRUE(wait_until([&] { return std::filesystem::exists(b / "locked"); }));
  const FileDescriptor data = open_file(a / "data", O_WRONLY | O_CREAT);
  EXPECT_EQ(std::async(std::launch::async, write, data.get(), "killed", 6).get(), 6);
  run_next_holder(
      [&] { EXPECT_EQ(pwrite(open_file(b / "data", O_WRONLY).get(), " other", 6, 6), 6); });
  EXPECT_EQ(get_errno(fsync(data.get())), EIO);
  EXPECT_EQ(read_content(b / "data"), std::string(6, '\0') + " other");
  std::filesystem::create_directory(b / "done");
  EXPECT_EQ(holder.get(), 0);
}

TEST_F(MountBlockedHolderTest, ExpiredLockFencesACallInProgress) { expect_fenced_write(O_APPEND); }

}  // namespace
}  // namespace tetherfs::cluster_test
