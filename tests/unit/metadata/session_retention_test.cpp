#include <chrono>

#include <gtest/gtest.h>

#include "metadata/state/header.h"
#include "unit/metadata/partition_fixture.h"

namespace tetherfs::metadata {
namespace {

class SessionRetentionTest : public PartitionTest {
 protected:
  std::chrono::milliseconds get_retention(const proto::Request& expired_request) {
    const proto::Response response =
        simulation_.run_task(partitions_[0]->handle_request(expired_request));
    EXPECT_EQ(response.error(), to_underlying(Error::kOutcomeUnknown));
    return std::chrono::milliseconds(response.session_retention_milliseconds());
  }
};

// An expired session has been idle between two passes.
TEST_F(SessionRetentionTest, RefusalReportsTheTimeSinceThePassBeforeTheLastExpiry) {
  constexpr std::chrono::milliseconds kPassInterval = std::chrono::seconds(kSessionTimeout) / 4;
  const proto::Request request = make_create(kRootId, "file");
  create(request);
  ASSERT_TRUE(simulation_.run_until([&] { return get_counter("sessions_expired") > 0; },
                                    2 * kSessionTimeout));
  EXPECT_GE(get_retention(request), kPassInterval);
  EXPECT_LT(get_retention(request), kPassInterval + std::chrono::seconds(1));
  run_for(std::chrono::minutes(1));
  EXPECT_GE(get_retention(request), kPassInterval + std::chrono::minutes(1));
}

// Each request has a send time for which the next pass marks its session, and follows a pass at
// another offset.
TEST_F(SessionRetentionTest, RetentionIsAtMostTheAgeOfAnExecutedRequest) {
  run_for(kSessionTimeout);
  for (int round = 0; round < 8; ++round) {
    run_for(std::chrono::seconds(kSessionTimeout) / 32 * round);
    proto::Request request = make_create(kRootId, std::to_string(round));
    request.mutable_mutation()->mutable_id()->set_first_send_time(round + 1);
    const std::uint64_t expiry_count = get_counter("sessions_expired");
    const runtime::Duration start_time = simulation_.get_time();
    create(request);
    ASSERT_TRUE(simulation_.run_until(
        [&] { return get_counter("sessions_expired") > expiry_count; }, kSessionTimeout));
    const std::chrono::milliseconds retention = get_retention(request);
    EXPECT_LE(retention, simulation_.get_time() - start_time) << round;
  }
}

// A leader of that version may have expired a session just after its last mutation.
TEST_F(SessionRetentionTest, RetentionAtFeatureVersion4StartsAtTheLastExpiry) {
  const proto::Request request = make_create(kRootId, "file");
  create(request);
  ASSERT_TRUE(simulation_.run_until([&] { return get_counter("sessions_expired") > 0; },
                                    2 * kSessionTimeout));
  cluster_map_.set_feature_version(4);
  Header header(replicas_[0].get_store());
  header.load();
  header.update([](proto::PartitionHeader& record) { record.set_feature_version(4); });
  replicas_[0].fail_over();
  run_for(std::chrono::milliseconds(100));
  EXPECT_LT(get_retention(request), std::chrono::seconds(1));
}

using KnownIssueSessionRetentionTest = SessionRetentionTest;

TEST_F(KnownIssueSessionRetentionTest, RefusalPermitsNoNewSendTimeWithoutLeases) {
  cluster_map_.set_are_leases_disabled(true);
  const proto::Request request = make_create(kRootId, "file");
  create(request);
  run_for(2 * kSessionTimeout);
  EXPECT_EQ(get_retention(request).count(), 0) << "the known issue is fixed: replace this test";
}

}  // namespace
}  // namespace tetherfs::metadata
