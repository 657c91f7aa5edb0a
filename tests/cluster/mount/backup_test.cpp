#include <fcntl.h>
#include <sys/file.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>
#include <optional>
#include <string>

#include <absl/cleanup/cleanup.h>
#include <fmt/core.h>
#include <gmock/gmock.h>
#include <nlohmann/json.hpp>

#include "cluster/mount/support/mount_calls.h"
#include "cluster/mount/support/mount_fixture.h"
#include "cluster/support/build_paths.h"
#include "cluster/support/command_matchers.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using testing::Not;

constexpr const char* kFirstTree = R"sh(
  mkdir -p lab/outer/inner lab/leaving/rescued lab/swap1 lab/swap2 lab/becomes_file other/entering/sub
  cd lab
  head -c 5000000 /dev/urandom > outer/inner/large
  for name in same_time removed becomes_directory swap1/1 swap2/2 leaving/left leaving/rescued/file \
      $'odd\xff\n name' ./-rf ../other/entering/sub/file; do
    echo "$name" > "$name"
  done
  truncate -s 40M sparse && echo data | dd of=sparse bs=1M seek=20 conv=notrunc status=none
  echo linked > linked && ln linked outer/link && ln linked ../other/entering/link
  echo split > split && ln split outer/split
  ln -s $'../missing\xfe' symlink && mkfifo fifo
  chown -h 12:34 symlink split && chmod 4750 split
  setfattr -n user.sample -v NA12878 linked outer && setfattr -n trusted.label -v 1 same_time
  setfacl -m u:77:r-x,d:g:88:rwx outer && touch -d 2001-01-01 same_time
)sh";

constexpr const char* kChanges = R"sh(
  cd lab
  mv outer/inner inner && mv outer inner/outer
  mv swap1 swap && mv swap2 swap1 && mv swap swap2 && echo more >> swap1/2
  mv leaving/rescued . && mv leaving ../other && mv ../other/entering . && mv rescued entering/sub
  rm removed becomes_directory && rmdir becomes_file
  mkdir becomes_directory && echo new > becomes_file && ln becomes_file becomes_directory/link
  echo SAME_TIME > same_time && touch -d 2001-01-01 same_time
  mv $'odd\xff\n name' inner/outer/$'\x01' && echo changed >> linked
  cp -a split split.tmp && mv split.tmp split
  setfattr -x user.sample linked && setfacl -b inner/outer && chmod 0 ./-rf
)sh";

// Prints everything that a backup keeps, with other tools. Hard links show as their counts.
constexpr const char* kDescription = R"sh(
  export LC_ALL=C
  find . -printf '%p %y %m %U:%G %T@ %l\n' | sort
  find . ! -type d -printf '%i\n' | sort | uniq -c | awk '{ print $1 }' | sort
  find . -type f -exec cksum {} + | sort
  find . -print0 | sort -z | xargs -0 getfattr -h --dump -e hex -m '^(user|trusted|system.posix)'
)sh";

class BackupTest : public MountTest {
 protected:
  void SetUp() override {
    if (geteuid() != 0) GTEST_SKIP() << "needs root";
    MountTest::SetUp();
    if (IsSkipped()) return;
    source = a / "lab";
    target = cluster->get_scratch_directory() / "backup";
    run_script(a, kFirstTree);
  }

  static std::string run_script(const fs::path& directory, const std::string& script) {
    const CommandResult result = run_command({"bash", "-ec", "cd \"$0\"\n" + script, directory});
    EXPECT_THAT(result, has_exit_status(0));
    return result.output;
  }

  [[nodiscard]] Arguments make_command(Arguments arguments) const {
    arguments.insert(arguments.end(),
                     {"--config", cluster->get_admin_config(), "--timeout-seconds", "80"});
    return make_tetherfs_command(std::move(arguments));
  }
  CommandResult run_as_admin(Arguments arguments) {
    return run_command(make_command(std::move(arguments)));
  }
  CommandResult run_backup() { return run_as_admin({"backup", "run", source, target}); }
  CommandResult verify_backup() { return run_as_admin({"backup", "verify", source, target}); }
  CommandResult run_killed_backup(int change_number) {
    Arguments command = make_command({"backup", "run", source, target});
    command.insert(command.begin(), {"env", make_preload_variable("kill_before_change"),
                                     fmt::format("KILLED_CHANGE_NUMBER={}", change_number)});
    return run_command(command);
  }

  CommandResult run_backup_with_fault(const std::string& fault) {
    Arguments command = make_command({"backup", "run", source, target});
    command.insert(command.begin(),
                   {"env", make_preload_variable("faulty_target"), "TARGET_FAULT=" + fault});
    return run_command(command);
  }

  nlohmann::json list_snapshots() {
    return nlohmann::json::parse(run_as_admin({"snapshot", "list", "--json"}).output);
  }
  void expect_exact_copy() {
    EXPECT_EQ(run_script(target / "data", kDescription), run_script(source, kDescription));
  }

  fs::path source;
  fs::path target;
};

TEST_F(BackupTest, IncrementalCopyIsExactAndIsRestoredByAnImport) {
  ASSERT_THAT(run_backup(), has_exit_status(0));
  expect_exact_copy();
  EXPECT_LT(get_stat(target / "data/sparse").st_blocks, 4096);
  // The descriptor keeps the inode number from being reused.
  const FileDescriptor large_file = open_file(target / "data/outer/inner/large", O_RDONLY);
  const ino_t large_inode = get_stat(target / "data/outer/inner/large").st_ino;
  run_script(a, kChanges);
  const CommandResult result = run_backup();
  ASSERT_THAT(result, has_exit_status(0));
  EXPECT_THAT(result.error_output, Not(HasSubstr("comparing")));
  expect_exact_copy();
  EXPECT_EQ(get_stat(target / "data/inner/large").st_ino, large_inode);
  EXPECT_THAT(verify_backup(), has_exit_status(0));
  EXPECT_EQ(list_snapshots().size(), 1);

  ASSERT_THAT(run_as_admin({"fs", "import", target / "data", "/restored"}), has_exit_status(0));
  EXPECT_EQ(run_script(b / "restored", kDescription), run_script(source, kDescription));
}

// Each run gets further than the previous one, so kills hit every phase and its repetition.
TEST_F(BackupTest, KilledRunsResumeWithoutAComparison) {
  for (const char* script : {"", kChanges}) {
    run_script(a, script);
    for (int change_number = 1;; change_number += 3) {
      const CommandResult result = run_killed_backup(change_number);
      ASSERT_THAT(result.error_output, Not(HasSubstr("comparing")));
      if (result.exit_status == 0) break;
      ASSERT_THAT(result, has_exit_status(128 + SIGKILL));
    }
    expect_exact_copy();
    EXPECT_EQ(list_snapshots().size(), 1);
  }
}

TEST_F(BackupTest, VerificationNamesEachDifferenceAndAComparisonRepairsThem) {
  ASSERT_THAT(run_backup(), has_exit_status(0));
  run_script(target / "data", R"sh(
    touch -r sparse time && echo x | dd of=sparse bs=1M seek=3 conv=notrunc status=none
    touch -r time sparse
    rm removed && chmod 600 same_time && setfattr -x user.sample outer
    cp -a split split.tmp && mv split.tmp split && ln -f swap1/1 swap2/2
    rm -r leaving && ln -s /etc leaving
  )sh");
  const CommandResult result = verify_backup();
  for (const char* message :
       {"sparse: differs in its content", "time: is not in the snapshot", "removed: is missing",
        "same_time: differs in its mode", "outer: differs in its extended attributes",
        "split: is no hard link of", "is a hard link of another file",
        "leaving: differs in its type"}) {
    EXPECT_THAT(result, has_failure(1, message));
  }
  EXPECT_THAT(run_script(target, "cat state"), HasSubstr("needs_comparison = 1"));
  ASSERT_THAT(run_backup(), has_exit_status(0));
  expect_exact_copy();
  fs::remove(target / "data/removed");
  ASSERT_THAT(run_as_admin({"backup", "run", "--compare", source, target}), has_exit_status(0));
  expect_exact_copy();
}

// The new `equal` has the size and the time of the old one, so a resumed run must not adopt that.
TEST_F(BackupTest, KilledRunKeepsAWholeVersionOfEachPathThatBothSnapshotsHave) {
  source = a / "results";
  run_script(a, R"sh(
    mkdir -p results/run/{replaced,rotated}/sub && cd results
    for name in republished equal log run/{replaced,rotated}/sub/file; do echo old > $name; done
    chmod 644 republished && chmod 751 run
  )sh");
  ASSERT_THAT(run_backup(), has_exit_status(0));
  run_script(source, R"sh(
    echo new > temporary && chmod 644 temporary && mv temporary republished
    echo new > temporary && touch -r equal temporary && mv temporary equal
    mv log log.1 && mv run/rotated run/rotated.1 && rm -r run/replaced
    mkdir -p run/{replaced,rotated}/sub
    for name in log run/{replaced,rotated}/sub/file; do echo new > $name; done
  )sh");
  for (int change_number = 1;; change_number += 2) {
    const CommandResult result = run_killed_backup(change_number);
    ASSERT_EQ(run_script(target, R"sh(
      for name in republished equal log; do grep -qxE 'old|new' data/$name || echo $name; done
      for name in run/{replaced,rotated}/sub/file; do
        grep -qsxE 'old|new' data/$name || { grep -qsx old previous/$name &&
          [ $(stat -c %a previous/run) = 751 ]; } || echo $name
      done
      [ $(stat -c %a data/republished) = 644 ] || echo mode
    )sh"),
              "")
        << "change_number " << change_number;
    if (result.exit_status == 0) break;
    ASSERT_THAT(result, has_exit_status(128 + SIGKILL));
  }
  expect_exact_copy();
  EXPECT_FALSE(fs::exists(target / "previous"));
}

TEST_F(BackupTest, RunSucceedsOnceTheSourceFitsTheTargetAgain) {
  fs::create_directory(target);
  if (::mount("tmpfs", target.c_str(), "tmpfs", 0, "size=1m") != 0)
    GTEST_SKIP() << "this process cannot mount a tmpfs";
  const absl::Cleanup unmount_target = [&] { umount2(target.c_str(), MNT_DETACH); };
  source = a / "results";
  run_script(a, "mkdir results && echo small > results/small");
  ASSERT_THAT(run_backup(), has_exit_status(0));
  run_script(source, "head -c 2M /dev/urandom > large");
  ASSERT_THAT(run_backup(), has_failure(1, "No space left"));
  EXPECT_THAT(run_script(target, "ls -A data"), "small\n");
  // Leaves no block for the next state file.
  run_script(target, "cat /dev/zero > filler || true");
  fs::remove(source / "large");
  ASSERT_THAT(run_backup(), has_exit_status(0));
  expect_exact_copy();
  EXPECT_EQ(list_snapshots().size(), 1);
}

TEST_F(BackupTest, WriteErrorOfAnEarlierRunFailsNoRun) {
  EXPECT_THAT(run_backup_with_fault("earlier_write_error"), has_exit_status(0));
}

TEST_F(BackupTest, TimeThatTheTargetCannotStoreIsAFailure) {
  run_script(source, "touch -d '2001-01-01 00:00:00.5' same_time");
  EXPECT_THAT(
      run_backup_with_fault("coarse_times"),
      has_failure(1, "same_time: the file system of TARGET cannot store its modification time"));
}

TEST_F(BackupTest, OverlapIsRefusedThroughAMountOfASubdirectory) {
  const TestMount inner_mount(*cluster, "inner", {"--subdir", "/lab/outer/inner"});
  const fs::path& inner = inner_mount.get_path();
  EXPECT_THAT(run_as_admin({"backup", "run", source, inner / "copy"}),
              has_failure(1, "TARGET must be outside"));
  EXPECT_FALSE(fs::exists(inner / "copy"));
  EXPECT_THAT(run_as_admin({"backup", "run", inner, source}),
              has_failure(1, "SOURCE_DIRECTORY must be outside"));
  EXPECT_THAT(run_as_admin({"backup", "run", a / "other", inner / "copy"}), has_exit_status(0));
}

TEST_F(BackupTest, ExistingTargetBecomesPrivateAndItsStateHasTheTime) {
  run_script(target.parent_path(), "install -d -m 755 -o 12 backup");
  ASSERT_THAT(run_backup(), has_exit_status(0));
  EXPECT_EQ(run_script(target, "stat -c '%a %u' ."), "700 0\n");
  EXPECT_THAT(run_script(target, "grep snapshot_time state"),
              HasSubstr(list_snapshots()[0]["created"].get<std::string>()));
}

TEST_F(BackupTest, BaseIsPinnedAndItsLossCostsOnlyAComparison) {
  ASSERT_THAT(run_backup(), has_exit_status(0));
  const std::string base = list_snapshots()[0]["name"];
  EXPECT_THAT(run_as_admin({"snapshot", "delete", base}), has_failure(1, "is pinned"));
  ASSERT_THAT(run_as_admin({"snapshot", "delete", "--force", base}), has_exit_status(0));
  EXPECT_THAT(verify_backup(), has_failure(1, "is deleted"));
  run_script(a, kChanges);
  EXPECT_THAT(run_backup(), has_failure(0, "comparing every file"));
  expect_exact_copy();
}

TEST_F(BackupTest, WrongSourceOrTargetIsRefusedBeforeAnyChange) {
  const fs::path scratch = cluster->get_scratch_directory();
  EXPECT_THAT(run_as_admin({"backup", "run", scratch, target}), has_failure(1, "TetherFS mount"));
  EXPECT_THAT(run_as_admin({"backup", "run", source, scratch}), has_failure(1, "must be empty"));
  EXPECT_THAT(run_as_admin({"backup", "run", source, b / "lab/copy"}), has_failure(1, "outside"));
  EXPECT_THAT(verify_backup(), has_failure(1, "has no backup"));
  EXPECT_THAT(
      run_tetherfs({"backup", "run", source, target, "--config", cluster->get_client_config()}),
      has_failure(1, "needs the admin key"));
  ASSERT_THAT(run_backup(), has_exit_status(0));
  {
    const FileDescriptor lock = open_file(target / "lock", O_RDONLY);
    ASSERT_EQ(flock(lock.get(), LOCK_SH), 0);
    EXPECT_THAT(run_backup(), has_failure(1, "another backup command"));
  }
  run_script(a, "mv lab former && mkdir lab");
  EXPECT_THAT(run_backup(), has_failure(1, "backup of another directory"));
  EXPECT_TRUE(fs::exists(target / "data/linked"));
  ASSERT_THAT(run_as_admin({"backup", "run", "--new-source", source, target}), has_exit_status(0));
  expect_exact_copy();
}

TEST_F(BackupTest, FindListsTheTopOfEachSealedTree) {
  ASSERT_THAT(run_tetherfs({"fs", "seal", "--config", cluster->get_admin_config(), "/lab/leaving"}),
              has_exit_status(0));
  for (const char* path : {"/lab", "/lab/leaving"}) {
    EXPECT_THAT(
        run_tetherfs({"fs", "find", "--config", cluster->get_admin_config(), "--sealed", path}),
        has_output("/lab/leaving\n"));
  }
}

TEST_F(BackupTest, DiffPrintsOneLinePerChange) {
  ASSERT_THAT(run_as_admin({"snapshot", "create", "old"}), has_exit_status(0));
  run_script(source, R"sh(mv outer moved && rm removed && touch same_time $'\xff' ../other/new)sh");
  ASSERT_THAT(run_as_admin({"snapshot", "create", "new"}), has_exit_status(0));
  EXPECT_THAT(run_as_admin({"snapshot", "diff", "old", "new", "/lab/"}),
              has_output("moved     /lab/outer -> /lab/moved\n"
                         "removed   /lab/removed\n"
                         "modified  /lab/same_time\n"
                         "added     /lab/\\xff\n"));
  const std::string lines = run_as_admin({"snapshot", "diff", "old", "new", "--json"}).output;
  EXPECT_THAT(lines,
              HasSubstr(R"({"change":"moved","path":"/lab/moved","old_path":"/lab/outer"})"));
  EXPECT_THAT(lines, HasSubstr(R"("path_base64":"L2xhYi//")"));
  EXPECT_THAT(run_as_admin({"snapshot", "diff", "old", "x"}),
              has_failure(1, "no snapshot is named"));
  EXPECT_THAT(run_as_admin({"snapshot", "diff", "old", "new", "/x"}), has_failure(1, "neither"));
}

}  // namespace
}  // namespace tetherfs::cluster_test
