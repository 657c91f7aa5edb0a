#include <chrono>

#include <gtest/gtest.h>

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

TEST_F(SessionRetentionTest, RefusalReportsTheTimeSinceTheLastExpiry) {
  const proto::Request request = make_create(kRootId, "file");
  create(request);
  ASSERT_TRUE(simulation_.run_until([&] { return get_counter("sessions_expired") > 0; },
                                    2 * kSessionTimeout));
  EXPECT_LT(get_retention(request), std::chrono::seconds(1));
  run_for(std::chrono::minutes(1));
  EXPECT_GE(get_retention(request), std::chrono::minutes(1));
}

}  // namespace
}  // namespace tetherfs::metadata
