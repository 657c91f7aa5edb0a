// Advisory locks. An expiry is not a call, so it is inferred: a result that ignores a conflicting
// lock shows that the holder's lease has expired, and from then on the holder must be fenced.

#include <algorithm>
#include <utility>
#include <vector>

#include "verify/model/rules.h"

namespace tetherfs::verify::rules {
namespace {

bool overlaps(const LockRange& first, const LockRange& second) {
  return first.first_byte <= second.last_byte && second.first_byte <= first.last_byte;
}

bool is_owned(const HeldLock& lock, const HeldLock& request) {
  return lock.client == request.client && lock.owner == request.owner;
}

template <typename LockCall>
HeldLock make_request(const Step& step, const LockCall& call) {
  return {.client = step.origin.client,
          .owner = call.owner,
          .range = call.range,
          .state = step.origin.is_unknown ? LockState::kTransient : LockState::kHeld,
          .requested_at = step.origin.invoked_at,
          .granted_at = step.origin.returned_at};
}

// Returns null if the object is unusable.
const Object* require_lockable(Step& step, ObjectId id, const LockRange& range) {
  step.errors.require_if(range.first_byte > range.last_byte || range.last_byte > kLastLockByte,
                         Error::kInvalidArgument);
  return require_object(step, id, Via::kDescriptor);
}

bool may_have_expired(const Step& step, const HeldLock& lock) {
  const auto& has_lease_elapsed = step.options.has_lease_elapsed;
  return step.options.allow_lock_expiry &&
         (!has_lease_elapsed || step.origin.returned_at == kNeverReturned ||
          has_lease_elapsed(lock.requested_at, step.origin.returned_at));
}

// Marks the locks of each client that `request` conflicts with as expired, and returns whether
// there were any.
bool expire_conflicts(Step& step, std::vector<HeldLock>& locks, const HeldLock& request) {
  bool has_expired = false;
  for (const HeldLock& lock : locks) {
    if (!blocks_request(lock, request)) continue;
    step.errors.allow_if(true, Error::kWouldBlock);
    if (lock.state == LockState::kTransient) continue;
    step.errors.require_if(!may_have_expired(step, lock), Error::kWouldBlock);
    has_expired = true;
    for (HeldLock& other : locks) {
      if (other.client == lock.client && other.state == LockState::kHeld) {
        other.state = LockState::kExpired;
        other.expired_at = step.origin.returned_at;
      }
    }
  }
  return has_expired;
}

// Lowers the owner's locks within the range of `request` to at most `max_mode`.
void weaken_locks(std::vector<HeldLock>& locks, const HeldLock& request, LockMode max_mode) {
  const std::uint64_t first_byte = request.range.first_byte;
  const std::uint64_t last_byte = request.range.last_byte;
  for (const HeldLock& lock : std::exchange(locks, {})) {
    const LockRange& range = lock.range;
    if (!is_owned(lock, request) || !overlaps(range, request.range) ||
        lock.state == LockState::kTransient) {
      locks.push_back(lock);
      continue;
    }
    const auto keep_part = [&](LockRange part) { locks.emplace_back(lock).range = part; };
    if (range.first_byte < first_byte) keep_part({range.mode, range.first_byte, first_byte - 1});
    if (range.last_byte > last_byte) keep_part({range.mode, last_byte + 1, range.last_byte});
    if (max_mode == LockMode::kUnlocked) continue;
    keep_part({std::min(range.mode, max_mode), std::max(range.first_byte, first_byte),
               std::min(range.last_byte, last_byte)});
  }
}

}  // namespace

bool blocks_request(const HeldLock& lock, const HeldLock& request) {
  const auto [weaker, stronger] = std::minmax(lock.range.mode, request.range.mode);
  return lock.state != LockState::kExpired && !is_owned(lock, request) &&
         lock.owner.kind == request.owner.kind && overlaps(lock.range, request.range) &&
         weaker != LockMode::kUnlocked && stronger == LockMode::kExclusive;
}

void check_lock_fence(Step& step, ObjectId id, LockFence fence) {
  const Object* file = step.tree.find_object(id);
  if (!file) return;
  for (const HeldLock& lock : file->inode.locks) {
    if (lock.client != step.origin.client) continue;
    step.errors.allow_if(may_have_expired(step, lock), Error::kLockLost);
    const bool is_fenced =
        fence == LockFence::kAtEffect ||
        (fence == LockFence::kAtInvocation && lock.expired_at < step.origin.invoked_at);
    // A lock does not guard a call that started before it was granted.
    step.errors.require_if(
        is_fenced && lock.state == LockState::kExpired && lock.granted_at < step.origin.invoked_at,
        Error::kLockLost);
  }
}

StepReply execute(Step& step, const calls::SetLock& call) {
  const Object* file = require_lockable(step, call.object, call.range);
  const bool is_unlock = call.range.mode == LockMode::kUnlocked;
  if (!file) return is_unlock ? StepReply(Reply()) : std::nullopt;
  const HeldLock request = make_request(step, call);
  Inode inode = file->inode;
  if (!is_unlock && !step.origin.is_unknown) {
    expire_conflicts(step, inode.locks, request);
    const auto is_lost = [&request](const HeldLock& lock) {
      return lock.client == request.client && lock.state == LockState::kExpired;
    };
    step.errors.require_if(std::ranges::any_of(inode.locks, is_lost), Error::kLockLost);
  }
  if (step.errors.must_fail()) return std::nullopt;
  // Without a result, only an unlock or a downgrade takes effect for the owner.
  weaken_locks(inode.locks, request,
               step.origin.is_unknown ? call.range.mode : LockMode::kUnlocked);
  if (!is_unlock) inode.locks.push_back(request);
  step.tree.set_inode(*file, std::move(inode));
  return Reply();
}

StepReply execute(Step& step, const calls::TestLock& call) {
  const Object* file = require_lockable(step, call.object, call.range);
  if (!file) return std::nullopt;
  Inode inode = file->inode;
  const bool has_expired = expire_conflicts(step, inode.locks, make_request(step, call));
  if (step.errors.must_fail()) return std::nullopt;
  if (has_expired) step.tree.set_inode(*file, std::move(inode));
  return Reply();
}

}  // namespace tetherfs::verify::rules
