// overlayfs with its lower layer on a mount, and the calls that it needs.
#include <sys/xattr.h>

#include "cluster/mount/support/container_fixture.h"
#include "cluster/mount/support/mount_calls.h"
#include "cluster/support/run_as.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;

// Needs the shell variables `options` and `local`, which is an empty directory outside the mount.
constexpr const char* kOverlayScript = R"(
  mount_overlay() {
    mount -t overlay overlay -o "lowerdir=lower,upperdir=$local/upper,workdir=$local/work$options" merged
  }
  print_tree() {
    find merged -mindepth 1 -printf '%p %y %m %U:%G %l\n' | sort
    grep -r '' merged | sort
  }
  mkdir -p "$local"/{upper,work} merged lower/{kept,removed/inner,replaced,moved}
  for name in appended unlinked renamed target linked owned {kept,removed/inner,replaced,moved}/file; do
    echo "$name" > "lower/$name"
  done
  ln -s appended lower/symlink
  mkfifo lower/fifo
  chown -R 5:6 lower/{owned,kept}
  chmod 400 lower/owned
  mount_overlay
  cd merged
  echo more | tee -a appended owned kept/file target
  rm -r unlinked removed replaced
  mkdir replaced
  echo new > unlinked
  mv renamed target
  mv moved kept/
  chown -h 7 symlink fifo
  ln linked second_link
  rm linked
  echo more >> second_link
  cd ..
  print_tree
  umount merged
  mount_overlay
  print_tree
  cd "$local"
  find upper -type c | sort
)";

class MountOverlayTest : public ContainerScriptTest {
 protected:
  void expect_local_overlay(Root root, const std::string& options) const {
    const fs::path parent = cluster->get_scratch_directory() / "layers";
    fs::create_directory(parent);
    fs::permissions(parent, fs::perms::all);
    expect_local_behavior(root, fmt::format("options={} local=$(mktemp -d -p '{}'){}", options,
                                            parent.string(), kOverlayScript));
  }
};

TEST_F(MountOverlayTest, RootsOverlayBehavesAsOnALocalFileSystem) {
  expect_local_overlay(Root::kOfHost, "");
}

TEST_F(MountOverlayTest, OverlayWithAllFeaturesBehavesAsOnALocalFileSystem) {
  expect_local_overlay(Root::kOfHost, ",index=on,redirect_dir=on,metacopy=on");
}

TEST_F(MountOverlayTest, RootlessOverlayBehavesAsOnALocalFileSystem) {
  expect_local_overlay(Root::kOfUserNamespace, ",userxattr");
}

TEST_F(MountOverlayTest, UpperLayerIsRefusedAndKeepsItsFiles) {
  for (const char* name : {"lower", "upper", "work", "merged"}) {
    fs::create_directory(a / name);
    ASSERT_EQ(get_errno(chown((a / name).c_str(), kUserId, kUserId)), 0);
  }
  write_text_file(a / "upper/file", "content");
  for (const auto& [root, options] : {std::pair(Root::kOfUserNamespace, ",userxattr"),
                                      {Root::kOfHost, ""},
                                      {Root::kOfHost, ",index=on"}}) {
    const CommandResult result = run_script(
        root, a,
        fmt::format(
            "mount -t overlay overlay -o lowerdir=lower,upperdir=upper,workdir=work{} merged",
            options));
    EXPECT_THAT(result, has_exit_status(32)) << options;
  }
  EXPECT_EQ(read_content(b / "upper/file"), "content");
  EXPECT_THAT(mount_a->stop_daemon(), testing::HasSubstr("cannot hold its upperdir"));
}

TEST_F(MountOverlayTest, AnyUsersRenameLeavesAWhiteoutOnlyIfItSucceeds) {
  fs::permissions(a, fs::perms::all);
  run_as({.uid = kUserId, .gid = kUserId}, [&] {
    fs::create_directory(a / "other");
    write_text_file(a / "source", "content");
    write_text_file(a / "other/target", "");
    EXPECT_EQ(try_rename(a / "source", a / "other/target", RENAME_WHITEOUT | RENAME_NOREPLACE),
              EEXIST);
    EXPECT_EQ(read_content(b / "source"), "content");
    EXPECT_EQ(try_rename(a / "source", a / "other/target", RENAME_WHITEOUT), 0);
  });
  const struct stat whiteout = get_stat(b / "source");
  EXPECT_EQ(std::tuple(whiteout.st_mode, whiteout.st_rdev, whiteout.st_uid),
            std::tuple(mode_t{S_IFCHR}, dev_t{0}, uid_t{kUserId}));
  EXPECT_EQ(read_content(b / "other/target"), "content");
}

TEST_F(MountOverlayTest, RenameChangesNothingIfItsWhiteoutExceedsAQuota) {
  write_text_file(a / "source", "content");
  ASSERT_THAT(run_tetherfs({"quota", "set", "--uid", "0", "--files", "2", "--config",
                            cluster->get_admin_config()}),
              has_exit_status(0));
  EXPECT_EQ(try_rename(a / "source", a / "target", RENAME_WHITEOUT), EDQUOT);
  EXPECT_THAT(list_names(b), ElementsAre("source"));
  EXPECT_EQ(read_content(b / "source"), "content");
}

TEST_F(MountOverlayTest, OnlyRootListsTrustedAttributes) {
  fs::create_symlink("target", a / "symlink");
  ASSERT_EQ(get_errno(lsetxattr((a / "symlink").c_str(), "trusted.a", "1", 1, 0)), 0);
  const auto get_list_size = [&] { return llistxattr((b / "symlink").c_str(), nullptr, 0); };
  EXPECT_EQ(get_list_size(), sizeof "trusted.a");
  run_as({.uid = kUserId, .gid = kUserId}, [&] { EXPECT_EQ(get_list_size(), 0); });
}

}  // namespace
}  // namespace tetherfs::cluster_test
