// Private to the files of Router.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

#include <absl/container/inlined_vector.h>

#include "base/error_table.h"
#include "rpc/routing/router.h"

namespace tetherfs::rpc {

// Where one call may go, and where it has gone in the current round. A round tries each candidate
// once, and the backoff lies between rounds.
struct Router::Route {
  enum class Target : std::uint8_t { kLeader, kAnyServer, kEndpoint, kRelay };

  struct Round {
    absl::InlinedVector<Endpoint, 8> tried;
    std::size_t refusal_count = 0;
    // The servers that refused Request.history_id, and those of them that have an older map.
    std::size_t history_refusal_count = 0;
    std::size_t older_history_count = 0;
    bool is_local_handler_tried = false;
    bool has_response = false;
    bool has_failed_link = false;
    bool has_left_group = false;
    bool is_forwarder_tried = false;
    bool has_relay_answered = false;
    bool is_overloaded = false;
  };

  Target target;
  GroupId group;
  Endpoint endpoint;  // For Target::kEndpoint and Target::kRelay.
  Round round;
  bool is_hot = false;       // Until the call has failed for too long.
  bool needs_relay = false;  // The request names a session with a relay.
  bool is_at_relay = false;  // In the current attempt.
  bool may_start_at_forwarder = false;
  bool may_bypass_link = false;  // A server's call, which is forwarded only past a failed link.
  bool starts_at_any_replica = false;
  bool is_at_forwarder = false;  // In the current attempt.
  // Set by the first failed round.
  std::optional<runtime::MonotonicTime> escalation_time;
  bool may_be_applied = false;
  // A refusal for a sequence number below the watermark repeats with every send time.
  bool is_restamped = false;

  static Error get_error(const Result<proto::Response>& result) {
    return result ? decode_error(result->error()) : result.error();
  }

  // Returns whether `result` ends the call.
  bool record_attempt(const Result<proto::Response>& result) {
    if (result && result->error() == 0) return true;
    if (result.has_error(Error::kIncompatible)) {
      ++round.refusal_count;
      return false;
    }
    const RetryClass retry_class = get_retry_class(get_error(result));
    may_be_applied |= retry_class == RetryClass::kMaybeApplied;
    round.has_response |= result.has_value();
    // Other servers would only forward the request to the same leader.
    round.is_overloaded = target == Target::kLeader && get_error(result) == Error::kOverloaded;
    return retry_class == RetryClass::kFinal;
  }
};

}  // namespace tetherfs::rpc
