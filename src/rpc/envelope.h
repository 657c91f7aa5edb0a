#pragma once

#include <optional>
#include <string_view>

#include "protocol/rpc.pb.h"
#include "runtime/net/network.h"

namespace tetherfs::rpc {

// Each function sends one frame. It returns false, and sends nothing, if that would be oversized.
bool send_envelope(runtime::Connection& connection, const proto::Envelope& envelope);
// The message is serialized without a copy, and is left unchanged.
[[nodiscard]] bool send_request(runtime::Connection& connection, proto::Request& request);
[[nodiscard]] bool send_response(runtime::Connection& connection, proto::Response& response);

// Each bypasses the Envelope, which would copy the payload. The second returns nothing unless
// `frame` consists of Envelope.peer_batch.
void send_peer_batch(runtime::Connection& connection, std::string_view payload);
[[nodiscard]] std::optional<std::string_view> find_peer_batch(std::string_view frame);

// Returns false if `frame` is malformed.
[[nodiscard]] bool parse_envelope(std::string_view frame, proto::Envelope& envelope);

}  // namespace tetherfs::rpc
