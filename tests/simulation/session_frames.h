#pragma once

#include <string_view>

#include "protocol/session.pb.h"
#include "rpc/envelope.h"

namespace tetherfs::simulation {

// Returns whether `frame` pushes a writer callback or a change of a watched file to a client.
[[nodiscard]] inline bool is_session_notification(std::string_view frame) {
  proto::Envelope envelope;
  proto::SessionNotification notification;
  return !rpc::find_peer_batch(frame) && rpc::parse_envelope(frame, envelope) &&
         notification.ParseFromString(envelope.notification()) &&
         (!notification.callbacks().empty() || notification.has_watches());
}

}  // namespace tetherfs::simulation
