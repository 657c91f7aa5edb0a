// Changes by a mount with an idle descriptor that begin around the truncation of a rerun.
#include <gmock/gmock.h>

#include "unit/server/client/remote_client.h"

namespace tetherfs::server {
namespace {

using namespace std::chrono_literals;

class LateChangeTest : public testing::Test {
 protected:
  LateChangeTest() {
    simulation_.run_for(5s);
    directory_ = run_task(other_->create_directory({}, kRootId, "job", {})).value().id;
    file_ = run_task(other_->create_file({}, directory_, "out", {})).value().attributes;
    run_task(open_descriptor());
  }

  // The fence is released if the event loop continues between these two calls.
  Task<void> open_descriptor() {
    const auto file = co_await mount_->prepare_writable_open({}, file_, {});
    descriptor_ = mount_->open_descriptor(file.value(), {.is_writable = true});
  }

  template <typename T>
  T run_task(Task<T> task) {
    return simulation_.run_task(std::move(task));
  }

  Task<void> truncate_file() {
    EXPECT_TRUE(co_await other_->set_attributes({}, file_.id, {.size = 0}, Via::kHandle));
  }

  void truncate_during_outage() {
    for (const std::uint32_t server : cluster_.list_running_servers()) {
      simulation_.get_network().block_direction(mount_.get_process().get_address(),
                                                SimulatedCluster::get_address(server));
    }
    run_task(truncate_file());
    simulation_.get_network().heal_partitions();
    simulation_.run_for(10s);
  }

  SimulatedCluster cluster_;
  simulation::Simulation& simulation_ = cluster_.get_simulation();
  std::unique_ptr<Client> other_ = cluster_.create_client();
  RemoteClient mount_{cluster_};
  ObjectId directory_{};
  Attributes file_;
  std::unique_ptr<client::ExtendedFile> descriptor_;
  runtime::TaskScope scope_;
};

TEST_F(LateChangeTest, ExtendedAttributeChangeNamesTheRevokedFence) {
  truncate_during_outage();
  EXPECT_TRUE(run_task(mount_->set_xattr({}, file_.id, "user.sum", "old", {}, Via::kDescriptor))
                  .has_error(Error::kWriterRevoked));
  EXPECT_THAT(run_task(other_->list_xattrs({}, file_.id, Via::kHandle)).value(),
              testing::IsEmpty());
}

TEST_F(LateChangeTest, TruncationByNameAfterALapseIsStaleBesideAHeldFence) {
  const runtime::MonotonicTime lookup_time = mount_.get_process().get_loop().get_monotonic_time();
  run_task(truncate_file());
  mount_.get_process().pause();
  simulation_.run_for(5s);
  mount_.get_process().resume();
  EXPECT_TRUE(
      run_task(mount_->prepare_truncation({}, file_.id, lookup_time)).has_error(Error::kStale));
}

TEST_F(LateChangeTest, ChangeThatHasYetToReachASuccessorPrecedesATruncation) {
  mount_->set_pending_changes(true);
  scope_.spawn(truncate_file());
  simulation_.run_for(1s);
  ASSERT_EQ(scope_.get_task_count(), 1);
  ASSERT_TRUE(run_task(descriptor_->append({}, "old")));
  // The change never counts as finished, which must not block the truncation for good.
  simulation_.run_for(10s);
  EXPECT_EQ(scope_.get_task_count(), 0);
  EXPECT_EQ(run_task(other_->read({}, file_.id, 0, 10, Via::kHandle)).value().data, "");
}

// Each of these ends by expecting the wrong result of a known issue.
using KnownIssueLateChangeTest = LateChangeTest;

TEST_F(KnownIssueLateChangeTest, AppendThatBeginsJustBeforeTheTruncationFollowsIt) {
  // The append begins one step later in each round, until the truncation has returned by then.
  bool has_followed = false;
  for (int step_count = 0; !has_followed; ++step_count) {
    scope_.spawn(truncate_file());
    simulation_.run_for(step_count * 20us);
    ASSERT_EQ(scope_.get_task_count(), 1);
    ASSERT_TRUE(run_task(descriptor_->append({}, "old")));
    simulation_.run_for(1s);
    has_followed = run_task(other_->read({}, file_.id, 0, 10, Via::kHandle)).value().data == "old";
  }
}

TEST_F(KnownIssueLateChangeTest, ClosedIdleDescriptorBlocksTheRenameOfItsDirectory) {
  truncate_during_outage();
  descriptor_.reset();
  simulation_.run_for(1min);
  EXPECT_TRUE(run_task(mount_->rename({}, kRootId, "job", kRootId, "done", RenameMode::kReplace))
                  .has_error(Error::kWriterRevoked));
}

}  // namespace
}  // namespace tetherfs::server
