// The hold, the cut and the late steps of a snapshot, with control over each request.

#include <gmock/gmock.h>

#include "protocol/history.h"
#include "unit/metadata/partition_fixture.h"

namespace tetherfs::metadata {
namespace {

using namespace std::chrono_literals;
using proto::EpochRequest;

constexpr std::uint64_t kSnapshot = 5;

// The file "output" is in partition 1, and its rename makes an entry in partition 2.
class SnapshotCutTest : public PartitionTest, public testing::WithParamInterface<bool> {
 protected:
  SnapshotCutTest() : PartitionTest(32, /*commits_in_parallel=*/GetParam()) {}

  Reply send_epoch_request(std::uint32_t partition, EpochRequest::Action action,
                           std::uint64_t id = kSnapshot) {
    proto::Request request;
    request.set_group(partition);
    request.mutable_epoch()->set_action(action);
    request.mutable_epoch()->set_id(id);
    request.mutable_epoch()->set_hold_term(hold_terms_[partition]);
    const Reply reply = send(std::move(request));
    if (reply && action == EpochRequest::HOLD) hold_terms_[partition] = reply->epoch().term();
    return reply;
  }
  void send_to_all(EpochRequest::Action action) {
    for (std::uint32_t partition = 0; partition < kPartitionCount; ++partition)
      ASSERT_TRUE(send_epoch_request(partition, action));
  }
  void cut_snapshot() {
    send_to_all(EpochRequest::HOLD);
    send_to_all(EpochRequest::CUT);
  }
  bool is_complete(std::uint32_t partition) {
    return send_epoch_request(partition, EpochRequest::GET_STATUS)
               .value()
               .epoch()
               .last_complete_id() >= kSnapshot;
  }
  Reply lookup_in_snapshot(ObjectId directory) {
    proto::Request request = make_lookup(directory, "output");
    request.mutable_query()->set_tree_snapshot(kSnapshot);
    return send(std::move(request));
  }
  void expect_file_in_snapshot(ObjectId directory, ObjectId other_directory) {
    const Reply reply = lookup_in_snapshot(directory);
    ASSERT_TRUE(reply);
    EXPECT_EQ(ObjectId{reply->query().lookup().entry().id()}, file_);
    EXPECT_TRUE(lookup_in_snapshot(other_directory).has_error(Error::kNotFound));
  }
  proto::Request make_move() { return make_rename(source_, "output", target_, "output"); }
  void delay_decisions() {
    is_held_ = [](const proto::Request& request) {
      return request.has_resolve() || request.has_inquire();
    };
  }
  void deliver_all_requests() {
    is_held_ = [](const proto::Request& /*request*/) { return false; };
    ASSERT_EQ(count_transaction_records(), 0);
  }

  std::array<std::uint64_t, kPartitionCount> hold_terms_{};
  ObjectId source_ = create(make_mkdir(kRootId, "source", 1));
  ObjectId target_ = create(make_mkdir(kRootId, "target", 2));
  ObjectId file_ = create(make_create(source_, "output"));
  int record_count_ = count_transaction_records();  // Also waits for the resolutions.
};

INSTANTIATE_TEST_SUITE_P(CommitsInParallel, SnapshotCutTest, testing::Bool());

TEST_P(SnapshotCutTest, AcknowledgedRenameIsCompletedInTheSnapshotByALateStep) {
  delay_decisions();
  ASSERT_TRUE(send(make_move()));
  cut_snapshot();
  EXPECT_FALSE(is_complete(2));
  deliver_all_requests();
  EXPECT_TRUE(is_complete(2));
  ASSERT_TRUE(send(make_remove(target_, "output")));
  expect_file_in_snapshot(target_, source_);
}

TEST_P(SnapshotCutTest, RenameWhosePrepareFollowsTheCutIsNotInTheSnapshot) {
  is_held_ = [](const proto::Request& request) { return request.has_prepare(); };
  const Call& rename = start(make_move());
  run_for(5ms);
  cut_snapshot();
  deliver_all_requests();
  ASSERT_TRUE(wait_for(rename));
  expect_file_in_snapshot(source_, target_);
}

TEST_P(SnapshotCutTest, RecoveredRenameWhosePrepareFollowsTheCutIsNotInTheSnapshot) {
  is_held_ = [](const proto::Request& request) { return request.has_prepare(); };
  const Call& rename = start(make_move());
  run_for(5ms);
  cut_snapshot();
  delay_decisions();
  ASSERT_TRUE(wait_for(rename));
  replicas_[1].fail_over();
  deliver_all_requests();
  EXPECT_EQ(lookup(target_, "output").value(), file_);
  expect_file_in_snapshot(source_, target_);
}

TEST_P(SnapshotCutTest, HoldDelaysMutationsButNoReadsUntilTheCut) {
  send_to_all(EpochRequest::HOLD);
  const Call& removal = start(make_remove(source_, "output"));
  run_for(20ms);
  EXPECT_FALSE(removal.has_value());
  EXPECT_EQ(lookup(kRootId, "source").value(), source_);
  send_to_all(EpochRequest::CUT);
  ASSERT_TRUE(wait_for(removal));
  expect_file_in_snapshot(source_, target_);
}

TEST_P(SnapshotCutTest, HoldTimesOutAndNoDuplicateRenewsIt) {
  ASSERT_TRUE(send_epoch_request(1, EpochRequest::HOLD));
  const Call& removal = start(make_remove(source_, "output"));
  run_for(100ms);
  EXPECT_TRUE(removal.has_value() && removal->has_value());
  EXPECT_TRUE(send_epoch_request(1, EpochRequest::HOLD).has_error(Error::kConflict));
  EXPECT_TRUE(send_epoch_request(1, EpochRequest::CUT).has_error(Error::kConflict));
}

TEST_P(SnapshotCutTest, HoldOfAnotherTermAdmitsNoCut) {
  ASSERT_TRUE(send_epoch_request(1, EpochRequest::HOLD));
  const Call& removal = start(make_remove(source_, "output"));
  run_for(1ms);
  const auto first_terms = hold_terms_;
  replicas_[1].fail_over();
  ASSERT_TRUE(wait_for(removal));
  ASSERT_TRUE(send_epoch_request(1, EpochRequest::HOLD));
  hold_terms_ = first_terms;
  EXPECT_TRUE(send_epoch_request(1, EpochRequest::CUT).has_error(Error::kConflict));
}

TEST_P(SnapshotCutTest, DeletionRefusesALaterCut) {
  ASSERT_TRUE(send_epoch_request(1, EpochRequest::REMOVE));
  EXPECT_TRUE(send_epoch_request(1, EpochRequest::HOLD).has_error(Error::kConflict));
  EXPECT_TRUE(send_epoch_request(1, EpochRequest::HOLD, kSnapshot + 1));
}

TEST_P(SnapshotCutTest, ForcedRecoveryThatLosesTheCutOrALateStepDamagesTheSnapshotForGood) {
  const FakeReplica::Image before_cut = replicas_[0].capture_image();
  delay_decisions();
  ASSERT_TRUE(send(make_move()));
  cut_snapshot();
  const FakeReplica::Image before_late_step = replicas_[2].capture_image();
  deliver_all_requests();
  const FakeReplica::Image complete = replicas_[1].capture_image();

  const std::uint64_t history_id = protocol::make_history_id(0, 1);
  replicas_[0].force_recovery(before_cut, history_id);
  replicas_[1].force_recovery(complete, history_id);
  replicas_[2].force_recovery(before_late_step, history_id);
  ASSERT_EQ(count_transaction_records(), 0);
  replicas_[2].fail_over();
  EXPECT_TRUE(lookup_in_snapshot(kRootId).has_error(Error::kSnapshotDamaged));
  EXPECT_TRUE(lookup_in_snapshot(source_).has_error(Error::kNotFound));
  EXPECT_TRUE(lookup_in_snapshot(target_).has_error(Error::kSnapshotDamaged));
}

TEST_P(SnapshotCutTest, SnapshotQueryWithALeaseOrForAFollowerIsRefused) {
  cut_snapshot();
  proto::Request request = make_lookup(source_, "output");
  request.mutable_query()->set_tree_snapshot(kSnapshot);
  request.set_is_sealed_read(true);
  EXPECT_TRUE(send(request).has_error(Error::kInvalidArgument));
  request.set_is_sealed_read(false);
  request.add_leases()->set_partition(1);
  EXPECT_TRUE(send(request).has_error(Error::kInvalidArgument));
}

}  // namespace
}  // namespace tetherfs::metadata
