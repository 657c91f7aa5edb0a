#include "base/probe.h"
#include "metadata/operations/mutations.h"

namespace tetherfs::metadata {

// The caller has found no stored reply, and stores this one in its place.
MutationResult apply_cancel(const proto::RequestId& id, const LocalMutation& mutation) {
  const IntentTable& intents = mutation.state.intents;
  // A staged attempt may have committed the mutation without having stored its reply yet.
  for (const AttemptId attempt : intents.list_attempts(mutation.point.index)) {
    const IntentTable::Intent* intent = intents.find_staging_record(attempt);
    if (intent == nullptr) continue;
    const auto record = parse_record<proto::IntentRecord>(intent->record);
    const proto::RequestId& staged_id = record.staging().command().mutation().id();
    if (staged_id.client() != id.client() || staged_id.sequence() != id.sequence()) continue;
    Lock staged_lock;
    intents.visit_locks(attempt, [&](const Lock& lock) { staged_lock = lock; });
    return mutation.execution.require_resolution(staged_lock);
  }
  hit_probe<"session.mutation_cancelled">();
  return Error::kLockLost;
}

}  // namespace tetherfs::metadata
