#include "raft/membership.h"

#include <algorithm>
#include <functional>

#include <absl/algorithm/container.h>

namespace tetherfs::raft {

namespace {

std::ptrdiff_t count_voters_missing_from(const proto::Membership& source,
                                         const proto::Membership& other) {
  return std::ranges::count_if(source.voters(),
                               [&](std::uint32_t id) { return !is_voter(other, ServerId{id}); });
}

}  // namespace

proto::Membership make_membership(std::span<const ServerId> voters,
                                  std::span<const ServerId> learners) {
  proto::Membership membership;
  for (const ServerId voter : voters) membership.add_voters(to_underlying(voter));
  for (const ServerId learner : learners) membership.add_learners(to_underlying(learner));
  return membership;
}

ServerList get_members(const proto::Membership& membership) {
  ServerList members;
  for (const std::uint32_t id : membership.voters()) members.push_back(ServerId{id});
  for (const std::uint32_t id : membership.learners()) members.push_back(ServerId{id});
  return members;
}

bool is_voter(const proto::Membership& membership, ServerId server) {
  return absl::c_linear_search(membership.voters(), to_underlying(server));
}

bool is_member(const proto::Membership& membership, ServerId server) {
  return is_voter(membership, server) ||
         absl::c_linear_search(membership.learners(), to_underlying(server));
}

bool is_valid(const proto::Membership& membership) {
  ServerList members = get_members(membership);
  if (membership.voters().empty() || members.size() > kMaxMemberCount) return false;
  std::ranges::sort(members);
  return members.front() != ServerId{0} && std::ranges::adjacent_find(members) == members.end();
}

bool is_single_step(const proto::Membership& current, const proto::Membership& next) {
  const bool demotes_voter = std::ranges::any_of(
      next.learners(), [&](std::uint32_t id) { return is_voter(current, ServerId{id}); });
  return !demotes_voter &&
         count_voters_missing_from(current, next) + count_voters_missing_from(next, current) <= 1;
}

std::uint64_t get_majority_value(const proto::Membership& membership,
                                 absl::FunctionRef<std::uint64_t(ServerId)> get_value) {
  absl::InlinedVector<std::uint64_t, kMaxMemberCount> values;
  for (const std::uint32_t id : membership.voters()) values.push_back(get_value(ServerId{id}));
  std::ranges::sort(values, std::greater{});
  return values[values.size() / 2];
}

bool has_majority(const proto::Membership& membership,
                  absl::FunctionRef<bool(ServerId)> predicate) {
  return get_majority_value(membership, [&](ServerId voter) { return predicate(voter) ? 1 : 0; }) ==
         1;
}

}  // namespace tetherfs::raft
