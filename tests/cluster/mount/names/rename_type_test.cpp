// Another client changes the type of a name between the lookups of one rename(2).
#include <atomic>
#include <thread>

#include <gmock/gmock.h>

#include "cluster/known_issues/known_issue.h"
#include "cluster/mount/support/mount_calls.h"
#include "cluster/mount/support/proxied_mount_fixture.h"
#include "cluster/server/membership_fixture.h"
#include "cluster/support/cluster_access.h"

namespace tetherfs::cluster_test {
namespace {

using namespace std::chrono_literals;

class MountRenameTypeTest : public ProxiedMountTest {
 protected:
  void SetUp() override {
    ProxiedMountTest::SetUp();
    if (IsSkipped() || HasFatalFailure()) return;
    ASSERT_EQ(run_admin_command(*cluster, {"configure", "--leases", "off"}).exit_status, 0);
    client = create_client(*cluster);
    ASSERT_TRUE(client->create_file(kRootId, "source"));
  }

  // Renames "source" to `target` on mount `a`, and returns the errno value. Each of `changes` runs
  // while the proxy delays one lookup of these names, from the second lookup on.
  int rename_during_changes(const std::string& target,
                            const std::vector<std::function<void()>>& changes) {
    lookup_count_ = 0;
    proxy->delay_frames([this, target](const ClusterProxy::Frame& frame) {
      const std::string& name = frame.envelope.request().query().lookup().name();
      if (frame.opener != 0 || (name != "source" && name != target)) return 0ms;
      // After 200 ms of silence the mount would repeat the lookup on another server.
      return ++lookup_count_ > 1 ? 100ms : 0ms;
    });
    const std::jthread mutator([&](const std::stop_token& stop) {
      for (std::size_t index = 0; index < changes.size(); ++index) {
        while (lookup_count_ < index + 2 && !stop.stop_requested())
          std::this_thread::sleep_for(1ms);
        changes[index]();
      }
    });
    return try_rename(a / "source", a / target);
  }

  int rename_during_replacement() {
    return rename_during_changes(
        "source",
        {[&] { EXPECT_TRUE(client->unlink(kRootId, "source")); },
         [&] { EXPECT_TRUE(client->create_directory(kRootId, "source", {.partition = 0})); }});
  }

  std::unique_ptr<BlockingClient> client;

 private:
  std::atomic<std::size_t> lookup_count_ = 0;
};

TEST_F(MountRenameTypeTest, FileThatIsAbsentBetweenTwoLookupsKeepsItsType) {
  EXPECT_THAT(rename_during_replacement(), testing::AnyOf(0, ENOENT));
}

TEST_F(MountRenameTypeTest, DirectoryThatIsAbsentBetweenTwoLookupsKeepsItsType) {
  ASSERT_TRUE(client->unlink(kRootId, "source"));
  ASSERT_TRUE(client->create_directory(kRootId, "source", {.partition = 0}));
  const int error = rename_during_changes(
      "source", {[&] { EXPECT_TRUE(client->rename(kRootId, "source", kRootId, "moved")); },
                 [&] { EXPECT_TRUE(client->create_file(kRootId, "source")); }});
  EXPECT_THAT(error, testing::AnyOf(0, ENOENT));
  proxy->heal();
  EXPECT_TRUE(std::filesystem::is_regular_file(a / "source"));
  EXPECT_EQ(try_open(a / "moved/output", O_CREAT), 0);
}

TEST_F(MountRenameTypeTest, CachedTargetDirectoryThatReturnsIsNotComparedWithARemovedSource) {
  ASSERT_TRUE(client->create_directory(kRootId, "target", {.partition = 0}));
  ASSERT_EQ(try_stat(a / "target"), 0);
  ASSERT_TRUE(client->rename(kRootId, "target", kRootId, "moved"));
  const int error =
      rename_during_changes("target", {[&] {
                              if (!client->unlink(kRootId, "source"))
                                return;  // The rename came first.
                              EXPECT_TRUE(client->rename(kRootId, "moved", kRootId, "target"));
                            }});
  EXPECT_THAT(error, testing::AnyOf(0, ENOENT));
}

class KnownIssueUnidentifiedRenameTest : public MountRenameTypeTest {
 protected:
  KnownIssueUnidentifiedRenameTest() { pid_namespace = PidNamespace::kOwn; }
};

TEST_F(KnownIssueUnidentifiedRenameTest, RenameOfANameToItselfGivesEisdir) {
  expect_known_issue_in_any_round("rename of a name to itself gives EISDIR",
                                  [&](const std::string& name) {
                                    const int error = rename_during_replacement();
                                    EXPECT_THAT(error, testing::AnyOf(0, ENOENT, EISDIR));
                                    proxy->heal();
                                    std::filesystem::rename(a / "source", a / name);
                                    EXPECT_TRUE(client->create_file(kRootId, "source"));
                                    return error == EISDIR;
                                  });
}

}  // namespace
}  // namespace tetherfs::cluster_test
