#include "client/request_sequencer.h"

#include <optional>

#include <gtest/gtest.h>

#include "base/request_limits.h"

namespace tetherfs::client {
namespace {

TEST(RequestSequencerTest, WindowOfOnePartitionIsFullUntilItsOldestMutationEnds) {
  RequestSequencer sequencer;
  std::optional<RequestSequencer::Reservation> oldest(std::in_place, sequencer, GroupId{1});
  for (std::uint64_t count = 1; count < kMaxMutationWindow; ++count) {
    ASSERT_FALSE(sequencer.is_window_full(GroupId{1}));
    const RequestSequencer::Reservation same_partition(sequencer, GroupId{1});
    const RequestSequencer::Reservation other_partition(sequencer, GroupId{0});
  }
  EXPECT_TRUE(sequencer.is_window_full(GroupId{1}));
  EXPECT_FALSE(sequencer.is_window_full(GroupId{0}));
  oldest.reset();
  EXPECT_FALSE(sequencer.is_window_full(GroupId{1}));
}

}  // namespace
}  // namespace tetherfs::client
