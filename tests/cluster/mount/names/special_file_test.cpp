#include <sys/socket.h>
#include <sys/sysmacros.h>
#include <sys/un.h>
#include <unistd.h>

#include <array>

#include "cluster/mount/support/mount_calls.h"
#include "cluster/mount/support/mount_fixture.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;
using MountSpecialFileTest = MountTest;

TEST_F(MountSpecialFileTest, FifoConnectsDescriptorsOfOneMount) {
  ASSERT_EQ(get_errno(mkfifo((a / "fifo").c_str(), 0600)), 0);
  EXPECT_EQ(get_stat(b / "fifo").st_mode, S_IFIFO | 0600);
  EXPECT_TRUE(fs::directory_iterator(b)->is_fifo());
  const FileDescriptor reader = open_file(b / "fifo", O_RDONLY | O_NONBLOCK);
  EXPECT_EQ(try_write(open_file(b / "fifo", O_WRONLY), "data"), 0);
  std::array<char, 8> buffer{};
  EXPECT_EQ(read(reader.get(), buffer.data(), buffer.size()), 4);
  EXPECT_STREQ(buffer.data(), "data");
  EXPECT_TRUE(fs::remove(a / "fifo"));
}

TEST_F(MountSpecialFileTest, SocketAcceptsAConnectionOnItsMount) {
  sockaddr_un address{.sun_family = AF_UNIX, .sun_path = {}};
  (a / "socket").string().copy(address.sun_path, sizeof address.sun_path - 1);
  const auto* generic_address = reinterpret_cast<const sockaddr*>(&address);
  const FileDescriptor listener(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const FileDescriptor connection(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  ASSERT_EQ(get_errno(bind(listener.get(), generic_address, sizeof address)), 0);
  ASSERT_EQ(get_errno(listen(listener.get(), 1)), 0);
  EXPECT_EQ(get_errno(connect(connection.get(), generic_address, sizeof address)), 0);
  EXPECT_TRUE(fs::is_socket(b / "socket"));
}

TEST_F(MountSpecialFileTest, DeviceKeepsItsTypeAndNumber) {
  if (geteuid() != 0) GTEST_SKIP() << "creating a device requires root";
  const dev_t device = makedev(4000, 70000);
  for (const mode_t type : {S_IFCHR, S_IFBLK}) {
    const std::string name = std::to_string(type);
    ASSERT_EQ(get_errno(mknod((a / name).c_str(), type | 0600, device)), 0);
    EXPECT_EQ(get_stat(b / name).st_mode, type | 0600);
    EXPECT_EQ(get_stat(b / name).st_rdev, device);
  }
}

}  // namespace
}  // namespace tetherfs::cluster_test
