#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <mutex>
#include <optional>
#include <random>
#include <string>
#include <vector>

#include "bench/rename_race/move_history.h"

namespace tetherfs::bench {

// Hands out the moves of hot parents and records their outcomes. A ring of n members moves each
// below the next, so at least one of its moves must fail; a ring of 2 is an opposing pair.
// Consecutive callers get the moves of one ring, which therefore run concurrently.
class RingScheduler {
 public:
  explicit RingScheduler(std::uint64_t seed);

  [[nodiscard]] static Position get_initial_position(std::size_t member);

  // Returns nothing while too many moves are in flight. Thread-safe.
  [[nodiscard]] std::optional<Move> start_move();
  // Records `move.outcome`. Thread-safe.
  void finish_move(Move move);

  // The following functions require that no client is running.

  // Returns the last acknowledged position, or nothing after a move with an unknown outcome.
  [[nodiscard]] std::optional<Position> get_position(std::size_t member) const;
  // Returns a description for each set whose moves are not linearizable.
  [[nodiscard]] std::vector<std::string> check_histories() const;
  [[nodiscard]] std::uint64_t get_pair_count() const { return pair_count_; }
  [[nodiscard]] std::uint64_t get_longer_ring_count() const { return longer_ring_count_; }

 private:
  struct Member {
    Position position;
    std::size_t move_count = 0;  // Planned or in flight.
    bool is_position_known = true;
  };

  struct MemberSet {
    std::size_t next_ring_size = 2;
    std::vector<Move> history;
  };

  struct PlannedMove {
    std::size_t member = 0;
    std::size_t target_parent = 0;
  };

  // Uses only members without another move, so that few moves find their source gone.
  void plan_ring(std::size_t set_index);
  void plan_move_below_descendant(std::size_t member);
  void plan_move(std::size_t member, std::size_t target_parent);
  [[nodiscard]] std::size_t choose_anchor(std::size_t excluded_parent);

  std::mutex mutex_;
  std::mt19937_64 random_;
  std::uint64_t tick_ = 0;
  std::array<Member, kFirstAnchor> members_;
  std::array<MemberSet, kSetCount> sets_;
  std::deque<PlannedMove> planned_moves_;
  std::uint64_t pair_count_ = 0;
  std::uint64_t longer_ring_count_ = 0;
};

}  // namespace tetherfs::bench
