#include <sys/statvfs.h>
#include <unistd.h>

#include <cerrno>
#include <filesystem>
#include <string>
#include <tuple>

#include <fmt/core.h>
#include <gmock/gmock.h>
#include <nlohmann/json.hpp>

#include "base/units.h"
#include "cluster/known_issues/known_issue.h"
#include "cluster/mount/support/mount_calls.h"
#include "cluster/mount/support/mount_fixture.h"
#include "cluster/support/command_matchers.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;

class MountQuotaTest : public MountTest {
 protected:
  CommandResult run_as_admin(Arguments arguments) {
    arguments.insert(arguments.end(), {"--config", cluster->get_admin_config()});
    return run_tetherfs(arguments);
  }

  static struct statvfs get_statistics(const fs::path& path) {
    struct statvfs statistics{};
    EXPECT_EQ(get_errno(statvfs(path.c_str(), &statistics)), 0);
    return statistics;
  }
};

TEST_F(MountQuotaTest, WriteOverTheLimitFailsAfterAServerKillAndIsNotPublished) {
  const std::string stored(3 * kMebibyte, 's');
  fs::create_directories(a / "lab/run");
  write_text_file(a / "lab/run/output.tmp", stored);
  ASSERT_THAT(run_as_admin({"project", "create", "/lab", "lab", "--wait"}), has_exit_status(0));
  ASSERT_THAT(
      run_as_admin({"quota", "set", "--project", "lab", "--bytes", "4M", "--files", "1.5K"}),
      has_exit_status(0));
  EXPECT_EQ(nlohmann::json::parse(run_as_admin({"usage", "--project", "lab", "--json"}).output),
            nlohmann::json::parse(R"([{"project": "lab", "uid": null, "bytes": 3145728,
                                       "max_bytes": 4194304, "files": 3, "max_files": 1500,
                                       "trash_bytes": 0, "trash_files": 0}])"));
  const struct statvfs project = get_statistics(b / "lab/run");
  EXPECT_EQ(std::tuple(project.f_blocks * project.f_frsize, project.f_bavail * project.f_frsize,
                       project.f_files, project.f_ffree),
            std::tuple(4 * kMebibyte, kMebibyte, 1500U, 1497U));
  const struct statvfs file_system = get_statistics(b);
  EXPECT_EQ(file_system.f_files - file_system.f_ffree, 4);

  cluster->kill_server(1);
  {
    const FileDescriptor file = open_file(a / "lab/run/output.tmp", O_WRONLY);
    ASSERT_EQ(lseek(file.get(), 0, SEEK_END), stored.size());
    std::ignore = try_write(file, std::string(2 * kMebibyte, 'x'));
    EXPECT_EQ(get_errno(fsync(file.get())), EDQUOT);
  }
  EXPECT_NE(try_rename(a / "lab/run/output.tmp", a / "lab/output"), 0);
  EXPECT_EQ(try_rename(b / "lab/run/output.tmp", b / "lab/output"), EIO);
  const std::string content = run_command({"cat", b / "lab/run/output.tmp"}).output;
  EXPECT_TRUE(content.starts_with(stored));
  EXPECT_LE(content.size(), 4 * kMebibyte);

  ASSERT_THAT(run_as_admin({"quota", "set", "--project", "lab", "--bytes", "none", "--files", "3"}),
              has_exit_status(0));
  EXPECT_EQ(try_open(b / "lab/new", O_CREAT | O_WRONLY), EDQUOT);
  write_text_file(a / "lab/run/output.tmp", stored + stored);
  EXPECT_EQ(try_rename(a / "lab/run/output.tmp", a / "lab/output"), 0);
  EXPECT_THAT(run_as_admin({"fsck"}), has_exit_status(0));
}

TEST_F(MountQuotaTest, RefusedWriteBlocksPublicationWithEachOpenFlag) {
  ASSERT_THAT(run_as_admin({"quota", "set", "--uid", std::to_string(getuid()), "--bytes", "0"}),
              has_exit_status(0));
  for (const int flag : {0, O_APPEND, O_SYNC, O_DIRECT}) {
    const std::string name = std::to_string(flag);
    {
      const FileDescriptor file = open_file(a / name, O_CREAT | O_WRONLY | flag);
      std::ignore = try_write(file, "output");
      EXPECT_EQ(get_errno(fsync(file.get())), EDQUOT) << name;
    }
    EXPECT_EQ(try_rename(b / name, b / "published"), EIO) << name;
  }
}

TEST_F(MountQuotaTest, RefusedLineOfALogFailsNoLaterCommand) {
  ASSERT_THAT(run_as_admin({"quota", "set", "--uid", std::to_string(getuid()), "--bytes", "0"}),
              has_exit_status(0));
  const FileDescriptor log = open_file(a / "log", O_CREAT | O_WRONLY | O_APPEND);
  ASSERT_EQ(try_write(log, "line"), EDQUOT);
  ASSERT_EQ(get_errno(fcntl(log.get(), F_SETFD, 0)), 0);
  const auto run_with_log = [&](const std::string& command) {
    return run_command({"bash", "-c", fmt::format("exec {} >&{}", command, log.get())});
  };
  EXPECT_THAT(run_with_log("sleep 0"), has_exit_status(0));
  EXPECT_THAT(run_with_log("/bin/echo line"), has_exit_status(1));
  EXPECT_EQ(get_errno(close(dup(log.get()))), EDQUOT);
  EXPECT_EQ(try_rename(b / "log", b / "published"), EIO);
}

class KnownIssueUnidentifiedCloseTest : public MountQuotaTest {
 protected:
  KnownIssueUnidentifiedCloseTest() { pid_namespace = PidNamespace::kOwn; }
};

TEST_F(KnownIssueUnidentifiedCloseTest, RefusedLineOfALogFailsTheCloseOfEachLaterCommand) {
  ASSERT_THAT(run_as_admin({"quota", "set", "--uid", std::to_string(getuid()), "--bytes", "0"}),
              has_exit_status(0));
  const FileDescriptor log = open_file(a / "log", O_CREAT | O_WRONLY | O_APPEND);
  ASSERT_EQ(try_write(log, "line"), EDQUOT);
  ASSERT_EQ(get_errno(fcntl(log.get(), F_SETFD, 0)), 0);
  // sleep(1) writes nothing, and reports an error of the close of its standard output.
  const Arguments command = {"env", "LC_ALL=C", "bash", "-c",
                             fmt::format("exec sleep 0 >&{}", log.get())};
  for (int count = 0; count < 2; ++count) {
    expect_known_issue(testing::Value(run_command(command), has_failure(1, "Disk quota exceeded")),
                       "close gives EDQUOT");
  }
}

TEST_F(MountQuotaTest, MvCopiesATreeOutOfAProjectWithAQuotaUnlessAFileIsIncomplete) {
  fs::create_directories(a / "lab/run");
  ASSERT_THAT(run_as_admin({"project", "create", "/lab", "lab", "--wait"}), has_exit_status(0));
  ASSERT_THAT(run_as_admin({"quota", "set", "--project", "lab", "--bytes", "5"}),
              has_exit_status(0));
  ASSERT_EQ(try_write(open_file(a / "lab/run/output", O_CREAT | O_WRONLY | O_APPEND), "too large"),
            EDQUOT);
  EXPECT_EQ(try_rename(b / "lab/run", b / "run"), EIO);

  write_text_file(a / "lab/run/output", "fits");
  EXPECT_EQ(get_errno(link((b / "lab/run/output").c_str(), (b / "link").c_str())), EXDEV);
  EXPECT_EQ(try_rename(b / "lab/run", b / "run"), EXDEV);
  EXPECT_THAT(run_command({"mv", b / "lab/run", b / "run"}), has_exit_status(0));
  EXPECT_EQ(read_content(a / "run/output"), "fits");
}

TEST_F(MountQuotaTest, CommandsNameTheCauseOfBadInputAndChangeNothing) {
  write_text_file(a / "file", "");
  EXPECT_THAT(run_as_admin({"project", "create", "/file", "lab"}),
              has_failure(1, "not a directory"));
  EXPECT_THAT(run_as_admin({"project", "create", a, "lab"}), has_failure(1, "not at a mountpoint"));
  EXPECT_THAT(run_as_admin({"project", "create", "/", "a/b"}), has_failure(1, "project name"));
  EXPECT_THAT(
      run_tetherfs({"project", "create", "/", "lab", "--config", cluster->get_client_config()}),
      has_failure(1, "admin key"));
  for (const char* name : {"lab", ""}) {
    EXPECT_THAT(run_as_admin({"quota", "set", "--project", name, "--uid", "5", "--files", "1"}),
                has_failure(1, "no project is named"));
  }
  for (const char* size : {"", "-1", "1.5", "1X", "T", "1e3", "nan", "1..5G", "9999999P"}) {
    EXPECT_THAT(run_as_admin({"quota", "set", "--uid", "5", "--bytes", size}),
                has_failure(2, "--bytes"));
  }
  for (const char* uid : {"", "-1", "alice", "4294967296"}) {
    EXPECT_THAT(run_as_admin({"quota", "set", "--uid", uid, "--files", "1"}),
                has_failure(2, "--uid"));
  }
  EXPECT_THAT(run_as_admin({"quota", "set", "--files", "1"}), has_failure(2, "--project or --uid"));
  EXPECT_THAT(run_as_admin({"quota", "list", "--json"}), has_output("[]\n"));
  EXPECT_THAT(run_as_admin({"project", "list", "--json"}), has_output("[]\n"));
}

}  // namespace
}  // namespace tetherfs::cluster_test
