#include <dirent.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <memory>

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "base/content_limits.h"
#include "cluster/mount/support/mount_calls.h"
#include "cluster/mount/support/mount_fixture.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::IsEmpty;

using MountPosixTest = MountTest;

TEST_F(MountPosixTest, RenameFlagsAndErrors) {
  write_text_file(a / "f", "f");
  fs::create_directories(a / "d/e");
  fs::create_directory(a / "empty");
  EXPECT_EQ(try_rename(a / "f", a / "d", RENAME_NOREPLACE), EEXIST);
  EXPECT_EQ(try_rename(a / "f", a / "missing", RENAME_EXCHANGE), ENOENT);
  EXPECT_EQ(try_rename(a / "f", a / "g", RENAME_WHITEOUT | RENAME_EXCHANGE), EINVAL);
  EXPECT_EQ(try_rename(a / "empty", a / "d"), ENOTEMPTY);
  EXPECT_EQ(try_rename(a / "f", a / "d/e", RENAME_EXCHANGE), 0);
  EXPECT_EQ(try_rename(a / "f", a / "g", RENAME_NOREPLACE), 0);
  EXPECT_EQ(read_content(b / "d/e"), "f");
  EXPECT_TRUE(fs::is_directory(b / "g"));
}

TEST_F(MountPosixTest, TruncatesAndLimitsFileSize) {
  write_text_file(a / "f", "abcdef");
  fs::resize_file(a / "f", 2);
  const FileDescriptor file = open_file(a / "f", O_WRONLY | O_APPEND);
  EXPECT_EQ(get_errno(ftruncate(file.get(), 4)), 0);
  EXPECT_EQ(read_content(b / "f"), std::string("ab\0\0", 4));
  EXPECT_EQ(try_open(b / "f", O_WRONLY | O_TRUNC), 0);
  EXPECT_EQ(get_errno(ftruncate(file.get(), kMaxFileBytes - 1)), 0);
  EXPECT_EQ(try_write(file, "xx"), EFBIG);
  EXPECT_EQ(try_write(file, "x"), 0);
  EXPECT_EQ(try_write(file, "x"), EFBIG);
  EXPECT_EQ(get_errno(pwrite(open_file(a / "f", O_WRONLY).get(), "x", 1, kMaxFileBytes)), EFBIG);
  EXPECT_EQ(get_errno(ftruncate(file.get(), kMaxFileBytes + 1)), EFBIG);
  EXPECT_EQ(fs::file_size(b / "f"), kMaxFileBytes);
}

TEST_F(MountPosixTest, StoresSymlinksNodesAndTimes) {
  EXPECT_EQ(get_errno(mknod((a / "f").c_str(), S_IFREG | 0600, 0)), 0);
  fs::create_symlink("f", a / "link");
  const std::array<timespec, 2> times{{{-5, 7}, {1'000'000'000, 999'999'999}}};
  EXPECT_EQ(get_errno(utimensat(AT_FDCWD, (a / "link").c_str(), times.data(), 0)), 0);

  EXPECT_EQ(fs::read_symlink(b / "link"), "f");
  const struct stat values = get_stat(b / "f");
  EXPECT_EQ(values.st_mode, S_IFREG | 0600);
  EXPECT_EQ(std::pair(values.st_atim.tv_sec, values.st_atim.tv_nsec), std::pair(-5L, 7L));
  EXPECT_EQ(values.st_mtim.tv_nsec, times[1].tv_nsec);
  EXPECT_GT(fs::space(b).available, 0);
}

TEST_F(MountPosixTest, ListingHasDotEntriesAndRewindShowsChanges) {
  fs::create_directories(a / "parent/d");
  const std::unique_ptr<DIR, int (*)(DIR*)> stream(opendir((b / "parent/d").c_str()), closedir);
  const auto read_inodes = [&] {
    std::vector<ino_t> inodes;
    while (const dirent* entry = readdir(stream.get())) inodes.push_back(entry->d_ino);
    return inodes;
  };
  const ino_t directory = get_stat(a / "parent/d").st_ino;
  const ino_t parent = get_stat(a / "parent").st_ino;
  EXPECT_THAT(read_inodes(), ElementsAre(directory, parent));
  write_text_file(a / "parent/d/f", "");
  rewinddir(stream.get());
  EXPECT_THAT(read_inodes(), ElementsAre(directory, parent, get_stat(a / "parent/d/f").st_ino));
}

TEST_F(MountPosixTest, StandardToolsCopyAndRemoveATree) {
  constexpr const char* kScript = R"(
    set -e; cd "$1"
    mkdir -p local/d/e; echo data > local/d/f; ln local/d/f local/g; ln -s d/f local/link
    printf '#!/bin/sh\necho executed' > local/program; chmod 750 local/program
    cp -a local a/copy; mv a/copy a/moved; diff -r local b/moved
    tar -c local | tar -C a -x; tar -c local | tar -C b -d
    b/moved/program; find b/ -mindepth 1 | wc -l; ls -lR b >/dev/null; df b >/dev/null
    rm -r b/moved b/local)";
  const CommandResult result =
      run_command({"sh", "-c", kScript, "tools", cluster->get_scratch_directory()});
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_EQ(result.output, "executed\n14\n");
  EXPECT_THAT(list_names(a), IsEmpty());
}

class MountOrphanTest : public MountTest {
 protected:
  MountOrphanTest() : MountTest({"--orphan-grace-seconds", "3"}) {}
};

TEST_F(MountOrphanTest, DescriptorOutlivesUnlinkAndTheGracePeriod) {
  fs::create_directory(a / "d");
  write_text_file(a / "d/f", "data");
  write_text_file(a / "d/unopened", "");
  const FileDescriptor file = open_file(b / "d/f", O_RDWR);
  // O_PATH causes no OPEN, so this object is not reported and shows when the collector has run.
  const FileDescriptor unopened = open_file(b / "d/unopened", O_PATH);
  fs::remove(a / "d/f");
  EXPECT_THAT(list_names(b / "d"), ElementsAre("unopened"));
  fs::remove_all(a / "d");
  struct stat values{};
  ASSERT_TRUE(wait_until([&] { return get_errno(fstat(unopened.get(), &values)) == ESTALE; }));

  EXPECT_EQ(read_content(file), "data");
  EXPECT_EQ(try_write(file, "DA"), 0);
  EXPECT_EQ(get_errno(ftruncate(file.get(), 3)), 0);
  EXPECT_EQ(get_errno(fchmod(file.get(), 0400)), 0);
  EXPECT_EQ(get_errno(fsync(file.get())), 0);
  EXPECT_EQ(get_errno(fstat(file.get(), &values)), 0);
  EXPECT_EQ(values.st_mode, S_IFREG | 0400);
  EXPECT_EQ(values.st_nlink, 0);
  EXPECT_EQ(read_content(fmt::format("/proc/self/fd/{}", file.get())), "DAt");
  EXPECT_THAT(list_names(b), IsEmpty());
}

}  // namespace
}  // namespace tetherfs::cluster_test
