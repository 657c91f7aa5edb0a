#include "mount/tree/dentry_table.h"

#include <gtest/gtest.h>

namespace tetherfs::mount {
namespace {

constexpr fuse_ino_t kNode = 10;
constexpr ObjectId kObject{kNode};

TEST(DentryTableTest, ParentFromAnOlderObservationIsOutdatedEvenAfterTheNextMove) {
  DentryTable dentries;
  dentries.attach(kNode, kObject, {2, "job"});
  const ObservationId delayed_move = dentries.start_observation();
  const ObservationId check = dentries.start_observation();
  dentries.attach(kNode, kObject, {3, "job"}).confirm_entry(delayed_move);
  EXPECT_TRUE(dentries.has_had_outdated_parent(kNode, 3, check));
  dentries.attach(kNode, kObject, {4, "job"}).confirm_entry(dentries.start_observation());
  for (fuse_ino_t parent = 2; parent <= 5; ++parent) {
    EXPECT_EQ(dentries.has_had_outdated_parent(kNode, parent, check), parent < 4) << parent;
  }
}

TEST(DentryTableTest, FailedRevalidationOfAPastEntryMakesItsNodeUnverified) {
  DentryTable dentries;
  dentries.attach(kNode, kObject, {2, "old"});
  EXPECT_TRUE(dentries.attach(kNode, kObject, {2, "new"}).is_verified());
  EXPECT_EQ(dentries.suspect_entry({2, "old"}), kNode);
  EXPECT_FALSE(dentries.find(kNode)->is_verified());
}

}  // namespace
}  // namespace tetherfs::mount
