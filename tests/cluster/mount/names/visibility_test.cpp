#include <sys/stat.h>
#include <unistd.h>

#include <csignal>
#include <map>
#include <thread>
#include <utility>

#include <fmt/core.h>
#include <gmock/gmock.h>
#include <nlohmann/json.hpp>

#include "cluster/mount/support/mount_calls.h"
#include "cluster/mount/support/mount_fixture.h"
#include "cluster/support/command_matchers.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::UnorderedElementsAreArray;

using MountVisibilityTest = MountTest;

TEST_F(MountVisibilityTest, FindsNameThatWasJustAbsent) {
  EXPECT_EQ(try_stat(b / "f"), ENOENT);
  write_text_file(a / "f", "");
  EXPECT_EQ(try_stat(b / "f"), 0);
}

TEST_F(MountVisibilityTest, ChmodAndChownToTheCurrentValuesAdvanceTheChangeTime) {
  const FileDescriptor file = open_file(a / "f", O_CREAT | O_WRONLY, S_IRUSR | S_IWUSR);
  const auto read_change_time = [&] {
    const timespec change_time = get_stat(b / "f").st_ctim;
    return std::pair(change_time.tv_sec, change_time.tv_nsec);
  };
  for (int round = 0; round < 20; ++round) {
    const auto previous_change_time = read_change_time();
    ASSERT_EQ(get_errno(round % 2 == 0 ? fchmod(file.get(), S_IRUSR | S_IWUSR)
                                       : fchown(file.get(), geteuid(), getegid())),
              0);
    ASSERT_GT(read_change_time(), previous_change_time) << "round " << round;
  }
}

TEST_F(MountVisibilityTest, RenamesADirectoryThatAnotherMountHasMoved) {
  for (const char* name : {"queued", "running", "done", "queued/job"})
    fs::create_directory(b / name);
  write_text_file(b / "queued/job/output", "data");
  for (int round = 0; round < 3; ++round) {
    ASSERT_EQ(try_rename(a / "queued/job", a / "running/job"), 0);
    ASSERT_EQ(try_rename(b / "running/job", b / "done/job"), 0);
    ASSERT_EQ(try_rename(a / "done/job", a / "queued/job"), 0);
  }
  EXPECT_EQ(read_content(b / "queued/job/output"), "data");
}

TEST_F(MountVisibilityTest, DescriptorKeepsItsPathThroughRenamesOnItsOwnMount) {
  for (const char* name : {"queued", "running", "done", "queued/job"})
    fs::create_directory(a / name);
  const FileDescriptor job = open_file(a / "queued/job", O_RDONLY);
  ASSERT_EQ(try_rename(a / "queued/job", a / "running/job"), 0);
  ASSERT_EQ(try_rename(a / "running/job", a / "done/job"), 0);
  EXPECT_EQ(fs::read_symlink(fmt::format("/proc/self/fd/{}", job.get())), a / "done/job");
}

TEST_F(MountVisibilityTest, ReadsAppendedAndOverwrittenBytes) {
  write_text_file(a / "f", "one");
  const FileDescriptor reader = open_file(b / "f", O_RDONLY);
  EXPECT_EQ(read_content(reader), "one");
  EXPECT_EQ(try_write(open_file(a / "f", O_WRONLY | O_APPEND), "two"), 0);
  EXPECT_EQ(read_content(b / "f"), "onetwo");

  // Neither the size nor the modification time reveals this change.
  const auto modification_time = fs::last_write_time(a / "f");
  EXPECT_EQ(try_write(open_file(a / "f", O_WRONLY), "ONE"), 0);
  fs::last_write_time(a / "f", modification_time);
  EXPECT_EQ(read_content(b / "f"), "ONEtwo");
  EXPECT_EQ(read_content(reader), "ONEtwo");
}

TEST_F(MountVisibilityTest, ShowsOnlyTheNewNameAfterRename) {
  write_text_file(a / "file", "");
  fs::create_directory(a / "directory");
  for (const std::string name : {"file", "directory"}) {
    EXPECT_EQ(try_stat(b / (name + "2")), ENOENT);
    const ino_t inode = get_stat(b / name).st_ino;
    EXPECT_EQ(try_rename(a / name, a / (name + "2")), 0);
    EXPECT_EQ(get_stat(b / (name + "2")).st_ino, inode);
    EXPECT_EQ(try_stat(b / name), ENOENT);
  }
}

TEST_F(MountVisibilityTest, StoppedDaemonLeavesNoStalePath) {
  fs::create_directories(a / "d0/x");
  for (int round = 0; round < 100; ++round) {
    const std::string old_name = fmt::format("d{}", round);
    const std::jthread reader([&](const std::stop_token& stop) {
      while (!stop.stop_requested()) std::ignore = try_stat(b / old_name / "x");
    });
    std::this_thread::sleep_for(std::chrono::microseconds(37 * round));
    kill(mount_b->get_pid(), SIGSTOP);
    EXPECT_EQ(try_rename(a / old_name, a / fmt::format("d{}", round + 1)), 0);
    kill(mount_b->get_pid(), SIGCONT);
    ASSERT_EQ(try_stat(b / old_name / "x"), ENOENT);
  }
}

TEST_F(MountVisibilityTest, HardLinkOutlivesTheFirstName) {
  fs::create_directory(a / "x");
  fs::create_directory(a / "y");
  write_text_file(a / "x/first", "data");
  fs::create_hard_link(a / "x/first", a / "y/second");
  EXPECT_EQ(get_stat(b / "y/second").st_ino, get_stat(a / "x/first").st_ino);
  EXPECT_EQ(fs::hard_link_count(b / "x/first"), 2);

  EXPECT_EQ(try_rename(a / "x/first", a / "y/second"), 0);
  EXPECT_THAT(list_names(a / "x"), ElementsAre("first"));
  EXPECT_EQ(fs::hard_link_count(a / "x/first"), 2);

  fs::remove(a / "x/first");
  EXPECT_EQ(read_content(b / "y/second"), "data");
  EXPECT_EQ(fs::hard_link_count(b / "y/second"), 1);
}

TEST_F(MountVisibilityTest, KeepsNamesByteForByte) {
  const std::vector<std::string> names = {
      std::string(255, 'n'), "\xff\xfe", "line\nbreak", "case", "CASE", "\xc3\xa9",
      "e\xcc\x81",           " ",        "..."};
  for (const std::string& name : names) write_text_file(a / name, name);
  EXPECT_THAT(list_names(b), UnorderedElementsAreArray(names));
  for (const std::string& name : names) EXPECT_EQ(read_content(b / name), name);
  EXPECT_EQ(try_open(a / std::string(256, 'n'), O_CREAT), ENAMETOOLONG);
}

TEST_F(MountVisibilityTest, CommandsAcceptAnyNameAndEscapeItInTheirOutput) {
  const std::map<std::string, std::string> outputs_by_name = {
      {std::string(255, 'n'), std::string(255, 'n')},
      {"\xff\xfe", R"(\xff\xfe)"},
      {"line\nbreak", R"(line\x0abreak)"},
      {"case", "case"},
      {"CASE", "CASE"},
      {"\xc3\xa9", "\xc3\xa9"},
      {"e\xcc\x81", "e\xcc\x81"}};
  const auto run = [&](const char* command, const char* subcommand, const std::string& operand) {
    return run_tetherfs({command, subcommand, "--config", cluster->get_client_config(), operand});
  };
  for (const auto& [name, output] : outputs_by_name) {
    write_text_file(a / name, name);
    EXPECT_THAT(run("fs", "ls", "/"), has_output(output + "\n"));
    EXPECT_THAT(run("fs", "cat", name), has_output(name));
    const std::string handle = run("handle", "get", "/" + name).output;
    EXPECT_THAT(run("handle", "resolve", handle.substr(0, handle.find('\n'))),
                has_output("/" + output + "\n"));
    fs::remove(a / name);
    EXPECT_THAT(run("fs", "cat", name), has_failure(1, output + ": no such file"));
  }
}

// `publish` reports an unknown name in its output directory as a violation.
TEST_F(MountVisibilityTest, JsonOutputEscapesNames) {
  Process bench(make_tetherfs_command(
      {"bench", "publish", "--mount", a, "--clients=1", "--seconds=600", "--json"}));
  ASSERT_TRUE(wait_until([&] { return !fs::is_empty(b); }));
  const fs::path run_directory = b / list_names(b).front();
  const fs::path output_directory = run_directory / "output-0";
  ASSERT_TRUE(wait_until([&] { return fs::exists(output_directory); }));
  write_text_file(output_directory / "\xff\n\"", "");
  // The directory is listed after every fourth result, and a result changes it at most three times.
  for (int change_count = 0; change_count < 18; ++change_count) {
    const std::vector<std::string> names = list_names(output_directory);
    ASSERT_TRUE(wait_until([&] { return list_names(output_directory) != names; }));
  }
  fs::rename(run_directory, b / "moved");  // The next mutation fails, which ends the run.

  const auto report = nlohmann::json::parse(bench.wait_for_exit().output);
  EXPECT_THAT(report.at("violation_descriptions").at(0).get<std::string>(),
              testing::HasSubstr(R"(\xff\x0a" is listed)"));
}

}  // namespace
}  // namespace tetherfs::cluster_test
