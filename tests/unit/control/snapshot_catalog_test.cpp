#include "control/snapshots/snapshot_catalog.h"

#include <gmock/gmock.h>

#include "control/snapshots/snapshot_listing.h"

namespace tetherfs::control {
namespace {

using proto::TreeSnapshot;
using testing::HasSubstr;

class SnapshotCatalogTest : public testing::Test {
 protected:
  SnapshotCatalogTest() { map_.add_partitions(); }

  // These return the refusal.
  std::string begin_attempt(std::uint64_t id) {
    proto::TreeSnapshotCommand command;
    command.mutable_begin()->set_id(id);
    command.mutable_begin()->set_name(std::to_string(id));
    command.mutable_begin()->set_partition_count(map_.partitions_size());
    return apply_snapshot_command(command, map_, catalog_).refusal();
  }
  std::string finish_attempt(std::uint64_t id) {
    proto::TreeSnapshotCommand command;
    command.mutable_finish()->set_id(id);
    command.mutable_finish()->set_has_succeeded(true);
    return apply_snapshot_command(command, map_, catalog_).refusal();
  }

  proto::ClusterMap map_;
  proto::TreeSnapshotCatalog catalog_;
};

TEST_F(SnapshotCatalogTest, AttemptFailsIfAPartitionIsAddedMeanwhile) {
  ASSERT_EQ(begin_attempt(1), "");
  map_.add_partitions();
  EXPECT_THAT(finish_attempt(1), HasSubstr("partitions have changed"));
  EXPECT_EQ(catalog_.snapshots(0).state(), TreeSnapshot::DELETING);
}

TEST_F(SnapshotCatalogTest, RecreatedScheduleNeitherDeletesNorRenumbersTheRemainingSnapshots) {
  const auto set_schedule = [&](std::uint64_t interval_milliseconds) {
    proto::TreeSnapshotCommand command;
    command.mutable_set_schedule()->set_name("hourly");
    command.mutable_set_schedule()->set_interval_milliseconds(interval_milliseconds);
    command.mutable_set_schedule()->set_keep_count(1);
    ASSERT_EQ(apply_snapshot_command(command, map_, catalog_).refusal(), "");
  };
  const auto create_due_snapshot = [&] {
    proto::TreeSnapshotCommand command;
    command.mutable_begin()->set_id(catalog_.last_id() + 1);
    command.mutable_begin()->set_name(make_scheduled_name(catalog_, catalog_.schedules(0)));
    command.mutable_begin()->set_schedule("hourly");
    command.mutable_begin()->set_partition_count(map_.partitions_size());
    ASSERT_EQ(apply_snapshot_command(command, map_, catalog_).refusal(), "");
    ASSERT_EQ(finish_attempt(catalog_.last_id()), "");
  };
  for (int round = 0; round < 2; ++round) {
    set_schedule(1000);
    create_due_snapshot();
    create_due_snapshot();
    set_schedule(0);
  }
  std::vector<std::string> names;
  for (const TreeSnapshot& snapshot : catalog_.snapshots()) {
    if (snapshot.state() == TreeSnapshot::READY) names.push_back(snapshot.name());
  }
  EXPECT_THAT(names, testing::ElementsAre("hourly-2", "hourly-4"));
}

TEST_F(SnapshotCatalogTest, NoAttemptStartsBeforeTheTreeRepairEnds) {
  map_.set_awaits_tree_repair(true);
  EXPECT_THAT(begin_attempt(1), HasSubstr("forced recovery"));
}

TEST_F(SnapshotCatalogTest, SnapshotThatWasPendingAtAForcedRecoveryIsUnlistedAndNotDeleted) {
  ASSERT_EQ(begin_attempt(1), "");
  forget_pending_snapshots(catalog_);
  proto::EpochReply status;
  status.add_epochs()->set_id(1);
  const auto listing = list_all_snapshots(catalog_, {status}, catalog_).catalog();
  ASSERT_EQ(listing.snapshots_size(), 1);
  EXPECT_EQ(listing.snapshots(0).state(), TreeSnapshot::UNLISTED);
}

TEST_F(SnapshotCatalogTest, AttemptThatARecoveryHasForgottenCanBeRepeated) {
  ASSERT_EQ(begin_attempt(1), "");
  forget_pending_snapshots(catalog_);
  proto::TreeSnapshotCommand command;
  command.mutable_finish()->set_id(1);
  command.mutable_finish()->set_has_succeeded(true);
  EXPECT_TRUE(apply_snapshot_command(command, map_, catalog_).is_refusal_transient());
}

TEST_F(SnapshotCatalogTest, SnapshotIsDamagedOnlyIfAPartitionAnswersWithoutIt) {
  ASSERT_EQ(begin_attempt(1), "");
  const proto::TreeSnapshotCatalog pending_catalog = catalog_;
  ASSERT_EQ(finish_attempt(1), "");
  const auto get_state = [&](const auto& earlier_catalog, Result<proto::EpochReply> status) {
    return list_all_snapshots(earlier_catalog, {std::move(status)}, catalog_)
        .catalog()
        .snapshots(0)
        .state();
  };
  proto::EpochReply status;
  EXPECT_EQ(get_state(catalog_, status), TreeSnapshot::DAMAGED);
  EXPECT_EQ(get_state(pending_catalog, status), TreeSnapshot::READY);
  EXPECT_EQ(get_state(catalog_, Error::kUnavailable), TreeSnapshot::READY);
  status.add_epochs()->set_id(1);
  EXPECT_EQ(get_state(catalog_, status), TreeSnapshot::READY);
  status.mutable_epochs(0)->set_is_damaged(true);
  EXPECT_EQ(get_state(catalog_, status), TreeSnapshot::DAMAGED);
}

}  // namespace
}  // namespace tetherfs::control
