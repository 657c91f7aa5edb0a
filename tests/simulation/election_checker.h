#pragma once

#include <cstddef>
#include <map>
#include <utility>

#include <fmt/core.h>

#include "base/ids.h"
#include "simulation/outcome.h"

namespace tetherfs::simulation {

// Checks that each term of each group is won at most once, also across restarts.
class ElectionChecker {
 public:
  // Throws SeedFailure for a second winner.
  void record_winner(GroupId group, Term term, ServerId server) {
    const auto [winner, is_new] = winners_.try_emplace({group, term}, server);
    if (is_new) return;
    throw SeedFailure(
        Outcome::kViolation,
        fmt::format("group {} has two leaders in term {}: servers {} and {}", to_underlying(group),
                    term, to_underlying(winner->second), to_underlying(server)));
  }

  [[nodiscard]] std::size_t get_election_count() const { return winners_.size(); }

 private:
  std::map<std::pair<GroupId, Term>, ServerId> winners_;
};

}  // namespace tetherfs::simulation
