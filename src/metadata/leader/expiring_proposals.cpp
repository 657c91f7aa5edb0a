#include "metadata/leader/expiring_proposals.h"

#include <algorithm>
#include <string>

#include <absl/cleanup/cleanup.h>

#include "metadata/state/transactions/step.h"

namespace tetherfs::metadata {
namespace {

bool changes_any_lock(const PartitionState& state, const proto::PartitionCommand& command,
                      const std::set<Lock>& read_locks) {
  const auto is_object = [&](std::uint64_t id) {
    if (id == 0) return false;  // The command has another operation.
    const auto lock = read_locks.lower_bound({ObjectId{id}, Lock::Scope::kObject, {}});
    return lock != read_locks.end() && lock->object == ObjectId{id};
  };
  const auto is_entry = [&](std::uint64_t directory, const std::string& name) {
    return is_object(directory) &&
           (read_locks.contains({ObjectId{directory}, Lock::Scope::kEntry, name}) ||
            read_locks.contains({ObjectId{directory}, Lock::Scope::kEntry, {}}));
  };
  if (command.has_prepare()) {
    const proto::Step& step = command.prepare().step();
    if (!is_object(step.object())) return false;
    const Lock lock = decode(step).get_lock();
    return lock.scope != Lock::Scope::kEntry || is_entry(step.object(), lock.name);
  }
  // The object of such an entry gets another path or link count.
  const auto is_entry_or_target = [&](std::uint64_t directory, const std::string& name) {
    if (directory == 0 || !state.is_local(ObjectId{directory})) return false;
    const auto target = state.entries.find(ObjectId{directory}, name);
    return is_entry(directory, name) || (target && is_object(to_underlying(target->id)));
  };
  const proto::Mutation& mutation = command.mutate().mutation();
  return is_entry(mutation.create().directory(), mutation.create().name()) ||
         is_entry(mutation.link().directory(), mutation.link().name()) ||
         is_entry_or_target(mutation.remove().directory(), mutation.remove().name()) ||
         is_entry_or_target(mutation.rename().source_directory(),
                            mutation.rename().source_name()) ||
         is_entry_or_target(mutation.rename().target_directory(),
                            mutation.rename().target_name()) ||
         is_object(mutation.link().object()) || is_object(mutation.set_attributes().object()) ||
         is_object(mutation.seal().object()) || is_object(mutation.write().object()) ||
         is_object(mutation.set_xattr().object());
}

}  // namespace

Task<Result<std::any>> ExpiringProposals::track_proposal(Task<Result<std::any>> proposal,
                                                         const proto::PartitionCommand& command,
                                                         runtime::MonotonicTime expiry_time) {
  const auto position = commands_.emplace_hint(commands_.end(), expiry_time, &command);
  const absl::Cleanup finish_proposal = [&] {
    commands_.erase(position);
    finished_.notify_all();
  };
  co_return co_await proposal;
}

bool ExpiringProposals::has_expired_change(const PartitionState& state, runtime::MonotonicTime time,
                                           const std::set<Lock>& read_locks) const {
  return std::any_of(commands_.begin(), commands_.upper_bound(time), [&](const auto& entry) {
    return changes_any_lock(state, *entry.second, read_locks);
  });
}

}  // namespace tetherfs::metadata
