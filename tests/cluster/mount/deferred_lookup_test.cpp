// The lookups that a mount leaves to the following mutation. Mount `b` makes the names, so that
// mount `a` has none of them cached.
#include <linux/landlock.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <chrono>
#include <cstdio>
#include <set>
#include <thread>
#include <utility>

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "cluster/mount/support/mount_calls.h"
#include "cluster/mount/support/mount_fixture.h"
#include "cluster/mount/support/proxied_mount_fixture.h"
#include "cluster/support/cluster_access.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr int kExclusiveFlags = O_WRONLY | O_CREAT | O_EXCL;

class DeferredLookupTest : public MountTest {
 protected:
  // With several servers, an election on an overloaded machine would discard grants.
  DeferredLookupTest() { server_count = 1; }

  void SetUp() override {
    MountTest::SetUp();
    if (!IsSkipped()) fs::create_directories(b / "job/output");
  }

  static void write_file(const fs::path& path, std::string_view content) {
    EXPECT_EQ(try_write(open_file(path, kExclusiveFlags), content), 0);
  }

  // No prediction matches these names.
  void publish_file(const fs::path& mount) {
    const fs::path output = mount / "job/output";
    const auto make_name = [this] { return fmt::format("{:x}", number_ = number_ * 48271 + 1); };
    const fs::path temporary = output / make_name();
    write_file(temporary, "data");
    EXPECT_EQ(try_rename(temporary, output / make_name()), 0);
  }

  [[nodiscard]] std::uint64_t read_counter(const char* name) const {
    return get_status(*cluster).at("servers").at(0).at("counters").at(name);
  }

  [[nodiscard]] bool can_read_kernel_stacks() const {
    return pid_namespace == PidNamespace::kShared &&
           !read_content("/proc/self/stack").starts_with("error");
  }

 private:
  std::uint64_t number_ = 1;
};

TEST_F(DeferredLookupTest, PublicationInASharedDirectoryNeedsNoQueryAlsoAfterALapse) {
  if (!can_read_kernel_stacks()) GTEST_SKIP() << "the daemon cannot read its callers' stacks";
  // Each attempt has a lapse. Only the first ones fetch the path, and few refresh its attributes.
  EXPECT_TRUE(wait_until([this] {
    const std::uint64_t query_count = read_counter("queries");
    std::this_thread::sleep_for(500ms);
    for (const fs::path& mount : {a, b, a, b}) publish_file(mount);
    return read_counter("queries") == query_count;
  }));
}

TEST_F(DeferredLookupTest, ExclusiveCreationFindsEachKindOfExistingName) {
  write_file(a / "job/first", "new");
  write_file(b / "job/file", "old");
  fs::create_symlink("absent", b / "job/link");
  for (const char* name : {"job/file", "job/link", "job/output"}) {
    EXPECT_EQ(try_open(a / name, kExclusiveFlags), EEXIST) << name;
  }
  EXPECT_EQ(read_content(a / "job/file"), "old");
  EXPECT_THAT(list_names(a / "job"), testing::ElementsAre("file", "first", "link", "output"));
}

TEST_F(DeferredLookupTest, UncachedComponentsOfThePathsAreLookedUp) {
  fs::create_directories(b / "first/second");
  fs::create_directories(b / "third/fourth");
  write_file(a / "first/second/created", "created");
  write_file(b / "first/second/source", "moved");
  EXPECT_EQ(try_stat(a / "first/second/created"), 0);
  EXPECT_EQ(try_rename(a / "first/second/source", a / "third/fourth/target"), 0);
  EXPECT_EQ(read_content(b / "third/fourth/target"), "moved");
}

TEST_F(DeferredLookupTest, RenameFindsAnUncachedTarget) {
  write_file(a / "job/source", "new");
  for (const char* name : {"kept", "exchanged", "replaced"}) write_file(b / "job" / name, name);
  EXPECT_EQ(try_rename(a / "job/source", a / "job/output"), EISDIR);
  EXPECT_EQ(try_rename(a / "job/source", a / "job/kept", RENAME_NOREPLACE), EEXIST);
  EXPECT_EQ(try_rename(a / "job/source", a / "job/exchanged", RENAME_EXCHANGE), 0);
  EXPECT_EQ(try_rename(a / "job/source", a / "job/replaced"), 0);
  EXPECT_EQ(read_content(b / "job/kept"), "kept");
  EXPECT_EQ(read_content(b / "job/exchanged"), "new");
  EXPECT_EQ(read_content(b / "job/replaced"), "exchanged");
}

TEST_F(DeferredLookupTest, RenameOntoAnUncachedLinkOfItsSourceKeepsBothNames) {
  write_file(b / "job/source", "data");
  fs::create_hard_link(b / "job/source", b / "job/target");
  EXPECT_EQ(try_rename(a / "job/source", a / "job/target"), 0);
  for (const char* name : {"job/source", "job/target"}) EXPECT_EQ(get_stat(a / name).st_nlink, 2);
}

TEST_F(DeferredLookupTest, KernelKeepsItsOrderOfErrorsForAnUncachedName) {
  if (geteuid() != 0) GTEST_SKIP() << "the test changes its user id and its mounts";
  constexpr uid_t kUser = 7;
  // Each call has a directory of its own, because several misses would prefetch the listing.
  const auto rename_as_user = [this](const char* directory, uid_t owner, const char* target,
                                     unsigned flags) {
    fs::create_directories(b / directory / "target");
    write_file(b / directory / "source", "data");
    EXPECT_EQ(chown((b / directory / "source").c_str(), owner, owner), 0);
    EXPECT_EQ(chmod((b / directory).c_str(), 01777), 0);
    const FileDescriptor parent = open_file(a / directory, O_PATH);
    int error = 0;
    std::thread([&] {
      // Unlike the library's function, this changes only the calling thread.
      ASSERT_EQ(syscall(SYS_setresuid, kUser, kUser, kUser), 0);
      error = get_errno(renameat2(parent.get(), "source", parent.get(), target, flags));
    }).join();
    return error;
  };
  EXPECT_EQ(rename_as_user("first", kUser, "target/", RENAME_NOREPLACE), EEXIST);
  EXPECT_EQ(rename_as_user("second", 0, "target", RENAME_NOREPLACE), EEXIST);
  EXPECT_EQ(rename_as_user("third", kUser, "target", 0), EPERM);
  write_file(b / "job/output/file", "data");
  const TestMount read_only(*cluster, "read-only");
  ASSERT_EQ(mount(nullptr, read_only.get_path().c_str(), nullptr, MS_REMOUNT | MS_BIND | MS_RDONLY,
                  nullptr),
            0);
  EXPECT_EQ(try_open(read_only.get_path() / "job/output/file", kExclusiveFlags), EEXIST);
}

TEST_F(DeferredLookupTest, LandlockProtectsAnUncachedTarget) {
  constexpr std::uint64_t kRights = LANDLOCK_ACCESS_FS_REFER | LANDLOCK_ACCESS_FS_REMOVE_FILE;
  const landlock_ruleset_attr attributes{.handled_access_fs = kRights};
  const FileDescriptor ruleset(
      static_cast<int>(syscall(SYS_landlock_create_ruleset, &attributes, sizeof attributes, 0)));
  if (ruleset.get() < 0) GTEST_SKIP() << "the kernel lacks version 2 of Landlock";
  const auto allow_access = [&](const fs::path& path, std::uint64_t rights) {
    const FileDescriptor directory = open_file(path, O_PATH);
    const landlock_path_beneath_attr rule{.allowed_access = rights, .parent_fd = directory.get()};
    EXPECT_EQ(syscall(SYS_landlock_add_rule, ruleset.get(), LANDLOCK_RULE_PATH_BENEATH, &rule, 0),
              0);
  };
  fs::create_directory(a / "job/private");
  write_file(a / "job/private/source", "new");
  write_file(b / "job/output/existing", "old");
  allow_access(a / "job/private", kRights);
  allow_access(a / "job/output", LANDLOCK_ACCESS_FS_REFER);
  std::thread([&] {
    ASSERT_EQ(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), 0);
    ASSERT_EQ(syscall(SYS_landlock_restrict_self, ruleset.get(), 0), 0);
    EXPECT_EQ(try_rename(a / "job/private/source", a / "job/output/existing"), EACCES);
    EXPECT_EQ(try_rename(a / "job/private/source", a / "job/output/new"), 0);
  }).join();
}

class DeferredLookupProxyTest : public ProxiedMountTest {
 protected:
  DeferredLookupProxyTest() { server_count = 1; }
};

TEST_F(DeferredLookupProxyTest, PollingOfALockFileCostsNoMutationPerAttempt) {
  fs::create_directories(b / "job/output");
  ASSERT_EQ(try_write(open_file(a / "job/first", kExclusiveFlags), "new"), 0);
  ASSERT_EQ(try_write(open_file(b / "job/lock", kExclusiveFlags), "owner"), 0);
  ASSERT_EQ(try_stat(b / "job/lock"), 0);
  // A retransmission repeats the client id and the sequence number.
  std::set<std::pair<std::uint64_t, std::uint64_t>> request_ids;
  proxy->discard_frames([&](const ClusterProxy::Frame& frame) {
    if (const proto::Request& request = frame.envelope.request(); request.has_mutation())
      request_ids.emplace(request.mutation().id().client(), request.mutation().id().sequence());
    return false;
  });
  for (int count = 0; count < 50; ++count) {
    EXPECT_EQ(try_open(a / "job/lock", kExclusiveFlags), EEXIST);
  }
  proxy->heal();
  // Besides the first attempt, `request_ids` may include the releases of fences.
  EXPECT_LT(request_ids.size(), 25);
}

}  // namespace
}  // namespace tetherfs::cluster_test
