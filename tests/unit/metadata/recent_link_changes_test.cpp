#include "metadata/state/recent_link_changes.h"

#include <gtest/gtest.h>

namespace tetherfs::metadata {
namespace {

class RecentLinkChangesTest : public testing::Test {
 protected:
  static Object make_file(std::uint64_t id) {
    Object object;
    object.id = ObjectId{id};
    object.type = ObjectType::kFile;
    return object;
  }

  // The clock is constant.
  void change_links(Object& object, const Link* removed_link) {
    const Timestamp previous_change_time = object.change_time;
    mark_changed(object, Timestamp());
    changes.record_change(object, previous_change_time, removed_link);
  }

  RecentLinkChanges changes;
  Object file = make_file(2);
  const Link current{kRootId, "current"};
  const Link staging{kRootId, "staging"};
};

TEST_F(RecentLinkChangesTest, MatchesOnlyLinksThatWereRemovedAfterTheLastModification) {
  change_links(file, &current);
  change_links(file, nullptr);
  EXPECT_TRUE(changes.find_attributes_at_removal(file, current));
  EXPECT_FALSE(changes.find_attributes_at_removal(file, staging));
  EXPECT_FALSE(changes.find_attributes_at_removal(file, {ObjectId{9}, current.name}));

  mark_modified(file, Timestamp());
  EXPECT_FALSE(changes.find_attributes_at_removal(file, current));
  change_links(file, &staging);
  EXPECT_FALSE(changes.find_attributes_at_removal(file, current));
  EXPECT_TRUE(changes.find_attributes_at_removal(file, staging));
}

TEST_F(RecentLinkChangesTest, EvictsTheOldestChange) {
  change_links(file, &current);
  Object other_file = make_file(3);
  for (std::size_t count = 1; count < RecentLinkChanges::kMaxChangeCount; ++count) {
    change_links(other_file, &current);
  }
  EXPECT_TRUE(changes.find_attributes_at_removal(file, current));
  change_links(other_file, &current);
  EXPECT_FALSE(changes.find_attributes_at_removal(file, current));
}

TEST_F(RecentLinkChangesTest, AttributeChangesOfAFileWithoutARecordedRemovalEvictNothing) {
  Object other_file = make_file(3);
  change_links(other_file, &staging);
  for (std::size_t count = 1; count < RecentLinkChanges::kMaxChangeCount; ++count) {
    change_links(other_file, nullptr);
  }
  change_links(file, &current);  // Evicts the removal of `staging`.
  for (std::size_t count = 0; count < RecentLinkChanges::kMaxChangeCount; ++count) {
    const Object previous_file = other_file;
    mark_changed(other_file, Timestamp());
    changes.record_attribute_change(previous_file, other_file.change_time);
  }
  EXPECT_TRUE(changes.find_attributes_at_removal(file, current));
}

}  // namespace
}  // namespace tetherfs::metadata
