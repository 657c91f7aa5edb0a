#include <fcntl.h>
#include <sched.h>
#include <sys/mount.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdlib>
#include <filesystem>
#include <list>
#include <optional>
#include <string>
#include <thread>

#include <gmock/gmock.h>

#include "base/content_limits.h"
#include "base/units.h"
#include "cluster/known_issues/known_issue.h"
#include "cluster/mount/support/mount_calls.h"
#include "cluster/mount/support/mount_data_calls.h"
#include "cluster/mount/support/mount_fixture.h"
#include "cluster/mount/support/shared_mapping.h"
#include "cluster/server/membership_fixture.h"
#include "cluster/support/cluster_access.h"
#include "cluster/support/command_matchers.h"
#include "cluster/support/random_bytes.h"
#include "runtime/disk/posix_disk.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;

// Returns 0 or the first errno.
int try_write_file(const fs::path& path, const std::string& content) {
  const runtime::FileDescriptor file(::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0644));
  if (!file.is_open()) return errno;
  for (std::size_t offset = 0; offset < content.size();) {
    const ssize_t count = ::write(file.get(), content.data() + offset, content.size() - offset);
    if (count < 0) return errno;
    offset += count;
  }
  return ::fsync(file.get()) == 0 ? 0 : errno;
}

std::string make_content(int index, std::size_t size) {
  std::string content(size, static_cast<char>('a' + index % 26));
  return content;
}

// Three servers share a small file system, which is mounted in the test's own mount namespace.
class FullDiskTest : public MountTest {
 protected:
  FullDiskTest() : MountTest({"--orphan-grace-seconds", "1"}) {}

  void SetUp() override {
    if (::unshare(CLONE_NEWNS) != 0 ||
        ::mount(nullptr, "/", nullptr, MS_REC | MS_SLAVE, nullptr) != 0 ||
        ::mount("tmpfs", disk_.c_str(), "tmpfs", 0, mount_options_) != 0) {
      GTEST_SKIP() << "this process cannot mount a tmpfs";
    }
    const fs::path temporary_path = fs::temp_directory_path();
    ::setenv("TMPDIR", disk_.c_str(), 1);
    MountTest::SetUp();
    ::setenv("TMPDIR", temporary_path.c_str(), 1);
  }

  void TearDown() override {
    mount_a.reset();
    mount_b.reset();
    cluster.reset();
    ::umount2(disk_.c_str(), MNT_DETACH);
  }

  // Takes every free byte, as another program would.
  void fill_disk() {
    const auto file = runtime::open_path(disk_ / "filler", O_WRONLY | O_CREAT | O_APPEND);
    const std::string block(kMebibyte, 'x');
    while (::write(file.get(), block.data(), block.size()) > 0) {
    }
  }

  void fill_disk_until_writes_fail() {
    ASSERT_TRUE(wait_until([&] {
      fill_disk();
      return try_write_file(b / "probe", "content") == ENOSPC;
    }));
  }

  // Starts server 1, calls `function` when it listens, and kills it.
  void run_first_server(const std::function<void()>& function) {
    const fs::path log_path = log_directory_.get_path() / "server.log";
    write_text_file(log_path, "");
    const Process server(redirect_output(make_server_command(*cluster, 1), log_path));
    ASSERT_TRUE(wait_until([&] {
      return read_text_file(log_path).find("is listening on") != std::string::npos;
    })) << read_text_file(log_path);
    function();
  }

  const char* mount_options_ = "size=256m";
  TemporaryDirectory log_directory_;
  TemporaryDirectory mountpoint_;
  fs::path disk_ = mountpoint_.get_path();
};

TEST_F(FullDiskTest, WritesFailAndTheSpaceReturnsAfterDeletion) {
  constexpr std::size_t kFileBytes = 3 * kMebibyte;
  const fs::space_info empty = fs::space(a);
  EXPECT_NEAR(empty.capacity, 256.0 * kMebibyte / 3, kMebibyte);

  int file_count = 0;
  int error = 0;
  while (error == 0 && file_count < 1000) {
    error = try_write_file(a / std::to_string(file_count), make_content(file_count, kFileBytes));
    if (error == 0) ++file_count;
  }
  EXPECT_EQ(error, ENOSPC);
  EXPECT_GT(file_count * kFileBytes, empty.available / 2);
  EXPECT_TRUE(wait_until([&] { return fs::space(b).available < 2 * kFileBytes; }));

  for (int server = 1; server <= 3; ++server) cluster->kill_server(server);
  cluster->start();
  for (int index = 0; index < file_count; ++index) {
    EXPECT_TRUE(read_text_file(b / std::to_string(index)) == make_content(index, kFileBytes));
    fs::remove(b / std::to_string(index));
  }
  EXPECT_TRUE(wait_until([&] { return fs::space(b).available > empty.available * 3 / 4; }));
  EXPECT_EQ(try_write_file(a / "new", make_content(0, kFileBytes)), 0);
}

TEST_F(FullDiskTest, ReadsAndDeletionsWorkAfterAnotherProgramFillsTheDisk) {
  constexpr int kFileCount = 300;
  constexpr std::size_t kFileBytes = 20 * kKibibyte;
  for (int index = 0; index < kFileCount; ++index) {
    ASSERT_EQ(try_write_file(a / std::to_string(index), make_content(index, kFileBytes)), 0);
  }
  int probe_count = 0;
  // The servers free their logs when the disk is full, so one fill does not keep it full.
  EXPECT_TRUE(wait_until([&] {
    fill_disk();
    return try_write_file(a / ("probe" + std::to_string(++probe_count)), "") == ENOSPC;
  }));

  for (int index = 0; index < kFileCount; ++index) {
    const fs::path path = b / std::to_string(index);
    EXPECT_TRUE(read_text_file(path) == make_content(index, kFileBytes));
    fill_disk();
    if (index > 0) fs::remove(path);
  }
  fs::remove(disk_ / "filler");
  EXPECT_TRUE(wait_until([&] { return try_write_file(a / "new", "content") == 0; }));
  EXPECT_TRUE(read_text_file(b / "0") == make_content(0, kFileBytes));
  cluster->wait_until_replicated();
}

TEST_F(FullDiskTest, SpaceReturnsAfterInlineFilesAreDeleted) {
  const auto client = create_client(*cluster);
  const std::uintmax_t initial_bytes = fs::space(a).available;
  int file_count = 0;
  // A compaction can make the disk full for a moment, so one refusal does not end the loop.
  for (int refusal_count = 0; refusal_count < 10;) {
    const auto result =
        client->create_file(kRootId, std::to_string(file_count),
                            {.content = make_random_bytes(kMaxInlineBytes, file_count)});
    ASSERT_TRUE(result || result.has_error(Error::kNoSpace)) << describe_result(result);
    if (result) {
      ++file_count;
      refusal_count = 0;
    } else {
      ++refusal_count;
      std::this_thread::sleep_for(std::chrono::milliseconds(200));
    }
  }
  EXPECT_GT(file_count * kMaxInlineBytes, initial_bytes / 3);
  for (int index = 0; index < file_count; ++index)
    get_value(client->unlink(kRootId, std::to_string(index)));
  EXPECT_TRUE(wait_until([&] { return fs::space(a).available > initial_bytes / 2; }))
      << run_command({"du", "-k", disk_}).output;
  EXPECT_TRUE(wait_until([&] { return try_write_file(a / "new", "content") == 0; }));
}

TEST_F(FullDiskTest, LogStaysWithinTheReserve) {
  const auto client = create_client(*cluster, kAnyServer, std::chrono::seconds(30));
  get_value(client->create_file(kRootId, "file"));
  ASSERT_TRUE(wait_until([&] {
    fill_disk();
    fs::resize_file(disk_ / "filler", fs::file_size(disk_ / "filler") - 7 * kMebibyte);
    return try_write_file(b / "probe", "content") == ENOSPC;
  }));
  // A refused create is a log entry too. These exceed the free space and the ballast.
  for (int index = 0; index < 450; ++index) {
    const auto result =
        client->create_file(kRootId, "new", {.content = make_content(0, kMaxInlineBytes)});
    ASSERT_TRUE(result ? client->unlink(kRootId, "new").has_value()
                       : result.has_error(Error::kNoSpace))
        << index;
  }
  EXPECT_EQ(describe_result(client->unlink(kRootId, "file")), "success");
}

TEST_F(FullDiskTest, ServerWithACorruptLogRecoversFromSnapshots) {
  constexpr std::size_t kFileBytes = 3 * kMebibyte;
  int file_count = 0;
  while (try_write_file(a / std::to_string(file_count), make_content(file_count, kFileBytes)) == 0)
    ++file_count;
  const auto get_counter = [&](int server, const char* name) {
    return get_status(*cluster)["servers"][server - 1]["counters"].value(name, 0);
  };
  ASSERT_TRUE(wait_until([&] {
    return get_counter(1, "log_compactions") > 0 && get_counter(2, "log_compactions") > 0;
  }));
  cluster->kill_server(3);
  const fs::path data_directory = cluster->get_server_directory(3) / "data";
  for (const fs::path& path : fs::directory_iterator(data_directory)) {
    if (path.filename().string().starts_with("wal-0")) write_text_file(path, "damage");
  }
  cluster->start();
  EXPECT_TRUE(wait_until([&] { return get_counter(3, "snapshots_installed") > 0; }));
  EXPECT_TRUE(fs::exists(data_directory / "damaged-1"));
  for (int index = 0; index < file_count; ++index) {
    EXPECT_TRUE(read_text_file(b / std::to_string(index)) == make_content(index, kFileBytes));
    fs::remove(b / std::to_string(index));
  }
  cluster->wait_until_replicated();
}

TEST_F(FullDiskTest, QuarantineIsKeptWithoutAMajorityOnOtherServers) {
  for (const int server : {2, 3}) cluster->kill_server(server);
  const fs::path data_directory = cluster->get_server_directory(3) / "data";
  write_text_file(data_directory / "wal-000000000001", "damage");
  const Process third(make_server_command(*cluster, 3));
  ASSERT_TRUE(
      wait_until([&] { return get_status(*cluster)["servers"][2]["state"] == "recovering"; }));
  // The server decides after two samples of a full disk, which are 3 s apart.
  EXPECT_FALSE(wait_until(
      [&] {
        fill_disk();
        return !fs::exists(data_directory / "damaged-1");
      },
      std::chrono::seconds(8)));
}

TEST_F(FullDiskTest, LostWriteReachesFsyncCloseAndRenameAndIsNeverPublished) {
  fs::create_directory(a / "staging");
  fs::create_directory(a / "unrelated");
  const FileDescriptor file = open_file(a / "staging/f", O_WRONLY | O_CREAT | O_CLOEXEC);
  ASSERT_TRUE(wait_until([&] {
    fill_disk();
    return try_write_file(b / "probe", "content") == ENOSPC;
  }));
  EXPECT_EQ(try_write(file, make_content(0, kMebibyte)), 0);
  EXPECT_EQ(get_errno(close(dup(file.get()))), ENOSPC);
  fs::remove(disk_ / "filler");
  ASSERT_TRUE(wait_until([&] { return try_write_file(b / "probe", "content") == 0; }));

  EXPECT_EQ(get_errno(fsync(file.get())), ENOSPC);
  EXPECT_EQ(try_rename(a / "staging/f", a / "final"), ENOSPC);
  EXPECT_EQ(try_rename(a / "staging", a / "final"), EIO);
  EXPECT_EQ(try_stat(b / "final"), ENOENT);
  EXPECT_EQ(try_rename(a / "unrelated", a / "moved"), 0);
  EXPECT_EQ(get_errno(ftruncate(file.get(), 0)), 0);
  EXPECT_EQ(try_rename(a / "staging", a / "final"), 0);
}

TEST_F(FullDiskTest, ResumedWriterSyncsAfterAWriteHasReturnedNoSpace) {
  {
    const FileDescriptor file = open_file(a / "download", O_WRONLY | O_CREAT | O_CLOEXEC);
    ASSERT_TRUE(wait_until([&] {
      fill_disk();
      return try_write(file, make_content(0, kMebibyte)) == ENOSPC;
    }));
  }
  fs::remove(disk_ / "filler");
  ASSERT_TRUE(
      wait_until([&] { return try_write_file(b / "probe", make_content(0, kMebibyte)) == 0; }));
  // The partition of the file accepts writes too.
  ASSERT_TRUE(wait_until([&] {
    return try_write(open_file(b / "download", O_WRONLY | O_APPEND | O_SYNC), "probe") == 0;
  }));

  const FileDescriptor file = open_file(a / "download", O_WRONLY | O_APPEND);
  ASSERT_EQ(try_write(file, "resumed"), 0);
  EXPECT_EQ(get_errno(fsync(file.get())), 0);
  EXPECT_TRUE(read_text_file(b / "download").ends_with("resumed"));
}

TEST_F(FullDiskTest, FsyncDoesNotRepeatTheErrorOfASynchronousWrite) {
  write_text_file(a / "download", "");
  ASSERT_NO_FATAL_FAILURE(fill_disk_until_writes_fail());
  ASSERT_EQ(try_write(open_file(a / "download", O_WRONLY | O_SYNC), make_content(0, kMebibyte)),
            ENOSPC);
  EXPECT_EQ(get_errno(fsync(open_file(a / "download", O_WRONLY).get())), 0);
}

TEST_F(FullDiskTest, RefusedAppendDoesNotHideAnEarlierLossFromFsync) {
  {
    const FileDescriptor file = open_file(a / "table", O_WRONLY | O_CREAT | O_CLOEXEC);
    ASSERT_NO_FATAL_FAILURE(fill_disk_until_writes_fail());
    ASSERT_EQ(try_write(file, make_content(0, kMebibyte)), 0);
    ASSERT_EQ(get_errno(close(dup(file.get()))), ENOSPC);
  }
  ASSERT_EQ(try_write(open_file(a / "table", O_WRONLY | O_APPEND), make_content(1, kMebibyte)),
            ENOSPC);
  fs::remove(disk_ / "filler");
  ASSERT_TRUE(wait_until([&] { return try_write_file(b / "probe", "content") == 0; }));
  EXPECT_EQ(get_errno(fsync(open_file(a / "table", O_WRONLY).get())), ENOSPC);
}

// The bytes of a WAL index that SQLite locks.
constexpr off_t kWriterByte = 120;
constexpr off_t kReaderByte = 124;
constexpr off_t kUserByte = 128;

int lock_byte(const FileDescriptor& file, short type, off_t offset) {
  struct flock lock{.l_type = type, .l_start = offset, .l_len = 1};
  return get_errno(fcntl(file.get(), F_SETLK, &lock));
}

// Makes the system calls of SQLite, whose next writer or checkpoint would discard the last commit.
TEST_F(FullDiskTest, WalIndexKeepsARefusedStoreUntilItIsClosed) {
  const FileDescriptor database = open_file(a / "database", O_RDWR | O_CREAT | O_CLOEXEC);
  const FileDescriptor log = open_file(a / "database-wal", O_RDWR | O_CREAT | O_CLOEXEC);
  write_text_file(a / "database-shm", std::string(kMebibyte, 'o'));
  const std::string expected_content(kMebibyte, 'n');
  {
    const FileDescriptor index = open_file(a / "database-shm", O_RDWR | O_CLOEXEC);
    ASSERT_EQ(lock_byte(index, F_RDLCK, kUserByte), 0);
    ASSERT_EQ(lock_byte(index, F_WRLCK, kWriterByte), 0);
    const SharedMapping mapping(index, kMebibyte);
    ASSERT_NO_FATAL_FAILURE(fill_disk_until_writes_fail());
    mapping.store(expected_content);
    ASSERT_EQ(lock_byte(index, F_UNLCK, kWriterByte), 0);
    ASSERT_EQ(lock_byte(index, F_RDLCK, kReaderByte), 0);
    EXPECT_TRUE(mapping.get_bytes() == expected_content);
    ASSERT_EQ(lock_byte(index, F_UNLCK, kReaderByte), 0);
    fs::remove(disk_ / "filler");
    ASSERT_TRUE(wait_until([&] { return try_write_file(b / "probe", "content") == 0; }));
    ASSERT_EQ(read_text_file(b / "database-shm").back(), 'o');
    mount_a->restart_daemon();
    EXPECT_EQ(lock_byte(index, F_WRLCK, kWriterByte), 0);
    EXPECT_TRUE(mapping.get_bytes() == expected_content);
    EXPECT_EQ(try_write(log, "commit"), 0);
  }
  // The next first user must not see those bytes.
  const FileDescriptor index = open_file(a / "database-shm", O_RDWR);
  ASSERT_EQ(lock_byte(index, F_WRLCK, kUserByte), 0);
  ASSERT_EQ(get_errno(ftruncate(index.get(), 0)), 0);
  ASSERT_EQ(get_errno(ftruncate(index.get(), kMebibyte)), 0);
  EXPECT_TRUE(SharedMapping(index, kMebibyte).get_bytes() == std::string(kMebibyte, '\0'));
}

// Makes the system calls of LMDB, which keeps the id of its last transaction in the lock file.
class FullDiskLmdbTest : public FullDiskTest {
 protected:
  static constexpr std::string_view kMagicNumber = "\xDE\xC0\xEF\xBE";

  [[nodiscard]] FileDescriptor create_environment() const {
    write_text_file(a / "data.mdb", "");
    FileDescriptor lock_file = open_file(a / "lock.mdb", O_RDWR | O_CREAT | O_CLOEXEC);
    EXPECT_EQ(lock_byte(lock_file, F_WRLCK, 0), 0);
    EXPECT_EQ(get_errno(ftruncate(lock_file.get(), 8192)), 0);
    return lock_file;
  }

  // Each lock drops the pages of its file.
  void expect_content_for_next_user(std::string_view expected_content) const {
    const FileDescriptor lock_file = open_file(a / "lock.mdb", O_RDWR | O_CLOEXEC);
    struct flock lock{.l_type = F_RDLCK, .l_len = 1};
    ASSERT_EQ(get_errno(fcntl(lock_file.get(), F_OFD_SETLK, &lock)), 0);
    EXPECT_EQ(SharedMapping(lock_file, expected_content.size()).get_bytes(), expected_content);
  }
};

TEST_F(FullDiskLmdbTest, LockFileKeepsARefusedStore) {
  const FileDescriptor lock_file = create_environment();
  const SharedMapping mapping(lock_file, 8192);
  mapping.store(std::string(kMagicNumber) + "1");
  ASSERT_EQ(lock_byte(lock_file, F_RDLCK, 0), 0);
  ASSERT_NO_FATAL_FAILURE(fill_disk_until_writes_fail());
  mapping.store("2", kMagicNumber.size());
  ASSERT_EQ(mapping.sync(), ENOSPC);
  expect_content_for_next_user(std::string(kMagicNumber) + "2");
}

TEST_F(FullDiskLmdbTest, NewLockFileKeepsItsRefusedHeader) {
  const FileDescriptor lock_file = create_environment();
  const SharedMapping mapping(lock_file, 8192);
  ASSERT_NO_FATAL_FAILURE(fill_disk_until_writes_fail());
  mapping.store(std::string(kMagicNumber) + "1");
  ASSERT_EQ(lock_byte(lock_file, F_RDLCK, 0), 0);
  expect_content_for_next_user(std::string(kMagicNumber) + "1");
}

TEST_F(FullDiskTest, SqliteReaderInWalModeGetsAnErrorInsteadOfSigbus) {
  ASSERT_THAT(run_command({"sqlite3", "-bail", a / "db", ".filectrl persist_wal 1",
                           "PRAGMA journal_mode=WAL; CREATE TABLE log(value);"}),
              has_exit_status(0));
  ASSERT_TRUE(fs::exists(a / "db-shm"));
  ASSERT_NO_FATAL_FAILURE(fill_disk_until_writes_fail());
  const CommandResult result = run_command({"sqlite3", a / "db", "SELECT * FROM log"});
  EXPECT_GT(result.exit_status, 0) << result;
  EXPECT_LT(result.exit_status, 128) << result;
}

class LargeStoreFullDiskTest : public FullDiskTest {
 protected:
  LargeStoreFullDiskTest() { mount_options_ = "size=512m"; }

  static constexpr int kFileCount = 1200;

  // Returns when the stores have flushed the files and the ballasts have grown.
  void create_inline_files();
  // Server 3 gets a disk of its own, with space for its store but not for two.
  void restart_with_corrupt_log();

  void TearDown() override {
    if (cluster && is_mounted(cluster->get_server_directory(3) / "data")) {
      cluster->stop();
      ::umount2((cluster->get_server_directory(3) / "data").c_str(), MNT_DETACH);
    }
    FullDiskTest::TearDown();
  }

  [[nodiscard]] bool is_space_reclaimed() const {
    return fs::space(disk_).available > kFileCount * kMaxInlineBytes * 3 / 2;
  }

  auto create_probe(BlockingClient& client) {
    return client.create_file(kRootId, "probe" + std::to_string(++probe_count_));
  }

 private:
  int probe_count_ = 0;
};

void LargeStoreFullDiskTest::create_inline_files() {
  constexpr int kMaxSegmentCount = 10;
  cluster->stop();
  // A small log makes the stores flush before the disk is full.
  for (int server = 1; server <= 3; ++server)
    set_config_value(*cluster, server, "wal_mebibytes", "2");
  cluster->start();
  const auto client = create_client(*cluster, kAnyServer, std::chrono::seconds(30));
  for (int index = 0; index < kFileCount; ++index) {
    get_value(client->create_file(kRootId, std::to_string(index),
                                  {.content = make_random_bytes(kMaxInlineBytes, index)}));
  }
  for (int server = 1; server <= 3; ++server) {
    const fs::path directory = cluster->get_server_directory(server) / "data";
    // Until the flushes have ended, the space that fill_disk takes depends on their timing.
    ASSERT_TRUE(wait_until([&] {
      get_value(client->set_attributes(kRootId, {.mode = 0777}));  // A commit releases segments.
      return std::ranges::count_if(fs::directory_iterator(directory), [](const fs::path& path) {
               return path.filename().string().starts_with("wal-0");
             }) <= kMaxSegmentCount;
    }));
    EXPECT_TRUE(wait_until([&] {
      return fs::file_size(directory / "ballast") > kFileCount * kMaxInlineBytes + 4 * kMebibyte;
    }));
  }
}

TEST_F(LargeStoreFullDiskTest, DeletingHalfOfTheInlineFilesReturnsSpace) {
  ASSERT_NO_FATAL_FAILURE(create_inline_files());
  const auto client = create_client(*cluster, kAnyServer, std::chrono::seconds(30));
  // A second fill could take the ballast that a compaction releases, which is the case of
  // KnownIssueLargeStoreFullDiskTest.
  fill_disk();
  for (int index = 0; index < kFileCount; index += 2)
    get_value(client->unlink(kRootId, std::to_string(index)));
  EXPECT_TRUE(wait_until([&] { return is_space_reclaimed() && create_probe(*client); }))
      << run_command({"du", "-k", disk_}).output;
}

using KnownIssueLargeStoreFullDiskTest = LargeStoreFullDiskTest;

TEST_F(KnownIssueLargeStoreFullDiskTest, DeletionReturnsTooLittleSpaceOnceTheBallastIsTaken) {
  constexpr std::uintmax_t kRemainingBallastBytes = 4 * kMebibyte;  // Only the log may use these.
  ASSERT_NO_FATAL_FAILURE(create_inline_files());
  const auto client = create_client(*cluster, kAnyServer, std::chrono::seconds(30));
  // The state after another program has taken each byte that a ballast released for the store.
  fill_disk();
  ASSERT_TRUE(wait_until([&] {
    bool is_unchanged = true;
    for (int server = 1; server <= 3; ++server) {
      const fs::path ballast = cluster->get_server_directory(server) / "data" / "ballast";
      if (fs::file_size(ballast) <= kRemainingBallastBytes) continue;
      fs::resize_file(ballast, kRemainingBallastBytes);
      fill_disk();
      is_unchanged = false;
    }
    return is_unchanged;
  }));
  for (int index = 0; index < kFileCount; index += 2)
    get_value(client->unlink(kRootId, std::to_string(index)));
  const bool is_observed = !wait_until(
      [&] { return is_space_reclaimed() && create_probe(*client); }, std::chrono::seconds(20));

  fs::remove(disk_ / "filler");
  ASSERT_TRUE(wait_until([&] { return create_probe(*client).has_value(); }));
  expect_known_issue(is_observed, "deleted files' space does not become available");
}

TEST_F(FullDiskTest, RestartsWithRepeatedFillsKeepTheBallast) {
  constexpr int kRestartCount = 40;
  ASSERT_EQ(try_write_file(a / "file", "content"), 0);
  cluster->stop();
  const fs::path ballast = cluster->get_server_directory(1) / "data" / "ballast";
  const std::uintmax_t initial_bytes = fs::file_size(ballast);
  ASSERT_GT(initial_bytes, kMebibyte);
  for (int index = 0; index < kRestartCount; ++index) {
    fill_disk();
    // A kill loses the blocks that a write has just released.
    ASSERT_NO_FATAL_FAILURE(run_first_server(
        [&] { ASSERT_GT(fs::file_size(ballast), initial_bytes - kMebibyte) << index; }));
  }

  fs::remove(disk_ / "filler");
  cluster->start();
  EXPECT_EQ(read_text_file(b / "file"), "content");
}

void LargeStoreFullDiskTest::restart_with_corrupt_log() {
  cluster->kill_server(3);
  const fs::path data_directory = cluster->get_server_directory(3) / "data";
  const fs::path old_directory = disk_ / "old-data";
  fs::remove(data_directory / "ballast");
  for (const fs::path& path : fs::directory_iterator(data_directory)) {
    if (path.filename().string().starts_with("wal-")) write_text_file(path, "damage");
  }
  fs::rename(data_directory, old_directory);
  fs::create_directory(data_directory);
  ASSERT_EQ(::mount("tmpfs", data_directory.c_str(), "tmpfs", 0, "size=128m,mode=0700"), 0);
  fs::copy(old_directory, data_directory, fs::copy_options::recursive);
  ASSERT_EQ(try_write_file(data_directory / "filler",
                           std::string(fs::space(data_directory).available - 28 * kMebibyte, 'x')),
            0);

  cluster->start();
}

TEST_F(LargeStoreFullDiskTest, RecoveryDeletesTheQuarantinedStoreIfItNeedsTheSpace) {
  ASSERT_NO_FATAL_FAILURE(create_inline_files());
  ASSERT_NO_FATAL_FAILURE(restart_with_corrupt_log());
  ASSERT_TRUE(wait_until([&] { return get_status(*cluster)["servers"][2]["state"] == "up"; }))
      << get_status(*cluster)["problems"] << run_command({"du", "-k", disk_}).output;
  EXPECT_NE(read_text_file(cluster->get_server_directory(3) / "server.log")
                .find("damaged-1: the recovery needs its space"),
            std::string::npos);
  EXPECT_FALSE(fs::exists(cluster->get_server_directory(3) / "data/damaged-1"));
}

TEST_F(LargeStoreFullDiskTest, SnapshotThatFitsOnlyCompressedRefillsAnEmptyDisk) {
  cluster->stop();
  for (int server = 1; server <= 3; ++server)
    set_config_value(*cluster, server, "wal_mebibytes", "2");
  cluster->start();
  const auto client = create_client(*cluster);
  for (int index = 0; index < 2500; ++index) {
    get_value(client->create_file(kRootId, std::to_string(index),
                                  {.content = make_content(index, kMaxInlineBytes)}));
  }
  cluster->kill_server(3);
  const fs::path data_directory = cluster->get_server_directory(3) / "data";
  ASSERT_EQ(::mount("tmpfs", data_directory.c_str(), "tmpfs", 0, "size=80m,mode=0700"), 0);
  cluster->start();
  EXPECT_TRUE(wait_until([&] { return get_status(*cluster)["servers"][2]["state"] == "up"; }))
      << get_status(*cluster)["problems"];
}

TEST_F(KnownIssueLargeStoreFullDiskTest, QuarantineBlocksARecoveryUntilAForcedRecoveryIsFinal) {
  cluster->stop();
  std::list<Process> servers;
  for (int server = 1; server <= 3; ++server) {
    const fs::path config = cluster->get_server_directory(server) / "server.toml";
    ASSERT_THAT(run_tetherfs({"mark-old", "--config", config}), has_exit_status(0));
    servers.emplace_back(make_server_command(*cluster, server));
  }
  ASSERT_TRUE(wait_until([&] {
    return run_admin_command(*cluster, {"force-recovery", "--accept-data-loss"}).exit_status == 0;
  }));
  cluster->wait_until_replicated();
  ASSERT_NO_FATAL_FAILURE(create_inline_files());
  ASSERT_NO_FATAL_FAILURE(restart_with_corrupt_log());
  const auto is_recovered = [&] { return get_status(*cluster)["servers"][2]["state"] == "up"; };
  const bool is_blocked = !wait_until(is_recovered, std::chrono::seconds(20));
  const fs::path quarantine = cluster->get_server_directory(3) / "data/damaged-1";
  expect_known_issue(is_blocked && fs::exists(quarantine),
                     "server 3 keeps damaged-1 and does not recover");
  ASSERT_THAT(run_admin_command(*cluster, {"configure", "--fragment-collection=on"}),
              has_exit_status(0));
  EXPECT_TRUE(wait_until([&] { return !fs::exists(quarantine); }));
  EXPECT_TRUE(wait_until(is_recovered)) << run_command({"du", "-ak", disk_}).output;
}

using KnownIssueFullDiskTest = FullDiskTest;

TEST_F(FullDiskTest, FsyncOfACompleteRerunDoesNotRepeatTheErrorOfAClose) {
  const std::string content = make_content(0, kMebibyte);
  {
    const FileDescriptor file = open_file(a / "download", O_WRONLY | O_CREAT | O_CLOEXEC);
    ASSERT_NO_FATAL_FAILURE(fill_disk_until_writes_fail());
    ASSERT_EQ(try_write(file, content), 0);
    ASSERT_EQ(get_errno(close(dup(file.get()))), ENOSPC);
  }
  fs::remove(disk_ / "filler");
  ASSERT_TRUE(wait_until([&] { return try_write_file(b / "probe", content) == 0; }));
  // The partition of the file accepts writes too.
  ASSERT_TRUE(wait_until([&] { return try_write_file(b / "download", "probe") == 0; }));
  const FileDescriptor file = open_file(a / "download", O_WRONLY);
  ASSERT_EQ(try_write(file, content), 0);
  EXPECT_EQ(get_errno(fsync(file.get())), 0);
  EXPECT_TRUE(read_text_file(b / "download") == content);
}

TEST_F(FullDiskTest, ErrorOfAnotherWriteDoesNotHideALossFromALaterDescriptor) {
  {
    const FileDescriptor file = open_file(a / "table", O_WRONLY | O_CREAT | O_CLOEXEC);
    ASSERT_NO_FATAL_FAILURE(fill_disk_until_writes_fail());
    ASSERT_EQ(try_write(file, make_content(0, kMebibyte)), 0);
  }
  ASSERT_EQ(try_write(open_file(a / "table", O_WRONLY | O_SYNC), make_content(1, kMebibyte)),
            ENOSPC);
  EXPECT_EQ(get_errno(fsync(open_file(a / "table", O_WRONLY).get())), ENOSPC);
}

TEST_F(FullDiskTest, LossOfAShortWriteReachesALaterDescriptor) {
  const std::string content = make_content(0, 100 * kMebibyte);  // Exceeds the write buffer.
  {
    const FileDescriptor file = open_file(a / "table", O_WRONLY | O_CREAT | O_CLOEXEC);
    ASSERT_NO_FATAL_FAILURE(fill_disk_until_writes_fail());
    const ssize_t byte_count = write(file.get(), content.data(), content.size());
    ASSERT_GT(byte_count, 0);
    ASSERT_LT(byte_count, std::ssize(content));
    ASSERT_LT(fs::file_size(b / "table"), byte_count);
  }
  EXPECT_EQ(get_errno(fsync(open_file(a / "table", O_WRONLY).get())), ENOSPC);
}

TEST_F(KnownIssueFullDiskTest, WriterDuringEachStartTakesTheBallast) {
  cluster->stop();
  const fs::path ballast = cluster->get_server_directory(1) / "data" / "ballast";
  fill_disk();
  {
    const auto filler = runtime::open_path(disk_ / "filler", O_WRONLY | O_APPEND);
    const std::string block(4 * kKibibyte, 'x');
    const std::jthread writer = start_loop([&] { std::ignore = try_write(filler, block); });
    expect_known_issue_in_any_round(
        "each start leaves a smaller ballast", [&](const std::string& /*name*/) {
          std::vector<std::uintmax_t> sizes(4);
          for (std::uintmax_t& size : sizes)
            run_first_server([&] { size = fs::file_size(ballast); });
          return std::ranges::adjacent_find(sizes, std::less_equal()) == sizes.end();
        });
  }
  fs::remove(disk_ / "filler");
  cluster->start();
}

class FewInodesTest : public FullDiskTest {
 protected:
  static constexpr std::size_t kFileBytes = kMaxInlineWriteBytes + 1;  // Stored as a chunk.

  FewInodesTest() { mount_options_ = "size=512m,nr_inodes=800"; }

  // Takes every free inode, as another program would.
  void take_inodes() {
    while (try_write_file(disk_ / fmt::format("filler-{}", filler_count_), "") == 0)
      ++filler_count_;
  }

  void read_and_remove_files(int file_count) {
    for (int index = 0; index < file_count; ++index) {
      EXPECT_TRUE(read_text_file(b / std::to_string(index)) == make_content(index, kFileBytes));
      fs::remove(b / std::to_string(index));
    }
  }

  int filler_count_ = 0;
};

TEST_F(FewInodesTest, WritesFailAndTheInodesReturnAfterDeletion) {
  int file_count = 0;
  int error = 0;
  while (error == 0 && file_count < 1000) {
    error = try_write_file(a / std::to_string(file_count), make_content(file_count, kFileBytes));
    if (error == 0) ++file_count;
  }
  EXPECT_EQ(error, ENOSPC);
  EXPECT_GT(file_count, 50);
  // A compaction frees inodes, so the disk stays full only while the writes continue.
  nlohmann::json status;
  int probe_count = 0;
  EXPECT_TRUE(wait_until([&] {
    EXPECT_THAT(
        try_write_file(a / fmt::format("probe-{}", ++probe_count), make_content(0, kFileBytes)),
        testing::AnyOf(0, ENOSPC));
    status = get_status(*cluster);
    return status["problems"].dump().find("no inodes") != std::string::npos;
  })) << status;
  EXPECT_NE(status["state"], "healthy") << status["problems"];

  for (int server = 1; server <= 3; ++server) cluster->kill_server(server);
  cluster->start();
  read_and_remove_files(file_count);
  EXPECT_TRUE(
      wait_until([&] { return try_write_file(a / "new", make_content(0, kFileBytes)) == 0; }));
  cluster->wait_until_replicated();
}

TEST_F(FewInodesTest, ServersRestartAndDeleteAfterAnotherProgramTakesEveryInode) {
  constexpr int kFileCount = 20;
  for (int index = 0; index < kFileCount; ++index) {
    ASSERT_EQ(try_write_file(a / std::to_string(index), make_content(index, kFileBytes)), 0);
  }
  for (int server = 1; server <= 3; ++server) cluster->kill_server(server);
  take_inodes();
  const Process first(make_server_command(*cluster, 1));
  const Process second(make_server_command(*cluster, 2));
  const Process third(make_server_command(*cluster, 3));
  ASSERT_TRUE(wait_until([&] {
    const nlohmann::json servers = get_status(*cluster)["servers"];
    return std::ranges::count_if(servers,
                                 [](const auto& server) { return server["state"] == "up"; }) == 3;
  }));
  read_and_remove_files(kFileCount);
}

}  // namespace
}  // namespace tetherfs::cluster_test
