#include "bench/rename_race/move_history.h"

#include <string>
#include <vector>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace tetherfs::bench {
namespace {

using enum MoveOutcome;
using testing::HasSubstr;

constexpr Position kAtAnchor{.parent = kFirstAnchor};

// Every member starts at the first anchor.
std::string check_moves(const std::vector<Move>& moves) {
  SetPositions positions;
  positions.fill(kAtAnchor);
  return find_unexplained_move(positions, moves).value_or("");
}

Move make_move(std::size_t member, std::size_t target_parent, MoveOutcome outcome,
               std::uint64_t start_tick, std::uint64_t end_tick, Position source = kAtAnchor) {
  return {member, source, {target_parent, start_tick}, outcome, start_tick, end_tick};
}

TEST(MoveHistoryTest, AcceptsEitherWinnerOfAnOpposingPair) {
  EXPECT_EQ(check_moves({make_move(0, 1, kMoved, 1, 3), make_move(1, 0, kCycleRefused, 2, 4)}), "");
  EXPECT_EQ(check_moves({make_move(0, 1, kCycleRefused, 1, 3), make_move(1, 0, kMoved, 2, 4)}), "");
}

TEST(MoveHistoryTest, RejectsARingWithoutARefusal) {
  EXPECT_THAT(check_moves({make_move(0, 1, kMoved, 1, 4), make_move(1, 2, kMoved, 2, 5),
                           make_move(2, 0, kMoved, 3, 6)}),
              HasSubstr("formed a cycle"));
}

TEST(MoveHistoryTest, RejectsACycleThatALaterMoveRemoves) {
  const Move move_away = make_move(0, kFirstAnchor, kMoved, 5, 6, {.parent = 1, .serial = 1});

  EXPECT_THAT(
      check_moves({make_move(0, 1, kMoved, 1, 2), make_move(1, 0, kMoved, 3, 4), move_away}),
      HasSubstr("formed a cycle"));
  EXPECT_EQ(check_moves({make_move(0, 1, kMoved, 1, 2), make_move(1, 0, kMoved, 3, 7), move_away}),
            "");
}

TEST(MoveHistoryTest, RejectsAPairInWhichBothMovesAreRefused) {
  EXPECT_THAT(
      check_moves({make_move(0, 1, kCycleRefused, 1, 3), make_move(1, 0, kCycleRefused, 2, 4)}),
      HasSubstr("EINVAL"));
}

TEST(MoveHistoryTest, RejectsTwoWinnersOfOneSource) {
  EXPECT_THAT(check_moves({make_move(0, 1, kMoved, 1, 3), make_move(0, 2, kMoved, 2, 4)}),
              HasSubstr("reused a source"));
}

TEST(MoveHistoryTest, AcceptsAMissingSourceOnlyOnceAnotherMoveHasStarted) {
  EXPECT_EQ(check_moves({make_move(0, 1, kSourceMissing, 1, 3), make_move(0, 2, kMoved, 2, 4)}),
            "");
  EXPECT_THAT(check_moves({make_move(0, 1, kSourceMissing, 1, 2), make_move(0, 2, kMoved, 3, 4)}),
              HasSubstr("ENOENT"));
}

TEST(MoveHistoryTest, AcceptsBothOutcomesOfAMoveThatTimedOut) {
  for (const MoveOutcome outcome : {kMoved, kCycleRefused}) {
    EXPECT_EQ(check_moves({make_move(0, 1, kUnknown, 1, 2), make_move(1, 0, outcome, 3, 4)}), "");
  }
}

}  // namespace
}  // namespace tetherfs::bench
