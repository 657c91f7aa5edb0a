#include "metadata/leader/deadlock_detector.h"

#include <set>

#include "base/planted_bug.h"
#include "base/probe.h"

namespace tetherfs::metadata {
namespace {

// Bounds the time of one search on the event loop.
constexpr std::size_t kMaxVisitedLockCount = 4096;

}  // namespace

DeadlockDetector::Owner DeadlockDetector::get_owner(const proto::TestFileLockRequest& request) {
  const proto::FileLockOwner& owner = request.owner();
  return {request.object(), owner.client(), owner.token(), owner.is_flock()};
}

void DeadlockDetector::add_poll(LockPoll& poll) {
  if (!poll.request.detects_deadlock()) return;
  Waiter& waiter = waiters_.emplace(get_owner(poll.request), Waiter{&poll})->second;
  record_returned_challenge(poll.request.challenge());
  for (Waiter* member : find_cycle(waiter)) {
    const std::uint64_t challenge = loop_.generate_random() | 1U;
    waiter.pending_challenges.push_back(challenge);
    victims_by_challenge_[challenge] = &waiter;
    member->is_answered = true;
    member->poll->verdict.set_challenge(challenge);
    member->poll->wakeup.set_value(true);
    if (is_planted(PlantedBug::kUnconfirmedDeadlock)) record_returned_challenge(challenge);
  }
}

void DeadlockDetector::remove_poll(const LockPoll& poll) {
  const auto [begin, end] = waiters_.equal_range(get_owner(poll.request));
  for (auto position = begin; position != end; ++position) {
    if (position->second.poll != &poll) continue;
    for (const std::uint64_t challenge : position->second.pending_challenges)
      victims_by_challenge_.erase(challenge);
    waiters_.erase(position);
    return;
  }
}

void DeadlockDetector::record_returned_challenge(std::uint64_t challenge) {
  const auto entry = victims_by_challenge_.extract(challenge);
  if (!entry) return;
  Waiter& victim = *entry.mapped();
  std::erase(victim.pending_challenges, challenge);
  if (!victim.pending_challenges.empty()) return;
  hit_probe<"locks.deadlock_confirmed">();
  victim.is_answered = true;
  victim.poll->verdict.set_is_deadlock(true);
  victim.poll->wakeup.set_value(true);
}

// A breadth-first search over every conflicting lock, because a shared range has several holders.
std::vector<DeadlockDetector::Waiter*> DeadlockDetector::find_cycle(Waiter& first) {
  struct Node {
    Waiter* waiter;
    std::size_t parent_index;
  };
  const Owner first_owner = get_owner(first.poll->request);
  std::vector<Node> nodes{{&first, 0}};
  std::set<Owner> visited_owners;
  std::size_t lock_count = 0;
  for (std::size_t index = 0; index < nodes.size() && lock_count < kMaxVisitedLockCount; ++index) {
    const proto::TestFileLockRequest& request = nodes[index].waiter->poll->request;
    bool is_cycle = false;
    const auto visit_holder = [&](std::uint64_t client, std::uint64_t token) {
      const Owner holder{request.object(), client, token, request.owner().is_flock()};
      is_cycle = holder == first_owner;
      const auto [begin, end] = waiters_.equal_range(holder);
      if (!is_cycle && begin != end && visited_owners.insert(holder).second) {
        for (auto position = begin; position != end; ++position) {
          Waiter& waiter = position->second;
          if (!waiter.is_answered && waiter.pending_challenges.empty())
            nodes.push_back({&waiter, index});
        }
      }
      return is_cycle || ++lock_count == kMaxVisitedLockCount;
    };
    std::ignore = locks_.find_conflict(ObjectId{request.object()}, request.owner(), request.range(),
                                       visit_holder);
    if (!is_cycle) continue;
    std::vector<Waiter*> members;
    for (; index != 0; index = nodes[index].parent_index) members.push_back(nodes[index].waiter);
    return members;
  }
  return {};
}

}  // namespace tetherfs::metadata
