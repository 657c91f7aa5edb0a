// A server that is cut off from the majority refuses changes and reads.
#include <algorithm>
#include <chrono>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "cluster/server/membership_fixture.h"
#include "cluster/support/cluster_access.h"
#include "cluster/support/cluster_proxy.h"
#include "replication/leadership/lease_timing.h"

namespace tetherfs::cluster_test {
namespace {

using testing::AnyOf;

constexpr std::chrono::milliseconds kRefusalTimeout{500};

class MinorityTest : public testing::Test {
 protected:
  // Creates the file "old", and returns the leader that stored it.
  int create_old_file() {
    const auto client = create_client(cluster_);
    old_file_ = client->get_handle(get_value(client->create_file(kRootId, "old")).attributes.id);
    return find_leader(cluster_, 0);
  }

  void expect_refusals(int server) {
    const auto client = create_client(cluster_, server, kRefusalTimeout);
    const std::string_view unavailable = get_message(Error::kUnavailable);
    EXPECT_EQ(describe_result(client->lookup(kRootId, "old")), unavailable);
    EXPECT_EQ(describe_result(client->lookup(kRootId, "new")), unavailable);
    EXPECT_EQ(describe_result(client->read_directory(kRootId, 0, 10)), unavailable);
    EXPECT_EQ(describe_result(client->open_handles({old_file_}).front()), unavailable);
    EXPECT_THAT(describe_result(client->create_file(kRootId, "refused")),
                AnyOf(unavailable, get_message(Error::kOutcomeUnknown)));
    EXPECT_EQ(
        run_tetherfs({"handle", "resolve", "--config", cluster_.get_client_config(), "--server",
                      std::to_string(server), "--timeout-seconds", "0.5", encode_handle(old_file_)})
            .exit_status,
        4);
  }

  void expect_refusals_while_paused(bool has_lease) {
    const int leader = create_old_file();
    const std::array others = {leader % 3 + 1, (leader + 1) % 3 + 1};
    for (const int server : others) cluster_.pause_server(server);
    if (has_lease) {
      static_assert(kRefusalTimeout > replication::kReadLeaseDuration);
      EXPECT_FALSE(create_client(cluster_, leader, kRefusalTimeout)->create_file(kRootId, "early"));
    }
    expect_refusals(leader);

    for (const int server : others) cluster_.resume_server(server);
    EXPECT_EQ(get_value(create_client(cluster_, leader)->lookup(kRootId, "old")).id, old_file_.id);
  }

  TestCluster cluster_{3, {"--partitions", "3"}};
  Handle old_file_;
};

TEST_F(MinorityTest, LeaderRefusesAfterItsLeaseWhileTheOtherServersArePaused) {
  expect_refusals_while_paused(/*has_lease=*/true);
}

TEST_F(MinorityTest, LeaderWithoutLeasesRefusesAtOnceWhileTheOtherServersArePaused) {
  ASSERT_EQ(run_admin_command(cluster_, {"configure", "--leases", "off"}).exit_status, 0);
  ASSERT_TRUE(wait_until([&] {
    return std::ranges::all_of(std::array{1, 2, 3}, [&](int server) {
      return read_stored_map(cluster_, server).are_leases_disabled();
    });
  }));
  expect_refusals_while_paused(/*has_lease=*/false);
}

TEST_F(MinorityTest, IsolatedLeaderRefusesWhileTheMajorityContinues) {
  ClusterProxy proxy(cluster_);
  cluster_.start();
  const int leader = create_old_file();
  const auto client = create_client(cluster_);
  get_value(client->lookup(kRootId, "old"));

  proxy.isolate_server(leader);
  get_value(client->rename(kRootId, "old", kRootId, "new"));
  expect_refusals(leader);
  get_value(client->create_file(kRootId, "majority"));

  proxy.heal();
  cluster_.wait_until_replicated();
  const auto former_leader = create_client(cluster_, leader);
  EXPECT_EQ(get_value(former_leader->resolve_paths({old_file_}).front()), "/new");
  EXPECT_EQ(describe_result(former_leader->lookup(kRootId, "majority")), "success");
  EXPECT_EQ(describe_result(former_leader->lookup(kRootId, "refused")),
            get_message(Error::kNotFound));
}

// A resumed leader has not noticed yet that it was replaced.
TEST_F(MinorityTest, ReplacedLeaderRefusesWhenItResumesInIsolation) {
  ClusterProxy proxy(cluster_);
  cluster_.start();
  const int leader = create_old_file();

  proxy.isolate_server(leader);
  cluster_.pause_server(leader);
  get_value(create_client(cluster_)->rename(kRootId, "old", kRootId, "new"));
  cluster_.resume_server(leader);
  expect_refusals(leader);
}

}  // namespace
}  // namespace tetherfs::cluster_test
