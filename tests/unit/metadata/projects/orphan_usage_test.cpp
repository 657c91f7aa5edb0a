// An orphan is kept while it may be open, and counts as usage only while it is known to be.
#include <cstdint>
#include <vector>

#include "metadata/shard_context.h"
#include "unit/metadata/projects/project_fixture.h"

namespace tetherfs::metadata {
namespace {

class OrphanUsageTest : public ProjectTest {
 protected:
  static constexpr Usage kRootUsage{0, 1};
  static constexpr Usage kUsageWithFile{3, 2};
  static constexpr int kRoundsPerGracePeriod = 3;

  // Replaces the client's set.
  void report_set(const std::vector<ObjectId>& objects) { send_report(0, objects); }

  void renew_set(int grace_period_count) {
    for (int round = 0; round < grace_period_count * kRoundsPerGracePeriod; ++round) {
      send_report(version_, {});
      run_for(kOrphanGrace / kRoundsPerGracePeriod);
    }
  }

  void send_report(std::uint64_t base_version, const std::vector<ObjectId>& objects) {
    proto::Request request = make_request(get_partition(root_));
    proto::ReportOpenRequest& report = *request.mutable_report_open();
    report.set_client(1);
    report.set_base_version(base_version);
    report.set_version(++version_);
    for (const ObjectId object : objects) report.add_objects(to_underlying(object));
    EXPECT_TRUE(send(request).value().report_open().is_stored());
  }

  void expect_kept_without_charge(ObjectId orphan) {
    EXPECT_EQ(get_usage(scope_), kRootUsage);
    EXPECT_TRUE(get_attributes(orphan, Via::kDescriptor));
  }

  const ObjectId root_ = create(make_mkdir(kRootId, "project", 1));
  const UsageScope scope_{.project = create_project(root_, "project")};
  const ObjectId file_ = create(make_create(root_, "file", "123"));
  std::uint64_t version_ = 0;
};

TEST_F(OrphanUsageTest, FileWhoseReportsEndAfterItsRemovalIsNotCharged) {
  ASSERT_TRUE(send(make_remove(root_, "file")));
  report_set({file_});
  renew_set(1);
  run_for(kOrphanGrace);
  expect_kept_without_charge(file_);
}

TEST_F(OrphanUsageTest, NewSetDoesNotRenewTheMembersOfTheOldOne) {
  report_set({file_});
  run_for(kOrphanGrace / 3);
  ASSERT_TRUE(send(make_remove(root_, "file")));
  run_for(kOrphanGrace * 4 / 3);
  report_set({root_});
  renew_set(1);
  EXPECT_EQ(get_usage(scope_), kRootUsage);
  EXPECT_FALSE(get_attributes(file_, Via::kDescriptor));
}

TEST_F(OrphanUsageTest, ChargeEndsAndResumesWithTheReports) {
  report_set({file_});
  ASSERT_TRUE(send(make_remove(root_, "file")));
  renew_set(2);
  EXPECT_EQ(get_usage(scope_), kUsageWithFile);
  send_report(version_, {});
  run_for(2 * kOrphanGrace);
  expect_kept_without_charge(file_);
  report_set({file_});  // The leader has dropped the set of the silent client.
  renew_set(2);
  EXPECT_EQ(get_usage(scope_), kUsageWithFile);
}

TEST_F(OrphanUsageTest, ReportedFifoIsNotCharged) {
  proto::Request creation = make_create(root_, "fifo");
  creation.mutable_mutation()->mutable_create()->set_type(to_underlying(ObjectType::kFifo));
  const ObjectId fifo = create(creation);
  report_set({fifo});
  for (const char* name : {"fifo", "file"}) ASSERT_TRUE(send(make_remove(root_, name)));
  renew_set(3);
  expect_kept_without_charge(fifo);
}

TEST_F(OrphanUsageTest, ReportToANewLeaderChargesNothingBeforeTheTimeout) {
  ASSERT_TRUE(send(make_remove(root_, "file")));
  for (FakeReplica& replica : replicas_) replica.fail_over();
  run_for(kOrphanGrace / 3);
  report_set({file_});
  expect_kept_without_charge(file_);
}

}  // namespace
}  // namespace tetherfs::metadata
