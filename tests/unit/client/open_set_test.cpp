#include "client/open_set.h"

#include <gmock/gmock.h>

namespace tetherfs::client {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class OpenSetTest : public testing::Test {
 protected:
  // Returns the added ids and the negated removed ids, from reports of at most two ids.
  std::vector<int> run_round(std::vector<std::uint64_t> objects, bool is_stored) {
    proto::ReportOpenReply reply;
    reply.set_is_stored(is_stored);
    std::vector<int> ids;
    for (set_.start_round(std::move(objects)); set_.is_report_due();) {
      const proto::ReportOpenRequest report = set_.make_report(++version_, 2);
      EXPECT_LE(report.objects_size() + report.removed_objects_size(), 2);
      for (const auto id : report.objects()) ids.push_back(static_cast<int>(id));
      for (const auto id : report.removed_objects()) ids.push_back(-static_cast<int>(id));
      set_.confirm_report(report, reply);
    }
    return ids;
  }

  OpenSet set_;
  std::uint64_t version_ = 0;
};

TEST_F(OpenSetTest, ReportsOnlyDifferences) {
  EXPECT_THAT(run_round({1, 2, 3}, true), ElementsAre(1, 2, 3));
  EXPECT_THAT(run_round({1, 2, 3}, true), IsEmpty());
  EXPECT_THAT(run_round({2, 4}, true), ElementsAre(4, -1, -3));
}

TEST_F(OpenSetTest, ReportsEverythingInEachRoundThatTheLeaderDoesNotStore) {
  run_round({1, 2, 3}, true);
  EXPECT_THAT(run_round({1, 2, 3}, false), ElementsAre(1, 2, 3));
  EXPECT_THAT(run_round({1, 2, 3}, true), ElementsAre(1, 2, 3));
  EXPECT_THAT(run_round({1, 2, 3}, true), IsEmpty());
}

}  // namespace
}  // namespace tetherfs::client
