#include <linux/aio_abi.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <gmock/gmock.h>

#include "base/units.h"
#include "cluster/mount/support/mount_data_calls.h"
#include "cluster/mount/support/mount_fixture.h"
#include "cluster/mount/support/shared_mapping.h"
#include "cluster/support/random_bytes.h"

namespace tetherfs::cluster_test {
namespace {

using testing::Each;
using testing::ElementsAre;

class MountAsyncIoTest : public MountTest, public testing::WithParamInterface<PidNamespace> {
 protected:
  MountAsyncIoTest() { pid_namespace = GetParam(); }
};

TEST_P(MountAsyncIoTest, LargeAppendKeepsItsOrder) {
  const std::string expected = make_random_bytes(kMebibyte + 1000, 1);
  const FileDescriptor file = open_file(a / "f", O_CREAT | O_WRONLY | O_APPEND);
  ASSERT_THAT(run_async_io(IOCB_CMD_PWRITE, file, expected), ElementsAre(expected.size()));
  EXPECT_TRUE(compare_bytes(read_content(b / "f"), expected));
}

TEST_P(MountAsyncIoTest, FailedWriteKeepsARemoteAppend) {
  write_text_file(a / "f", "first");
  const FileDescriptor file = open_file(b / "f", O_WRONLY | O_APPEND);
  ASSERT_EQ(try_write(open_file(a / "f", O_WRONLY | O_APPEND), "second"), 0);
  if (GetParam() == PidNamespace::kShared && geteuid() == 0) {
    ASSERT_EQ(get_errno(fgetxattr(file.get(), "security.capability", nullptr, 0)), EOPNOTSUPP);
  }
  void* unreadable = mmap(nullptr, 1, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  EXPECT_THAT(run_async_io(IOCB_CMD_PWRITE, file, {static_cast<const char*>(unreadable), 1}),
              ElementsAre(-EFAULT));
  munmap(unreadable, 1);
  EXPECT_EQ(read_content(a / "f"), "firstsecond");

  // This sends the same SETATTR.
  ASSERT_EQ(get_errno(ftruncate(file.get(), 5)), 0);
  EXPECT_EQ(read_content(a / "f"), "first");
}

TEST_P(MountAsyncIoTest, WritesBesideAMappedReaderFinish) {
  const std::string block(getpagesize(), 'x');
  write_text_file(a / "f", std::string(kMebibyte, '.'));
  std::vector<off_t> offsets;
  for (off_t offset = 0; offset < off_t{kMebibyte}; offset += getpagesize())
    offsets.push_back(offset);
  const SharedMapping mapping(open_file(a / "f", O_RDWR), kMebibyte);
  const std::jthread reader =
      start_loop([&] { EXPECT_EQ(mapping.get_bytes().find('\0'), std::string_view::npos); });
  const FileDescriptor writer = open_file(a / "f", O_WRONLY | O_DIRECT);
  for (int round = 0; round < 4; ++round) {
    ASSERT_THAT(run_async_io(IOCB_CMD_PWRITE, writer, block, offsets), Each(block.size()));
  }
  EXPECT_TRUE(compare_bytes(mapping.get_bytes(), std::string(kMebibyte, 'x')));
}

INSTANTIATE_TEST_SUITE_P(PidNamespaces, MountAsyncIoTest,
                         testing::Values(PidNamespace::kShared, PidNamespace::kOwn));

}  // namespace
}  // namespace tetherfs::cluster_test
