#include <algorithm>
#include <atomic>

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "base/units.h"
#include "cluster/known_issues/known_issue.h"
#include "cluster/mount/support/expired_lock_fixture.h"
#include "cluster/mount/support/mount_data_calls.h"
#include "cluster/mount/support/mount_fixture.h"
#include "cluster/mount/support/shared_mapping.h"
#include "cluster/support/cluster_access.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;
using MountSqliteWalTest = MountTest;

CommandResult run_sqlite(const fs::path& mount, const std::string& statements) {
  return run_command({"sqlite3", "-bail", "-cmd", ".timeout 200000", mount / "db", statements},
                     std::chrono::seconds(200));
}

// Takes the lock that each user of a WAL index holds.
int try_lock_index(const FileDescriptor& file) {
  struct flock lock{.l_type = F_RDLCK, .l_whence = SEEK_SET, .l_start = 128, .l_len = 1};
  return get_errno(fcntl(file.get(), F_OFD_SETLK, &lock));
}

TEST_F(MountSqliteWalTest, WritersOnTwoMountsLoseNoCommittedRow) {
  constexpr int kRowsPerWriter = 200;
  ASSERT_EQ(run_sqlite(a, "PRAGMA journal_mode=WAL; CREATE TABLE log(value UNIQUE);").output,
            "wal\n");
  std::string statements;
  for (int index = 0; index < kRowsPerWriter; ++index) {
    // The query prints a line, and lasts long enough for the other writer to take the lock.
    statements +=
        "INSERT INTO log VALUES(randomblob(100)); SELECT count(*) FROM generate_series(1, 100000);";
  }
  std::atomic<std::int64_t> row_count = 0;
  run_concurrently(2, [&](int index) {
    const CommandResult result = run_sqlite(index == 0 ? a : b, statements);
    const auto commit_count = std::ranges::count(result.output, '\n');
    // A mount is refused before its first transaction, or not at all.
    EXPECT_EQ(commit_count, result.exit_status == 0 ? kRowsPerWriter : 0) << result;
    row_count += commit_count;
  });
  EXPECT_GE(row_count, kRowsPerWriter);
  EXPECT_EQ(run_sqlite(b, "PRAGMA integrity_check; SELECT count(*) FROM log;").output,
            fmt::format("ok\n{}\n", row_count.load()));
}

TEST_F(MountSqliteWalTest, IndexPassesToAnotherMountAfterItsLastUserAndTheBufferedLog) {
  write_text_file(a / "db", "old");
  const FileDescriptor database_reader = open_file(b / "db", O_RDONLY);
  ASSERT_EQ(read_content(database_reader), "old");
  const FileDescriptor log = open_file(a / "db-wal", O_RDWR | O_CREAT);
  std::optional first_user = open_file(a / "db-shm", O_RDWR | O_CREAT);
  std::optional second_user = open_file(a / "db-shm", O_RDWR);
  const FileDescriptor remote_user = open_file(b / "db-shm", O_RDWR);
  ASSERT_EQ(try_lock_index(*first_user), 0);
  ASSERT_EQ(try_lock_index(*second_user), 0);
  first_user.reset();
  EXPECT_EQ(try_lock_index(remote_user), EAGAIN);

  write_text_file(a / "db", "new");
  ASSERT_EQ(try_write(log, "frame"), 0);
  second_user.reset();
  ASSERT_TRUE(wait_until([&] { return try_lock_index(remote_user) == 0; }));
  EXPECT_EQ(read_content(b / "db-wal"), "frame");
  EXPECT_EQ(read_content(database_reader), "new");
}

TEST_F(MountSqliteWalTest, AnotherMountIsRefusedWhileTheDirectoryIsRenamed) {
  fs::create_directory(a / "job");
  write_text_file(a / "job/db", "");
  const FileDescriptor user = open_file(a / "job/db-shm", O_RDWR | O_CREAT);
  const FileDescriptor remote_user = open_file(b / "job/db-shm", O_RDWR);
  ASSERT_EQ(try_lock_index(user), 0);
  const auto client = create_client(*cluster);
  const std::jthread renamer = start_loop([&] {
    ASSERT_TRUE(client->rename(kRootId, "job", kRootId, "moved"));
    ASSERT_TRUE(client->rename(kRootId, "moved", kRootId, "job"));
  });
  for (int round = 0; round < 200; ++round) ASSERT_EQ(try_lock_index(remote_user), EAGAIN);
}

TEST_F(MountSqliteWalTest, SameLockOnAnotherFileIsShared) {
  for (const char* name : {"records", "no-database-shm"}) {
    const FileDescriptor file = open_file(a / name, O_RDWR | O_CREAT);
    EXPECT_EQ(try_lock_index(file), 0);
    EXPECT_EQ(try_lock_index(open_file(b / name, O_RDWR)), 0) << name;
  }
}

// SQLite reads the header of the index before it requests the lock of a transaction.
TEST_F(MountExpiredLockTest, WalIndexStaysMappedAndGrantsNoLock) {
  write_text_file(a / "db", "");
  write_text_file(a / "db-shm", std::string(32 * kKibibyte, 'o'));
  const FileDescriptor index = open_file(a / "db-shm", O_RDWR);
  ASSERT_EQ(try_lock_index(index), 0);
  const SharedMapping mapping(index, 32 * kKibibyte);
  mapping.store("header");
  ASSERT_EQ(mapping.sync(), 0);
  expire_lock_of_a("db-shm");
  ASSERT_EQ(try_lock_index(index), EIO);
  ASSERT_EQ(get_errno(madvise(mapping.get_address(), 32 * kKibibyte, MADV_DONTNEED)), 0);
  ASSERT_EQ(posix_fadvise(index.get(), 0, 0, POSIX_FADV_DONTNEED), 0);
  // An access by this process would raise SIGBUS.
  ASSERT_NE(get_errno(access(mapping.get_address(), F_OK)), EFAULT);
  EXPECT_THAT(mapping.get_bytes(), testing::StartsWith("header"));
  EXPECT_EQ(try_lock_index(index), EIO);
}

TEST_F(MountExpiredLockTest, WalIndexStaysMappedWhenAnotherMountTruncatesIt) {
  write_text_file(a / "db", "");
  write_text_file(a / "db-shm", std::string(32 * kKibibyte, 'o'));
  const FileDescriptor index = open_file(a / "db-shm", O_RDWR);
  ASSERT_EQ(try_lock_index(index), 0);
  const SharedMapping mapping(index, 32 * kKibibyte);
  ASSERT_EQ(mapping.get_bytes(), std::string(32 * kKibibyte, 'o'));
  expire_lock_of_a("db-shm");
  fs::resize_file(b / "db-shm", 3);
  ASSERT_EQ(fs::file_size(a / "db-shm"), 3);
  // An access by this process would raise SIGBUS.
  const FileDescriptor output(memfd_create("output", 0));
  EXPECT_EQ(try_write(output, mapping.get_bytes()), 0);
  EXPECT_EQ(try_lock_index(index), EIO);
}

using KnownIssueWalIndexTest = MountExpiredLockTest;

TEST_F(KnownIssueWalIndexTest, TruncationAfterAnExpiryAndATakeoverEndsTheMapping) {
  write_text_file(a / "db", "");
  write_text_file(a / "db-shm", std::string(32 * kKibibyte, 'o'));
  const FileDescriptor index = open_file(a / "db-shm", O_RDWR);
  ASSERT_EQ(try_lock_index(index), 0);
  const SharedMapping mapping(index, 32 * kKibibyte);
  // An access by this process would raise SIGBUS where write(2) gives EFAULT.
  const FileDescriptor output(memfd_create("output", 0));
  const std::string_view last_byte = mapping.get_bytes().substr(32 * kKibibyte - 1);
  ASSERT_EQ(try_write(output, last_byte), 0);
  expire_lock_of_a("db-shm");
  mount_a->restart_daemon();
  fs::resize_file(b / "db-shm", 3);
  const bool has_faulted = wait_until(
      [&] { return fs::file_size(a / "db-shm") == 3 && try_write(output, last_byte) == EFAULT; });
  expect_known_issue(has_faulted, "the access to the mapping faults");
}

TEST_F(MountSqliteWalTest, IndexGrowsOnceAQuotaNoLongerRefusesIt) {
  const auto run_as_admin = [&](Arguments arguments) {
    arguments.insert(arguments.end(), {"--config", cluster->get_admin_config()});
    return run_tetherfs(arguments).exit_status;
  };
  fs::create_directory(a / "lab");
  write_text_file(a / "lab/db", std::string(2 * kMebibyte, 'd'));
  ASSERT_EQ(run_as_admin({"project", "create", "/lab", "lab", "--wait"}), 0);
  const FileDescriptor index = open_file(a / "lab/db-shm", O_RDWR | O_CREAT);
  ASSERT_EQ(try_lock_index(index), 0);
  ASSERT_EQ(run_as_admin({"quota", "set", "--project", "lab", "--bytes", "1M"}), 0);
  // SQLite writes the last byte of each new page.
  off_t offset = -1;
  const auto add_page = [&] { return get_errno(pwrite(index.get(), "", 1, offset += 4096)); };
  ASSERT_TRUE(wait_until([&] { return add_page() == EDQUOT; }));
  ASSERT_EQ(run_as_admin({"quota", "set", "--project", "lab", "--bytes", "none"}), 0);
  ASSERT_TRUE(wait_until([&] { return add_page() == 0; }));
  EXPECT_EQ(fs::file_size(b / "lab/db-shm"), offset + 1);
}

}  // namespace
}  // namespace tetherfs::cluster_test
