#include "metadata/leases/size_watches.h"
#include "unit/metadata/writer_fixture.h"

namespace tetherfs::metadata {
namespace {

using namespace std::chrono_literals;

class SizeWatchTest : public WriterTest {
 protected:
  static constexpr std::uint64_t kWatcher = 201;

  // Acknowledges `previous`.
  proto::Request make_watch(const proto::WatchSizesReply& previous = {}, bool waits = true) {
    proto::Request request = make_request(get_partition(file_));
    proto::WatchSizesRequest& poll = *request.mutable_watch_sizes();
    poll.set_client(kWatcher);
    poll.set_sequence(++poll_count_);
    poll.add_files(to_underlying(file_));
    poll.set_waits(waits);
    poll.set_term(previous.term());
    poll.set_epoch(previous.epoch());
    poll.set_acknowledged_number(previous.change_number());
    return request;
  }

  proto::WatchSizesReply send_watch(const proto::WatchSizesReply& previous = {}) {
    return send(make_watch(previous)).value().watch_sizes();
  }

 private:
  std::uint64_t poll_count_ = 0;
};

TEST_F(SizeWatchTest, TruncationWaitsForTheAcknowledgement) {
  const proto::WatchSizesReply first = send_watch();
  const Call& truncation = start(make_truncation(1));
  const proto::WatchSizesReply second = send_watch(first);
  EXPECT_EQ(second.epoch(), first.epoch());
  ASSERT_EQ(second.changed_files_size(), 1);
  EXPECT_EQ(send_watch(first).changed_files_size(), 1);
  EXPECT_TRUE(is_waiting(truncation));
  const Call& poll = start(make_watch(second));
  EXPECT_FALSE(is_waiting(truncation));
  EXPECT_TRUE(is_waiting(poll));
}

TEST_F(SizeWatchTest, ChangeOfTheWatcherDoesNotWait) {
  send_watch();
  proto::Request truncation = make_truncation(1);
  truncation.mutable_size_lease()->set_client(kWatcher);
  EXPECT_FALSE(is_waiting(start(truncation)));
}

TEST_F(SizeWatchTest, WatcherThatNeverAcknowledgesGetsANewEpoch) {
  const proto::WatchSizesReply first = send_watch();
  const Call& truncation = start(make_truncation(1));
  EXPECT_TRUE(is_waiting(truncation, SizeWatches::kTimeout - 1s));
  EXPECT_EQ(send_watch(first).epoch(), first.epoch());
  EXPECT_FALSE(is_waiting(truncation, 1500ms));
  EXPECT_NE(send_watch(first).epoch(), first.epoch());
}

TEST_F(SizeWatchTest, RetriesOfATruncationDoNotRestartTheTimeout) {
  const proto::WatchSizesReply first = send_watch();
  const proto::Request truncation = make_truncation(1);
  std::optional<Reply> reply;
  for (int attempt_count = 0; !reply; ++attempt_count) {
    ASSERT_LE(attempt_count, SizeWatches::kTimeout / 500ms);
    reply = simulation_.try_run_task(call(truncation, runtime::kNoDeadline), 500ms);
    if (!reply) EXPECT_EQ(send_watch(first).epoch(), first.epoch());
  }
  EXPECT_TRUE(*reply);
  EXPECT_NE(send_watch(first).epoch(), first.epoch());
}

TEST_F(SizeWatchTest, RetryAfterASlowAcknowledgementDoesNotWaitAgain) {
  const proto::WatchSizesReply first = send_watch();
  const proto::Request truncation = make_truncation(1);
  const Call& attempt = start(truncation);
  const proto::WatchSizesReply second = send_watch(first);
  ASSERT_TRUE(is_waiting(attempt, 500ms));
  start(make_watch(second));
  ASSERT_FALSE(is_waiting(attempt));
  EXPECT_FALSE(is_waiting(start(truncation)));
}

TEST_F(SizeWatchTest, OvertakenPollRemovesNoFile) {
  proto::Request overtaken = make_watch();
  overtaken.mutable_watch_sizes()->clear_files();
  send_watch();
  start(overtaken);
  run_for(50ms);
  EXPECT_TRUE(is_waiting(start(make_truncation(1))));
}

}  // namespace
}  // namespace tetherfs::metadata
