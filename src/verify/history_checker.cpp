#include "verify/history_checker.h"

#include <algorithm>
#include <optional>
#include <utility>

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include "verify/history_format.h"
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

// Drops the operations that neither changed nor observed anything.
History select_significant_operations(const History& history, const CheckOptions& options) {
  History selected;
  for (const Operation& operation : history) {
    const bool is_unavailable = operation.result.has_error(Error::kUnavailable);
    const bool is_unknown = operation.result.has_error(Error::kOutcomeUnknown) ||
                            is_interrupted_lock_change(operation) ||
                            (is_unavailable && options.unavailable_is_unknown);
    if (is_unknown ? !is_mutation(operation.call) : is_unavailable) continue;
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
