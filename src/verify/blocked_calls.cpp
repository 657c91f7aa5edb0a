#include "verify/blocked_calls.h"

#include <algorithm>
#include <chrono>
#include <optional>
#include <variant>

#include "verify/operation_traits.h"

namespace tetherfs::verify {
namespace {

// The client's 3 s and 10 s, with the drift of its clock.
constexpr std::chrono::milliseconds kMinLapseDuration{2800};
constexpr std::chrono::milliseconds kMaxGuardDuration{10700};

// A history shows a lapse as a slow call, or as a period in which the client has changed nothing.
// Returns the first event of the earliest lapse whose guard may cover `call`.
std::optional<EventIndex> infer_lapse_start(const History& history, const Operation& call,
                                            const CheckOptions& options) {
  std::vector<std::pair<EventIndex, EventIndex>> lapses;
  const auto add_period = [&](EventIndex first, EventIndex last) {
    last = std::min(last, call.returned_at);
    if (first < last && options.get_elapsed_time(first, last) >= kMinLapseDuration)
      lapses.emplace_back(first, last);
  };
  std::optional<EventIndex> last_contact;
  for (const Operation& operation : history) {
    if (operation.client != call.client) continue;
    add_period(operation.invoked_at, operation.returned_at);
    if (!reports_change(operation) || operation.opened_at != 0) continue;
    if (last_contact) add_period(*last_contact, operation.returned_at);
    last_contact = operation.invoked_at;
  }
  if (last_contact) add_period(*last_contact, call.returned_at);
  std::ranges::sort(lapses, std::greater(), &std::pair<EventIndex, EventIndex>::second);
  std::optional<EventIndex> start;
  for (const auto& [first, last] : lapses) {
    const EventIndex guarded_event = std::min(start.value_or(kNeverReturned), call.invoked_at);
    if (last < guarded_event && options.get_elapsed_time(last, guarded_event) > kMaxGuardDuration)
      break;
    start = std::min(start.value_or(first), first);
  }
  return start;
}

bool is_publication(const Call& call) {
  return std::holds_alternative<calls::Rename>(call) ||
         std::holds_alternative<calls::CreateLink>(call);
}

// Returns the file on which `operation` may have acquired a fence, as the first change of a File.
std::optional<ObjectId> find_fenced_file(const Operation& operation) {
  const Call& call = operation.call;
  const bool uses_file = std::holds_alternative<calls::Append>(call) ||
                         std::holds_alternative<calls::PunchHole>(call) ||
                         std::holds_alternative<calls::Extend>(call);
  return uses_file ? std::optional(get_argument_ids(call).front()) : std::nullopt;
}

}  // namespace

bool is_guarded_against(const History& history, const Operation& call, EventIndex event,
                        const CheckOptions& options) {
  event = std::min(event, call.returned_at);
  if (options.is_guarded_against) return options.is_guarded_against(call, event);
  const auto start = infer_lapse_start(history, call, options);
  return start && *start < event;
}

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
      !options.get_elapsed_time) {
    return {};
  }
  const auto may_follow_contact = [&](const Operation& other) {
    const bool is_unknown = other.result.has_error(Error::kOutcomeUnknown);
    return other.invoked_at < operation.returned_at &&
           is_guarded_against(history, operation, is_unknown ? kNeverReturned : other.returned_at,
                              options);
  };
  // A library client also holds the fences of its earlier outputs while it publishes them.
  const auto has_later_publication = [&](const Operation& change) {
    return std::ranges::any_of(history, [&](const Operation& other) {
      return other.client == change.client && other.invoked_at > change.invoked_at &&
             is_publication(other.call) && may_follow_contact(other);
    });
  };
  std::vector<ObjectId> files;
  const auto add_file = [&](ObjectId file) {
    if (is_by_name || file == get_argument_ids(call).front()) files.push_back(file);
  };
  for (const Operation& other : history) {
    const auto* truncation = std::get_if<calls::SetAttributes>(&other.call);
    const bool is_unknown = other.result.has_error(Error::kOutcomeUnknown);
    // A client knows the time of its own truncation only from the reply.
    const bool is_own = other.client == operation.client && other.result &&
                        other.returned_at < operation.invoked_at;
    if (truncation != nullptr && truncation->changes.size == 0 && (other.result || is_unknown) &&
        !is_own && may_follow_contact(other)) {
      add_file(truncation->object);
    }
    const auto fenced_file = find_fenced_file(other);
    if (fenced_file && is_publication(call) && other.client != operation.client &&
        (may_follow_contact(other) || has_later_publication(other))) {
      add_file(*fenced_file);
    }
  }
  return files;
}

}  // namespace tetherfs::verify
