#pragma once

#include <string>

#include "protocol/rpc.pb.h"
#include "rpc/endpoint.h"

namespace tetherfs::rpc {

[[nodiscard]] proto::Envelope make_hello(const Identity& identity, ServerId expected_server);

// The result has a refusal if `hello` does not match `identity`.
[[nodiscard]] proto::Envelope make_hello_reply(const ServerIdentity& identity,
                                               const proto::Hello& hello);

// Returns why the connection that received `reply` is unusable, as printable text, or "".
[[nodiscard]] std::string find_refusal(const proto::HelloReply& reply, ServerId expected_server);

}  // namespace tetherfs::rpc
