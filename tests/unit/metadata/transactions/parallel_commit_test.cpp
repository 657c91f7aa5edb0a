// The commit in one round, and its recovery.
#include <algorithm>

#include "metadata/state/tables.h"
#include "unit/metadata/transactions/transaction_fixture.h"

namespace tetherfs::metadata {
namespace {

using namespace std::chrono_literals;

class ParallelCommitTest : public ThreeDirectoryTest {
 protected:
  ParallelCommitTest() : ThreeDirectoryTest(/*commits_in_parallel=*/true) {
    EXPECT_EQ(count_transaction_records(), 0);
    delivered_requests_.clear();
  }

  // Returns the consensus rounds before the reply.
  std::int64_t count_rounds(proto::Request request) {
    const runtime::MonotonicTime start_time = process_.get_loop().get_monotonic_time();
    EXPECT_TRUE(send(std::move(request)));
    return (process_.get_loop().get_monotonic_time() - start_time) / FakeReplica::kRoundTrip;
  }

  int count_cells(std::size_t partition, storage::RowKey row) {
    return replicas_[partition].get_store().count_cells(row);
  }
};

TEST_F(ParallelCommitTest, EachOperationOfAChainTakesOneRound) {
  EXPECT_EQ(count_rounds(make_rename(a_, "source", b_, "x")), 1);
  EXPECT_EQ(count_rounds(make_rename(b_, "x", c_, "y")), 1);
  EXPECT_EQ(count_rounds(make_link(file_, b_, "link")), 1);
  EXPECT_EQ(count_rounds(make_remove(c_, "y")), 1);
  EXPECT_EQ(count_rounds(make_mkdir(a_, "directory", 2)), 1);
  EXPECT_EQ(count_rounds(make_remove(a_, "directory", /*is_directory=*/true)), 1);
  EXPECT_EQ(resolve_path(file_).value(), "/b/link");
  EXPECT_EQ(count_transaction_records(), 0);
}

TEST_F(ParallelCommitTest, RenamesOfAChainTakeOneLogEntryInEachPartition) {
  constexpr int kFileCount = 20;
  for (int index = 0; index < kFileCount; ++index) create(make_create(a_, std::to_string(index)));
  const LogIndex index_sum = replicas_[1].get_applied_index() + replicas_[2].get_applied_index();
  for (int index = 0; index < kFileCount; ++index) {
    ASSERT_TRUE(send(make_rename(a_, std::to_string(index), b_, std::to_string(index))));
  }
  EXPECT_EQ(replicas_[1].get_applied_index() + replicas_[2].get_applied_index() - index_sum,
            2 * kFileCount);
  EXPECT_LE(count_cells(2, kProvisionalCommitRow), 2);
}

TEST_F(ParallelCommitTest, RetryTakesNoLockWhileAParticipantCanReadButNotCommit) {
  create(make_create(c_, "file"));
  ASSERT_TRUE(send(make_rename(c_, "file", a_, "file")));
  ASSERT_EQ(count_transaction_records(), 0);
  is_held_ = [](const proto::Request& held) { return held.group() == 3 && !held.has_read_links(); };
  start(make_rename(a_, "file", b_, "file"));
  run_for(5s);
  EXPECT_EQ(count_cells(2, kIntentRow), 0);
}

TEST_F(ParallelCommitTest, NewLeaderCommitsFromAnIntent) {
  is_held_ = is_decision;
  const proto::Request exchange = make_rename(a_, "source", b_, "other", RenameMode::kExchange);
  const ObjectId other = create(make_create(b_, "other"));
  ASSERT_TRUE(send(exchange));
  replicas_[1].fail_over();
  release_requests();
  EXPECT_TRUE(send(exchange));
  EXPECT_EQ(lookup(a_, "source").value(), other);
  EXPECT_EQ(lookup(b_, "other").value(), file_);
  EXPECT_EQ(count_transaction_records(), 0);
}

TEST_F(ParallelCommitTest, CancellationWaitsForTheRecoveryOfAStagedAttempt) {
  cluster_map_.set_feature_version(to_underlying(protocol::Feature::kCancellation));
  is_held_ = [](const proto::Request& held) {
    return is_decision(held) || held.has_fence_attempt();
  };
  proto::Request request = make_rename(a_, "source", b_, "target");
  ASSERT_TRUE(send(request));
  replicas_[1].fail_over();
  request.mutable_mutation()->mutable_cancel();
  const Call& cancellation = start(request);
  run_for(500ms);
  EXPECT_FALSE(cancellation.has_value());
  release_requests();
  EXPECT_TRUE(wait_for(cancellation));
  EXPECT_EQ(lookup(b_, "target").value(), file_);
}

TEST_F(ParallelCommitTest, BufferReportBelowAStagedDirectoryDoesNotChangeTheDecision) {
  const ObjectId local = create(make_mkdir(a_, "local", 1));
  const ObjectId remote = create(make_mkdir(a_, "remote", 2));
  const ObjectId log = create(make_create(local, "log"));
  ASSERT_EQ(count_transaction_records(), 0);
  is_held_ = [](const proto::Request& request) { return request.has_prepare(); };
  start(make_rename(a_, "local", a_, "remote", RenameMode::kExchange));
  run_for(10ms);
  ASSERT_GT(count_cells(1, kIntentRow), 0);

  proto::Request report = make_create(local, "replaced by the write");
  proto::WriteRequest& write = *report.mutable_mutation()->mutable_write();
  write.set_object(to_underlying(log));
  write.set_via_descriptor(true);
  write.mutable_buffer_report()->set_state(proto::BufferReport::LOST);
  ASSERT_TRUE(send(report));
  release_requests();
  is_held_ = is_decision;
  for (int count = 0; count < 1000 && count_cells(2, kIntentRow) == 0; ++count) run_for(100us);
  ASSERT_EQ(count_cells(2, kIntentRow), 1);
  replicas_[1].fail_over();
  release_requests();
  EXPECT_EQ(lookup(a_, "local").value(), remote);
  EXPECT_EQ(resolve_path(remote).value(), "/a/local");
  EXPECT_EQ(resolve_path(log).value(), "/a/remote/log");
  EXPECT_FALSE(send(make_rename(local, "log", local, "published")));
}

TEST_F(ParallelCommitTest, NewLeaderCommitsFromAProvisionalCommitRecord) {
  ASSERT_TRUE(send(make_rename(a_, "source", b_, "target")));
  create(make_create(b_, "carrier"));
  ASSERT_EQ(count_cells(2, kIntentRow), 0);
  ASSERT_EQ(count_cells(1, kIntentRow), 1);
  is_held_ = [](const proto::Request& request) { return request.has_fence_attempt(); };
  replicas_[1].fail_over();

  // Neither a later commit nor an inquiry erases the provisional commit record.
  create(make_create(a_, "later"));
  ASSERT_TRUE(send(make_rename(a_, "later", b_, "later")));
  run_for(5s);
  release_requests();
  EXPECT_TRUE(lookup(a_, "source").has_error(Error::kNotFound));
  EXPECT_EQ(resolve_path(file_).value(), "/b/target");
  EXPECT_EQ(count_transaction_records(), 0);
}

TEST_F(ParallelCommitTest, NewLeaderAbortsWithoutAnIntentAndFencesItsPrepare) {
  std::optional<proto::Request> prepare;
  is_held_ = [&](const proto::Request& request) {
    if (request.has_prepare()) prepare = request;
    return prepare && (request.has_prepare() || request.has_mutation());
  };
  start(make_rename(a_, "source", b_, "target"));
  run_for(10ms);
  ASSERT_EQ(count_cells(1, kIntentRow), 1);
  replicas_[1].fail_over();
  EXPECT_EQ(lookup(a_, "source").value(), file_);

  is_held_ = [](const proto::Request& request) { return request.has_mutation(); };
  EXPECT_TRUE(send(*prepare).value().prepare().is_fenced());
  EXPECT_TRUE(lookup(b_, "target").has_error(Error::kNotFound));
  EXPECT_EQ(count_transaction_records(), 0);
}

TEST_F(ParallelCommitTest, FencedPrepareDoesNotCommit) {
  proto::Request fence;
  fence.set_group(2);
  fence.mutable_fence_attempt()->mutable_attempt()->set_home(1);
  fence.mutable_fence_attempt()->mutable_attempt()->set_term(*replicas_[1].get_leader_term());
  ASSERT_TRUE(send(fence));
  replicas_[2].fail_over();
  EXPECT_EQ(count_rounds(make_rename(a_, "source", b_, "target")), 2);
}

TEST_F(ParallelCommitTest, RepeatedPrepareOfADirectoryGetsTheSameId) {
  const ObjectId directory = create(make_mkdir(a_, "directory", 2));
  const proto::Request prepare =
      *std::ranges::find_if(delivered_requests_, &proto::Request::has_prepare);
  EXPECT_EQ(ObjectId{send(prepare).value().prepare().result().attributes().id()}, directory);
  replicas_[1].fail_over();
  EXPECT_EQ(lookup(a_, "directory").value(), directory);
}

TEST_F(ParallelCommitTest, CommitSurvivesAWatermarkThatPassesIt) {
  ASSERT_TRUE(send(make_rename(a_, "source", b_, "target")));
  is_held_ = [](const proto::Request& request) { return request.has_fence_attempt(); };
  replicas_[1].fail_over();
  proto::Request later = make_create(a_, "later");
  later.mutable_mutation()->mutable_id()->set_watermark(later.mutation().id().sequence());
  create(later);
  release_requests();
  EXPECT_EQ(resolve_path(file_).value(), "/b/target");
}

TEST_F(ParallelCommitTest, UnavailableParticipantBlocksTheSourceOnlyForTheIntentTimeout) {
  is_held_ = [](const proto::Request& request) { return request.group() == 2; };
  const Call& rename = start(make_rename(a_, "source", b_, "target"));
  run_for(10ms);
  const Call& listing = start(make_listing(a_));
  run_for(ServiceOptions().intent_timeout);
  EXPECT_TRUE(listing);
  release_requests();
  EXPECT_TRUE(wait_for(rename));
  EXPECT_EQ(get_counter("transaction_restarts"), 0);
  EXPECT_EQ(resolve_path(file_).value(), "/b/target");
}

}  // namespace
}  // namespace tetherfs::metadata
