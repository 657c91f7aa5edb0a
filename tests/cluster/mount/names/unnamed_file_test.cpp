// O_TMPFILE and linkat(2), and the library's calls for them.
#include <sys/mman.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <fmt/core.h>
#include <gmock/gmock.h>
#include <nlohmann/json.hpp>

#include "base/units.h"
#include "cluster/mount/support/mount_calls.h"
#include "cluster/mount/support/mount_fixture.h"
#include "cluster/security/key_commands.h"
#include "cluster/support/command_matchers.h"
#include "cluster/support/random_bytes.h"
#include "cluster/support/run_as.h"
#include "tetherfs/acl.h"
#include "tetherfs/blocking_client.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::IsEmpty;

FileDescriptor create_unnamed_file(const fs::path& directory, std::string_view content,
                                   int flags = O_RDWR) {
  FileDescriptor file = open_file(directory, O_TMPFILE | flags, 0666);
  EXPECT_EQ(try_write(file, content), 0);
  return file;
}

int try_link(const FileDescriptor& file, const fs::path& target) {
  const std::string source = fmt::format("/proc/thread-self/fd/{}", file.get());
  return get_errno(linkat(AT_FDCWD, source.c_str(), AT_FDCWD, target.c_str(), AT_SYMLINK_FOLLOW));
}

struct stat get_descriptor_stat(const FileDescriptor& file) {
  struct stat status{};
  EXPECT_EQ(get_errno(fstat(file.get(), &status)), 0);
  return status;
}

class MountUnnamedFileTest : public MountTest {
 protected:
  using MountTest::MountTest;

  void TearDown() override {
    if (cluster) run_as_admin({"fsck"});
  }

  // Returns the output of a command that must succeed.
  std::string run_as_admin(Arguments arguments) {
    arguments.insert(arguments.end(), {"--config", cluster->get_admin_config()});
    const CommandResult result = run_tetherfs(arguments);
    EXPECT_THAT(result, has_exit_status(0));
    return result.output;
  }

  void create_project(const std::string& name) {
    fs::create_directory(a / name);
    run_as_admin({"project", "create", "/" + name, name, "--wait"});
  }
};

TEST_F(MountUnnamedFileTest, LinkPublishesBufferedWritesAndModifiedPages) {
  fs::create_directory(a / "output");
  for (const char* name : {"same_partition", "output/other_partition"}) {
    std::string content = make_random_bytes(kMebibyte, /*seed=*/1);
    const FileDescriptor file = create_unnamed_file(a, content);
    EXPECT_EQ(get_descriptor_stat(file).st_nlink, 0);
    auto* mapping = static_cast<char*>(mmap(nullptr, 1, PROT_WRITE, MAP_SHARED, file.get(), 0));
    ASSERT_NE(mapping, MAP_FAILED);
    ASSERT_EQ(try_write(file, "end"), 0);
    *mapping = ++content[0];

    EXPECT_EQ(try_link(file, a / "output"), EEXIST);
    ASSERT_EQ(try_link(file, a / name), 0);
    EXPECT_TRUE(read_content(b / name) == content + "end");
    EXPECT_EQ(get_descriptor_stat(file).st_nlink, 1);
    munmap(mapping, 1);
  }
  EXPECT_THAT(list_names(b), ElementsAre("output", "same_partition"));
}

TEST_F(MountUnnamedFileTest, LinkFailsAfterExclusiveCreationAndAfterRemoval) {
  EXPECT_EQ(try_link(create_unnamed_file(a, "private", O_RDWR | O_EXCL), a / "output"), ENOENT);
  const FileDescriptor file = create_unnamed_file(a, "removed");
  ASSERT_EQ(try_link(file, a / "output"), 0);
  fs::remove(b / "output");
  EXPECT_EQ(try_link(file, a / "output"), ENOENT);
  EXPECT_EQ(read_content(file), "removed");
  EXPECT_THAT(list_names(b), IsEmpty());
}

TEST_F(MountUnnamedFileTest, FileInheritsTheGroupAndTheDefaultAclOfItsDirectory) {
  if (geteuid() != 0) GTEST_SKIP() << "changing credentials requires root";
  using enum AclTag;
  const Credentials writer{.uid = 1001, .gid = 2001, .supplementary_groups = {3000}};
  const Credentials reader{.uid = 1002, .gid = 2002};
  const std::string acl =
      encode_acl({{kOwner, 0, 7}, {kUser, reader.uid, 4}, {kOwningGroup}, {kMask, 0, 7}, {kOther}});
  fs::create_directory(a / "shared");
  ASSERT_EQ(get_errno(chown((a / "shared").c_str(), 0, 3000)), 0);
  ASSERT_EQ(get_errno(chmod((a / "shared").c_str(), 02775)), 0);
  ASSERT_EQ(get_errno(setxattr((a / "shared").c_str(), std::string(kDefaultAclName).c_str(),
                               acl.data(), acl.size(), 0)),
            0);

  run_as(writer, [&] {
    EXPECT_EQ(try_link(create_unnamed_file(a / "shared", "content"), a / "shared/output"), 0);
  });
  EXPECT_EQ(get_stat(b / "shared/output").st_mode, S_IFREG | 0660);
  EXPECT_EQ(get_stat(b / "shared/output").st_gid, 3000);
  run_as(reader, [&] {
    EXPECT_EQ(read_content(b / "shared/output"), "content");
    EXPECT_EQ(try_open(b / "shared", O_TMPFILE | O_WRONLY), EACCES);
  });
}

TEST_F(MountUnnamedFileTest, QuotasApplyBeforeTheLinkAndARefusedWriteBlocksIt) {
  create_project("lab");
  run_as_admin({"quota", "set", "--project", "lab", "--bytes", "10", "--files", "2"});
  const FileDescriptor file = create_unnamed_file(a / "lab", "stored");
  EXPECT_EQ(try_open(a / "lab", O_TMPFILE | O_WRONLY), EDQUOT);
  ASSERT_EQ(get_errno(fsync(file.get())), 0);
  ASSERT_EQ(try_write(file, "beyond the limit"), 0);

  EXPECT_EQ(try_link(file, a / "lab/output"), EDQUOT);
  EXPECT_EQ(get_errno(fsync(file.get())), EDQUOT);
  EXPECT_EQ(try_link(file, a / "lab/output"), EDQUOT);
  EXPECT_THAT(list_names(b / "lab"), IsEmpty());
}

TEST_F(MountUnnamedFileTest, FileTakesTheProjectOfItsFirstLink) {
  create_project("lab");
  ASSERT_EQ(try_link(create_unnamed_file(a, "content"), a / "lab/output"), 0);
  BlockingClient client(
      write_config_for_key(*cluster, issue_key(*cluster, "lab.key", {"--project", "lab"})),
      {.credentials = {.uid = geteuid(), .gid = getegid()}});
  const ObjectId project_root{get_stat(b / "lab").st_ino};
  EXPECT_EQ(client.read_file(project_root, "output").value().data, "content");

  const FileDescriptor outside = create_unnamed_file(a, "outside");
  const ObjectId outside_id{get_descriptor_stat(outside).st_ino};
  EXPECT_EQ(client.create_link(outside_id, project_root, "other").error(), Error::kAccessDenied);
  EXPECT_EQ(client.create_file(kRootId, "", {.naming = FileNaming::kUnnamed}).error(),
            Error::kAccessDenied);
  const auto inside =
      client.create_file(project_root, "", {.content = "inside", .naming = FileNaming::kUnnamed});
  ASSERT_TRUE(client.create_link(inside.value().attributes.id, project_root, "other"));
  EXPECT_EQ(read_content(b / "lab/other"), "inside");
}

TEST_F(MountUnnamedFileTest, SealedDirectoryRefusesTheCreationAndTheLink) {
  fs::create_directory(a / "tree");
  const FileDescriptor file = create_unnamed_file(a / "tree", "content");
  BlockingClient client(cluster->get_client_config(),
                        {.credentials = {.uid = geteuid(), .gid = getegid()}});
  ASSERT_TRUE(client.seal_tree(ObjectId{get_stat(b / "tree").st_ino}, nullptr));
  EXPECT_EQ(try_open(a / "tree", O_TMPFILE | O_WRONLY), EROFS);
  EXPECT_EQ(try_link(file, a / "tree/output"), EROFS);
  EXPECT_EQ(try_link(file, a / "output"), 0);
}

class MountUnnamedFileLifetimeTest : public MountUnnamedFileTest {
 protected:
  MountUnnamedFileLifetimeTest() : MountUnnamedFileTest({"--orphan-grace-seconds", "5"}) {}

  nlohmann::json get_usage() {
    return nlohmann::json::parse(run_as_admin({"usage", "--project", "lab", "--json"})).at(0);
  }
};

TEST_F(MountUnnamedFileLifetimeTest, OpenFileSurvivesFaultsWhileAClosedOneIsFreedWithoutTrash) {
  create_project("lab");
  const FileDescriptor file = create_unnamed_file(a / "lab", "open", O_WRONLY);
  create_unnamed_file(a / "lab", "closed");
  mount_a->restart_daemon();
  ASSERT_TRUE(wait_until([&] { return get_usage()["files"] == 3; }));
  cluster->kill_server(1);
  cluster->start();
  ASSERT_TRUE(wait_until([&] { return get_usage()["files"] == 2; }));
  EXPECT_EQ(get_usage()["trash_files"], 0);

  ASSERT_EQ(try_write(file, " file"), 0);
  mount_a->replace_daemon(*cluster);
  ASSERT_EQ(try_link(file, a / "lab/output"), 0);
  EXPECT_EQ(read_content(b / "lab/output"), "open file");
}

}  // namespace
}  // namespace tetherfs::cluster_test
