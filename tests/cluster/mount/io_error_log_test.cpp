#include <sys/uio.h>

#include <string>
#include <vector>

#include <absl/strings/str_split.h>
#include <fmt/core.h>
#include <gmock/gmock.h>

#include "cluster/mount/support/mount_calls.h"
#include "cluster/mount/support/mount_fixture.h"

namespace tetherfs::cluster_test {
namespace {

using testing::ElementsAre;
using testing::EndsWith;

class MountIoErrorLogTest : public MountTest {
 protected:
  MountIoErrorLogTest() { pid_namespace = PidNamespace::kOwn; }
};

std::vector<std::string> list_io_errors(TestMount& mount) {
  std::vector<std::string> lines = absl::StrSplit(mount.stop_daemon(), '\n');
  std::erase_if(lines, [](const auto& line) { return line.find("EIO") == std::string::npos; });
  return lines;
}

// A remote append makes a buffered write at the end of the file fail. See docs/mount-limits.md.
TEST_F(MountIoErrorLogTest, EachErrorHasOneLineWithTheFileAndTheReason) {
  std::filesystem::create_directory(a / "d");
  {
    const FileDescriptor appender = open_file(a / "d/new\nline", O_CREAT | O_WRONLY | O_APPEND);
    const FileDescriptor file = open_file(b / "d/new\nline", O_WRONLY);
    // The buffer is stored after a second, which may precede the append.
    ASSERT_TRUE(wait_until([&] {
      EXPECT_GE(lseek(file.get(), 0, SEEK_END), 0);
      EXPECT_EQ(try_write(file, "b"), 0);
      EXPECT_EQ(try_write(appender, "a"), 0);
      return get_errno(fsync(file.get())) == EIO;
    }));
  }
  ASSERT_EQ(try_rename(a / "d/new\nline", a / "renamed"), EIO);
  ASSERT_EQ(get_errno(link((a / "d/new\nline").c_str(), (a / "linked").c_str())), EIO);
  ASSERT_EQ(try_stat(a / "absent"), ENOENT);

  const auto is_line = [](std::string_view operation, const std::filesystem::path& mountpoint) {
    return EndsWith(
        fmt::format(R"( {} of "{}/d/new\nline" fails with EIO: a write to the file was lost)",
                    operation, mountpoint.string()));
  };
  EXPECT_THAT(list_io_errors(*mount_a), ElementsAre(is_line("rename", a), is_line("link", a)));
  EXPECT_THAT(list_io_errors(*mount_b), ElementsAre(is_line("fsync", b), is_line("close", b)));
}

}  // namespace
}  // namespace tetherfs::cluster_test
