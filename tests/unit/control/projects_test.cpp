#include <chrono>
#include <string>
#include <tuple>

#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>

#include "control/projects/project_table.h"
#include "control/projects/usage_aggregator.h"

namespace tetherfs::control {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;

class ProjectTableTest : public testing::Test {
 protected:
  std::string get_refusal(const std::string& request_text) {
    proto::ChangeProjectsRequest request;
    EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(request_text, &request));
    return apply_project_change(request, table_).refusal();
  }

  proto::ProjectTable table_;
};

TEST_F(ProjectTableTest, RefusalNamesItsCauseAndChangesNothing) {
  ASSERT_EQ(get_refusal("create_project { name: 'a' root: 5 }"), "");
  const std::string previous_table = table_.SerializeAsString();
  EXPECT_THAT(get_refusal("create_project { name: 'a' root: 6 }"), HasSubstr("another root"));
  EXPECT_THAT(get_refusal("create_project { name: 'b' root: 5 }"), HasSubstr("root of project a"));
  EXPECT_THAT(get_refusal("create_project { name: 'b c' root: 6 }"), HasSubstr("letters"));
  EXPECT_THAT(get_refusal("create_project { name: 'b' }"), HasSubstr("not an object id"));
  EXPECT_THAT(get_refusal("set_quota { quota { max_bytes: 1 } }"), HasSubstr("needs a project"));
  EXPECT_THAT(get_refusal("set_quota { quota { scope { project: 0 } } }"), HasSubstr("no project"));
  EXPECT_THAT(get_refusal(""), HasSubstr("no change"));
  EXPECT_EQ(table_.SerializeAsString(), previous_table);
}

TEST_F(ProjectTableTest, RepeatedCreationKeepsTheIdAndARemovedIdIsNotReused) {
  ASSERT_EQ(get_refusal("create_project { name: 'a' root: 5 }"), "");
  ASSERT_EQ(get_refusal("create_project { name: 'a' root: 5 }"), "");
  ASSERT_EQ(get_refusal("set_quota { quota { scope { project: 1 uid: 3 } max_files: 1 } }"), "");
  ASSERT_EQ(get_refusal("remove_project: 1"), "");
  ASSERT_EQ(get_refusal("create_project { name: 'a' root: 5 }"), "");
  EXPECT_THAT(table_.projects(), ElementsAre(testing::Property(&proto::Project::id, 2)));
  EXPECT_EQ(table_.quotas_size(), 0);
}

TEST_F(ProjectTableTest, OmittedLimitStays) {
  ASSERT_EQ(get_refusal("set_quota { quota { scope { uid: 0 } max_bytes: 8 max_files: 9 } }"), "");
  ASSERT_EQ(get_refusal("set_quota { quota { scope { uid: 0 } max_files: 0 } }"), "");
  EXPECT_EQ(table_.quotas(0).ShortDebugString(), "scope { uid: 0 } max_bytes: 8 max_files: 0");
}

class UsageAggregatorTest : public ProjectTableTest {
 protected:
  UsageAggregatorTest() { aggregator_.set_partition_count(2); }

  proto::ReportUsageRequest make_report(std::uint32_t partition, Term term, std::uint64_t sequence,
                                        std::uint64_t byte_count) {
    proto::ReportUsageRequest report;
    report.set_partition(partition);
    report.set_term(term);
    report.set_sequence(sequence);
    report.set_is_complete(true);
    if (sequence > 1) report.set_quota_version(table_.version());
    *report.add_counters() = protocol::encode({0, 7}, {byte_count, 1});
    return report;
  }

  bool is_accepted(const proto::ReportUsageRequest& report) {
    return !aggregator_.handle_report(report, now_).is_session_unknown();
  }

  std::uint64_t get_total_bytes() {
    return aggregator_.get_usage({}, now_).counters(0).usage().byte_count();
  }

  runtime::MonotonicTime now_;
  UsageAggregator aggregator_{table_};
};

TEST_F(UsageAggregatorTest, DelayedReportsHaveNoEffect) {
  ASSERT_TRUE(is_accepted(make_report(0, 2, 1, 10)));
  ASSERT_TRUE(is_accepted(make_report(0, 2, 2, 20)));
  EXPECT_FALSE(is_accepted(make_report(0, 2, 1, 10)));
  EXPECT_FALSE(is_accepted(make_report(0, 1, 1, 5)));
  EXPECT_FALSE(is_accepted(make_report(0, 2, 4, 40)));
  EXPECT_FALSE(is_accepted(make_report(2, 2, 1, 40)));
  EXPECT_EQ(get_total_bytes(), 20);
}

TEST_F(UsageAggregatorTest, RepeatedReportGetsTheChangesAgain) {
  ASSERT_EQ(get_refusal("set_quota { quota { scope { uid: 7 } max_bytes: 100 } }"), "");
  ASSERT_TRUE(is_accepted(make_report(0, 1, 1, 10)));
  ASSERT_TRUE(is_accepted(make_report(1, 1, 1, 5)));
  for (int repetition = 0; repetition < 2; ++repetition) {
    const auto reply = aggregator_.handle_report(make_report(0, 1, 2, 10), now_);
    ASSERT_EQ(reply.quotas_size(), 1);
    EXPECT_EQ(reply.quotas(0).usage().byte_count(), 15);
  }
}

TEST_F(UsageAggregatorTest, SilentPartitionKeepsItsUsageAndMayReturnWithALowerTerm) {
  ASSERT_TRUE(is_accepted(make_report(0, 9, 1, 10)));
  now_ += 11s;
  EXPECT_THAT(aggregator_.get_usage({}, now_).silent_partitions(), ElementsAre(0));
  EXPECT_EQ(get_total_bytes(), 10);
  EXPECT_TRUE(is_accepted(make_report(0, 3, 1, 4)));
  EXPECT_EQ(get_total_bytes(), 4);
}

TEST_F(UsageAggregatorTest, CountersBeyondOneMessageAreInTheNextPage) {
  proto::ReportUsageRequest report = make_report(0, 1, 1, 10);
  for (std::uint64_t uid = 0; uid < protocol::kMaxCountersPerMessage; ++uid) {
    *report.add_counters() = protocol::encode({1, uid}, {0, 1});
  }
  ASSERT_TRUE(is_accepted(report));
  proto::GetUsageRequest request;
  *request.mutable_first_scope() = aggregator_.get_usage({}, now_).next_scope();
  const proto::GetUsageReply last_page = aggregator_.get_usage(request, now_);
  EXPECT_EQ(std::tuple(last_page.counters_size(), last_page.has_next_scope()),
            std::tuple(1, false));
}

TEST_F(UsageAggregatorTest, TrashOfAllPartitionsIsEvictedOldestFirstOnlyAboveTheLimit) {
  const Timestamp wall_time(100h);
  std::uint64_t sequence = 0;
  const auto run_interval = [&](double fill_percent, std::chrono::nanoseconds oldest_time) {
    const runtime::MonotonicTime now(++sequence * 9s);
    aggregator_.update_eviction_time(fill_percent, wall_time, now);
    proto::ReportUsageReply reply;
    for (const std::uint32_t partition : {0, 1}) {
      proto::ReportUsageRequest report = make_report(partition, 1, sequence, 0);
      report.set_oldest_trash_time((partition == 0 ? oldest_time : 99h).count());
      reply = aggregator_.handle_report(report, now);
    }
    return std::chrono::nanoseconds(reply.trash_eviction_time());
  };
  for (int count = 0; count < 3; ++count) EXPECT_EQ(run_interval(90, 20h), 0h);
  EXPECT_EQ(run_interval(91, 20h), 0h);
  EXPECT_EQ(run_interval(91, 20h), 30h);
  EXPECT_EQ(run_interval(91, 36h), 30h);
  EXPECT_EQ(run_interval(91, 36h), 44h);
  ASSERT_EQ(get_refusal("set_trash_eviction_percent: 95"), "");
  EXPECT_EQ(run_interval(91, 45h), 0h);
  EXPECT_THAT(get_refusal("set_trash_eviction_percent: 0"), HasSubstr("from 1 to 100"));
}

class TrashEvictionTest : public UsageAggregatorTest {
 protected:
  // Returns the eviction time after 9 s in which `partition_count` partitions have reported.
  std::chrono::nanoseconds run_interval(double fill_percent, std::chrono::nanoseconds oldest_time,
                                        std::uint32_t partition_count = 2) {
    const runtime::MonotonicTime now(++sequence_ * 9s);
    aggregator_.update_eviction_time(fill_percent, Timestamp(100h), now);
    proto::ReportUsageReply reply;
    for (std::uint32_t partition = 0; partition < partition_count; ++partition) {
      proto::ReportUsageRequest report = make_report(partition, 1, sequence_, 0);
      report.set_oldest_trash_time(oldest_time.count());
      reply = aggregator_.handle_report(report, now);
    }
    return std::chrono::nanoseconds(reply.trash_eviction_time());
  }

  std::uint64_t sequence_ = 0;
};

TEST_F(TrashEvictionTest, NoStepWhileAPartitionIsSilent) {
  run_interval(50, 20h);
  for (int count = 0; count < 5; ++count) EXPECT_EQ(run_interval(95, 20h, 1), 0h);
}

TEST_F(TrashEvictionTest, NoFirstStepWhileTheLevelFalls) {
  run_interval(50, 20h);
  for (const double percent : {95, 94, 93, 92, 91}) EXPECT_EQ(run_interval(percent, 20h), 0h);
}

TEST_F(TrashEvictionTest, NoStepWhileTheLastOneStillFreesSpace) {
  for (int count = 0; count < 2; ++count) run_interval(99, 20h);
  ASSERT_EQ(run_interval(99, 20h), 30h);
  for (const double percent : {98, 97, 96, 95}) EXPECT_EQ(run_interval(percent, 36h), 30h);
  run_interval(95, 36h);
  EXPECT_EQ(run_interval(95, 36h), 44h);
}

TEST_F(UsageAggregatorTest, ProjectsAreCurrentOnlyLongAfterARetagOrALateReport) {
  std::uint64_t sequence = 0;
  const auto run_seconds = [&](int second_count, bool is_retagging = false) {
    proto::ReportUsageReply reply;
    for (int count = 0; count < second_count; ++count) {
      now_ += 1s;
      proto::ReportUsageRequest report = make_report(0, 1, ++sequence, 0);
      if (is_retagging) report.add_retagging_projects(1);
      EXPECT_TRUE(is_accepted(report));
      reply = aggregator_.handle_report(make_report(1, 1, sequence, 0), now_);
    }
    return reply.are_projects_current();
  };
  EXPECT_FALSE(run_seconds(20));
  EXPECT_TRUE(run_seconds(20));
  EXPECT_FALSE(run_seconds(1, /*is_retagging=*/true));
  EXPECT_FALSE(run_seconds(20));
  EXPECT_TRUE(run_seconds(20));
  now_ += 5s;
  EXPECT_FALSE(run_seconds(1));
}

}  // namespace
}  // namespace tetherfs::control
