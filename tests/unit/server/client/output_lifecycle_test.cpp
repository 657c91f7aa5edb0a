// The requests of a mount's outputs, and what the eviction of its host does to them.
#include <gmock/gmock.h>

#include "unit/server/client/remote_client.h"

namespace tetherfs::server {
namespace {

using namespace std::chrono_literals;
using Descriptor = std::unique_ptr<client::ExtendedFile>;

class OutputLifecycleTest : public testing::Test {
 protected:
  OutputLifecycleTest() { simulation_.run_for(5s); }

  template <typename T>
  T run_task(Task<T> task) {
    return simulation_.run_task(std::move(task));
  }

  // As the mount serves CREATE.
  Task<Result<Descriptor>> open_output(std::string name) {
    const auto result =
        co_await mount_->create_file(context_, kRootId, std::move(name), {.prepares_writes = true});
    if (!result) co_return result.error();
    const auto file = co_await mount_->prepare_writable_open(context_, result->attributes,
                                                             {.is_created = result->created});
    if (!file) co_return file.error();
    file_ = *file;
    co_return mount_->open_descriptor(*file, {.is_writable = true});
  }

  void write_output(const std::string& name) {
    const Descriptor descriptor = run_task(open_output(name)).value();
    ASSERT_TRUE(run_task(descriptor->write(context_, 0, "data")));
    ASSERT_TRUE(run_task(descriptor->commit_writes(context_)));
  }

  Result<void> rename_output(const std::string& name) {
    return run_task(
        mount_->rename(context_, kRootId, name, kRootId, name + ".done", RenameMode::kReplace));
  }

  std::uint64_t count_mutations() {
    std::uint64_t count = 0;
    for (const std::uint32_t server : cluster_.list_running_servers())
      count += cluster_.get_counter(server, "mutations");
    return count;
  }

  bool has_fence() {
    proto::Request request;
    request.mutable_list_writers()->set_first_file(to_underlying(file_.id));
    request.mutable_list_writers()->set_is_single_file(true);
    return cluster_.call_leader(get_partition(file_.id), request)->list_writers().has_live_fence();
  }

  void set_evicted(bool is_evicted) {
    proto::Request request;
    if (is_evicted) {
      request.mutable_change_membership()->set_evict_host("remote");
    } else {
      request.mutable_change_membership()->set_readmit_host("remote");
    }
    ASSERT_TRUE(cluster_.call_leader(kControlGroup, request)->change_membership().has_map());
    simulation_.run_for(1s);
  }

  void disconnect_mount() {
    for (const std::uint32_t server : cluster_.list_running_servers()) {
      simulation_.get_network().block_direction(mount_.get_process().get_address(),
                                                SimulatedCluster::get_address(server));
    }
  }

  const Context context_{.timeout = std::nullopt};
  SimulatedCluster cluster_;
  simulation::Simulation& simulation_ = cluster_.get_simulation();
  std::unique_ptr<Client> other_ = cluster_.create_client();
  RemoteClient mount_{cluster_};
  Attributes file_;  // Of the last output.
};

TEST_F(OutputLifecycleTest, RenameCarriesTheReleaseOfTheFence) {
  const std::uint64_t start_count = count_mutations();
  write_output("out");
  simulation_.run_for(5ms);
  ASSERT_TRUE(rename_output("out"));
  EXPECT_FALSE(has_fence());
  simulation_.run_for(5s);
  EXPECT_EQ(count_mutations() - start_count, 3);
}

TEST_F(OutputLifecycleTest, RenameCarriesTheReleaseAfterSlowLookups) {
  write_output("first");
  ASSERT_TRUE(rename_output("first"));
  simulation_.get_network().set_options({.latency = {40ms, 40ms}});
  const std::uint64_t start_count = count_mutations();
  write_output("out");
  for (int index = 0; index < 5; ++index)
    EXPECT_FALSE(run_task(mount_->lookup(context_, kRootId, std::to_string(index))));
  ASSERT_TRUE(rename_output("out"));
  simulation_.run_for(5s);
  EXPECT_FALSE(has_fence());
  EXPECT_EQ(count_mutations() - start_count, 3);
}

TEST_F(OutputLifecycleTest, BusyMountDelaysAReleaseByAtMostThreeSecondsAndNoTruncation) {
  auto keep_busy = [this, index = 0](runtime::Duration duration) mutable {
    for (const auto end_time = simulation_.get_time() + duration; simulation_.get_time() < end_time;
         simulation_.run_for(10ms)) {
      EXPECT_FALSE(run_task(mount_->lookup(context_, kRootId, std::to_string(++index))));
    }
  };
  write_output("first");
  ASSERT_TRUE(rename_output("first"));
  write_output("kept");
  keep_busy(3100ms);
  EXPECT_FALSE(has_fence());
  write_output("truncated");
  keep_busy(500ms);
  ASSERT_TRUE(has_fence());
  const runtime::Duration start_time = simulation_.get_time();
  EXPECT_TRUE(run_task(other_->set_attributes({}, file_.id, {.size = 0}, Via::kHandle)));
  EXPECT_LT(simulation_.get_time() - start_time, 45ms);
}

TEST_F(OutputLifecycleTest, FenceIsReleasedWithoutACarrierAndAfterAFailedOne) {
  write_output("alone");
  simulation_.run_for(200ms);
  EXPECT_FALSE(has_fence());
  write_output("out");
  simulation_.run_for(5ms);
  ASSERT_TRUE(rename_output("invalid/name").has_error(Error::kInvalidArgument));
  simulation_.run_for(200ms);
  EXPECT_FALSE(has_fence());
}

TEST_F(OutputLifecycleTest, OpenDuringAQueuedReleaseKeepsItsFence) {
  write_output("out");
  simulation_.run_for(5ms);
  ASSERT_TRUE(run_task(mount_->prepare_writable_open(context_, file_, {})));
  const Descriptor descriptor = mount_->open_descriptor(file_, {.is_writable = true});
  simulation_.run_for(5s);
  EXPECT_TRUE(has_fence());
  EXPECT_TRUE(run_task(descriptor->append(context_, "more")));
}

TEST_F(OutputLifecycleTest, WritesToThousandsOfFilesInTurnShareTheirCommits) {
  constexpr std::uint64_t kFileCount = 3000;
  constexpr std::uint64_t kPassCount = 8;
  std::vector<Descriptor> descriptors;
  for (std::uint64_t index = 0; index < kFileCount; ++index) {
    descriptors.push_back(run_task(open_output(std::to_string(index))).value());
    ASSERT_TRUE(run_task(descriptors.back()->write(context_, 0, "x")));
  }
  const std::uint64_t start_count = count_mutations();
  for (std::uint64_t pass = 1; pass <= kPassCount; ++pass) {
    for (const Descriptor& descriptor : descriptors) {
      ASSERT_TRUE(run_task(descriptor->write(context_, pass, "x")));
      simulation_.run_for(500us);
    }
  }
  EXPECT_LT(count_mutations() - start_count, kFileCount * kPassCount / 3);
  simulation_.run_for(31s);
  EXPECT_EQ(run_task(other_->get_attributes({}, file_.id, Via::kHandle))->size, 1 + kPassCount);
}

TEST_F(OutputLifecycleTest, EvictionFailsEarlierDescriptorsAndLocksForGood) {
  Descriptor descriptor = run_task(open_output("out")).value();
  ASSERT_TRUE(run_task(descriptor->append(context_, "first")));
  const ObjectId lock_file = run_task(other_->create_file({}, kRootId, "lock", {}))->attributes.id;
  const LockRange range{.mode = LockMode::kExclusive};
  ASSERT_TRUE(run_task(mount_->set_lock(context_, lock_file, {}, range, OnLockConflict::kFail)));
  set_evicted(true);
  EXPECT_FALSE(run_task(open_output("other")));
  EXPECT_TRUE(run_task(other_->set_lock(context_, lock_file, {}, range, OnLockConflict::kWait)));
  set_evicted(false);
  EXPECT_FALSE(run_task(descriptor->append(context_, "late")));
  EXPECT_EQ(run_task(other_->read({}, file_.id, 0, 100, Via::kHandle))->data, "first");
  // The job has lacked a write.
  EXPECT_TRUE(run_task(other_->rename({}, kRootId, "out", kRootId, "done", RenameMode::kReplace))
                  .has_error(Error::kWriteLost));

  ASSERT_TRUE(run_task(mount_->set_lock(context_, lock_file, {}, {.mode = LockMode::kUnlocked},
                                        OnLockConflict::kFail)));
  descriptor.reset();
  simulation_.run_for(1s);
  EXPECT_FALSE(has_fence());
  write_output("new");
  EXPECT_TRUE(rename_output("new"));
}

TEST_F(OutputLifecycleTest, LostWritesOfAnEvictedHostDoNotBlockTheRerun) {
  const Descriptor descriptor = run_task(open_output("out")).value();
  ASSERT_TRUE(run_task(descriptor->write(context_, 0, "first run")));
  disconnect_mount();
  set_evicted(true);
  ASSERT_TRUE(run_task(other_->set_attributes(context_, file_.id, {.size = 0}, Via::kHandle)));
  ASSERT_TRUE(run_task(other_->write(context_, file_.id, 0, "rerun", Via::kHandle)));
  simulation_.get_network().heal_partitions();
  simulation_.run_for(10s);
  EXPECT_FALSE(run_task(descriptor->append(context_, "late")));
  EXPECT_FALSE(rename_output("out"));
  EXPECT_TRUE(run_task(other_->rename({}, kRootId, "out", kRootId, "done", RenameMode::kReplace)));
  EXPECT_EQ(run_task(other_->read({}, file_.id, 0, 100, Via::kHandle))->data, "rerun");
}

TEST_F(OutputLifecycleTest, FirstChangeAfterTheReadmissionSucceeds) {
  write_output("out");
  set_evicted(true);
  EXPECT_TRUE(rename_output("out").has_error(Error::kHostEvicted));
  simulation_.run_for(2s);
  set_evicted(false);
  EXPECT_TRUE(rename_output("out"));
}

}  // namespace
}  // namespace tetherfs::server
