#include "cluster/support/raw_connection.h"

#include <netinet/in.h>
#include <sys/socket.h>

#include <array>
#include <cstring>
#include <utility>

#include <gtest/gtest.h>

#include "client/config.h"
#include "cluster/support/cluster_access.h"
#include "rpc/connections/handshake.h"
#include "runtime/net/tcp_address.h"
#include "runtime/net/tcp_format.h"

namespace tetherfs::cluster_test {
namespace {

using runtime::TlsSession;

// Returns 0 once the server has closed the connection.
std::size_t receive_some(const runtime::FileDescriptor& socket, std::span<char> space) {
  const ssize_t size = recv(socket.get(), space.data(), space.size(), 0);
  EXPECT_FALSE(size < 0 && errno == EAGAIN)
      << "the server neither answered nor closed the connection";
  return size > 0 ? size : 0;
}

}  // namespace

std::string make_frame(const std::string& payload) {
  return get_bytes(runtime::WireInteger(payload.size())) + payload;
}

RawConnection::RawConnection(const TestCluster& cluster)
    : file_system_(client::load_client_config(cluster.get_client_config()).file_system),
      socket_(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)) {
  const timeval timeout{.tv_sec = kDefaultTimeout.count()};
  setsockopt(socket_.get(), SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof timeout);
  const std::uint16_t port = runtime::parse_tcp_address(get_address(cluster, 1))->port;
  const sockaddr_in address{
      .sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
  EXPECT_EQ(connect(socket_.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address), 0);
}

RawConnection::RawConnection(const TestCluster& cluster, std::shared_ptr<runtime::TlsContext> key)
    : RawConnection(cluster) {
  session_ = std::make_unique<TlsSession>(std::move(key), TlsSession::Side::kOpener);
  session_->append_output(get_bytes(runtime::Preamble{}));
  // The last handshake message leaves with the first bytes, so that Nagle's algorithm delays
  // neither.
  for (session_->advance_handshake(); session_->get_state() == TlsSession::State::kHandshaking;
       session_->advance_handshake()) {
    flush_session();
    if (!fill_session()) break;
  }
  EXPECT_EQ(session_->get_state(), TlsSession::State::kEstablished) << session_->get_refusal();
}

void RawConnection::flush_session() {
  const std::string_view output = session_->get_output();
  send(socket_.get(), output.data(), output.size(), MSG_NOSIGNAL);
  session_->consume_output(output.size());
}

bool RawConnection::fill_session() {
  const std::size_t size =
      receive_some(socket_, session_->prepare_input(runtime::kMaxHandshakeBytes));
  session_->commit_input(size);
  return size > 0;
}

void RawConnection::send_bytes(std::string_view bytes) {
  if (session_) {
    session_->encrypt(bytes);
    flush_session();
  } else {
    send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
  }
}

std::string RawConnection::send_hello(std::optional<rpc::Endpoint> sender, bool registers_writers) {
  proto::Envelope hello = rpc::make_hello({to_underlying(file_system_), sender}, ServerId{1});
  hello.mutable_hello()->set_accepts_notifications(true);  // Servers otherwise give no grants.
  hello.mutable_hello()->set_registers_writers(registers_writers);
  send_bytes(make_frame(hello.SerializeAsString()));
  const std::optional<proto::Envelope> reply = receive_envelope();
  return reply ? reply->hello_reply().refusal() : "closed: " + session_->get_refusal();
}

std::optional<proto::Response> RawConnection::send_request(const proto::Request& request) {
  proto::Envelope envelope;
  *envelope.mutable_request() = request;
  envelope.mutable_request()->set_call_id(++last_call_id_);
  send_bytes(make_frame(envelope.SerializeAsString()));
  return receive_response();
}

std::optional<std::string> RawConnection::receive_bytes(std::size_t byte_count) {
  std::string bytes(byte_count, '\0');
  for (std::span<char> rest = bytes; !rest.empty(); rest = rest.subspan(session_->decrypt(rest))) {
    if (session_->get_state() == TlsSession::State::kFailed) return std::nullopt;
    if (!session_->has_input() && !fill_session()) return std::nullopt;
  }
  return bytes;
}

std::optional<proto::Envelope> RawConnection::receive_envelope() {
  runtime::WireInteger length(0);
  const std::optional<std::string> prefix = receive_bytes(sizeof length);
  if (!prefix) return std::nullopt;
  std::memcpy(&length, prefix->data(), sizeof length);
  proto::Envelope envelope;
  EXPECT_TRUE(envelope.ParseFromString(receive_bytes(length.get()).value_or("")));
  return envelope;
}

std::optional<proto::Response> RawConnection::receive_response() {
  while (const std::optional<proto::Envelope> envelope = receive_envelope()) {
    if (envelope->has_response()) return envelope->response();
  }
  return std::nullopt;
}

void RawConnection::wait_for_close() {
  std::array<char, runtime::kMaxHandshakeBytes> discarded{};
  while (receive_some(socket_, discarded) > 0) {
  }
}

}  // namespace tetherfs::cluster_test
