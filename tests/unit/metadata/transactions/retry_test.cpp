#include <algorithm>
#include <cstdint>
#include <set>

#include "base/request_limits.h"
#include "metadata/state/tables.h"
#include "unit/metadata/partition_fixture.h"

namespace tetherfs::metadata {
namespace {

using RetryTest = PartitionTest;

TEST_F(RetryTest, RetryAfterFailoverGetsTheOriginalReply) {
  const proto::Request request = make_create(kRootId, "file");
  const ObjectId file = create(request);
  ASSERT_TRUE(send(make_remove(kRootId, "file")));
  replicas_[0].fail_over();
  EXPECT_EQ(create(request), file);
  EXPECT_TRUE(lookup(kRootId, "file").has_error(Error::kNotFound));
}

TEST_F(RetryTest, FailureIsStoredToo) {
  const proto::Request request = make_remove(kRootId, "file");
  ASSERT_TRUE(send(request).has_error(Error::kNotFound));
  create(make_create(kRootId, "file"));
  EXPECT_TRUE(send(request).has_error(Error::kNotFound));
}

TEST_F(RetryTest, WatermarkDiscardsRepliesAndBlocksOlderDuplicates) {
  const proto::Request creation = make_create(kRootId, "file");
  create(creation);
  proto::Request removal = make_remove(kRootId, "file");
  removal.mutable_mutation()->mutable_id()->set_watermark(removal.mutation().id().sequence());
  ASSERT_TRUE(send(removal));

  EXPECT_EQ(replicas_[0].get_store().count_cells({kSessionTable, 1}), 2);
  EXPECT_TRUE(send(creation).has_error(Error::kOutcomeUnknown));
  EXPECT_TRUE(lookup(kRootId, "file").has_error(Error::kNotFound));
}

TEST_F(RetryTest, WatermarkThatNeverAdvancesKeepsABoundedNumberOfReplies) {
  const proto::Request creation = make_create(kRootId, "file");
  const ObjectId file = create(creation);
  for (std::uint64_t count = 1; count < kMaxMutationWindow; ++count) {
    ASSERT_TRUE(send(make_chmod(file, 0600)));
  }
  EXPECT_EQ(create(creation), file);
  ASSERT_TRUE(send(make_chmod(file, 0600)));
  EXPECT_EQ(replicas_[0].get_store().count_cells({kSessionTable, 1}), kMaxMutationWindow + 1);
  EXPECT_TRUE(send(creation).has_error(Error::kOutcomeUnknown));
}

TEST_F(RetryTest, RequestWithAFutureSendTimeIsAppliedOnce) {
  proto::Request request = make_create(kRootId, "file");
  request.mutable_mutation()->mutable_id()->set_first_send_time(INT64_MAX - 1);
  const ObjectId file = create(request);
  ASSERT_TRUE(send(make_remove(kRootId, "file")));
  run_for(std::chrono::hours(24) + 2 * kSessionTimeout);
  EXPECT_EQ(create(request), file);
  EXPECT_TRUE(lookup(kRootId, "file").has_error(Error::kNotFound));
  EXPECT_TRUE(send(make_create(kRootId, "other")));
}

TEST_F(RetryTest, RetryKeepsItsPriorityIfItsStampIsInTheFuture) {
  const ObjectId directory = create(make_mkdir(kRootId, "directory", 1));
  create(make_create(kRootId, "source"));
  proto::Request rename = make_rename(kRootId, "source", directory, "target");
  rename.mutable_mutation()->mutable_id()->set_first_send_time(INT64_MAX - 1);
  std::set<std::int64_t> priority_times;
  bool is_prepare_held = true;
  is_held_ = [&](const proto::Request& request) {
    if (request.has_prepare()) priority_times.insert(request.prepare().priority().time());
    return request.has_prepare() && is_prepare_held;
  };
  const Call& pending = start(rename);
  run_for(std::chrono::seconds(5));
  ASSERT_GT(get_counter("mutations"), 3);
  is_prepare_held = false;
  ASSERT_TRUE(wait_for(pending));
  ASSERT_EQ(priority_times.size(), 1);
  EXPECT_LT(*priority_times.begin(), service_->get_time().time_since_epoch().count());
}

TEST_F(RetryTest, RetryStartsNoAttemptWhileItsOriginalRuns) {
  const ObjectId directory = create(make_mkdir(kRootId, "directory", 1));
  create(make_create(kRootId, "source"));
  const proto::Request rename = make_rename(kRootId, "source", directory, "target");
  delivered_requests_.clear();
  const Call& original = start(rename);
  const Call& retry = start(rename);
  EXPECT_TRUE(wait_for(original));
  EXPECT_TRUE(wait_for(retry));
  EXPECT_EQ(std::ranges::count_if(delivered_requests_, &proto::Request::has_prepare), 1);
}

TEST_F(RetryTest, CancelledMutationIsNeverApplied) {
  cluster_map_.set_feature_version(to_underlying(protocol::Feature::kCancellation));
  const proto::Request original = make_create(kRootId, "file");
  proto::Request cancellation = original;
  cancellation.mutable_mutation()->mutable_cancel();
  EXPECT_TRUE(send(cancellation).has_error(Error::kLockLost));
  EXPECT_TRUE(send(original).has_error(Error::kLockLost));
  EXPECT_TRUE(lookup(kRootId, "file").has_error(Error::kNotFound));
}

TEST_F(RetryTest, ClockJumpDoesNotEndTheSessionOfARetryingClient) {
  const proto::Request request = make_create(kRootId, "file");
  const ObjectId file = create(request);
  process_.get_clock().set_wall_offset(std::chrono::days(1));
  for (int count = 0; count < 10; ++count) {
    run_for(kSessionTimeout / 5);
    ASSERT_EQ(create(request), file);
  }
}

TEST_F(RetryTest, RequestOfAForgottenClientIsRefused) {
  const proto::Request request = make_create(kRootId, "file");
  create(request);
  ASSERT_TRUE(send(make_remove(kRootId, "file")));
  run_for(2 * kSessionTimeout);
  ASSERT_EQ(replicas_[0].get_store().count_cells({kSessionTable, 1}), 0);

  EXPECT_TRUE(send(request).has_error(Error::kOutcomeUnknown));
  EXPECT_TRUE(send(make_create(kRootId, "other")));
  EXPECT_TRUE(send(request).has_error(Error::kOutcomeUnknown));
  EXPECT_TRUE(lookup(kRootId, "file").has_error(Error::kNotFound));
}

}  // namespace
}  // namespace tetherfs::metadata
