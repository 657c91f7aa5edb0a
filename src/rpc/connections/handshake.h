#pragma once

#include <string>

#include "protocol/rpc.pb.h"
#include "rpc/endpoint.h"
#include "runtime/tls/key_identity.h"

namespace tetherfs::rpc {

[[nodiscard]] proto::Envelope make_hello(const Identity& identity, ServerId expected_server);

// The result has a refusal if `hello` does not match `identity`, or claims to be from a server
// other than `sender`.
[[nodiscard]] proto::Envelope make_hello_reply(const ServerIdentity& identity,
                                               const runtime::Principal& sender,
                                               const proto::Hello& hello);

// Returns why the connection that received `reply` from `peer` is unusable, as printable text, or
// "".
[[nodiscard]] std::string find_refusal(const proto::HelloReply& reply,
                                       const runtime::Principal& peer, ServerId expected_server);

}  // namespace tetherfs::rpc
