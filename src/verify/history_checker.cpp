#include "verify/history_checker.h"

#include <algorithm>
#include <optional>
#include <utility>

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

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

// Returns the lock that `operation` asked for, if it failed.
std::optional<HeldLock> get_refused_lock(const Operation& operation) {
  if (operation.result) return std::nullopt;
  return std::visit(
      [&operation](const auto& call) -> std::optional<HeldLock> {
        if constexpr (requires { call.owner; })
          return HeldLock{operation.client, call.owner, call.range};
        return std::nullopt;
      },
      operation.call);
}

// Before set_lock is refused, an attempt whose reply was lost may have held the lock until its
// lease expired. A refusal that such an attempt could have caused shows nothing about the state.
bool may_be_blocked_by_refused_request(const Operation& operation, const History& history) {
  if (!operation.result.has_error(Error::kWouldBlock)) return false;
  const std::optional<HeldLock> request = get_refused_lock(operation);
  return request && std::ranges::any_of(history, [&](const Operation& other) {
           const std::optional<HeldLock> lock = get_refused_lock(other);
           return lock && is_mutation(other.call) && other.returned_at != kNeverReturned &&
                  other.invoked_at < operation.returned_at &&
                  operation.invoked_at < other.returned_at &&
                  get_argument_ids(other.call) == get_argument_ids(operation.call) &&
                  rules::blocks_request(*lock, *request);
         });
}

// Drops the operations that neither changed nor observed anything.
History select_significant_operations(const History& history, const CheckOptions& options) {
  History selected;
  for (const Operation& operation : history) {
    const bool is_unavailable = operation.result.has_error(Error::kUnavailable);
    const bool is_unknown = operation.result.has_error(Error::kOutcomeUnknown) ||
                            is_interrupted_lock_change(operation) ||
                            (is_unavailable && options.unavailable_is_unknown);
    if (is_unknown ? !is_mutation(operation.call) : is_unavailable) continue;
    if (options.allow_lock_expiry && may_be_blocked_by_refused_request(operation, history))
      continue;
    selected.push_back(operation);
    if (is_unknown) selected.back().result = Error::kOutcomeUnknown;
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
