#include "rpc/connections/handshake.h"

#include <algorithm>

#include <absl/strings/escaping.h>
#include <fmt/core.h>

#include "base/transport_limits.h"
#include "runtime/tls/certificate.h"

namespace tetherfs::rpc {
namespace {

constexpr std::size_t kMaxRefusalBytes = 256;

std::string describe_wrong_server(std::uint32_t actual_server, std::uint32_t expected_server) {
  return fmt::format("the address belongs to server {}, not to server {}", actual_server,
                     expected_server);
}

}  // namespace

proto::Envelope make_hello(const Identity& identity, ServerId expected_server) {
  proto::Envelope envelope;
  proto::Hello& hello = *envelope.mutable_hello();
  hello.set_min_protocol_version(kMinProtocolVersion);
  hello.set_max_protocol_version(kMaxProtocolVersion);
  hello.set_file_system_id(identity.file_system_id);
  hello.set_expected_server(to_underlying(expected_server));
  hello.set_registers_writers(true);
  if (identity.client) *hello.mutable_client() = *identity.client;
  if (identity.endpoint) {
    hello.set_sender_server(to_underlying(identity.endpoint->server));
    hello.set_sender_shard(identity.endpoint->shard);
  }
  return envelope;
}

proto::Envelope make_hello_reply(const ServerIdentity& identity, const runtime::Principal& sender,
                                 const proto::Hello& hello) {
  proto::Envelope envelope;
  proto::HelloReply& reply = *envelope.mutable_hello_reply();
  reply.set_server(to_underlying(identity.endpoint.server));
  reply.set_shard_count(identity.shard_count);
  reply.set_relays_requests(true);
  reply.set_protocol_version(std::min(hello.max_protocol_version(), kMaxProtocolVersion));
  if (reply.protocol_version() < std::max(hello.min_protocol_version(), kMinProtocolVersion)) {
    reply.set_refusal(
        fmt::format("the server has protocol versions {} to {}, the sender has versions {} to {}",
                    kMinProtocolVersion, kMaxProtocolVersion, hello.min_protocol_version(),
                    hello.max_protocol_version()));
  } else if (hello.file_system_id() != identity.file_system_id) {
    reply.set_refusal(
        fmt::format("the server has file system id {:016x}, the sender has id {:016x}",
                    identity.file_system_id, hello.file_system_id()));
  } else if (hello.expected_server() != reply.server()) {
    reply.set_refusal(describe_wrong_server(reply.server(), hello.expected_server()));
  } else if (ServerId{hello.sender_server()} != sender.server) {
    reply.set_refusal(fmt::format("the sender states server id {}, but has {}",
                                  hello.sender_server(), runtime::describe_principal(sender)));
  }
  return envelope;
}

std::string find_refusal(const proto::HelloReply& reply, const runtime::Principal& peer,
                         ServerId expected_server) {
  if (!reply.refusal().empty()) return absl::CEscape(reply.refusal().substr(0, kMaxRefusalBytes));
  if (peer.server != expected_server) {
    return describe_wrong_server(to_underlying(peer.server), to_underlying(expected_server));
  }
  if (reply.protocol_version() < kMinProtocolVersion ||
      reply.protocol_version() > kMaxProtocolVersion) {
    return fmt::format("the server chose protocol version {}; expected {} to {}",
                       reply.protocol_version(), kMinProtocolVersion, kMaxProtocolVersion);
  }
  return reply.shard_count() == 0 ? "the server reports no shards" : "";
}

}  // namespace tetherfs::rpc
