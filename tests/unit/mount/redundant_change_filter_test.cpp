#include "mount/redundant_change_filter.h"

#include <gtest/gtest.h>

#include "simulation/runtime/process.h"

namespace tetherfs::mount {
namespace {

using namespace std::chrono_literals;

constexpr uid_t kOwner = 1000;

class RedundantChangeFilterTest : public testing::Test {
 protected:
  RedundantChangeFilterTest() { filter.record_creation(kOwner, file); }

  [[nodiscard]] bool is_chown_redundant(uid_t caller = kOwner) const {
    return filter.is_redundant(caller, file, {.uid = file.uid, .gid = file.gid});
  }

  simulation::Simulation simulation;
  simulation::Process process{simulation, "client:1"};
  RedundantChangeFilter filter{process.get_loop()};
  Attributes file{.id = ObjectId{2}, .mode = 0600, .uid = kOwner, .gid = 100};
};

TEST_F(RedundantChangeFilterTest, AcceptsOnlyChangesWithoutAnEffect) {
  EXPECT_TRUE(is_chown_redundant());
  EXPECT_TRUE(filter.is_redundant(kOwner, file, {.mode = 0600}));
  for (const AttributeChanges& changes :
       std::vector<AttributeChanges>{{.mode = 0644},
                                     {.uid = 0},
                                     {.gid = 0},
                                     {.size = 0},
                                     {.access_time = TimeChange{}},
                                     {.modification_time = TimeChange{}}}) {
    EXPECT_FALSE(filter.is_redundant(kOwner, file, changes));
  }
  file.mode = 04700;
  EXPECT_FALSE(is_chown_redundant());
}

TEST_F(RedundantChangeFilterTest, RequiresARecentOwnChangeTimeThatNoCallerHasSeen) {
  simulation.run_for(2 * RedundantChangeFilter::kChangeTimeGranularity);
  EXPECT_FALSE(is_chown_redundant());
  filter.record_change(file);
  EXPECT_TRUE(is_chown_redundant());
  file.change_time += 1ns;
  EXPECT_FALSE(is_chown_redundant());
  filter.remove_file(file.id);
  filter.record_change(file);
  EXPECT_FALSE(is_chown_redundant());
}

TEST_F(RedundantChangeFilterTest, LeavesCallersThatMayBeSquashedToTheServers) {
  EXPECT_FALSE(is_chown_redundant(/*caller=*/0));
  file = {.id = ObjectId{3}, .uid = 65534};
  filter.record_creation(/*caller=*/0, file);
  EXPECT_FALSE(is_chown_redundant(/*caller=*/0));
}

}  // namespace
}  // namespace tetherfs::mount
