// Handles and descriptors that reach an object which they should not, or miss one that they should.
#include <gmock/gmock.h>

#include "cluster/known_issues/known_issue.h"
#include "cluster/mount/support/kernel_handle.h"
#include "cluster/mount/support/mount_name_fixture.h"
#include "cluster/security/key_commands.h"
#include "cluster/support/cluster_access.h"
#include "cluster/support/run_as.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;

const Credentials kUser{.uid = 1001, .gid = 2001};

using KnownIssueObjectAccessTest = MountNameTest;

TEST_F(KnownIssueObjectAccessTest, HandleOfAnOverwrittenProgramIsStaleWhileItRuns) {
  fs::copy_file("/bin/sleep", b / "program");
  const Process program(Arguments{a / "program", "200"});
  const fs::path wait_channel = fmt::format("/proc/{}/wchan", program.get_pid());
  ASSERT_TRUE(wait_until(
      [&] { return read_text_file(wait_channel).find("nanosleep") != std::string::npos; }));
  KernelHandle handle(a / "program");
  ASSERT_TRUE(handle.open_on(a).is_open());
  write_text_file(b / "program", "new");
  ASSERT_EQ(read_content(a / "program"), "new");
  ASSERT_EQ(read_content(handle.open_on(b)), "new");
  expect_known_issue(get_errno(handle.open_on(a).get()) == ESTALE,
                     "the handle of a file that has a name gives ESTALE");
}

// The ids of one partition are consecutive, so the user's own file reveals that of the next.
TEST_F(KnownIssueObjectAccessTest, GuessedIdReadsAFileInAPrivateDirectory) {
  const auto owner = create_client(*cluster);
  const ObjectId private_directory =
      get_value(owner->create_directory(kRootId, "private", {.mode = 0700, .partition = 0})).id;
  const ObjectId public_file = get_value(owner->create_file(kRootId, "public")).attributes.id;
  get_value(owner->create_file(private_directory, "file", {.mode = 0644, .content = "secret"}));
  const ObjectId guessed_id{to_underlying(public_file) + 1};
  BlockingClient user(cluster->get_client_config(), {.credentials = kUser});
  ASSERT_TRUE(user.lookup(private_directory, "file").has_error(Error::kAccessDenied));
  const auto content = user.read(guessed_id, 0, 100);
  expect_known_issue(content && content->data == "secret", "a guessed id reads the file");
}

TEST_F(KnownIssueObjectAccessTest, FileIsPublishedAfterALibraryWriteHasFailedUnderARevokedKey) {
  const fs::path key = issue_key(*cluster, "writer.key");
  BlockingClient writer(write_config_for_key(*cluster, key));
  BlockingFile file =
      writer.open_file(get_value(writer.create_file(kRootId, "out.tmp")).attributes);
  ASSERT_TRUE(file.append("first"));
  require_key_command(*cluster, {"revoke", get_key_id(key)});
  ASSERT_TRUE(wait_until([&] { return file.append("more").has_error(Error::kIncompatible); }));
  expect_known_issue(try_rename(b / "out.tmp", b / "out") == 0, "the file is renamed");
}

class KnownIssueUnidentifiedRootTest : public MountNameTest {
 protected:
  KnownIssueUnidentifiedRootTest() { pid_namespace = PidNamespace::kOwn; }
};

TEST_F(KnownIssueUnidentifiedRootTest, LinksAFileThatItOwnedBeforeWithoutCapabilities) {
  if (read_text_file("/proc/sys/fs/protected_hardlinks") != "1\n")
    GTEST_SKIP() << "fs.protected_hardlinks is off";
  expect_known_issue_in_any_round(
      "a protected file of another user gets a link", [&](const std::string& name) {
        write_text_file(a / name, "");
        // The kernel asks for the owner of a file without this bit.
        EXPECT_EQ(get_errno(chmod((a / name).c_str(), 04644)), 0);
        const FileDescriptor file = open_file(a / name, O_PATH);
        EXPECT_EQ(get_errno(chown((b / name).c_str(), kUser.uid, kUser.gid)), 0);
        int error = -1;
        run_as({}, [&] {
          drop_capabilities();
          error = try_link(file, a / (name + "-link"));
        });
        return error == 0;
      });
}

TEST_F(KnownIssueUnidentifiedRootTest, AccessAdmitsItOnASquashedMount) {
  const fs::path key = issue_key(*cluster, "squashed.key", {"--root-squash"});
  const TestMount mount(*cluster, "squashed", {"--config", write_config_for_key(*cluster, key)},
                        pid_namespace);
  write_text_file(b / "file", "");
  fs::permissions(b / "file", fs::perms::owner_all);
  const fs::path path = mount.get_path() / "file";
  ASSERT_EQ(try_open(path, O_RDONLY), EACCES);
  expect_known_issue(access(path.c_str(), R_OK) == 0, "access(2) admits squashed root");
}

}  // namespace
}  // namespace tetherfs::cluster_test
