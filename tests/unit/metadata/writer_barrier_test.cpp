#include "unit/metadata/writer_fixture.h"

namespace tetherfs::metadata {
namespace {

using namespace std::chrono_literals;
using WriterBarrierTest = WriterTest;

TEST_F(WriterBarrierTest, CommonPublicationTakesThreeEntriesAndThreeRequests) {
  run_for(3s);  // The resolution batches of the fixture's transactions take entries too.
  const LogIndex first_index = replicas_[1].get_applied_index();
  delivered_requests_.clear();
  proto::Request creation = make_create(a_, "output");
  *creation.mutable_mutation()->mutable_create()->mutable_writer() = make_update(Update::REGISTER);
  const proto::Attributes created = send(creation)->mutation().attributes();
  EXPECT_TRUE(created.has_writers());
  file_ = ObjectId{created.id()};
  EXPECT_FALSE(send_update(Update::RELEASE, "data")->mutation().attributes().has_writers());
  ASSERT_TRUE(send(add_host(make_rename(a_, "output", a_, "published"))));
  EXPECT_EQ(delivered_requests_.size(), 3);
  run_for(1s);
  EXPECT_EQ(replicas_[1].get_applied_index() - first_index, 3);
  EXPECT_EQ(get_counter("writer_callbacks"), 0);
  EXPECT_EQ(get_store().count_cells(kWriterIndexRow), 0);
}

TEST_F(WriterBarrierTest, RenameWaitsForTheCallbackAndKeepsTheRegistration) {
  ASSERT_TRUE(send_update(Update::REGISTER));
  const Call& rename = start(make_publication());
  const proto::WriterCallback callback = receive_callback();
  EXPECT_EQ(ObjectId{callback.file()}, file_);
  EXPECT_TRUE(callback.includes_pages());
  EXPECT_TRUE(send_update(Update::KEEP, "data"));
  EXPECT_TRUE(is_waiting(rename));
  finish_callback(callback);
  EXPECT_FALSE(is_waiting(rename));
  EXPECT_EQ(lookup(a_, "published").value(), file_);
  EXPECT_TRUE(send_update(Update::KEEP, "more"));
}

TEST_F(WriterBarrierTest, ReleaseEndsTheWait) {
  ASSERT_TRUE(send_update(Update::REGISTER));
  const Call& link = start(add_host(make_link(file_, a_, "link")));
  EXPECT_TRUE(is_waiting(link));
  ASSERT_TRUE(send_update(Update::RELEASE, "data"));
  ASSERT_FALSE(is_waiting(link));
  EXPECT_EQ(link->value().mutation().attributes().size(), 4);
}

TEST_F(WriterBarrierTest, BarrierOfAnotherPartitionHoldsNoIntent) {
  ASSERT_TRUE(send(make_rename(a_, "source", b_, "source")));
  ASSERT_TRUE(send_update(Update::REGISTER));
  for (const proto::Request& request :
       {make_link(file_, c_, "link"), make_rename(b_, "source", c_, "published")}) {
    const Call& publication = start(add_host(request));
    const proto::WriterCallback callback = receive_callback();
    ASSERT_TRUE(is_waiting(publication, 2500ms));
    for (FakeReplica& replica : replicas_)
      EXPECT_EQ(replica.get_store().count_cells(kIntentRow), 0);
    EXPECT_TRUE(send_update(Update::KEEP, "data"));
    finish_callback(callback);
    ASSERT_FALSE(is_waiting(publication));
    EXPECT_TRUE(*publication);
  }
  EXPECT_EQ(get_counter("writer_callbacks"), 2);
}

TEST_F(WriterBarrierTest, ExchangeWaitsForTheWritersOfItsTarget) {
  create(make_create(b_, "other"));
  ASSERT_TRUE(send_update(Update::REGISTER));
  const Call& exchange =
      start(add_host(make_rename(b_, "other", a_, "source", RenameMode::kExchange)));
  const proto::WriterCallback callback = receive_callback();
  EXPECT_TRUE(is_waiting(exchange));
  finish_callback(callback);
  EXPECT_TRUE(wait_for(exchange));
  EXPECT_EQ(lookup(b_, "other").value(), file_);
}

TEST_F(WriterBarrierTest, RenameWaitsForAFileThatReplacesItsSourceBeforeItsEntry) {
  create(make_create(a_, "name"));
  ASSERT_TRUE(send_update(Update::REGISTER));
  replicas_[1].set_commit_delay(20ms);
  const Call& replacement = start(add_host(make_rename(a_, "source", a_, "name")));
  finish_callback(receive_callback());
  run_for(5ms);
  const Call& rename = start(add_host(make_rename(a_, "name", a_, "published")));
  EXPECT_TRUE(wait_for(replacement));
  EXPECT_TRUE(is_waiting(rename, 200ms));
  finish_callback(receive_callback());
  EXPECT_TRUE(wait_for(rename));
  EXPECT_EQ(lookup(a_, "published").value(), file_);
}

TEST_F(WriterBarrierTest, CallbackFromBeforeABarrierDoesNotEndIt) {
  ASSERT_TRUE(send_update(Update::REGISTER));
  const Call& first_open = start(make_open());
  const proto::WriterCallback callback = receive_callback();
  const Call& second_open = start(make_open());
  const Call& third_open = start(make_open());
  run_for(10ms);
  finish_callback(callback);
  EXPECT_FALSE(is_waiting(first_open));
  EXPECT_TRUE(is_waiting(second_open));
  finish_callback(receive_callback());
  EXPECT_FALSE(is_waiting(second_open));
  EXPECT_FALSE(is_waiting(third_open));
  EXPECT_EQ(get_counter("writer_callbacks"), 2);
}

TEST_F(WriterBarrierTest, AcknowledgementForAnEarlierLeaderIsIgnored) {
  ASSERT_TRUE(send_update(Update::REGISTER));
  const Call& open = start(make_open());
  const proto::WriterCallback callback = receive_callback();
  fail_over();
  run_for(10ms);
  finish_callback(callback);
  EXPECT_TRUE(is_waiting(open));
  finish_callback(receive_callback());
  EXPECT_FALSE(is_waiting(open));
}

TEST_F(WriterBarrierTest, OpenCallsBackOnlyIfAnotherSessionIsRegistered) {
  ASSERT_TRUE(send_update(Update::REGISTER));
  EXPECT_FALSE(is_waiting(start(make_open(kSession))));
  EXPECT_TRUE(is_waiting(start(make_open(kOtherSession))));
}

TEST_F(WriterBarrierTest, TruncationWaitsForBuffersAndNotForARoundWithPages) {
  ASSERT_TRUE(send_update(Update::REGISTER));
  const Call& open = start(make_open());
  proto::Request poll = make_poll();
  *poll.mutable_poll_writer_callbacks()->add_running_callbacks() = receive_callback();
  const Call& truncation = start(make_truncation());
  const auto callbacks = send(poll)->poll_writer_callbacks().callbacks();
  ASSERT_EQ(callbacks.size(), 1);
  const proto::WriterCallback& callback = callbacks[0];
  EXPECT_FALSE(callback.includes_pages());
  ASSERT_TRUE(send_update(Update::KEEP, "data"));
  finish_callback(callback);
  EXPECT_TRUE(wait_for(truncation));
  EXPECT_EQ(get_attributes(file_)->size, 0);
  EXPECT_TRUE(is_waiting(open));
}

TEST_F(WriterBarrierTest, PollEndsAfterThreeSecondsOrAtTheNextPoll) {
  const Call& first_poll = start(make_poll());
  EXPECT_TRUE(is_waiting(first_poll, 1s));
  const Call& second_poll = start(make_poll());
  EXPECT_FALSE(is_waiting(first_poll));
  EXPECT_TRUE(is_waiting(second_poll, 2900ms));
  EXPECT_FALSE(is_waiting(second_poll, 100ms));
}

TEST_F(WriterBarrierTest, SilentWriterIsRevokedOnlyOnConflict) {
  ASSERT_TRUE(send_update(Update::REGISTER));
  run_for(5min);
  EXPECT_TRUE(send_update(Update::KEEP, "data"));
  const Call& open = start(make_open());
  EXPECT_TRUE(is_waiting(open, 12s));
  EXPECT_FALSE(is_waiting(open, 1s));
  EXPECT_TRUE(send_update(Update::KEEP, "more").has_error(Error::kWriterRevoked));
  EXPECT_TRUE(send_update(Update::RELEASE, "more").has_error(Error::kWriterRevoked));
  EXPECT_EQ(get_attributes(file_)->size, 4);
  EXPECT_FALSE(get_attributes(file_)->has_writers);
}

TEST_F(WriterBarrierTest, CallerWithoutPermissionRevokesNoWriter) {
  lower_feature_version(5);
  ASSERT_TRUE(send(make_chmod(file_, 0644)));
  Update acquisition = make_update(Update::REGISTER);
  acquisition.set_exclusivity(Update::ACQUIRE);
  ASSERT_TRUE(send(make_write(acquisition)));
  run_for(5min);

  caller_.add_projects(1);
  for (const proto::Request& request :
       {make_truncation(), make_acceptance(), make_chmod(file_, 0666),
        make_write(make_update(Update::REGISTER, kSession + 1), "data")}) {
    EXPECT_TRUE(send(request).has_error(Error::kAccessDenied)) << request.ShortDebugString();
  }
  caller_.Clear();
  caller_.set_uid(1000);
  EXPECT_TRUE(send(make_acceptance()).has_error(Error::kAccessDenied));
  EXPECT_TRUE(send(make_chmod(file_, 0666)).has_error(Error::kNotPermitted));

  caller_.Clear();
  EXPECT_EQ(get_counter("writers_revoked"), 0);
  EXPECT_TRUE(send_update(Update::RELEASE, "data"));
}

TEST_F(WriterBarrierTest, WriterThatReconnectsAfterTheRenamerIsNotRevoked) {
  ASSERT_TRUE(send_update(Update::REGISTER));
  run_for(5min);
  const Call& rename = start(make_publication());
  EXPECT_TRUE(is_waiting(rename, 1900ms));
  finish_callback(receive_callback());
  EXPECT_TRUE(wait_for(rename));
}

TEST_F(WriterBarrierTest, OnlyTheFirstFileOfASilentWriterDelaysABarrier) {
  ASSERT_TRUE(send_update(Update::REGISTER));
  const proto::Request first_open = make_open();
  file_ = create(make_create(a_, "second"));
  ASSERT_TRUE(send_update(Update::REGISTER));
  run_for(5min);
  EXPECT_FALSE(is_waiting(start(first_open), 2600ms));
  EXPECT_FALSE(is_waiting(start(make_open())));
  EXPECT_EQ(get_counter("writers_revoked"), 2);
}

TEST_F(WriterBarrierTest, NewLeaderRestartsTheTimeout) {
  ASSERT_TRUE(send_update(Update::REGISTER));
  const Call& open = start(make_open());
  run_for(9s);
  fail_over();
  EXPECT_TRUE(is_waiting(open, 12s));
  EXPECT_FALSE(is_waiting(open, 1s));
}

TEST_F(WriterBarrierTest, PollingWriterIsRevokedAfterAMinuteWithoutProgress) {
  ASSERT_TRUE(send_update(Update::REGISTER));
  const Call& open = start(make_open());
  proto::Request request = make_poll();
  auto& poll = *request.mutable_poll_writer_callbacks();
  *poll.add_running_callbacks() = receive_callback();
  for (int poll_count = 1; poll_count <= 50; ++poll_count) {
    poll.set_progress(std::min(poll_count, 31));
    ASSERT_TRUE(send(request));
  }
  EXPECT_EQ(get_counter("writers_revoked"), 0);
  ASSERT_TRUE(send(request));
  EXPECT_FALSE(is_waiting(open));
  EXPECT_EQ(get_counter("writers_revoked"), 1);
}

TEST_F(WriterBarrierTest, OnlyTheSilentOneOfTwoWritersIsRevoked) {
  ASSERT_TRUE(send_update(Update::REGISTER));
  run_for(20s);
  ASSERT_TRUE(send_update(Update::REGISTER, "", kOtherSession));
  const Call& open = start(make_open());
  finish_callback(receive_callback(kOtherSession), kOtherSession);
  ASSERT_TRUE(wait_for(open));
  EXPECT_TRUE(send_update(Update::RELEASE, "data", kOtherSession));
  EXPECT_TRUE(send(make_publication()).has_error(Error::kFileAbandoned));
}

TEST_F(WriterBarrierTest, RenameRevokesNoSilentWriter) {
  ASSERT_TRUE(send_update(Update::REGISTER));
  for (const auto& host : {make_host("publisher"), make_host("writer", "reboot")}) {
    EXPECT_TRUE(send(make_publication(host)).has_error(Error::kFileAbandoned));
    EXPECT_TRUE(send_update(Update::KEEP, "data"));
  }
}

}  // namespace
}  // namespace tetherfs::metadata
