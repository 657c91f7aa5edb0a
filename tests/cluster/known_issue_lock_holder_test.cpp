// Expected failures in which the daemon misjudges whether a process holds an expired lock.
#include <sys/socket.h>
#include <sys/wait.h>

#include <array>
#include <cstring>

#include "cluster/expired_lock_fixture.h"
#include "cluster/known_issue.h"
#include "cluster/run_as.h"
#include "cluster/shared_mapping.h"

namespace tetherfs::cluster_test {
namespace {

template <short kType>
int set_ofd_lock(int descriptor) {
  struct flock range{.l_type = kType};
  return fcntl(descriptor, F_OFD_SETLKW, &range);
}

// An empty datagram with room for one SCM_RIGHTS descriptor. Must not be copied.
struct DescriptorMessage {
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  msghdr header{.msg_control = control.data(), .msg_controllen = control.size()};
};

class KnownIssueLockHolderTest : public MountExpiredLockTest {
 protected:
  // Truncates a mapped file remotely, stores to it, and lets the lock on "lock" expire.
  void expect_publication_of_lost_store() const {
    write_text_file(a / "out.tmp", "old");
    const FileDescriptor file = open_file(a / "out.tmp", O_RDWR);
    const SharedMapping mapping(file, 3);
    ASSERT_EQ(get_errno(mlock(mapping.get_address(), 3)), 0);  // A later page fault would block.
    kill(mount_a->get_pid(), SIGSTOP);
    std::this_thread::sleep_for(std::chrono::milliseconds(200));  // Lets the server answer a poll.
    write_text_file(b / "out.tmp", "two");
    mapping.store("new");
    expire_lock_of_a("lock");
    ASSERT_EQ(mapping.sync(), EIO);
    expect_known_issue(
        try_rename(b / "out.tmp", b / "out") == 0 && read_content(b / "out") == "two",
        "a file is published without a store that followed its truncation");
  }

  // A child locks "lock" on `a`, sends the descriptor to `receiver_` and exits.
  void send_locked_descriptor(int (*set_lock)(int)) {
    std::array<int, 2> sockets{};
    ASSERT_EQ(get_errno(socketpair(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0, sockets.data())), 0);
    const FileDescriptor sender(sockets[0]);
    receiver_ = FileDescriptor(sockets[1]);
    const std::string path = a / "lock";
    const pid_t child = fork();
    ASSERT_GE(child, 0);
    if (child == 0) {
      const int lock = open(path.c_str(), O_RDWR | O_CREAT, 0644);
      DescriptorMessage message;
      cmsghdr* control = CMSG_FIRSTHDR(&message.header);
      control->cmsg_len = CMSG_LEN(sizeof lock);
      control->cmsg_level = SOL_SOCKET;
      control->cmsg_type = SCM_RIGHTS;
      std::memcpy(CMSG_DATA(control), &lock, sizeof lock);
      _exit(set_lock(lock) == 0 && sendmsg(sender.get(), &message.header, 0) == 0 ? 0 : 1);
    }
    int status = 0;
    ASSERT_EQ(waitpid(child, &status, 0), child);
    ASSERT_EQ(status, 0);
  }

  void receive_locked_descriptor() {
    DescriptorMessage message;
    ASSERT_EQ(recvmsg(receiver_.get(), &message.header, MSG_DONTWAIT | MSG_CMSG_CLOEXEC), 0);
    const cmsghdr* control = CMSG_FIRSTHDR(&message.header);
    ASSERT_NE(control, nullptr);
    int descriptor = -1;
    std::memcpy(&descriptor, CMSG_DATA(control), sizeof descriptor);
    lock_ = FileDescriptor(descriptor);
  }

 private:
  FileDescriptor receiver_;
  FileDescriptor lock_;
};

TEST_F(KnownIssueLockHolderTest, ProcessThatHasJustReceivedTheDescriptorIsNotFenced) {
  // The daemon caches the list of these descriptors for 3 s.
  std::vector<FileDescriptor> descriptors(3000);
  for (FileDescriptor& descriptor : descriptors) descriptor = open_file("/dev/null", O_RDONLY);
  if (!descriptors.back().is_open()) GTEST_SKIP() << "RLIMIT_NOFILE is too low for 3,000 files";
  write_text_file(a / "out.tmp", "output");
  ASSERT_NO_FATAL_FAILURE(send_locked_descriptor(set_flock_lock));
  expire_lock_of_a("lock");
  std::filesystem::create_directory(a / "results");
  ASSERT_NO_FATAL_FAILURE(receive_locked_descriptor());
  const int error = try_rename(a / "out.tmp", a / "results/out");
  ASSERT_TRUE(wait_until([&] { return get_errno(chmod((a / "results").c_str(), 0755)) == EIO; }));
  expect_known_race(error == 0, "the holder of an expired lock publishes a file");
}

TEST_F(KnownIssueLockHolderTest, MappedStoreUnderTheOfdLockOfAnExitedProcessIsNotFenced) {
  write_text_file(a / "data", "old");
  ASSERT_NO_FATAL_FAILURE(send_locked_descriptor(set_ofd_lock<F_WRLCK>));
  ASSERT_NO_FATAL_FAILURE(receive_locked_descriptor());
  const SharedMapping mapping(open_file(a / "data", O_RDWR), 3);
  expire_lock_of_a("lock", set_ofd_lock<F_RDLCK>);
  ASSERT_EQ(try_rename(a / "data", a / "renamed"), EIO);
  mapping.store("new");
  expect_known_issue(mapping.sync() == 0 && read_content(b / "data") == "new",
                     "the mapped store of an expired holder is stored");
}

TEST_F(KnownIssueLockHolderTest, LostStoreBetweenATruncationAndTheExpiryDoesNotBlockARename) {
  const FileDescriptor lock = open_file(a / "lock", O_RDONLY | O_CREAT);
  ASSERT_EQ(get_errno(flock(lock.get(), LOCK_SH)), 0);
  expect_publication_of_lost_store();
}

TEST_F(KnownIssueLockHolderTest, IdleOpenerMakesTheRerunOfAnExpiredHolderUnpublishable) {
  write_text_file(a / "out.tmp", "old");
  // setsid reparents the opener, because a descendant of this process would be a holder.
  ASSERT_EQ(run_command({"bash", "-c", R"(setsid --fork bash -c "$0" opener "$@" &> /dev/null)",
                         R"(exec 8<> "$1/out.tmp"; mkdir "$2/opened"
                         while [ -d "$2/opened" ]; do sleep 0.05; done)",
                         a, b})
                .exit_status,
            0);
  ASSERT_TRUE(wait_until([&] { return std::filesystem::exists(b / "opened"); }));
  const FileDescriptor file = open_file(a / "out.tmp", O_RDWR);
  ASSERT_EQ(get_errno(set_flock_lock(file.get())), 0);
  const SharedMapping mapping(file, 3);
  mapping.store("one");
  kill(mount_a->get_pid(), SIGSTOP);
  EXPECT_EQ(get_errno(set_flock_lock(open_file(b / "out.tmp", O_RDONLY).get())), 0);
  write_text_file(b / "out.tmp", "two");
  kill(mount_a->get_pid(), SIGCONT);
  ASSERT_EQ(get_errno(flock(file.get(), LOCK_UN)), 0);
  ASSERT_EQ(read_content(b / "out.tmp"), "two");
  const int error = try_rename(b / "out.tmp", b / "out");
  std::filesystem::remove(b / "opened");
  // The kernel may write the page back before the pause.
  expect_known_race(error == EIO, "a store that preceded the rerun blocks its publication");
}

class KnownIssueUnidentifiedHolderTest : public KnownIssueLockHolderTest {
 protected:
  KnownIssueUnidentifiedHolderTest() { pid_namespace = PidNamespace::kOwn; }
};

TEST_F(KnownIssueUnidentifiedHolderTest, HolderIsNotFencedUnderAnotherUid) {
  const FileDescriptor data = open_file(a / "data", O_WRONLY | O_CREAT | O_SYNC);
  const FileDescriptor lock = open_file(a / "lock", O_RDONLY | O_CREAT);
  ASSERT_EQ(get_errno(set_flock_lock(lock.get())), 0);
  expire_lock_of_a("lock");
  ASSERT_EQ(try_rename(a / "data", a / "renamed"), EIO);
  int error = 0;
  run_as({.uid = 1001, .gid = 2001}, [&] { error = try_write(data, "late"); });
  expect_known_issue(error == 0 && read_content(b / "data") == "late",
                     "the write of an expired holder is stored");
}

TEST_F(KnownIssueUnidentifiedHolderTest, ExpiredLockFencesAnotherProcessOfItsUser) {
  write_text_file(a / "out.tmp", "output");
  ASSERT_NO_FATAL_FAILURE(send_locked_descriptor(set_flock_lock));
  expire_lock_of_a("lock");
  expect_known_issue(try_rename(a / "out.tmp", a / "out") == EIO,
                     "a process that never had the locked descriptor gets EIO");
}

TEST_F(KnownIssueUnidentifiedHolderTest, LostStoreOfAnotherProcessOfItsUserDoesNotBlockARename) {
  ASSERT_NO_FATAL_FAILURE(send_locked_descriptor(set_flock_lock));
  expect_publication_of_lost_store();
}

}  // namespace
}  // namespace tetherfs::cluster_test
