#include "protocol/host_table.h"
#include "unit/metadata/writer_fixture.h"

namespace tetherfs::metadata {
namespace {

using namespace std::chrono_literals;

class EvictionTest : public WriterTest {
 protected:
  EvictionTest() {
    cluster_map_.set_feature_version(protocol::kMaxFeatureVersion);
    cluster_map_.set_version(10);
  }

  void advance_epoch(const char* host = "node") {
    protocol::advance_host_epoch(*cluster_map_.mutable_host_table(), host, cluster_map_.version());
    cluster_map_.set_version(cluster_map_.version() + 1);
  }

  proto::Request make_table_request() {
    proto::Request request = make_request(get_partition(a_));
    request.mutable_apply_host_table()->set_map_version(cluster_map_.version());
    return request;
  }

  static proto::Request add_epoch(proto::Request request, std::optional<std::uint64_t> epoch,
                                  const char* host = "node") {
    request.set_host_key(protocol::compute_host_key(host));
    if (epoch) request.set_host_epoch(*epoch);
    return request;
  }
};

TEST_F(EvictionTest, RefusesOnlyThatHostAndItsEarlierCallsAlsoAfterTheReadmission) {
  for (const char* host : {"z", "node", "a"}) advance_epoch(host);
  EXPECT_TRUE(send(add_epoch(make_create(a_, "x"), 0)).has_error(Error::kHostEvicted));
  EXPECT_TRUE(send(add_epoch(make_create(a_, "x"), 1)).has_error(Error::kHostEvicted));
  EXPECT_TRUE(send(add_epoch(make_create(a_, "other"), 0, "node2")));
  advance_epoch();
  fail_over();
  EXPECT_TRUE(send(add_epoch(make_create(a_, "x"), 0)).has_error(Error::kHostEvicted));
  EXPECT_TRUE(send(add_epoch(make_create(a_, "x"), 2)));
}

TEST_F(EvictionTest, ClientWithoutEpochsIsRefusedUntilTheReadmission) {
  advance_epoch();
  EXPECT_TRUE(send(add_epoch(make_create(a_, "x"), {})).has_error(Error::kNotPermitted));
  advance_epoch();
  EXPECT_TRUE(send(add_epoch(make_create(a_, "x"), {})));
}

TEST_F(EvictionTest, RetryGetsTheStoredReply) {
  const proto::Request request = add_epoch(make_rename(a_, "source", b_, "target"), 0);
  ASSERT_TRUE(send(request));
  advance_epoch();
  ASSERT_TRUE(send(make_table_request()));
  EXPECT_TRUE(send(request));
}

TEST_F(EvictionTest, RefusesTheCommitOfAnAttemptThatBeganEarlier) {
  is_held_ = [](const proto::Request& request) { return request.has_prepare(); };
  const Call& rename = start(add_epoch(make_rename(a_, "source", b_, "target"), 0));
  run_for(10ms);
  advance_epoch();
  ASSERT_TRUE(send(make_table_request()));
  release_requests();
  EXPECT_TRUE(wait_for(rename).has_error(Error::kHostEvicted));
  EXPECT_EQ(resolve_path(file_).value(), "/a/source");
  EXPECT_EQ(count_transaction_records(), 0);
}

TEST_F(EvictionTest, WaitsForAStagedAttemptWhichKeepsItsResult) {
  is_held_ = [](const proto::Request& request) {
    return is_decision(request) || request.has_fence_attempt();
  };
  const proto::Request rename = add_epoch(make_rename(a_, "source", b_, "target"), 0);
  ASSERT_TRUE(send(rename));
  fail_over();
  advance_epoch();
  const Call& eviction = start(make_table_request());
  const Call& retry = start(rename);
  run_for(500ms);
  EXPECT_TRUE(!eviction || eviction->has_error(Error::kOverloaded));
  release_requests();
  EXPECT_TRUE(wait_for(retry));
  EXPECT_TRUE(send(make_table_request()));
  EXPECT_EQ(lookup(b_, "target").value(), file_);
}

TEST_F(EvictionTest, AcceptsALossReportButNoBytes) {
  ASSERT_TRUE(send_update(Update::REGISTER));
  advance_epoch();
  EXPECT_TRUE(send(add_epoch(make_write(make_update(Update::KEEP), "data"), 0))
                  .has_error(Error::kHostEvicted));
  EXPECT_TRUE(send(add_epoch(make_write(make_update(Update::REPORT_LOSS)), 0)));
  EXPECT_TRUE(send(make_publication()).has_error(Error::kWriteLost));
}

TEST_F(EvictionTest, RefusedTruncationRevokesNoWriter) {
  ASSERT_TRUE(send_update(Update::REGISTER));
  advance_epoch();
  EXPECT_TRUE(send(add_epoch(make_truncation(), 0)).has_error(Error::kHostEvicted));
  EXPECT_TRUE(send_update(Update::KEEP, "data"));
}

TEST_F(EvictionTest, PartitionFollowsATableThatAForcedRecoveryHasReverted) {
  advance_epoch();
  ASSERT_TRUE(send(make_table_request()));
  cluster_map_.clear_host_table();
  cluster_map_.set_version(cluster_map_.version() + 1);
  EXPECT_TRUE(send(add_epoch(make_create(a_, "x"), 0)));
}

}  // namespace
}  // namespace tetherfs::metadata
