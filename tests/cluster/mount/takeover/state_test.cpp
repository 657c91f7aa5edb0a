// What a job has on a mount survives the replacement and the death of its daemon.

#include <dirent.h>
#include <sys/file.h>
#include <unistd.h>

#include <set>

#include <gmock/gmock.h>

#include "cluster/mount/support/daemon_pause.h"
#include "cluster/mount/support/mount_calls.h"
#include "cluster/mount/support/mount_data_calls.h"
#include "cluster/mount/support/mount_fixture.h"
#include "cluster/mount/support/mount_threads.h"
#include "cluster/mount/support/shared_mapping.h"
#include "cluster/support/random_bytes.h"
#include "cluster/support/run_as.h"
#include "tetherfs/blocking_client.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;

int set_record_lock(const FileDescriptor& file, int command, off_t offset) {
  struct flock lock{.l_type = F_WRLCK, .l_start = offset, .l_len = 1};
  return get_errno(fcntl(file.get(), command, &lock));
}

// It is long, so that no READDIR returns a whole page.
std::string make_entry_name(int index) { return fmt::format("{:0100}", index); }

void create_entries(const TestCluster& cluster, const std::string& directory_name,
                    int entry_count) {
  constexpr int kThreadCount = 50;
  BlockingClient client(
      cluster.get_client_config(),
      {.credentials = {.uid = geteuid(), .gid = getegid()}, .timeout = kDefaultTimeout});
  const auto directory = client.create_directory(kRootId, directory_name, {});
  ASSERT_TRUE(directory);
  run_concurrently(kThreadCount, [&](int first_index) {
    for (int index = first_index; index < entry_count; index += kThreadCount)
      EXPECT_TRUE(client.create_file(directory->id, make_entry_name(index), {}));
  });
}

class TakeoverStateTest : public MountTest {
 protected:
  TakeoverStateTest() { pid_namespace = PidNamespace::kShared; }

  // The second and third successor also need what their predecessors have only restored.
  void take_over() {
    mount_a->restart_daemon();
    mount_a->replace_daemon(*cluster);
    mount_a->restart_daemon();
  }
};

TEST_F(TakeoverStateTest, DescriptorsKeepTheirFilesAndBufferedWrites) {
  const std::string content = make_random_bytes(9'000'000, /*seed=*/1);
  const FileDescriptor orphan = open_file(a / "orphan", O_RDWR | O_CREAT);
  const FileDescriptor file = open_file(a / "tmp", O_WRONLY | O_CREAT);
  ASSERT_EQ(try_write(orphan, "unlinked"), 0);
  fs::remove(a / "orphan");
  ASSERT_EQ(try_write(file, content), 0);
  take_over();
  ASSERT_EQ(try_write(file, "end"), 0);
  mount_a->restart_daemon();
  // The barrier of this rename calls the successor back.
  ASSERT_EQ(try_rename(b / "tmp", b / "out"), 0);
  EXPECT_TRUE(compare_bytes(read_content(b / "out"), content + "end"));
  EXPECT_EQ(get_errno(fsync(file.get())), 0);
  EXPECT_EQ(read_content(orphan), "unlinked");
}

TEST_F(TakeoverStateTest, LocksStayHeldUntilTheirDescriptorsAreClosed) {
  FileDescriptor file = open_file(a / "f", O_RDWR | O_CREAT);
  const FileDescriptor remote = open_file(b / "f", O_RDWR);
  ASSERT_EQ(get_errno(flock(file.get(), LOCK_EX)), 0);
  ASSERT_EQ(set_record_lock(file, F_SETLK, 1), 0);
  ASSERT_EQ(set_record_lock(file, F_OFD_SETLK, 2), 0);
  take_over();
  EXPECT_EQ(get_errno(flock(remote.get(), LOCK_EX | LOCK_NB)), EAGAIN);
  EXPECT_EQ(set_record_lock(remote, F_OFD_SETLK, 1), EAGAIN);
  EXPECT_EQ(set_record_lock(remote, F_OFD_SETLK, 2), EAGAIN);
  EXPECT_EQ(try_write(file, "locked"), 0);
  file = {};
  EXPECT_EQ(get_errno(flock(remote.get(), LOCK_EX)), 0);
  EXPECT_EQ(set_record_lock(remote, F_OFD_SETLKW, 1), 0);
  EXPECT_EQ(set_record_lock(remote, F_OFD_SETLKW, 2), 0);
  EXPECT_EQ(read_content(remote), "locked");
}

TEST_F(TakeoverStateTest, LockWaiterKeepsWaitingAndCanBeKilled) {
  const FileDescriptor remote = open_file(b / "f", O_RDWR | O_CREAT);
  ASSERT_EQ(get_errno(flock(remote.get(), LOCK_EX)), 0);
  Process waiter({"flock", a / "f", "cat", a / "f"});
  Process killed_waiter({"flock", a / "f", "true"});
  take_over();
  kill(killed_waiter.get_pid(), SIGKILL);
  mount_a->restart_daemon();
  EXPECT_EQ(killed_waiter.wait_for_exit().exit_status, 128 + SIGKILL);
  ASSERT_EQ(try_write(remote, "before the unlock"), 0);
  ASSERT_EQ(get_errno(flock(remote.get(), LOCK_UN)), 0);
  EXPECT_EQ(waiter.wait_for_exit().output, "before the unlock");
}

TEST_F(TakeoverStateTest, MappingStoresOnlyItsOwnChanges) {
  write_text_file(a / "f", "......");
  const SharedMapping mapping(open_file(a / "f", O_RDWR), 6);
  mapping.store("a");
  const FileDescriptor remote = open_file(b / "f", O_WRONLY | O_SYNC);
  mapping.store("b", 1);
  ASSERT_EQ(pwrite(remote.get(), "R", 1, 5), 1);
  mount_a->restart_daemon();
  mount_a->restart_daemon();
  mapping.store("c", 2);
  ASSERT_EQ(try_rename(b / "f", b / "g"), 0);
  EXPECT_EQ(read_content(b / "g"), "abc..R");
  take_over();
  mapping.store("d", 3);
  EXPECT_EQ(mapping.sync(), 0);
  EXPECT_EQ(read_content(b / "g"), "abcd.R");
}

TEST_F(TakeoverStateTest, CachedPagesSizesAndPermissionsFollowLaterChanges) {
  write_text_file(b / "f", std::string(100'000, 'o'));
  ASSERT_EQ(read_content(open_cached_reader(a / "f")).size(), 100'000);
  take_over();
  write_text_file(b / "f", std::string(70'000, 'n'));
  EXPECT_TRUE(compare_bytes(read_content(open_cached_reader(a / "f")), std::string(70'000, 'n')));
  if (geteuid() != 0) return;
  const FileDescriptor root = open_file(a, O_RDONLY);
  take_over();
  fs::permissions(b / "f", fs::perms::owner_all);
  run_as({.uid = 4001, .gid = 4001},
         [&] { EXPECT_EQ(get_errno(faccessat(root.get(), "f", R_OK, 0)), EACCES); });
}

TEST_F(TakeoverStateTest, WorkingDirectoryFollowsALaterMove) {
  fs::create_directories(a / "old/work");
  fs::create_directory(a / "new");
  write_text_file(a / "new/sibling", "new parent");
  run_in_directory(a / "old/work", [&] {
    take_over();
    EXPECT_EQ(get_working_directory(), a / "old/work");
    fs::rename(b / "old/work", b / "new/work");
    EXPECT_EQ(read_content("../sibling"), "new parent");
    EXPECT_EQ(get_working_directory(), a / "new/work");
  });
}

TEST_F(TakeoverStateTest, ListingContinuesItsSnapshot) {
  // The second directory has several pages.
  for (const int entry_count : {600, 4200}) {
    const std::string name = std::to_string(entry_count);
    create_entries(*cluster, name, entry_count);
    const std::unique_ptr<DIR, int (*)(DIR*)> stream(opendir((a / name).c_str()), closedir);
    std::multiset<std::string> names{readdir(stream.get())->d_name};
    for (int index = 0; index < 20; ++index)
      fs::rename(b / name / make_entry_name(index), b / name / fmt::format("moved-{}", index));
    take_over();
    errno = 0;
    while (const dirent* entry = readdir(stream.get())) names.insert(entry->d_name);
    EXPECT_EQ(errno, 0);
    std::multiset<std::string> expected{".", ".."};
    for (int index = 0; index < entry_count; ++index) expected.insert(make_entry_name(index));
    EXPECT_TRUE(names == expected) << names.size() << " of " << expected.size();
  }
}

TEST_F(TakeoverStateTest, RevokedDescriptorKeepsFailing) {
  const FileDescriptor file = open_file(a / "tmp", O_WRONLY | O_CREAT);
  ASSERT_EQ(try_write(file, "first run"), 0);
  const FileDescriptor registration = open_registered_writer(a / "tmp");
  pause_daemon(mount_a->get_pid()).Cancel();  // Stays stopped until it is killed.
  write_text_file(b / "tmp", "rerun");
  for (int round = 0; round < 2; ++round) {
    mount_a->restart_daemon();
    EXPECT_EQ(try_write(file, " continues"), EIO);
    EXPECT_EQ(try_rename(a / "tmp", a / "out"), EIO);
  }
  EXPECT_EQ(try_rename(b / "tmp", b / "out"), 0);
  EXPECT_EQ(read_content(a / "out"), "rerun");
}

}  // namespace
}  // namespace tetherfs::cluster_test
