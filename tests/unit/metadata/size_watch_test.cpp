#include "metadata/leases/size_watches.h"
#include "protocol/conversions.h"
#include "unit/metadata/writer_fixture.h"

namespace tetherfs::metadata {
namespace {

using namespace std::chrono_literals;

class SizeWatchTest : public WriterTest {
 protected:
  static constexpr std::uint64_t kWatcher = 201;
  static constexpr std::uint64_t kWatch = 7;

  // Has received `previous`, and acknowledges nothing.
  proto::Request make_poll(const proto::WatchSizesReply& previous = {}) {
    proto::Request request = make_request(get_partition(file_));
    proto::WatchSizesRequest& poll = *request.mutable_watch_sizes();
    poll.set_client(kWatcher);
    poll.set_first_client(kWatcher);
    poll.set_sequence(++poll_count_);
    poll.set_term(previous.term());
    poll.set_epoch(previous.epoch());
    poll.set_received_number(previous.change_number());
    return request;
  }

  proto::Request make_update(const proto::WatchSizesReply& previous, std::uint64_t version) {
    proto::Request request = make_poll(previous);
    proto::SizeWatchUpdate& update = *request.mutable_watch_sizes()->add_updates();
    update.set_id(kWatch);
    update.set_file(to_underlying(file_));
    update.set_content_version(version);
    return request;
  }

  proto::Request make_end(const proto::WatchSizesReply& previous) {
    proto::Request request = make_poll(previous);
    request.mutable_watch_sizes()->add_ended_watches(kWatch);
    return request;
  }

  proto::WatchSizesReply send_poll(const proto::Request& request) {
    return send(request).value().watch_sizes();
  }

  proto::WatchSizesReply acknowledge_change(const proto::WatchSizesReply& reply) {
    return send_poll(make_update(reply, reply.changes(0).content_version()));
  }

  proto::WatchSizesReply start_watch() {
    return acknowledge_change(send_poll(make_update({}, /*version=*/0)));
  }

 private:
  std::uint64_t poll_count_ = 0;
};

TEST_F(SizeWatchTest, TruncationWaitsForTheAcknowledgement) {
  const proto::WatchSizesReply first = start_watch();
  EXPECT_EQ(first.changes_size(), 0);
  proto::Request waiting_poll = make_poll(first);
  waiting_poll.mutable_watch_sizes()->set_waits(true);
  const Call& poll = start(waiting_poll);
  EXPECT_TRUE(is_waiting(poll));
  const Call& truncation = start(make_truncation(1));
  EXPECT_FALSE(is_waiting(poll));
  const proto::WatchSizesReply second = send_poll(make_poll(first));
  EXPECT_EQ(second.epoch(), first.epoch());
  ASSERT_EQ(second.changes_size(), 1);
  EXPECT_EQ(second.changes(0).size(), 1);
  EXPECT_EQ(send_poll(make_poll(second)).changes_size(), 0);
  EXPECT_TRUE(is_waiting(truncation));
  acknowledge_change(second);
  EXPECT_FALSE(is_waiting(truncation));
}

TEST_F(SizeWatchTest, NewWatchReportsOnlyAnotherVersion) {
  const auto truncated = send(make_truncation(3)).value().mutation().attributes();
  const std::uint64_t version = protocol::decode(truncated).content_version;
  for (const std::uint64_t known_version : {version - 1, version, version + 1}) {
    const proto::WatchSizesReply reply = send_poll(make_update({}, known_version));
    EXPECT_EQ(reply.changes_size(), known_version == version ? 0 : 1);
    send_poll(make_end(reply));
  }
}

TEST_F(SizeWatchTest, WatchOfAnAbsentFileIsRefused) {
  proto::Request request = make_update({}, /*version=*/0);
  request.mutable_watch_sizes()->mutable_updates(0)->set_file(to_underlying(file_) + 1000);
  EXPECT_EQ(send_poll(request).refused_watches_size(), 1);
}

TEST_F(SizeWatchTest, ChangeOfTheWatcherOrItsSuccessorDoesNotWait) {
  start_watch();
  proto::Request truncation = make_truncation(1);
  truncation.mutable_size_lease()->set_client(kWatcher + 1);
  truncation.mutable_size_lease()->set_first_client(kWatcher);
  EXPECT_FALSE(is_waiting(start(truncation)));
}

TEST_F(SizeWatchTest, TruncationWaitsForTheSuccessorInPlaceOfItsPredecessor) {
  start_watch();
  const Call& truncation = start(make_truncation(1));
  ASSERT_TRUE(is_waiting(truncation));
  const auto send_as_successor = [&](proto::Request request) {
    request.mutable_watch_sizes()->set_client(kWatcher + 1);
    return send_poll(request);
  };
  const proto::WatchSizesReply reply = send_as_successor(make_update({}, /*version=*/0));
  EXPECT_TRUE(is_waiting(truncation));
  send_as_successor(make_update(reply, reply.changes(0).content_version()));
  EXPECT_FALSE(is_waiting(truncation));
}

TEST_F(SizeWatchTest, EndOfTheWatchEndsTheWait) {
  const proto::WatchSizesReply first = start_watch();
  const Call& truncation = start(make_truncation(1));
  ASSERT_TRUE(is_waiting(truncation));
  send_poll(make_end(first));
  EXPECT_FALSE(is_waiting(truncation));
}

TEST_F(SizeWatchTest, WatcherThatNeverAcknowledgesGetsANewEpoch) {
  const proto::WatchSizesReply first = start_watch();
  const Call& truncation = start(make_truncation(1));
  EXPECT_TRUE(is_waiting(truncation, SizeWatches::kTimeout - 1s));
  EXPECT_EQ(send_poll(make_poll(first)).epoch(), first.epoch());
  EXPECT_FALSE(is_waiting(truncation, 1500ms));
  EXPECT_NE(send_poll(make_poll(first)).epoch(), first.epoch());
}

TEST_F(SizeWatchTest, RetriesOfATruncationDoNotRestartTheTimeout) {
  const proto::WatchSizesReply first = start_watch();
  const proto::Request truncation = make_truncation(1);
  std::optional<Reply> reply;
  int attempt_count = 0;
  for (; !reply; ++attempt_count) {
    ASSERT_LE(attempt_count, SizeWatches::kTimeout / 500ms);
    reply = simulation_.try_run_task(call(truncation, runtime::kNoDeadline), 500ms);
    if (!reply) EXPECT_EQ(send_poll(make_poll(first)).epoch(), first.epoch());
  }
  EXPECT_TRUE(*reply);
  EXPECT_GT(attempt_count, 2);
  EXPECT_NE(send_poll(make_poll(first)).epoch(), first.epoch());
}

TEST_F(SizeWatchTest, RetryAfterASlowAcknowledgementDoesNotWaitAgain) {
  const proto::WatchSizesReply first = start_watch();
  const proto::Request truncation = make_truncation(1);
  const Call& attempt = start(truncation);
  ASSERT_TRUE(is_waiting(attempt, 500ms));
  acknowledge_change(send_poll(make_poll(first)));
  ASSERT_FALSE(is_waiting(attempt));
  EXPECT_FALSE(is_waiting(start(truncation)));
}

TEST_F(SizeWatchTest, OvertakenPollEndsNoWatch) {
  const proto::Request overtaken = make_end({});
  start_watch();
  start(overtaken);
  run_for(50ms);
  EXPECT_TRUE(is_waiting(start(make_truncation(1))));
}

}  // namespace
}  // namespace tetherfs::metadata
