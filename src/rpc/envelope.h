#pragma once

#include <memory>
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

// Sends a request, possibly several times, without copying the chunk that it may contain.
class RequestSender {
 public:
  RequestSender() = default;
  RequestSender(const RequestSender&) = delete;
  RequestSender& operator=(const RequestSender&) = delete;
  // Copies the chunk if a connection has not sent all of it yet.
  ~RequestSender();

  // As send_request. `request` must be the same in each call, and its chunk must remain unchanged
  // while this object exists.
  [[nodiscard]] bool send_request(runtime::Connection& connection, proto::Request& request);

 private:
  std::shared_ptr<runtime::BorrowedBytes> chunk_;
};

// Each bypasses the Envelope, which would copy the payload. The second returns nothing unless
// `frame` consists of Envelope.peer_batch.
void send_peer_batch(runtime::Connection& connection, std::string_view payload);
[[nodiscard]] std::optional<std::string_view> find_peer_batch(std::string_view frame);

// Returns false if `frame` is malformed.
[[nodiscard]] bool parse_envelope(std::string_view frame, proto::Envelope& envelope);

}  // namespace tetherfs::rpc
