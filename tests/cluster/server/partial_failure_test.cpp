// A server that runs but cannot do its work: a stalled disk, and links that pass one way only.
#include <filesystem>
#include <string>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "client/config.h"
#include "cluster/server/membership_fixture.h"
#include "cluster/support/build_paths.h"
#include "cluster/support/cluster_access.h"
#include "cluster/support/cluster_proxy.h"
#include "cluster/support/command_matchers.h"
#include "cluster/support/concurrent_load.h"

namespace tetherfs::cluster_test {
namespace {

// Server 1 is the preferred leader of the only partition.
class PartialFailureTest : public testing::Test {
 protected:
  void start_load(ConcurrentLoad& load) const {
    ASSERT_TRUE(wait_for_leadership(true));
    load.add_worker([](BlockingClient& client, std::uint64_t index) {
      const std::string name = std::to_string(index);
      const ObjectId file = get_value(client.create_file(kRootId, name)).attributes.id;
      const std::string data(100'000, name.back());
      get_value(client.write(file, 0, data));
      EXPECT_TRUE(get_value(client.read(file, 0, data.size())).data == data);
    });
    load.wait_for_progress();
  }

  [[nodiscard]] bool wait_for_leadership(bool is_on_first_server) const {
    return wait_until([&] { return (find_leader(cluster_, 0) == 1) == is_on_first_server; });
  }

  // The disk of server 1 is stalled while the file `trigger` exists.
  [[nodiscard]] Process restart_with_stall_trigger(const std::filesystem::path& trigger) const {
    cluster_.kill_server(1);
    Arguments command = make_server_command(cluster_, 1);
    command.insert(command.begin(), {"env", make_preload_variable("stalled_sync"),
                                     "STALLED_SYNC_TRIGGER=" + trigger.string()});
    return Process(command);
  }

  const TestCluster cluster_{3, {"--partitions", "1"}};
};

TEST_F(PartialFailureTest, LeadershipLeavesAStalledDiskAndReturnsAfterItRecovers) {
  const std::filesystem::path trigger = cluster_.get_scratch_directory() / "trigger";
  const Process server = restart_with_stall_trigger(trigger);
  ConcurrentLoad load(cluster_);
  start_load(load);

  write_text_file(trigger, "");
  EXPECT_TRUE(wait_for_leadership(false));
  load.wait_for_progress();
  EXPECT_THAT(get_status(cluster_)["problems"].dump(), testing::HasSubstr("server 1 is stalled"));
  std::filesystem::remove(trigger);
  EXPECT_TRUE(wait_for_leadership(true));
  load.wait_for_progress();
}

TEST_F(PartialFailureTest, ConfigureSucceedsIfTheConfigListsOnlyAServerWithAStalledDisk) {
  const std::filesystem::path trigger = cluster_.get_scratch_directory() / "trigger";
  const Process server = restart_with_stall_trigger(trigger);
  ASSERT_TRUE(wait_for_leadership(true));
  const client::SeedServer seed{.id = ServerId{1}, .address = get_address(cluster_, 1)};
  client::set_configured_servers(cluster_.get_admin_config(), {&seed, 1});
  write_text_file(trigger, "");
  EXPECT_THAT(run_admin_command(cluster_, {"configure", "--lost-server-seconds=900"}),
              has_exit_status(0));
  std::filesystem::remove(trigger);
}

class OneWayPartitionTest : public PartialFailureTest, public testing::WithParamInterface<bool> {
 protected:
  OneWayPartitionTest() {
    cluster_.start();
    start_load(load_);
  }

  // The parameter selects the frames that server 1 sends, or else those that it receives.
  static bool has_blocked_direction(const ClusterProxy::Frame& frame) {
    return (GetParam() ? frame.get_sender() : frame.get_receiver()) == 1;
  }

  ClusterProxy proxy_{cluster_};
  ConcurrentLoad load_{cluster_};
};

TEST_P(OneWayPartitionTest, BetweenServersMovesTheLeadership) {
  proxy_.discard_frames([](const ClusterProxy::Frame& frame) {
    return frame.opener != 0 && has_blocked_direction(frame);
  });
  EXPECT_TRUE(wait_for_leadership(false));
  load_.wait_for_progress();
  proxy_.heal();
  cluster_.wait_until_replicated();
}

TEST_P(OneWayPartitionTest, BetweenTheLeaderAndItsClientsIsBypassedByForwarding) {
  proxy_.discard_frames([](const ClusterProxy::Frame& frame) {
    return frame.opener == 0 && has_blocked_direction(frame);
  });
  load_.wait_for_progress();
  load_.wait_for_progress();
  proxy_.heal();
}

INSTANTIATE_TEST_SUITE_P(Directions, OneWayPartitionTest, testing::Bool(),
                         [](const auto& parameter) {
                           return parameter.param ? "Outbound" : "Inbound";
                         });

}  // namespace
}  // namespace tetherfs::cluster_test
