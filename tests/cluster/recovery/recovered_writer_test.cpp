// A job whose file is open while a forced recovery loses its last commits.
#include <chrono>
#include <memory>
#include <thread>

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

// The surviving log has the file "/run/out", but no fence of the writer that a test opens.
class UnloggedWriterTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster_.wait_until_settled();
    directory_ = create_top_directory(*client_, "run", 0);
    get_value(client_->create_file(directory_, "first", {.content = "first attempt"}));
    get_value(client_->rename(directory_, "first", directory_, "out"));
    cluster_.wait_until_replicated();
    cluster_.kill_server(3);
  }

  BlockingFile write_file(const Attributes& attributes) {
    BlockingFile file = client_->open_file(attributes);
    get_value(file.write(0, "lost"));
    get_value(file.flush());
    return file;
  }

  void force_recovery() {
    cluster_.stop();
    cluster_.start_servers({3});
    cluster_.expect_success(
        {"force-recovery", "--accept-data-loss", "--lost-server=1", "--lost-server=2"});
  }

  // The writer makes no call, and learns of the recovery from the response to a poll.
  void expect_mark() {
    EXPECT_TRUE(wait_until(
        [&] {
          return run_tetherfs(
                     {"fs", "incomplete", "list", "--config", cluster_.get_client_config()})
              .output.ends_with("/run/out\n");
        },
        std::chrono::seconds(60)));
    EXPECT_EQ(describe_result(create_client(cluster_)->rename(kRootId, "run", kRootId, "done")),
              get_message(Error::kWriteLost));
  }

  RestorableCluster cluster_{3, {"--partitions", "3"}};
  const std::unique_ptr<BlockingClient> client_ = create_client(cluster_);
  ObjectId directory_{};
};

TEST_F(UnloggedWriterTest, IdleWriterMarksItsFile) {
  const BlockingFile file = write_file(get_value(client_->lookup(directory_, "out")));
  // Ends the registration, whose confirmation would report the loss.
  std::this_thread::sleep_for(std::chrono::seconds(2));
  force_recovery();
  expect_mark();
}

TEST_F(UnloggedWriterTest, WriterWhoseTruncationIsLostMarksTheEarlierContent) {
  const Attributes attributes = get_value(client_->lookup(directory_, "out"));
  get_value(client_->set_attributes(attributes.id, {.size = 0}));
  BlockingFile file = write_file(attributes);
  force_recovery();
  EXPECT_TRUE(wait_until([&] { return file.flush().has_error(Error::kWriterRevoked); }));
  expect_mark();
}

TEST_F(UnloggedWriterTest, FlushFailsIfTheCreationOfTheFileIsLost) {
  BlockingFile file = write_file(get_value(client_->create_file(directory_, "new")).attributes);
  force_recovery();
  EXPECT_TRUE(wait_until([&] { return file.flush().has_error(Error::kWriterRevoked); },
                         std::chrono::seconds(60)));
}

}  // namespace
}  // namespace tetherfs::cluster_test
