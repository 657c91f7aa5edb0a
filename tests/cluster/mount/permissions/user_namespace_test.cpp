// The privileges of the root of a user namespace, as in a rootless container.
#include <thread>

#include "cluster/mount/support/container_fixture.h"
#include "cluster/mount/support/mount_calls.h"
#include "cluster/security/key_commands.h"
#include "tetherfs/blocking_client.h"

namespace tetherfs::cluster_test {
namespace {

using MountUserNamespaceTest = ContainerScriptTest;

TEST_F(MountUserNamespaceTest, RootIsPrivilegedOverTheMappedIds) {
  expect_local_behavior(Root::kOfUserNamespace, R"(
    for owner in 0:0 5:6; do
      mkdir directory
      echo first > directory/file
      chown -R "$owner" directory
      chmod 0 directory/file
      chmod 1000 directory
      echo second >> directory/file
      truncate --size 9 directory/file
      touch --date @1 directory/file
      chmod 6555 directory/file
      ln directory/file directory/link
      mv directory/link directory/renamed
      stat --format '%n %a %u:%g %Y' directory/*
      echo third >> directory/file
      stat --format %a directory/file
      cat directory/renamed
      rm -r directory
    done)");
}

TEST_F(MountUserNamespaceTest, ProcessWithoutCapabilitiesHasNoPrivileges) {
  expect_local_behavior(Root::kOfUserNamespace, R"(
    touch file
    chown 0:6 file
    for options in '--bounding-set -all' '--reuid 5 --regid 5 --clear-groups'; do
      chmod 444 file
      for command in 'truncate --size 1' 'chown 5' 'chmod 2555'; do
        setpriv $options $command file || echo refused
        stat --format '%a %u %s' file
      done
    done)");
}

// The map is that of systemd's PrivateUsers. The kernel checks fchmod(2) against the cached owner,
// and no permission for that attribute.
TEST_F(MountUserNamespaceTest, UserBesideAMappedRootCannotChangeRootsFile) {
  write_text_file(a / "file", "");
  ASSERT_EQ(get_errno(chown((a / "file").c_str(), kUserId, kUserId)), 0);
  std::filesystem::permissions(a, std::filesystem::perms::all);
  const mode_t mode = get_stat(b / "file").st_mode;
  const std::jthread administrator([&] {
    EXPECT_TRUE(wait_until([&] { return try_stat(b / "opened") == 0; }));
    EXPECT_EQ(get_errno(chown((b / "file").c_str(), 0, 0)), 0);
    write_text_file(b / "changed", "");
  });
  const CommandResult result = run_script(Root::kOfUserNamespace, a, R"(
python3 -c '
import os
file = os.open("file", os.O_RDONLY)
os.mkdir("opened")
while not os.path.exists("changed"):
    pass
for call, arguments in (os.fchmod, [0o777]), (os.setxattr, ["system.tetherfs.accept", b""]):
    try:
        call(file, *arguments)
    except PermissionError:
        print("refused")
')",
                                          "0 0 1\n1001 1001 1\n");
  EXPECT_EQ(result.output, "refused\nrefused\n");
  EXPECT_EQ(get_stat(b / "file").st_mode, mode);
}

TEST_F(MountUserNamespaceTest, ServersGrantNothingOverUnmappedOrSquashedIds) {
  const auto create_file = [&](const char* name, uid_t uid, gid_t gid) {
    const FileDescriptor file = open_file(a / name, O_CREAT | O_WRONLY, 0);
    EXPECT_EQ(get_errno(fchown(file.get(), uid, gid)), 0);
    return ObjectId{get_stat(a / name).st_ino};
  };
  BlockingClient client(
      write_config_for_key(*cluster, issue_key(*cluster, "squashed.key", {"--root-squash"})),
      {.credentials = {.uid = 1, .gid = 1, .user_namespace = {{{0, 10}}, {{0, 10}}}}});
  for (const ObjectId file :
       {create_file("uid", 10, 5), create_file("gid", 5, 10), create_file("root", 0, 5)})
    EXPECT_EQ(client.check_access(file, kAccessWrite).error(), Error::kAccessDenied);

  const ObjectId mapped = create_file("mapped", 9, 9);
  EXPECT_TRUE(client.check_access(mapped, kAccessWrite));
  for (const std::uint32_t uid : {0, 10})
    EXPECT_EQ(client.set_attributes(mapped, {.uid = uid}).error(), Error::kNotPermitted);
}

}  // namespace
}  // namespace tetherfs::cluster_test
