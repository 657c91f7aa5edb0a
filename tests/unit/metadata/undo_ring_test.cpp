#include "metadata/state/undo_ring.h"

#include <gtest/gtest.h>

#include "unit/metadata/fake_replica.h"

namespace tetherfs::metadata {
namespace {

class UndoRingTest : public testing::Test {
 protected:
  UndoRingTest() {
    directory_.id = kRootId;
    directory_.size = EntryHistoryOptions().min_entry_count;
  }

  // Records `change_count` changes in a new process, and returns the history that it has loaded.
  EntryHistory restart_and_change(std::uint64_t change_count) {
    EntryHistory history({});
    UndoRing ring(store_, header_, history);
    ring.load();
    for (; change_count > 0; --change_count, ++directory_.entry_version) {
      ring.record_change(directory_, 3, "name", std::nullopt);
    }
    return history;
  }

  MapRowStore store_;
  Header header_{store_};
  Object directory_;
};

TEST_F(UndoRingTest, KeepsExactlyTheNewestRecordsThroughRestarts) {
  header_.update([](proto::PartitionHeader& header) { header.set_feature_version(4); });
  restart_and_change(UndoRing::kSlotCount + 5);
  restart_and_change(5);

  const EntryHistory history = restart_and_change(0);
  EXPECT_TRUE(history.can_restore(directory_, 10));
  EXPECT_FALSE(history.can_restore(directory_, 9));
  EXPECT_EQ(store_.count_cells(kUndoRow), UndoRing::kSlotCount);
}

TEST_F(UndoRingTest, StoresNothingBeforeTheFeatureIsLogged) {
  restart_and_change(5);
  EXPECT_EQ(store_.count_cells(kUndoRow), 0);
}

}  // namespace
}  // namespace tetherfs::metadata
