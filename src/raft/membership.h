#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include "base/ids.h"
#include "protocol/raft.pb.h"

namespace tetherfs::raft {

inline constexpr std::size_t kMaxMemberCount = 16;

using ServerList = absl::InlinedVector<ServerId, 6>;

[[nodiscard]] proto::Membership make_membership(std::span<const ServerId> voters,
                                                std::span<const ServerId> learners = {});

// Returns the voters, then the learners.
[[nodiscard]] ServerList get_members(const proto::Membership& membership);

[[nodiscard]] bool is_voter(const proto::Membership& membership, ServerId server);
[[nodiscard]] bool is_member(const proto::Membership& membership, ServerId server);

// True if there is a voter, and there are at most kMaxMemberCount members with distinct nonzero
// ids.
[[nodiscard]] bool is_valid(const proto::Membership& membership);

// True if `next` adds or removes at most one voter, so that any two majorities intersect. A voter
// cannot become a learner: with the longest log it could block elections without campaigning.
[[nodiscard]] bool is_single_step(const proto::Membership& current, const proto::Membership& next);

// Returns the highest value that a majority of the voters has reached.
[[nodiscard]] std::uint64_t get_majority_value(
    const proto::Membership& membership, absl::FunctionRef<std::uint64_t(ServerId)> get_value);

[[nodiscard]] bool has_majority(const proto::Membership& membership,
                                absl::FunctionRef<bool(ServerId)> predicate);

}  // namespace tetherfs::raft
