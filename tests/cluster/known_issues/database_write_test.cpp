// Expected failure for a file that becomes a SQLite database after its open.
#include <fcntl.h>
#include <unistd.h>

#include <string>

#include "cluster/known_issues/known_issue.h"
#include "cluster/mount/support/mount_calls.h"
#include "cluster/mount/support/mount_fixture.h"

namespace tetherfs::cluster_test {
namespace {

using KnownIssueDatabaseWriteTest = MountTest;

TEST_F(KnownIssueDatabaseWriteTest, DescriptorFromBeforeTheHeaderBuffersItsWrites) {
  expect_known_issue_in_any_round("a write returns unstored", [&](const std::string& name) {
    const std::string content = "SQLite format 3" + std::string(100, 'a');
    const FileDescriptor creator = open_file(a / name, O_CREAT | O_RDWR);
    const FileDescriptor early_file = open_file(b / name, O_RDWR);
    EXPECT_EQ(try_write(creator, content), 0);
    EXPECT_EQ(pwrite(early_file.get(), "b", 1, 50), 1);
    char byte = 0;
    EXPECT_EQ(pread(creator.get(), &byte, 1, 50), 1);
    return byte == 'a';
  });
}

}  // namespace
}  // namespace tetherfs::cluster_test
