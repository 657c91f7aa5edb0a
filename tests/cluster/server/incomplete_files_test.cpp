// The files that a crashed host was writing, and the commands that release them.
#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <filesystem>
#include <string>
#include <vector>

#include <gmock/gmock.h>

#include "cluster/mount/support/failpoints.h"
#include "cluster/mount/support/mount_calls.h"
#include "cluster/mount/support/mount_fixture.h"
#include "cluster/server/membership_fixture.h"
#include "cluster/support/build_paths.h"
#include "cluster/support/cluster_access.h"
#include "cluster/support/command_matchers.h"

namespace tetherfs::cluster_test {
namespace {

class IncompleteFilesTest : public MountTest {
 protected:
  // Stores "first" in each file, buffers a further write, and kills the daemon of `a`.
  void crash_writer(const std::vector<std::string>& names) {
    remount_a_with_preload(select_failpoint(kNoTimedSeal));
    std::vector<FileDescriptor> files;
    for (const std::string& name : names) {
      write_text_file(a / name, "first");
      files.push_back(open_file(a / name, O_WRONLY));
    }
    for (const FileDescriptor& file : files) ASSERT_EQ(pwrite(file.get(), "?", 1, 5), 1);
    mount_a->kill_daemon();
  }

  [[nodiscard]] CommandResult run_client_command(Arguments arguments) const {
    arguments.insert(arguments.end(), {"--config", cluster->get_client_config()});
    return run_tetherfs(arguments);
  }

  // The mount `b` has the same host name as the crashed one, as after a reboot.
  [[nodiscard]] CommandResult declare_dead(const std::string& host) const {
    return run_tetherfs(
        {"host", "declare-dead", "--config", cluster->get_admin_config(), "--no-eviction", host});
  }

  static std::string get_host_name() {
    std::array<char, 256> name{};
    gethostname(name.data(), name.size() - 1);
    return name.data();
  }
};

TEST_F(IncompleteFilesTest, ResumedDownloadIsPublishedAfterOneCommand) {
  crash_writer({"download", "log", "requeued", "untouched"});
  {
    const FileDescriptor file = open_file(b / "download", O_WRONLY);
    ASSERT_EQ(pwrite(file.get(), " second", 7, 5), 7);
  }
  EXPECT_EQ(try_rename(b / "download", b / "complete"), EIO);
  EXPECT_EQ(try_rename(b / "log", b / "log.1"), EIO);

  // A job needs no key.
  EXPECT_EQ(try_write(open_file(b / "requeued", O_WRONLY | O_APPEND), " second"), 0);
  EXPECT_EQ(try_rename(b / "requeued", b / "resumed"), EIO);
  EXPECT_THAT(
      run_tetherfs({"fs", "incomplete", "accept", cluster->get_client_config(), b / "requeued"}),
      has_failure(1, "not on a TetherFS mount"));
  EXPECT_EQ(try_rename(b / "requeued", b / "resumed"), 0);

  EXPECT_THAT(run_client_command({"fs", "incomplete", "list"}),
              has_output(fmt::format(
                  "abandoned\t{0}\t/download\nabandoned\t{0}\t/log\nabandoned\t{0}\t/untouched\n",
                  get_host_name())));
  const CommandResult fsck = run_admin_command(*cluster, {"fsck"});
  EXPECT_THAT(fsck, has_exit_status(0));
  EXPECT_THAT(fsck.output, testing::HasSubstr("incomplete files: 1"));

  EXPECT_THAT(run_client_command({"fs", "incomplete", "accept", "/absent", "/log"}),
              has_failure(1, "/absent: "));
  EXPECT_EQ(try_rename(b / "log", b / "log.1"), 0);

  EXPECT_THAT(run_client_command({"host", "declare-dead", "--no-eviction", get_host_name()}),
              has_failure(1, "needs the admin key"));
  EXPECT_THAT(declare_dead("another-host"), has_output("Removed 0 writers of another-host.\n"));
  EXPECT_EQ(try_rename(b / "download", b / "complete"), EIO);
  EXPECT_THAT(declare_dead(get_host_name()),
              has_output(fmt::format("Removed 2 writers of {}.\n", get_host_name())));
  EXPECT_EQ(try_rename(b / "download", b / "complete"), 0);
  EXPECT_EQ(read_content(b / "complete"), "first second");
  EXPECT_THAT(run_client_command({"fs", "incomplete", "list", "--json"}), has_output("[]\n"));
}

TEST_F(IncompleteFilesTest, MoveThatCopiesAfterARefusedRenamePublishesNothing) {
  std::filesystem::create_directory(a / "run");
  crash_writer({"run/out.tmp"});
  for (const char* source : {"run/out.tmp", "run"}) {
    EXPECT_THAT(run_command({"python3", "-c", "import shutil, sys; shutil.move(*sys.argv[1:])",
                             b / source, b / "published"}),
                has_failure(1, "Input/output error"));
    EXPECT_EQ(try_stat(b / "published"), ENOENT);
  }
  EXPECT_TRUE(wait_until([this] { return read_content(b / "run/out.tmp").starts_with("first"); }));
}

TEST_F(IncompleteFilesTest, OwnerFindsAndAcceptsTheFilesBelowADirectoryWithoutAKey) {
  std::filesystem::create_directories(a / "run/logs");
  write_text_file(a / "run/complete", "data");
  std::filesystem::create_directory_symlink("..", a / "run/parent");
  crash_writer({"run/logs/job.log", "unrelated"});
  EXPECT_EQ(try_rename(b / "run", b / "archived"), EIO);
  EXPECT_THAT(run_tetherfs({"fs", "incomplete", "list", b / "run"}),
              has_output(fmt::format("abandoned\t{}\t{}\n", get_host_name(),
                                     (b / "run/logs/job.log").native())));
  EXPECT_THAT(run_tetherfs({"fs", "incomplete", "list", "/proc"}),
              has_failure(1, "not on a TetherFS mount"));
  EXPECT_THAT(run_tetherfs({"fs", "incomplete", "accept", b / "run"}),
              has_output(fmt::format("Accepted {}\n", (b / "run/logs/job.log").native())));
  EXPECT_EQ(try_rename(b / "run", b / "archived"), 0);
  EXPECT_EQ(try_rename(b / "unrelated", b / "published"), EIO);
}

TEST_F(IncompleteFilesTest, SourceOpensAfterAnotherErrorOfRename) {
  write_text_file(a / "source", "data");
  std::filesystem::create_directories(a / "full/entry");
  std::filesystem::create_directories(a / "directory/entry");
  EXPECT_EQ(try_rename(a / "directory", a / "full"), ENOTEMPTY);
  EXPECT_THAT(list_names(a / "directory"), testing::ElementsAre("entry"));
  EXPECT_EQ(try_rename(a / "source", b / "target"), EXDEV);
  EXPECT_EQ(read_content(a / "source"), "data");
}

TEST_F(IncompleteFilesTest, DeclarationWaitsForTheSilenceOfAHostThatHasJustCrashed) {
  crash_writer({"file"});
  EXPECT_THAT(declare_dead(get_host_name()),
              has_output(fmt::format("Removed 1 writers of {}.\n", get_host_name())));
  EXPECT_EQ(try_rename(b / "file", b / "published"), 0);
}

}  // namespace
}  // namespace tetherfs::cluster_test
