// An acknowledged operation survives the crash of any minority, and a retried one applies once.
#include <atomic>
#include <deque>
#include <map>
#include <string>

#include <gtest/gtest.h>

#include "base/content_limits.h"
#include "cluster/support/fault_fixture.h"
#include "cluster/support/lost_reply.h"

namespace tetherfs::cluster_test {
namespace {

// Publishes files into a directory of another partition. Each of its operations would fail, or
// leave a trace, if it were applied twice.
class Publisher {
 public:
  Publisher(BlockingClient& client, std::uint32_t index)
      : staging_(create_top_directory(client, fmt::format("staging-{}", index), index)),
        output_(create_top_directory(client, fmt::format("output-{}", index), index + 3)),
        counter_(get_value(client.create_file(staging_, "counter")).attributes.id) {}

  void publish_file(BlockingClient& client, std::uint64_t index) {
    const std::string name = std::to_string(index);
    const ObjectId file =
        get_value(client.create_file(staging_, "temp", {.content = name})).attributes.id;
    get_value(client.rename(staging_, "temp", output_, name, RenameMode::kNoReplace));
    files_[name] = file;
    if (index < kMaxInlineBytes)
      ASSERT_EQ(get_value(client.write(counter_, std::nullopt, "x")).size, index + 1);
    if (index % 3 != 2) return;
    get_value(client.unlink(output_, std::to_string(index - 1)));
    files_.erase(std::to_string(index - 1));
  }

  void expect_published_files(BlockingClient& client) const {
    ASSERT_FALSE(files_.empty());
    EXPECT_EQ(get_value(client.get_attributes(staging_)).size, 1);
    EXPECT_EQ(get_value(client.get_attributes(output_)).size, files_.size());
    for (const auto& [name, id] : files_) {
      const FileContent file = get_value(client.read_file(output_, name));
      ASSERT_EQ(file.attributes.id, id);
      ASSERT_EQ(file.attributes.link_count, 1);
      ASSERT_EQ(file.data, name);
    }
  }

 private:
  ObjectId staging_;
  ObjectId output_;
  ObjectId counter_;
  std::map<std::string, ObjectId> files_;
};

// Eight Publishers. Three of them each send all requests through one server.
class PublisherLoad : public ConcurrentLoad {
 public:
  explicit PublisherLoad(const TestCluster& cluster)
      : ConcurrentLoad(cluster), client_(create_client(cluster)) {
    for (int index = 0; index < 8; ++index) {
      add_worker(
          std::bind_front(&Publisher::publish_file, &publishers_.emplace_back(*client_, index)),
          index < 3 ? index + 1 : kAnyServer);
    }
  }
  ~PublisherLoad() { stop(); }

  void expect_published_files() {
    for (const Publisher& publisher : publishers_) publisher.expect_published_files(*client_);
  }

 private:
  std::unique_ptr<BlockingClient> client_;
  std::deque<Publisher> publishers_;
};

TEST_P(FaultTest, AcknowledgedOperationsSurviveAndApplyOnce) {
  PublisherLoad load(start_cluster());
  inject_faults(load);
  load.expect_published_files();
}

TEST(DurabilityTest, FiveReplicasSurviveTheLossOfTwoServers) {
  const TestCluster cluster(5, {"--replicas", "5", "--partitions", "10"});
  PublisherLoad load(cluster);
  load.wait_for_progress();
  cluster.kill_server(4);
  cluster.kill_server(5);
  load.wait_for_progress();
  load.stop();
  load.expect_published_files();
}

TEST(DurabilityTest, SingleServerKeepsItsDataAcrossStopAndKill) {
  const TestCluster cluster(1);
  const auto client = create_client(cluster);
  Publisher publisher(*client, 0);
  publisher.publish_file(*client, 0);
  cluster.stop();
  cluster.start({"--cores", "3"});
  publisher.publish_file(*client, 1);
  cluster.kill_server(1);
  cluster.start();
  publisher.expect_published_files(*client);
}

TEST(DurabilityTest, ServerCatchesUpBySnapshotAndServesItsData) {
  const TestCluster cluster(3, {"--partitions", "3"});
  cluster.stop();
  for (int server = 1; server <= 3; ++server)
    set_config_value(cluster, server, "wal_mebibytes", "1");
  cluster.start();
  const auto client = create_client(cluster);
  const ObjectId directory =
      create_top_directory(*client, "data", 2);  // Server 3 prefers to lead it.
  const auto make_content = [](int index) { return fmt::format("{:<{}}", index, kMaxInlineBytes); };

  cluster.kill_server(3);
  int file_count = 0;
  ASSERT_TRUE(wait_until([&] {
    for (const int end = file_count + 64; file_count < end; ++file_count) {
      get_value(client->create_file(directory, std::to_string(file_count),
                                    {.content = make_content(file_count)}));
    }
    const nlohmann::json servers = get_status(cluster)["servers"];
    // More compactions than there are other groups include one of this partition.
    return servers[0]["counters"]["log_compactions"] > 7 &&
           servers[1]["counters"]["log_compactions"] > 7;
  }));
  cluster.start();
  ASSERT_TRUE(wait_until([&] { return find_leader(cluster, 2) == 3; }));
  EXPECT_GT(get_status(cluster)["servers"][2]["counters"]["snapshots_installed"], 0);

  cluster.kill_server(1);
  for (int index = 0; index < file_count; ++index) {
    ASSERT_EQ(get_value(client->read_file(directory, std::to_string(index))).data,
              make_content(index));
  }
}

// The leader commits each operation, but is killed before the client gets the reply.
class LostReplyTest : public testing::Test {
 protected:
  LostReplyTest() { cluster_.start(); }

  template <typename Operation>
  auto run_with_lost_reply(Operation operation) {
    return get_value(cluster_test::run_with_lost_reply(cluster_, proxy_, operation));
  }

  TestCluster cluster_{3, {"--partitions", "3"}};
  ClusterProxy proxy_{cluster_};
};

TEST_F(LostReplyTest, RetriedOperationsReturnTheirOriginalResults) {
  const auto client = create_client(cluster_);
  const ObjectId directory = run_with_lost_reply([&] {
                               return client->create_directory(kRootId, "d", {.partition = 1});
                             }).id;
  const ObjectId file =
      run_with_lost_reply([&] { return client->create_file(directory, "f"); }).attributes.id;
  EXPECT_EQ(run_with_lost_reply([&] { return client->write(file, std::nullopt, "once"); }).size, 4);
  EXPECT_EQ(
      run_with_lost_reply([&] { return client->create_link(file, kRootId, "link"); }).link_count,
      2);
  get_value(client->create_file(kRootId, "target"));
  run_with_lost_reply([&] { return client->rename(directory, "f", kRootId, "target"); });
  run_with_lost_reply([&] { return client->unlink(kRootId, "link"); });
  run_with_lost_reply([&] { return client->remove_directory(kRootId, "d"); });

  const FileContent content = get_value(client->read_file(kRootId, "target"));
  EXPECT_EQ(content.attributes.id, file);
  EXPECT_EQ(content.attributes.link_count, 1);
  EXPECT_EQ(content.data, "once");
  EXPECT_EQ(get_value(client->get_attributes(kRootId)).size, 1);
}

}  // namespace
}  // namespace tetherfs::cluster_test
