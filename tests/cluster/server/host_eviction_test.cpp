// `host evict`, `host readmit` and the Slurm hook. Both mounts are on the evicted host.
#include <unistd.h>

#include <array>
#include <cerrno>

#include <gmock/gmock.h>

#include "cluster/mount/support/mount_calls.h"
#include "cluster/mount/support/mount_fixture.h"
#include "cluster/support/build_paths.h"
#include "cluster/support/cluster_access.h"
#include "cluster/support/command_matchers.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;

class HostEvictionTest : public MountTest {
 protected:
  HostEvictionTest() {
    std::array<char, 256> name{};
    gethostname(name.data(), name.size() - 1);
    host = name.data();
  }

  [[nodiscard]] CommandResult run_host_command(Arguments arguments) const {
    arguments.insert(arguments.begin(), "host");
    arguments.insert(arguments.end(), {"--config", cluster->get_admin_config()});
    return run_tetherfs(arguments);
  }

  // Returns once `mount` has failed the descriptor, which shows that it knows of the eviction.
  static bool wait_for_revocation(const FileDescriptor& file) {
    return wait_until([&file] { return get_errno(fsync(file.get())) == EIO; });
  }

  std::string host;
};

TEST_F(HostEvictionTest, HostChangesNothingUntilItIsReadmittedAlsoThroughATakeover) {
  write_text_file(a / "out.tmp", "complete");
  const FileDescriptor log = open_file(a / "log", O_WRONLY | O_CREAT | O_APPEND);
  ASSERT_THAT(run_host_command({"evict", host}), has_exit_status(0));
  EXPECT_THAT(run_host_command({"evicted"}), has_output(host + "\n"));
  EXPECT_EQ(try_rename(a / "out.tmp", a / "out"), EIO);
  EXPECT_EQ(try_open(a / "out.tmp", O_WRONLY), EIO);
  EXPECT_EQ(try_open(a / "new", O_WRONLY | O_CREAT), EIO);
  EXPECT_EQ(read_content(b / "out.tmp"), "complete");
  ASSERT_TRUE(wait_for_revocation(log));
  mount_a->restart_daemon();

  EXPECT_THAT(run_host_command({"readmit", host, "other"}),
              has_output("Readmitted " + host + ".\nother is not evicted.\n"));
  EXPECT_EQ(try_rename(a / "out.tmp", a / "out"), 0);
  EXPECT_EQ(try_write(log, "late"), EIO);
  EXPECT_EQ(read_content(b / "log"), "");
  EXPECT_THAT(run_host_command({"evicted"}), has_output(""));
}

TEST_F(HostEvictionTest, DeclarationEvictsFirstAndBadInputIsRefused) {
  EXPECT_THAT(run_host_command({"declare-dead", host}), has_exit_status(0));
  EXPECT_EQ(try_open(a / "new", O_WRONLY | O_CREAT), EIO);
  EXPECT_THAT(run_host_command({"evict", std::string(256, 'x')}), has_failure(1, "256 bytes"));
  EXPECT_THAT(run_tetherfs({"host", "readmit", "--config", cluster->get_client_config(), host}),
              has_failure(1, "admin key"));
}

TEST_F(HostEvictionTest, SlurmHookEvictsDownNodesOnlyBeforeARestartedJob) {
  const fs::path directory = cluster->get_admin_config().parent_path() / "bin";
  fs::create_directory(directory);
  fs::create_symlink(kTetherfsBinary, directory / "tetherfs");
  write_text_file(directory / "sinfo", R"(#!/bin/sh
case "$*" in
  *--states=down*) printf 'node1\nnode2\nnode1\n' ;;
  *--nodes=*) echo "$SLURM_JOB_NODELIST" ;;
esac
)");
  fs::permissions(directory / "sinfo", fs::perms::owner_all);
  const auto run_hook = [&](const std::string& restart_count, const std::string& node) {
    EXPECT_THAT(
        run_command({"env", "PATH=" + directory.native() + ":/usr/bin:/bin",
                     "TETHERFS_ADMIN_CONFIG=" + cluster->get_admin_config().native(),
                     "SLURM_JOB_RESTART_COUNT=" + restart_count, "SLURM_JOB_NODELIST=" + node,
                     fs::path(kExamplesDirectory) / "../packaging/slurm/prolog-slurmctld"}),
        has_exit_status(0));
    return run_host_command({"evicted"});
  };
  EXPECT_THAT(run_hook("0", "node3"), has_output(""));
  EXPECT_THAT(run_hook("1", "node3"), has_output("node1\nnode2\n"));
  EXPECT_THAT(run_hook("0", "node2"), has_output("node1\n"));
}

}  // namespace
}  // namespace tetherfs::cluster_test
