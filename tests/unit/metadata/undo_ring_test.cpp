#include "metadata/state/entries/undo_ring.h"

#include <gtest/gtest.h>

#include "metadata/state/partition_state.h"
#include "unit/metadata/fake_replica.h"

namespace tetherfs::metadata {
namespace {

class UndoRingTest : public testing::Test {
 protected:
  UndoRingTest() {
    directory_.id = kRootId;
    directory_.size = EntryHistoryOptions().min_entry_count;
  }

  // Records `change_count` changes in a new process.
  void restart_and_change(std::uint64_t change_count) {
    EntryHistory history({});
    UndoRing ring(store_, header_, history);
    ring.load();
    for (; change_count > 0; --change_count, ++directory_.entry_version) {
      ring.record_change(directory_, 3, "name", std::nullopt);
    }
  }

  bool can_restore_after_restart(std::uint64_t version) {
    EntryHistory history({});
    UndoRing(store_, header_, history).restore_history(directory_, version);
    return history.can_restore(directory_, version);
  }

  MapRowStore store_;
  Header header_{store_};
  Object directory_;
};

TEST_F(UndoRingTest, KeepsExactlyTheNewestRecordsThroughRestarts) {
  header_.update([](proto::PartitionHeader& header) { header.set_feature_version(4); });
  restart_and_change(UndoRing::kSlotCount + 5);
  restart_and_change(5);

  EXPECT_TRUE(can_restore_after_restart(10));
  EXPECT_FALSE(can_restore_after_restart(9));
  EXPECT_EQ(store_.count_cells(kUndoRow), UndoRing::kSlotCount);
}

TEST_F(UndoRingTest, NewReplicaDiscardsTheHistoryOfAnEarlierOne) {
  EntryHistory history({});
  history.record_change(directory_, 3, "diverged", std::nullopt);
  ++directory_.entry_version;
  ASSERT_TRUE(history.can_restore(directory_, 0));
  proto::FileSystemParameters parameters;
  parameters.set_object_number_bits(32);
  const PartitionState state(kRootPartition, store_, parameters, history);
  EXPECT_FALSE(history.can_restore(directory_, 0));
}

TEST_F(UndoRingTest, StoresNothingBeforeTheFeatureIsLogged) {
  restart_and_change(5);
  EXPECT_EQ(store_.count_cells(kUndoRow), 0);
}

}  // namespace
}  // namespace tetherfs::metadata
