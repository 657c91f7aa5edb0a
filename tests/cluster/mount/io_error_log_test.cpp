#include <string>
#include <vector>

#include <absl/strings/str_split.h>
#include <fmt/core.h>
#include <gmock/gmock.h>

#include "cluster/mount/support/daemon_pause.h"
#include "cluster/mount/support/mount_calls.h"
#include "cluster/mount/support/mount_fixture.h"
#include "cluster/mount/support/shared_mapping.h"

namespace tetherfs::cluster_test {
namespace {

using testing::ElementsAre;
using testing::EndsWith;

using MountIoErrorLogTest = MountTest;

std::vector<std::string> list_io_errors(TestMount& mount) {
  std::vector<std::string> lines = absl::StrSplit(mount.stop_daemon(), '\n');
  std::erase_if(lines, [](const auto& line) { return line.find("EIO") == std::string::npos; });
  return lines;
}

// A writable open revokes a stopped mount, which loses its mapped store.
TEST_F(MountIoErrorLogTest, EachErrorHasOneLineWithTheFileAndTheReason) {
  std::filesystem::create_directory(a / "d");
  {
    write_text_file(a / "d/new\nline", "a");
    const FileDescriptor file = open_file(b / "d/new\nline", O_RDWR);
    const SharedMapping mapping(file, 1);
    mapping.store("b");
    {
      const auto pause = pause_daemon(mount_b->get_pid());
      EXPECT_EQ(try_open(a / "d/new\nline", O_WRONLY), 0);
    }
    ASSERT_EQ(get_errno(fsync(file.get())), EIO);
  }
  ASSERT_EQ(try_rename(a / "d/new\nline", a / "renamed"), EIO);
  ASSERT_EQ(get_errno(link((a / "d/new\nline").c_str(), (a / "linked").c_str())), EIO);
  ASSERT_EQ(try_stat(a / "absent"), ENOENT);

  const auto are_lines = [](std::string_view first, std::string_view second,
                            const std::filesystem::path& mountpoint, std::string_view reason) {
    const std::string suffix =
        fmt::format(R"( of "{}/d/new\nline" fails with EIO: {})", mountpoint.string(), reason);
    return ElementsAre(EndsWith(fmt::format(" {}{}", first, suffix)),
                       EndsWith(fmt::format(" {}{}", second, suffix)));
  };
  EXPECT_THAT(list_io_errors(*mount_a),
              are_lines("rename", "link", a, "a write to the file was lost"));
  EXPECT_THAT(list_io_errors(*mount_b),
              are_lines("fsync", "close", b, "this client's registration as a writer was revoked"));
}

}  // namespace
}  // namespace tetherfs::cluster_test
