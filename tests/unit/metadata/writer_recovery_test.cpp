// Writers whose commits a forced recovery may have lost.
#include "metadata/writers/fence_index.h"
#include "protocol/history.h"
#include "unit/metadata/writer_fixture.h"

namespace tetherfs::metadata {
namespace {

using Fence = proto::WriterFence;

class WriterRecoveryTest : public WriterTest {
 protected:
  FakeReplica& get_replica() { return replicas_[to_underlying(get_partition(file_))]; }

  void force_recovery(const FakeReplica::Image& image) {
    get_replica().force_recovery(
        image, protocol::make_history_id(0, process_.get_loop().generate_random()));
  }

  Reply send_fenced_write(Fence::Action action, std::uint64_t number,
                          const std::string& data = "") {
    proto::Request request = make_write({}, data);
    proto::WriteRequest& write = *request.mutable_mutation()->mutable_write();
    write.clear_writer();
    write.mutable_fence()->set_action(action);
    write.mutable_fence()->set_session(kSession);
    write.mutable_fence()->set_number(number);
    return send(request);
  }
};

TEST_F(WriterRecoveryTest, RegisteredWriterCommitsNothingBehindItsLostBytes) {
  ASSERT_TRUE(send_update(Update::REGISTER, "kept"));
  const FakeReplica::Image image = get_replica().capture_image();
  ASSERT_TRUE(send_update(Update::KEEP, "lost"));
  force_recovery(image);

  EXPECT_TRUE(send_update(Update::KEEP, "later").has_error(Error::kWriterRevoked));
  ASSERT_TRUE(send_update(Update::RELEASE));
  EXPECT_TRUE(send(make_publication()).has_error(Error::kWriteLost));
  ASSERT_TRUE(send(make_acceptance()));
  EXPECT_TRUE(send(make_publication()));
}

TEST_F(WriterRecoveryTest, EarlierFenceIsRefusedAndANewOneOfItsSessionIsAccepted) {
  ASSERT_TRUE(send_fenced_write(Fence::ACQUIRE, 1));
  const FakeReplica::Image image = get_replica().capture_image();
  ASSERT_TRUE(send_fenced_write(Fence::CHECK, 1, "lost"));
  force_recovery(image);

  EXPECT_TRUE(send_fenced_write(Fence::CHECK, 1, "later").has_error(Error::kWriterRevoked));
  ASSERT_TRUE(send_fenced_write(Fence::ACQUIRE, 2));
  EXPECT_TRUE(send_fenced_write(Fence::CHECK, 2, "rerun"));
}

TEST_F(WriterRecoveryTest, FileThatWasClosedInTheLostEntriesCannotBePublished) {
  ASSERT_TRUE(send_fenced_write(Fence::ACQUIRE, 1));
  const FakeReplica::Image image = get_replica().capture_image();
  ASSERT_TRUE(send_fenced_write(Fence::CHECK, 1, "lost"));
  ASSERT_TRUE(send_fenced_write(Fence::RELEASE, 1));
  force_recovery(image);

  EXPECT_TRUE(send(make_publication()).has_error(Error::kWriteLost));
  EXPECT_TRUE(
      send(add_host(make_rename(kRootId, "a", kRootId, "published"))).has_error(Error::kWriteLost));
  ASSERT_TRUE(send(make_acceptance()));
  // The cell of the revoked fence remains.
  force_recovery(get_replica().capture_image());
  EXPECT_TRUE(send(make_publication()));
}

TEST_F(WriterRecoveryTest, FileThatWasClosedInTheSurvivingLogIsNotMarked) {
  ASSERT_TRUE(send_fenced_write(Fence::ACQUIRE, 1));
  ASSERT_TRUE(send_fenced_write(Fence::RELEASE, 1));
  EXPECT_EQ(get_store().count_cells(kFenceIndexRow), 0);
  force_recovery(get_replica().capture_image());
  EXPECT_TRUE(send(make_publication()));
}

TEST_F(WriterRecoveryTest, FileThatAnIntentLocksIsMarkedAtItsResolution) {
  ASSERT_TRUE(send_fenced_write(Fence::ACQUIRE, 1));
  is_held_ = [](const proto::Request& request) { return request.has_prepare(); };
  start(add_host(make_rename(a_, "source", b_, "moved")));
  run_for(std::chrono::milliseconds(10));
  for (int step = 0; get_store().count_cells(kIntentRow) == 0; ++step) {
    ASSERT_LT(step, 10000);
    release_requests();
    run_for(std::chrono::microseconds(50));
  }
  force_recovery(get_replica().capture_image());
  release_requests();
  run_for(std::chrono::seconds(30));
  ASSERT_EQ(get_store().count_cells(kIntentRow), 0);

  const bool is_moved = lookup(b_, "moved").has_value();
  const ObjectId directory = is_moved ? b_ : a_;
  EXPECT_TRUE(
      send(add_host(make_rename(directory, is_moved ? "moved" : "source", directory, "out")))
          .has_error(Error::kWriteLost));
}

TEST_F(WriterRecoveryTest, FreedFileLeavesTheFenceIndex) {
  ASSERT_TRUE(send_fenced_write(Fence::ACQUIRE, 1));
  ASSERT_EQ(get_store().count_cells(kFenceIndexRow), 1);
  ASSERT_TRUE(send(make_remove(a_, "source")));
  run_for(3 * kOrphanGrace);
  EXPECT_EQ(get_store().count_cells(kFenceIndexRow), 0);
}

using KnownIssueWriterRecoveryTest = WriterRecoveryTest;

// The surviving log equals that of a run without this writer.
TEST_F(KnownIssueWriterRecoveryTest, FileThatWasOpenedAndClosedInTheLostEntriesIsPublished) {
  const FakeReplica::Image image = get_replica().capture_image();
  ASSERT_TRUE(send_fenced_write(Fence::ACQUIRE, 1));
  ASSERT_TRUE(send_fenced_write(Fence::CHECK, 1, "lost"));
  ASSERT_TRUE(send_fenced_write(Fence::RELEASE, 1));
  force_recovery(image);
  EXPECT_TRUE(send(make_publication())) << "the known issue is fixed: replace this test";
}

// Nothing but a truncation to zero ends the fence of a dead holder.
TEST_F(KnownIssueWriterRecoveryTest, FenceOfADeadHolderMarksAnAcceptedFile) {
  ASSERT_TRUE(send_fenced_write(Fence::ACQUIRE, 1));
  run_for(std::chrono::minutes(5));
  ASSERT_TRUE(send(make_acceptance()));
  force_recovery(get_replica().capture_image());
  EXPECT_TRUE(send(make_publication()).has_error(Error::kWriteLost))
      << "the known issue is fixed: replace this test";
}

// These are the requests of a mount of release 0.2.0.
TEST_F(KnownIssueWriterRecoveryTest, WriterWithoutAFenceCommitsBehindItsLostBytes) {
  const FakeReplica::Image image = get_replica().capture_image();
  ASSERT_TRUE(send_update(Update::REGISTER, "lost"));
  ASSERT_TRUE(send_update(Update::RELEASE));
  force_recovery(image);
  ASSERT_TRUE(send_update(Update::REGISTER, "later"))
      << "the known issue is fixed: replace this test";
  ASSERT_TRUE(send_update(Update::RELEASE));
  EXPECT_TRUE(send(make_publication())) << "the known issue is fixed: replace this test";
}

}  // namespace
}  // namespace tetherfs::metadata
