// A client keeps its orphans and locks through any outage that is shorter than their period.
#include <gtest/gtest.h>

#include "protocol/cluster_map.h"
#include "unit/server/client/remote_client.h"

namespace tetherfs::server {
namespace {

using namespace std::chrono_literals;

// The parameter is the time before the first outage, in percent of the period.
class ClientOutageTest : public testing::TestWithParam<int> {
 protected:
  ClientOutageTest() {
    simulation_.run_for(5s);
    file_ =
        simulation_.run_task(client_->create_file({}, kRootId, "file", {})).value().attributes.id;
  }

  void pause_client_repeatedly(runtime::Duration period) {
    simulation_.run_for(period * GetParam() / 100);
    for (int count = 0; count < 3; ++count) {
      client_.get_process().pause();
      simulation_.run_for(period * 98 / 100);
      client_.get_process().resume();
      simulation_.run_for(period / 50);
    }
  }

  SimulatedCluster cluster_;
  simulation::Simulation& simulation_ = cluster_.get_simulation();
  RemoteClient client_{cluster_};
  ObjectId file_{};
};

TEST_P(ClientOutageTest, OrphanSurvivesOutagesShorterThanTheGracePeriod) {
  client_->retain(file_);
  ASSERT_TRUE(simulation_.run_task(client_->unlink({}, kRootId, "file")));
  pause_client_repeatedly(
      std::chrono::milliseconds(cluster_.get_map().parameters().orphan_grace_milliseconds()));
  EXPECT_TRUE(simulation_.run_task(client_->get_attributes({}, file_, Via::kDescriptor)));
}

TEST_P(ClientOutageTest, LockSurvivesOutagesShorterThanTheLeasePeriod) {
  ASSERT_TRUE(simulation_.run_task(
      client_->set_lock({}, file_, {}, {LockMode::kExclusive}, OnLockConflict::kFail)));
  pause_client_repeatedly(protocol::get_lock_lease_period(cluster_.get_map().parameters()));
  EXPECT_TRUE(simulation_.run_task(client_->write({}, file_, 0, "data", Via::kDescriptor)));
}

INSTANTIATE_TEST_SUITE_P(StartTimes, ClientOutageTest, testing::Values(6, 19, 32, 65));

}  // namespace
}  // namespace tetherfs::server
