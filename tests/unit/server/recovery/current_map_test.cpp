#include <gtest/gtest.h>

#include "control/control_group.h"
#include "unit/metadata/fake_replica.h"
#include "unit/server/simulated_cluster.h"

namespace tetherfs::server {
namespace {

class UnavailableCaller final : public rpc::Caller {
 public:
  Task<Result<proto::Response>> call(proto::Request /*request*/,
                                     runtime::MonotonicTime /*deadline*/) override {
    co_return Error::kUnavailable;
  }
};

// A replica of the control group whose server learns maps from its peers.
class CurrentMapTest : public testing::Test {
 protected:
  void SetUp() override {
    replica_.start(group_);
    ASSERT_TRUE(simulation_.run_task(group_.wait_for_current_map()));
  }
  void TearDown() override {
    replica_.step_down();
    process_.crash();
  }

  void learn_next_map() { server_map_.set_version(server_map_.version() + 1); }

  proto::ClusterMap server_map_ = SimulatedCluster().get_map();
  simulation::Simulation simulation_{1};
  simulation::Process process_{simulation_, "control:1"};
  rpc::ConnectionPool pool_{process_.get_loop(), process_.get_network(), {}};
  UnavailableCaller caller_;
  control::ShardContext shard_{process_.get_loop(), pool_, caller_, {}};
  metadata::FakeReplica replica_{process_.get_loop(), kControlGroup};
  control::ControlGroup group_{shard_, replica_, server_map_, [](const proto::ClusterMap&) {}};
};

TEST_F(CurrentMapTest, OnlyAMapFromBeforeTheReadBarrierCountsAsLost) {
  const std::uint64_t version = group_.get_map().version();
  runtime::Timer timer(process_.get_loop());
  timer.start_after(std::chrono::microseconds(500), [this] { learn_next_map(); });
  ASSERT_TRUE(simulation_.run_task(group_.wait_for_current_map()));
  ASSERT_GT(server_map_.version(), version);
  EXPECT_EQ(group_.get_map().version(), version);
  ASSERT_TRUE(simulation_.run_task(group_.wait_for_current_map()));
  EXPECT_GT(group_.get_map().version(), server_map_.version());
}

}  // namespace
}  // namespace tetherfs::server
