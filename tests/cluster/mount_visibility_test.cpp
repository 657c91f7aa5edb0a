#include <sys/stat.h>

#include <csignal>
#include <thread>

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "cluster/mount_calls.h"
#include "cluster/mount_fixture.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;
using testing::Contains;
using testing::ElementsAre;
using testing::UnorderedElementsAreArray;

using MountVisibilityTest = MountTest;

TEST_F(MountVisibilityTest, FindsNameThatWasJustAbsent) {
  EXPECT_EQ(try_stat(b / "f"), ENOENT);
  write_text_file(a / "f", "");
  EXPECT_EQ(try_stat(b / "f"), 0);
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

}  // namespace
}  // namespace tetherfs::cluster_test
