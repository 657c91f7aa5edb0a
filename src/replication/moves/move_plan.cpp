#include "replication/moves/move_plan.h"

#include <algorithm>
#include <cstdint>
#include <iterator>
#include <vector>

#include <absl/algorithm/container.h>

#include "protocol/group_placement.h"
#include "raft/membership.h"

namespace tetherfs::replication {
namespace {

using ServerIds = std::vector<std::uint32_t>;

template <typename Field, typename Predicate>
void erase_elements(Field& field, Predicate predicate) {
  field.erase(std::remove_if(field.begin(), field.end(), predicate), field.end());
}

proto::Membership remove_member(proto::Membership membership, std::uint32_t server) {
  const auto is_server = [&](std::uint32_t member) { return member == server; };
  erase_elements(*membership.mutable_voters(), is_server);
  erase_elements(*membership.mutable_learners(), is_server);
  erase_elements(*membership.mutable_replicas(),
                 [&](const proto::ReplicaIdentity& replica) { return replica.server() == server; });
  return membership;
}

proto::Membership promote_learner(proto::Membership membership, std::uint32_t server) {
  erase_elements(*membership.mutable_learners(),
                 [&](std::uint32_t learner) { return learner == server; });
  membership.add_voters(server);
  return membership;
}

class MovePlan {
 public:
  MovePlan(const proto::GroupPlacement& placement, const proto::Membership& current)
      : placement_(placement), current_(current) {}

  // Records the move's version, drops the learners of other moves, and adds this move's.
  [[nodiscard]] std::optional<proto::Membership> update_learners() const {
    proto::Membership next = current_;
    next.set_move_version(placement_.move().version());
    next.set_target_voter_count(targets_.size());
    for (const std::uint32_t learner : current_.learners()) {
      if (!is_target_replica(learner)) next = remove_member(std::move(next), learner);
    }
    for (const std::uint32_t server : targets_) {
      if (raft::is_member(current_, ServerId{server})) continue;
      next.add_learners(server);
      proto::ReplicaIdentity& replica = *next.add_replicas();
      replica.set_server(server);
      replica.set_replica_id(protocol::find_replica_id(placement_, ServerId{server}).value());
    }
    const bool is_unchanged = next.move_version() == current_.move_version() &&
                              absl::c_equal(next.learners(), current_.learners());
    return is_unchanged ? std::nullopt : std::optional(std::move(next));
  }

  // Returns the possible changes of one voter, the best first.
  [[nodiscard]] std::vector<proto::Membership> list_voter_changes(
      ServerId leader, absl::FunctionRef<bool(ServerId)> is_ready) const {
    ServerIds ready_learners;
    absl::c_copy_if(current_.learners(), std::back_inserter(ready_learners),
                    [&](std::uint32_t learner) { return is_ready(ServerId{learner}); });
    const std::size_t voter_count = current_.voters().size();

    // A dead voter goes before its replacement is promoted. In the other order, the larger
    // majority would be lost for good if the replacement died in between. Node's recovery relies on
    // two voters never becoming one unless that is the target.
    const bool is_replaceable =
        voter_count > 2 && voter_count + ready_learners.size() > targets_.size();
    std::vector<proto::Membership> changes;
    for (const std::uint32_t voter : list_leaving_voters(leader)) {
      if (is_replaceable && !is_ready(ServerId{voter})) {
        changes.push_back(remove_member(current_, voter));
      }
    }
    for (const std::uint32_t learner : ready_learners) {
      changes.push_back(promote_learner(current_, learner));
    }
    for (const std::uint32_t voter : list_leaving_voters(leader)) {
      if (voter_count > targets_.size()) changes.push_back(remove_member(current_, voter));
    }
    return changes;
  }

  [[nodiscard]] bool is_target_replica(std::uint32_t member) const {
    return absl::c_linear_search(targets_, member);
  }

  [[nodiscard]] bool are_all_targets_voters() const {
    return absl::c_all_of(
        targets_, [&](std::uint32_t server) { return raft::is_voter(current_, ServerId{server}); });
  }

 private:
  [[nodiscard]] ServerIds list_leaving_voters(ServerId leader) const {
    ServerIds voters;
    absl::c_copy_if(current_.voters(), std::back_inserter(voters), [&](std::uint32_t voter) {
      return ServerId{voter} != leader && !is_target_replica(voter);
    });
    return voters;
  }

  const proto::GroupPlacement& placement_;
  const proto::Membership& current_;
  const ServerIds targets_ = protocol::get_target_servers(placement_);
};

}  // namespace

bool has_unfinished_move(const proto::GroupPlacement& placement,
                         const proto::Membership& membership) {
  return placement.has_move() && placement.recovery_term() == membership.recovery_term() &&
         placement.move().version() >= membership.move_version() &&
         !protocol::fulfills_move(placement, membership);
}

std::optional<proto::Membership> plan_next_membership(const proto::GroupPlacement& placement,
                                                      const proto::Membership& current,
                                                      ServerId leader,
                                                      absl::FunctionRef<bool(ServerId)> is_ready) {
  const MovePlan plan(placement, current);
  if (std::optional<proto::Membership> next = plan.update_learners()) return next;
  for (proto::Membership& next : plan.list_voter_changes(leader, is_ready)) {
    if (raft::has_majority(next, is_ready)) return std::move(next);
  }
  return std::nullopt;
}

bool must_hand_over(const proto::GroupPlacement& placement, const proto::Membership& current,
                    ServerId leader) {
  const MovePlan plan(placement, current);
  return !plan.is_target_replica(to_underlying(leader)) && plan.are_all_targets_voters();
}

}  // namespace tetherfs::replication
