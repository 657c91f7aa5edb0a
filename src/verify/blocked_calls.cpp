#include "verify/blocked_calls.h"

#include <variant>

#include "verify/operation_traits.h"

namespace tetherfs::verify {

std::vector<ObjectId> list_truncated_files(const History& history, const Operation& operation,
                                           const CheckOptions& options) {
  const Call& call = operation.call;
  // The arguments of a rename or an unlink do not show its file, so the model decides.
  const bool is_by_name =
      std::holds_alternative<calls::Rename>(call) || std::holds_alternative<calls::Unlink>(call);
  const bool is_guarded = is_by_name || std::holds_alternative<calls::CreateLink>(call) ||
                          std::holds_alternative<calls::Write>(call) ||
                          std::holds_alternative<calls::SetAttributes>(call) ||
                          std::holds_alternative<calls::SetXattr>(call);
  if (!is_guarded || !operation.result.has_error(Error::kWriterRevoked) ||
      !options.get_elapsed_time ||
      options.get_elapsed_time(operation.invoked_at, operation.returned_at) <
          kMinBlockedChangeDuration) {
    return {};
  }
  std::vector<ObjectId> files;
  for (const Operation& other : history) {
    const auto* truncation = std::get_if<calls::SetAttributes>(&other.call);
    if (truncation != nullptr && truncation->changes.size == 0 &&
        (is_by_name || truncation->object == get_argument_ids(call).front()) &&
        other.invoked_at < operation.returned_at &&
        (other.result ? other.returned_at > operation.invoked_at
                      : other.result.has_error(Error::kOutcomeUnknown))) {
      files.push_back(truncation->object);
    }
  }
  return files;
}

}  // namespace tetherfs::verify
