#include <fcntl.h>

#include "unit/vfs/model_mount_fixture.h"

namespace tetherfs::simulation::mounts {
namespace {

using KnownIssueOldKernelTest = ModelMountTest;

TEST_F(KnownIssueOldKernelTest, UnidentifiedTruncationToTheKnownSizeKeepsABufferedRemoteWrite) {
  Host writer_host = create_host(0);
  Host host = create_host(1, /*max_preemption=*/{}, /*identifies_callers=*/false);
  Application writer = create_thread(writer_host);
  Application thread = create_thread(host);
  const std::string name = create_file();
  const FilePointer written_file = run_task(writer.open_file(name, O_WRONLY)).value();
  const FilePointer file = run_task(thread.open_file(name, O_RDWR)).value();
  ASSERT_TRUE(run_task(writer.write_file(*written_file, kInitialSize + 1, "y")));
  ASSERT_TRUE(run_task(thread.truncate_file(*file, kInitialSize)));
  ASSERT_TRUE(run_task(writer.sync_file(*written_file)));
  EXPECT_EQ(run_task(thread.stat_file(*file)).value(), kInitialSize + 2);
}

}  // namespace
}  // namespace tetherfs::simulation::mounts
