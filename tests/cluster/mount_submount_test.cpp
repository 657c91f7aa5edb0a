// Mount b moves a directory that contains a bind mount on mount a.
#include <gmock/gmock.h>

#include "cluster/known_issue.h"
#include "cluster/mount_name_fixture.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;

class MountSubmountTest : public MountNameTest {};

TEST_F(MountSubmountTest, LookupOfTheOldNameKeepsTheMount) {
  create_directories({"0/job/scratch", "source"});
  const auto scratch = create_bind_mount(b / "source", a / "0/job/scratch");
  const std::vector<std::function<int(const fs::path&)>> calls{
      [](const fs::path& job) { return try_stat(job); },
      [](const fs::path& job) { return try_open(job, O_RDONLY); },
      [](const fs::path& job) { return get_errno(access(job.c_str(), F_OK)); },
      [](const fs::path& job) { return try_open(job / "scratch/file", O_CREAT); }};
  for (std::size_t index = 0; index < calls.size(); ++index) {
    const fs::path source = fmt::format("{}/job", index);
    const fs::path target = fmt::format("{}/job", (index + 1) % calls.size());
    fs::create_directory(b / target.parent_path());
    fs::rename(b / source, b / target);
    EXPECT_EQ(calls[index](a / source), ENOENT) << "call " << index;
    ASSERT_TRUE(is_mounted(a / target / "scratch")) << "call " << index;
  }
}

TEST_F(MountSubmountTest, OldNameResolvesToItsReplacement) {
  create_directories({"job/scratch", "source"});
  const auto scratch = create_bind_mount(b / "source", a / "job/scratch");
  fs::rename(b / "job", b / "previous");
  create_directories({"job"});
  EXPECT_EQ(get_stat(a / "job").st_ino, get_stat(b / "job").st_ino);
  EXPECT_TRUE(is_mounted(a / "previous/scratch"));
}

TEST_F(MountSubmountTest, RemovedMountpointIsAbsent) {
  create_directories({"scratch", "source"});
  const auto scratch = create_bind_mount(b / "source", a / "scratch");
  fs::remove(b / "scratch");
  EXPECT_EQ(try_stat(a / "scratch"), ENOENT);
}

TEST_F(MountSubmountTest, RemovedFileWithTheOldNameBecomesAbsent) {
  create_directories({"old", "source"});
  const auto scratch = create_bind_mount(b / "source", a / "old");
  fs::rename(b / "old", b / "new");
  write_text_file(b / "old", "");
  ASSERT_TRUE(wait_until([&] { return try_stat(a / "old") == 0; }));
  const FileDescriptor cached_file = open_file(a / "old", O_PATH);
  fs::remove(b / "old");
  EXPECT_TRUE(wait_until([&] { return try_stat(a / "old") == ENOENT; }));
  EXPECT_TRUE(is_mounted(a / "new"));
}

using KnownIssueSubmountTest = MountSubmountTest;

TEST_F(KnownIssueSubmountTest, FirstLookupOfAMovedMountpointIsInterrupted) {
  create_directories({"old", "source"});
  const auto scratch = create_bind_mount(b / "source", a / "old");
  fs::rename(b / "old", b / "new");
  const int error = try_stat(a / "old");
  ASSERT_EQ(try_stat(a / "old"), ENOENT);
  ASSERT_TRUE(is_mounted(a / "new"));
  expect_known_issue(error == EINTR, "stat gives EINTR");
}

TEST_F(KnownIssueSubmountTest, LookupOfTheOldNameDetachesAMountOnAFile) {
  for (const char* name : {"old", "source"}) write_text_file(b / name, "");
  const auto file_mount = create_bind_mount(b / "source", a / "old");
  fs::rename(b / "old", b / "new");
  ASSERT_EQ(try_stat(a / "old"), ENOENT);
  ASSERT_EQ(try_stat(a / "new"), 0);
  expect_known_issue(!is_mounted(a / "new"), "the mount is detached");
}

}  // namespace
}  // namespace tetherfs::cluster_test
