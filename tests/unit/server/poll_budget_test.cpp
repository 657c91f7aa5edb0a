// The polls of a mount that watches a file in each of many partitions, while those do not answer.
#include <deque>
#include <memory>
#include <string_view>

#include "rpc/envelope.h"
#include "unit/server/relay/relay_fixture.h"

namespace tetherfs::server {
namespace {

using namespace std::chrono_literals;

class PollBudgetTest : public RelayFixture {
 protected:
  static constexpr std::uint32_t kPartitionCount = 96;

  struct WatchedFile {
    Attributes file;  // Its size is that of the last refresh.
    std::unique_ptr<client::SizeWatch> watch{};
  };

  PollBudgetTest() : RelayFixture({}, {.replica_count = 3, .partition_count = kPartitionCount}) {
    for (std::uint32_t partition = 0; partition < kPartitionCount; ++partition) {
      const Attributes directory =
          run(writer_->create_directory({}, kRootId, std::to_string(partition),
                                        {.partition = partition}))
              .value();
      WatchedFile& watched = files_.emplace_back(
          WatchedFile{run(writer_->create_file({}, directory.id, "file", {})).value().attributes});
      watched.watch = mount_.client->watch_size(watched.file.id, [&watched](Attributes file, bool) {
        return record_size(watched, file.size);
      });
      watched.watch->start({.content_version = watched.file.content_version});
      run(watched.watch->wait_for_start(runtime::kNoDeadline));
    }
    get_network().set_loss_filter([this](std::string_view frame) { return filter_frame(frame); });
  }
  void TearDown() override { get_network().set_loss_filter({}); }

  static Task<bool> record_size(WatchedFile& watched, std::uint64_t size) {
    watched.file.size = size;
    co_return true;
  }

  bool filter_frame(std::string_view frame) {
    proto::Envelope envelope;
    if (rpc::find_peer_batch(frame) || !rpc::parse_envelope(frame, envelope)) return false;
    const proto::Request& request = envelope.request();
    if (request.has_watch_sizes()) ++poll_count_;
    if (request.has_query()) ++query_count_;
    return (drops_polls_ && request.has_watch_sizes()) ||
           (drops_reports_ && (request.has_report_sessions() || request.has_confirm_sessions()));
  }

  // Counts each attempt, and each forwarded copy.
  std::int64_t measure_polls_per_second() {
    run_for(10s);
    poll_count_ = 0;
    run_for(10s);
    return poll_count_ / 10;
  }

  void expect_changes_to_arrive() {
    for (const WatchedFile& watched : files_)
      EXPECT_TRUE(run(writer_->set_attributes({}, watched.file.id, {.size = 1}, Via::kHandle)));
    run_for(3s);
    for (const WatchedFile& watched : files_) EXPECT_EQ(watched.file.size, 1);
  }

  RelayClient& mount_ = add_client();
  std::deque<WatchedFile> files_;
  std::int64_t poll_count_ = 0;
  std::int64_t query_count_ = 0;
  bool drops_polls_ = false;
  bool drops_reports_ = false;
};

TEST_F(PollBudgetTest, PartitionsWithoutALeaderGetFewPollsAndRecover) {
  for (const std::uint32_t server : {1, 3, 4, 6}) cluster_.stop_server(server);
  EXPECT_LE(measure_polls_per_second(), 12);
  for (const std::uint32_t server : {1, 3, 4, 6}) cluster_.restart_server(server);
  run_for(20s);
  expect_changes_to_arrive();
}

TEST_F(PollBudgetTest, LeadersThatDoNotAnswerGetFewPollsAndRecover) {
  drops_polls_ = drops_reports_ = true;
  EXPECT_LE(measure_polls_per_second(), 12);
  drops_polls_ = drops_reports_ = false;
  run_for(5s);
  expect_changes_to_arrive();
}

TEST_F(PollBudgetTest, ChangesWaitForAllWatchesBehindARelayThatReachesNoLeader) {
  drops_reports_ = true;
  run_for(20s);
  for (const WatchedFile& watched : files_) {
    EXPECT_TRUE(run(writer_->set_attributes({}, watched.file.id, {.size = 1}, Via::kHandle)));
    EXPECT_EQ(watched.file.size, 1);
  }
}

TEST_F(PollBudgetTest, RetriesOfAQuerySlowDownDuringAnOutage) {
  for (const std::uint32_t server : {1, 3, 4, 6}) cluster_.stop_server(server);
  run_for(5s);
  query_count_ = 0;
  EXPECT_FALSE(
      run(writer_->get_attributes({.timeout = 20s}, files_.back().file.id, Via::kDescriptor)));
  EXPECT_LE(query_count_, 500);
}

}  // namespace
}  // namespace tetherfs::server
