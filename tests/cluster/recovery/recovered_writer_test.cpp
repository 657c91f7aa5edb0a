// A job whose file is open while a forced recovery loses its last commits.
#include <gtest/gtest.h>

#include "cluster/recovery/restore_fixture.h"
#include "cluster/support/cluster_access.h"

namespace tetherfs::cluster_test {
namespace {

TEST(RecoveredWriterTest, FlushReportsCommitsThatFollowedTheLastRegistrationOfTheLog) {
  RestorableCluster cluster(3, {"--partitions", "3"});
  cluster.wait_until_settled();
  const auto client = create_client(cluster);
  BlockingFile file = client->open_file(get_value(client->create_file(kRootId, "out")).attributes);
  ASSERT_TRUE(file.write(0, "kept"));
  ASSERT_TRUE(file.flush());
  // Server 3 then has the fence, and no registration.
  cluster.wait_until_replicated();
  cluster.kill_server(3);
  ASSERT_TRUE(file.write(4, "lost"));
  ASSERT_TRUE(file.flush());

  cluster.stop();
  cluster.start_servers({3});
  cluster.expect_success(
      {"force-recovery", "--accept-data-loss", "--lost-server=1", "--lost-server=2"});
  // The client learns of the recovery from the response to a poll.
  EXPECT_TRUE(wait_until([&] { return file.flush().has_error(Error::kWriterRevoked); }));
  EXPECT_EQ(describe_result(create_client(cluster)->rename(kRootId, "out", kRootId, "done")),
            get_message(Error::kWriteLost));
}

TEST(RecoveredWriterTest, FileThatWasClosedBeforeTheRecoveryIsNotPublishedWithoutItsLostBytes) {
  RestorableCluster cluster(3, {"--partitions", "3"});
  cluster.wait_until_settled();
  {
    const auto client = create_client(cluster);
    BlockingFile file =
        client->open_file(get_value(client->create_file(kRootId, "out")).attributes);
    ASSERT_TRUE(file.write(0, "kept"));
    ASSERT_TRUE(file.flush());
    cluster.wait_until_replicated();
    cluster.kill_server(3);
    ASSERT_TRUE(file.write(4, "lost"));
    ASSERT_TRUE(file.flush());
  }

  cluster.stop();
  cluster.start_servers({3});
  cluster.expect_success(
      {"force-recovery", "--accept-data-loss", "--lost-server=1", "--lost-server=2"});
  EXPECT_EQ(describe_result(create_client(cluster)->rename(kRootId, "out", kRootId, "done")),
            get_message(Error::kWriteLost));
}

}  // namespace
}  // namespace tetherfs::cluster_test
