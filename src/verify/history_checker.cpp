#include "verify/history_checker.h"

#include <algorithm>
#include <chrono>
#include <optional>
#include <utility>
#include <vector>

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include "verify/blocked_calls.h"
#include "verify/failed_changes.h"
#include "verify/history_format.h"
#include "verify/model/rules.h"
#include "verify/operation_traits.h"
#include "verify/search/explanation.h"
#include "verify/search/linearization.h"
#include "verify/search/order_search.h"

namespace tetherfs::verify {
namespace {

// Such a request may hold its lock briefly, or unlock in the background.
bool is_interrupted_lock_change(const Operation& operation) {
  return std::holds_alternative<calls::SetLock>(operation.call) &&
         (operation.result.has_error(Error::kUnavailable) ||
          operation.result.has_error(Error::kLockLost));
}

std::optional<HeldLock> get_requested_lock(const Operation& operation) {
  return std::visit(
      [&operation](const auto& call) -> std::optional<HeldLock> {
        if constexpr (requires { call.owner; })
          return HeldLock{operation.client, call.owner, call.range};
        return std::nullopt;
      },
      operation.call);
}

// True if `other` makes a request that conflicts with that of `holder`, and returns after the
// invocation of `holder`.
bool has_conflicting_request(const Operation& holder, const Operation& other) {
  const std::optional<HeldLock> request = get_requested_lock(other);
  return request && holder.invoked_at < other.returned_at &&
         get_argument_ids(holder.call) == get_argument_ids(other.call) &&
         rules::blocks_request(*get_requested_lock(holder), *request);
}

// True if a lock that `holder` was granted could have caused the kWouldBlock of `refused`.
bool may_block_request(const Operation& holder, const Operation& refused) {
  return refused.result.has_error(Error::kWouldBlock) && has_conflicting_request(holder, refused);
}

// Returns the SetLock operations of which an attempt may have been granted. A refused one counts
// only if another of them can explain its refusal: its last attempt follows the granted one, so
// refusals cannot cause each other in a cycle.
std::vector<const Operation*> list_possible_grants(const History& history) {
  std::vector<const Operation*> grants;
  std::vector<const Operation*> refusals;
  for (const Operation& operation : history) {
    if (!std::holds_alternative<calls::SetLock>(operation.call)) continue;
    if (operation.result.has_error(Error::kInvalidArgument)) continue;
    (operation.result.has_error(Error::kWouldBlock) ? refusals : grants).push_back(&operation);
  }
  for (std::size_t index = 0; index < grants.size(); ++index) {
    const auto explained = std::ranges::partition(refusals, [&](const Operation* refusal) {
      return !may_block_request(*grants[index], *refusal);
    });
    grants.insert(grants.end(), explained.begin(), explained.end());
    refusals.erase(explained.begin(), explained.end());
  }
  return grants;
}

// True if a request that conflicts with that of `holder` succeeded, possibly between `refused` and
// the return of `holder`.
bool is_free_after_refusal(const History& history, const Operation& holder,
                           const Operation& refused) {
  return std::ranges::any_of(history, [&](const Operation& other) {
    return other.result && refused.invoked_at < other.returned_at &&
           other.invoked_at < holder.returned_at && has_conflicting_request(holder, other);
  });
}

// Before set_lock returns, an attempt whose reply was lost may have held the lock until its lease
// expired. A refusal that such an attempt could have caused shows nothing about the state. A call
// that succeeds is assumed to have had one only if its lock was seen to be free again.
bool may_be_blocked_by_expired_attempt(const History& history, const Operation& operation,
                                       const std::vector<const Operation*>& possible_grants) {
  return std::ranges::any_of(possible_grants, [&](const Operation* other) {
    return other->returned_at != kNeverReturned && operation.invoked_at < other->returned_at &&
           may_block_request(*other, operation) &&
           (!other->result || is_free_after_refusal(history, *other, operation));
  });
}

// True if the client of `grant` had removed all locks of that owner and file before `event`.
bool is_unlocked_before(const History& history, const Operation& grant, EventIndex event) {
  const auto& lock = std::get<calls::SetLock>(grant.call);
  return std::ranges::any_of(history, [&](const Operation& other) {
    const auto* unlock = std::get_if<calls::SetLock>(&other.call);
    return unlock && other.result && other.client == grant.client &&
           unlock->object == lock.object && unlock->owner == lock.owner &&
           unlock->range == LockRange() && grant.returned_at < other.invoked_at &&
           other.returned_at < event;
  });
}

// An expired lock on any file refuses every mutation of its client, which then changes nothing.
bool may_be_fenced(const History& history, const Operation& operation,
                   const std::vector<const Operation*>& possible_grants,
                   const CheckOptions& options) {
  if (!operation.result.has_error(Error::kLockLost) || !is_mutation(operation.call) ||
      std::holds_alternative<calls::SetLock>(operation.call)) {
    return false;
  }
  return std::ranges::any_of(possible_grants, [&](const Operation* grant) {
    return grant->client == operation.client && grant->invoked_at < operation.returned_at &&
           std::get<calls::SetLock>(grant->call).range.mode != LockMode::kUnlocked &&
           (!options.has_lease_elapsed ||
            options.has_lease_elapsed(grant->invoked_at, operation.returned_at)) &&
           !is_unlocked_before(history, *grant, operation.invoked_at);
  });
}

// The 2 s of the leader, less the drift of its clock.
constexpr std::chrono::milliseconds kMinRevokingTruncationDuration{1800};

// True if `other` is another client's truncation to zero that has waited for the client of
// `change`, or has run since a lapse that guards `change`.
bool may_revoke_change(const History& history, const Operation& other, const Operation& change,
                       const CheckOptions& options) {
  const auto* truncation = std::get_if<calls::SetAttributes>(&other.call);
  if (truncation == nullptr || truncation->changes.size != 0 || other.client == change.client ||
      other.invoked_at > change.returned_at) {
    return false;
  }
  const EventIndex last_event = std::min(other.returned_at, change.returned_at);
  return options.get_elapsed_time(other.invoked_at, last_event) >= kMinRevokingTruncationDuration ||
         is_guarded_against(history, change, other.returned_at, options);
}

// A revocation fails each File of the object that its client has opened before it first returns the
// error. Such a call changes nothing.
bool may_be_revoked(const History& history, const Operation& operation,
                    const CheckOptions& options) {
  if (!options.get_elapsed_time || !is_revoked_change(operation)) return false;
  const auto has_same_object = [&](const Operation& other) {
    return get_argument_ids(other.call) == get_argument_ids(operation.call);
  };
  std::vector<const Operation*> changes;
  for (const Operation& change : history) {
    if (is_revoked_change(change) && change.client == operation.client && has_same_object(change))
      changes.push_back(&change);
  }
  std::ranges::sort(changes, {}, &Operation::returned_at);
  return std::ranges::any_of(history, [&](const Operation& other) {
    const auto first_change = std::ranges::find_if(changes, [&](const Operation* change) {
      return may_revoke_change(history, other, *change, options);
    });
    return first_change != changes.end() && has_same_object(other) &&
           (*first_change)->invoked_at < operation.returned_at &&
           operation.opened_at <= (*first_change)->returned_at;
  });
}

// Drops the operations that neither changed nor observed anything.
History select_significant_operations(const History& history, const CheckOptions& options) {
  const std::vector<const Operation*> possible_grants =
      options.allow_lock_expiry ? list_possible_grants(history) : std::vector<const Operation*>();
  History selected;
  for (const Operation& operation : history) {
    const bool is_unavailable = operation.result.has_error(Error::kUnavailable);
    const bool is_unknown =
        operation.result.has_error(Error::kOutcomeUnknown) || is_interrupted_lock_change(operation);
    if (is_unknown ? !is_mutation(operation.call) : is_unavailable) continue;
    if (may_be_blocked_by_expired_attempt(history, operation, possible_grants)) continue;
    if (may_be_fenced(history, operation, possible_grants, options)) continue;
    if (may_be_revoked(history, operation, options)) continue;
    const std::vector<ObjectId> truncated_files = list_truncated_files(history, operation, options);
    if (!truncated_files.empty() && !std::holds_alternative<calls::Rename>(operation.call) &&
        !std::holds_alternative<calls::Unlink>(operation.call))
      continue;
    selected.push_back(operation);
    if (is_unknown) selected.back().result = Error::kOutcomeUnknown;
    selected.back().marked_files = list_marked_files(history, operation);
    for (const ObjectId file : truncated_files) selected.back().marked_files.push_back(file);
  }
  std::ranges::sort(selected, {}, &Operation::invoked_at);
  return selected;
}

std::optional<std::string> find_reused_id(const History& history) {
  absl::flat_hash_map<ObjectId, const Operation*> creators = {{kRootId, nullptr}};
  for (const Operation& operation : history) {
    const std::optional<ObjectId> id = get_created_id(operation);
    if (!id) continue;
    const auto [creator, is_new] = creators.try_emplace(*id, &operation);
    if (is_new) continue;
    return fmt::format("Object id {} was issued twice:\n  {}\n  {}\n", format_id(*id),
                       creator->second ? format_operation(*creator->second) : "as the root",
                       format_operation(operation));
  }
  return std::nullopt;
}

}  // namespace

CheckResult check_history(const History& history, const CheckOptions& options) {
  const History selected = select_significant_operations(history, options);
  if (std::optional<std::string> reuse = find_reused_id(selected)) {
    return {.verdict = Verdict::kViolation, .explanation = std::move(*reuse)};
  }
  Linearization linearization(selected, options);
  CheckResult result{.verdict = complete_linearization(linearization, options.max_step_count),
                     .step_count = linearization.get_step_count()};
  if (result.verdict == Verdict::kBudgetExhausted) {
    result.explanation =
        fmt::format("The search stopped at its limit of {} steps.\n", options.max_step_count);
  }
  if (!linearization.is_complete()) result.explanation += explain_target(selected, linearization);
  return result;
}

}  // namespace tetherfs::verify
