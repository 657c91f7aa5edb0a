// Databases that commit with a write and an unlock, and without fsync.
#include <sys/file.h>

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "cluster/mount/support/mount_data_calls.h"
#include "cluster/mount/support/mount_fixture.h"
#include "cluster/support/command_matchers.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;

class MountDatabaseCommitTest : public MountTest {
 protected:
  CommandResult run_as_admin(Arguments arguments) {
    arguments.insert(arguments.end(), {"--config", cluster->get_admin_config()});
    return run_tetherfs(arguments);
  }

  void set_quota(const std::string& limit) {
    ASSERT_THAT(run_as_admin({"quota", "set", "--project", "lab", "--bytes", limit}),
                has_exit_status(0));
  }

  // Inserts rows until the quota refuses one. Each row that was reported as committed must remain.
  void check_commits_at_quota(const std::string& journal_mode, const std::string& synchronous,
                              const std::string& vfs = "unix") {
    fs::create_directory(a / "lab");
    ASSERT_THAT(run_as_admin({"project", "create", "/lab", "lab", "--wait"}), has_exit_status(0));
    set_quota("1M");
    std::string statements =
        fmt::format("PRAGMA journal_mode={}; CREATE TABLE log(value); PRAGMA synchronous={};",
                    journal_mode, synchronous);
    for (int index = 0; index < 100; ++index)
      statements += "INSERT INTO log VALUES(randomblob(50000)); SELECT '+';";
    const CommandResult result =
        run_command({"sqlite3", "-bail", "-vfs", vfs, a / "lab/db", statements});
    const auto commit_count = std::ranges::count(result.output, '+');
    ASSERT_NE(result.exit_status, 0) << result;
    ASSERT_GT(commit_count, 0) << result;
    set_quota("none");
    EXPECT_EQ(
        run_command({"sqlite3", a / "lab/db", "PRAGMA integrity_check; SELECT count(*) FROM log;"})
            .output,
        fmt::format("ok\n{}\n", commit_count));
  }
};

TEST_F(MountDatabaseCommitTest, SqliteLogKeepsItsCommitsAtAQuota) {
  check_commits_at_quota("WAL", "NORMAL");
}

TEST_F(MountDatabaseCommitTest, SqliteJournalKeepsItsCommitsAtAQuota) {
  check_commits_at_quota("DELETE", "OFF");
}

TEST_F(MountDatabaseCommitTest, SqliteWithoutFileLocksKeepsItsCommitsAtAQuota) {
  check_commits_at_quota("DELETE", "OFF", "unix-dotfile");
}

TEST_F(MountDatabaseCommitTest, DescriptorsFromBeforeTheHeaderStoreEachWrite) {
  const FileDescriptor creator = open_file(a / "db", O_CREAT | O_RDWR);
  const FileDescriptor empty_file = open_file(a / "db", O_RDWR);
  const FileDescriptor other_file = open_file(b / "db", O_RDWR);
  // A first transaction that exceeds SQLite's cache writes other pages before the header.
  ASSERT_EQ(pwrite(other_file.get(), "p", 1, 99), 1);
  ASSERT_EQ(get_errno(fsync(other_file.get())), 0);
  const FileDescriptor sparse_file = open_file(a / "db", O_RDWR);
  std::string content = "SQLite format 3" + std::string(85, 'a');
  ASSERT_EQ(try_write(other_file, content), 0);
  std::size_t offset = 50;
  for (const FileDescriptor* file : {&creator, &empty_file, &sparse_file}) {
    content.at(++offset) = 'b';
    ASSERT_EQ(pwrite(file->get(), "b", 1, static_cast<off_t>(offset)), 1);
    char byte = 0;
    ASSERT_EQ(pread(other_file.get(), &byte, 1, static_cast<off_t>(offset)), 1);
    EXPECT_EQ(byte, 'b') << offset;
  }
  mount_a->kill_daemon();
  EXPECT_EQ(read_content(b / "db"), content);
}

TEST_F(MountDatabaseCommitTest, ReturnedAppendsAndWritesToALockedDatabaseSurviveACrash) {
  write_text_file(a / "db-wal", "");
  const FileDescriptor database = open_file(a / "db", O_RDWR | O_CREAT);
  const FileDescriptor journal = open_file(a / "db-journal", O_RDWR | O_CREAT);
  const FileDescriptor log = open_file(a / "db-wal", O_RDWR);
  const FileDescriptor lines = open_file(a / "lines", O_WRONLY | O_CREAT | O_APPEND);
  ASSERT_EQ(get_errno(flock(database.get(), LOCK_EX)), 0);
  constexpr std::size_t kWriteCount = 20;
  for (std::size_t index = 0; index < kWriteCount; ++index) {
    for (const FileDescriptor* file : {&database, &journal, &log, &lines})
      ASSERT_EQ(try_write(*file, "x"), 0);
  }
  mount_a->kill_daemon();
  for (const char* name : {"db", "db-journal", "db-wal", "lines"})
    EXPECT_EQ(read_content(b / name), std::string(kWriteCount, 'x')) << name;
}

}  // namespace
}  // namespace tetherfs::cluster_test
