// Saves and restores the state of the LockManager.

#include <utility>

#include "client/locks/lock_conversions.h"
#include "client/locks/lock_manager.h"
#include "protocol/saved_state.pb.h"

namespace tetherfs::client {
namespace {

void encode(LockOwner owner, const proto::FileLockRange& range, proto::SavedLocks::Range& saved) {
  *saved.mutable_owner() = encode_owner(/*client_id=*/0, owner);
  *saved.mutable_range() = range;
}

}  // namespace

void LockManager::encode_change(const Change& change, proto::SavedLocks& saved) {
  if (change.is_reversal) {
    encode(change.owner, encode_range(change.range), *saved.add_reversals());
  } else if (!change.is_barrier && change.range.mode == LockMode::kUnlocked) {
    encode(change.owner, encode_range(change.range), *saved.add_unlocks());
  }
  for (const LockRange& part : change.unreceived_parts)
    encode(change.owner, encode_range(part), *saved.add_reversals());
}

void LockManager::attach_store(runtime::StateStore& store) {
  const auto encode_file = [this](std::uint64_t id, proto::SavedLocks& saved) {
    saved.set_expired_fence_sequence(session_.get_lock_fence().get_expired_sequence());
    const LockedFile* file = find_file(ObjectId{id});
    if (file == nullptr) return id == kFenceKey;
    saved.set_lease(file->lease);
    for (const auto& [owner, ranges] : file->held_ranges) {
      for (const proto::FileLockRange& range : ranges)
        encode(owner, range, *saved.add_held_ranges());
    }
    if (file->running_change) encode_change(*file->running_change, saved);
    for (const auto& change : file->queued_changes) encode_change(*change, saved);
    return true;
  };
  saved_.attach<proto::SavedLocks>(store, proto::SAVED_LOCKS, encode_file,
                                   std::bind_front(&LockManager::restore_file, this));
  for (const auto& [partition, files] : partitions_)
    scope_.spawn(renew_while_locked(partition, /*is_overdue=*/true));
}

void LockManager::restore_file(std::uint64_t id, const proto::SavedLocks& saved) {
  session_.get_lock_fence().raise_expired_sequence(saved.expired_fence_sequence());
  if (id == kFenceKey) return;
  LockedFile& file = partitions_[get_partition(ObjectId{id})][ObjectId{id}];
  file.id = ObjectId{id};
  if (!saved.held_ranges().empty()) set_lease(file, saved.lease());
  file.is_expiry_assumed = file.lease == kExpiredLease;
  for (const auto& held : saved.held_ranges()) {
    *file.held_ranges[decode_owner(held.owner())].Add() = held.range();
    session_.get_lock_fence().record_grant({file.id, decode_owner(held.owner())});
  }
  const auto add_change = [&](const proto::SavedLocks::Range& range) {
    return file.queued_changes.emplace_back(
        make_change(decode_owner(range.owner()), decode_range(range.range())));
  };
  for (const auto& reversal : saved.reversals()) add_change(reversal)->is_reversal = true;
  for (const auto& unlock : saved.unlocks()) add_change(unlock);
}

void LockManager::resume_changes() {
  std::vector<LockedFile*> changed_files;
  for (auto& [partition, files] : partitions_) {
    for (auto& [id, file] : files) changed_files.push_back(&file);
  }
  LockFence& fence = session_.get_lock_fence();
  for (LockedFile* file : changed_files) {
    for (const auto& change : file->queued_changes) {
      if (change->is_full_unlock())
        fence.record_unlock_request({file->id, change->owner}, fence.allocate_sequence());
    }
    update_unlocking(*file);
    scope_.spawn(run_changes(*file));
  }
}

}  // namespace tetherfs::client
