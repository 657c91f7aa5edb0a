// Changes that start under a lock and reach the servers only after its release.
#include <gtest/gtest.h>

#include "unit/server/client/remote_client.h"

namespace tetherfs::server {
namespace {

using namespace std::chrono_literals;

Task<void> expect_success(Task<Result<void>> call) {
  const Result<void> status = co_await call;
  EXPECT_TRUE(status);
}

class ReleasedLockTest : public testing::Test {
 protected:
  ReleasedLockTest() { simulation_.run_for(5s); }

  Result<void> set_lock(ObjectId file, LockMode mode) {
    return simulation_.run_task(
        writer_->set_lock({}, file, {}, {.mode = mode}, OnLockConflict::kFail));
  }

  // The servers end the writer's lock lease meanwhile, because it has no lock.
  void disconnect_writer_for(runtime::Duration duration) {
    std::vector<std::string> servers;
    for (const std::uint32_t server : cluster_.list_running_servers())
      servers.push_back(SimulatedCluster::get_address(server));
    simulation_.get_network().partition_hosts({writer_.get_process().get_address()}, servers);
    simulation_.run_for(duration);
    simulation_.get_network().heal_partitions();
  }

  SimulatedCluster cluster_;
  simulation::Simulation& simulation_ = cluster_.get_simulation();
  const std::unique_ptr<Client> other_ = cluster_.create_client();
  RemoteClient writer_{cluster_};
};

// The unlock starts at each instant of the write. It stores no write that awaits its registration.
TEST_F(ReleasedLockTest, OutageLosesNoBufferedWriteThatOverlappedAnUnlock) {
  for (runtime::Duration delay{};; delay += 200us) {
    const std::string name = std::to_string(delay / 1us);
    const Attributes attributes =
        simulation_.run_task(other_->create_file({}, kRootId, name, {})).value().attributes;
    const std::unique_ptr<File> file = writer_->open_file(attributes, std::nullopt);
    ASSERT_TRUE(set_lock(attributes.id, LockMode::kExclusive));
    runtime::TaskScope writes;
    writes.spawn(expect_success(file->write({}, 0, "result")));
    const auto has_returned = [&] { return writes.get_task_count() == 0; };
    if (simulation_.run_until(has_returned, delay)) break;
    ASSERT_TRUE(set_lock(attributes.id, LockMode::kUnlocked));
    ASSERT_TRUE(simulation_.run_until(has_returned, 10s));
    disconnect_writer_for(40s);
    const Result<void> status = simulation_.run_task(file->flush({}));
    ASSERT_TRUE(status) << name << " us: " << get_message(status.error());
    EXPECT_EQ(simulation_.run_task(other_->read_file({}, kRootId, name)).value().data, "result");
  }
}

}  // namespace
}  // namespace tetherfs::server
