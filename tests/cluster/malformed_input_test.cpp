// A malformed or oversized message closes its connection and nothing else.
#include <netinet/in.h>
#include <sys/socket.h>

#include <array>
#include <optional>
#include <string>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/ids.h"
#include "base/limits.h"
#include "cluster/cluster_access.h"
#include "cluster/concurrent_load.h"
#include "rpc/handshake.h"
#include "runtime/file_descriptor.h"
#include "runtime/tcp_address.h"
#include "runtime/tcp_format.h"

namespace tetherfs::cluster_test {
namespace {

std::string get_bytes(const auto& object) {
  return {reinterpret_cast<const char*>(&object), sizeof object};
}

std::string make_frame(const std::string& payload) {
  return get_bytes(runtime::WireInteger(payload.size())) + payload;
}

// A blocking loopback connection that sends arbitrary bytes.
class RawConnection {
 public:
  explicit RawConnection(std::uint16_t port) {
    const timeval timeout{.tv_sec = kDefaultTimeout.count()};
    setsockopt(socket_.get(), SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof timeout);
    const sockaddr_in address{
        .sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
    EXPECT_EQ(connect(socket_.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address),
              0);
  }

  // The server may close the connection before it has read everything.
  void send_bytes(const std::string& bytes) const {
    send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
  }

  // Returns nothing once the server has closed the connection.
  [[nodiscard]] std::optional<proto::Envelope> receive_envelope() const {
    runtime::WireInteger length(0);
    const ssize_t size = recv(socket_.get(), &length, sizeof length, MSG_WAITALL);
    EXPECT_FALSE(size < 0 && errno == EAGAIN)
        << "the server neither answered nor closed the connection";
    if (size != sizeof length) return std::nullopt;
    std::string payload(length.get(), '\0');
    if (!payload.empty()) recv(socket_.get(), payload.data(), payload.size(), MSG_WAITALL);
    proto::Envelope envelope;
    EXPECT_TRUE(envelope.ParseFromString(payload));
    return envelope;
  }

  // Returns nothing if the server closes the connection instead of answering.
  [[nodiscard]] std::optional<proto::Response> receive_response() const {
    while (const std::optional<proto::Envelope> envelope = receive_envelope()) {
      if (envelope->has_response()) return envelope->response();
    }
    return std::nullopt;
  }

 private:
  runtime::FileDescriptor socket_{socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)};
};

// Another client keeps using the server throughout each test.
class MalformedInputTest : public testing::Test {
 protected:
  MalformedInputTest() {
    load_.add_worker([](BlockingClient& client, std::uint64_t index) {
      get_value(client.create_file(kRootId, std::to_string(index)));
    });
  }

  void TearDown() override {
    load_.wait_for_progress();
    EXPECT_TRUE(is_process_running(cluster_.get_pid(1)));
  }

  [[nodiscard]] RawConnection open_connection(const std::string& bytes) const {
    RawConnection connection(runtime::parse_tcp_address(get_address(cluster_, 1))->port);
    connection.send_bytes(bytes);
    return connection;
  }

  [[nodiscard]] std::string make_handshake(std::optional<rpc::Endpoint> sender = {}) const {
    const rpc::Identity identity{to_underlying(file_system_), sender};
    return get_bytes(runtime::Preamble{}) +
           make_frame(rpc::make_hello(identity, ServerId{1}).SerializeAsString());
  }

  [[nodiscard]] std::optional<proto::Response> send_request(const proto::Request& request) const {
    proto::Envelope envelope;
    *envelope.mutable_request() = request;
    envelope.mutable_request()->set_call_id(1);
    return open_connection(make_handshake() + make_frame(envelope.SerializeAsString()))
        .receive_response();
  }

  void expect_error(const proto::Request& request, Error error) const {
    const std::optional<proto::Response> response = send_request(request);
    ASSERT_TRUE(response) << request.DebugString();
    EXPECT_EQ(response->error(), to_underlying(error)) << request.DebugString();
  }

  TestCluster cluster_{1, {"--partitions", "2"}};
  FileSystemId file_system_ = create_client(cluster_)->get_handle(kRootId).file_system;
  ConcurrentLoad load_{cluster_};
};

TEST_F(MalformedInputTest, GarbageClosesTheConnection) {
  const std::string preamble = get_bytes(runtime::Preamble{});
  const std::string garbage(4096, '\xff');
  for (const std::string& bytes :
       {std::string("GET / HTTP/1.1\r\n\r\n"), garbage, preamble + garbage,
        preamble + make_frame(garbage), make_handshake() + make_frame(garbage),
        make_handshake() + make_frame("")}) {
    EXPECT_FALSE(open_connection(bytes).receive_response());
  }
}

TEST_F(MalformedInputTest, OversizedFrameClosesTheConnection) {
  const std::string length = get_bytes(runtime::WireInteger(kMaxFrameBytes + 1));
  EXPECT_FALSE(open_connection(make_handshake() + length).receive_response());
}

TEST_F(MalformedInputTest, UnfinishedFrameDelaysNobodyElse) {
  const RawConnection connection =
      open_connection(make_handshake() + get_bytes(runtime::WireInteger(kMaxFrameBytes)));
  load_.wait_for_progress();
}

TEST_F(MalformedInputTest, ReplicationTrafficMustBeWellFormedAndFromAServer) {
  proto::Envelope envelope;
  envelope.set_peer_batch("");
  EXPECT_FALSE(open_connection(make_handshake() + make_frame(envelope.SerializeAsString()))
                   .receive_response());
  envelope.set_peer_batch("\xff\xff");
  EXPECT_FALSE(open_connection(make_handshake(rpc::Endpoint{ServerId{2}}) +
                               make_frame(envelope.SerializeAsString()))
                   .receive_response());
}

TEST_F(MalformedInputTest, ServerToServerRequestsAreRefusedFromAClient) {
  std::array<proto::Request, 5> requests;
  requests[0].mutable_prepare();
  requests[1].mutable_resolve();
  requests[2].mutable_inquire();
  requests[3].mutable_read_links();
  requests[4].mutable_get_load();
  for (proto::Request& request : requests) {
    for (const std::uint32_t group : {0, 1}) {  // Group 1 is on another shard.
      request.set_group(group);
      expect_error(request, Error::kNotPermitted);
    }
  }
}

TEST_F(MalformedInputTest, IncompleteRequestsGetErrors) {
  proto::Request request;
  expect_error(request, Error::kUnsupported);
  request.mutable_mutation();
  expect_error(request, Error::kInvalidArgument);
  request.mutable_query();
  expect_error(request, Error::kUnsupported);
}

TEST_F(MalformedInputTest, CorruptedRequestsAreAnsweredOrCloseTheConnection) {
  proto::Envelope envelope;
  envelope.mutable_request()->set_call_id(1);
  proto::Query& query = *envelope.mutable_request()->mutable_query();
  query.mutable_credentials()->add_supplementary_groups(7);
  query.mutable_lookup()->set_directory(to_underlying(kRootId));
  query.mutable_lookup()->set_name("name");
  const std::string valid = envelope.SerializeAsString();
  // Provokes a response even if the corrupted frame needs none.
  envelope.mutable_request()->set_call_id(2);
  const std::string last_frame = make_frame(envelope.SerializeAsString());

  for (std::size_t bit = 0; bit < valid.size() * 8; ++bit) {
    std::string corrupted = valid;
    corrupted[bit / 8] = static_cast<char>(corrupted[bit / 8] ^ (1 << bit % 8));
    (void)open_connection(make_handshake().append(make_frame(corrupted)).append(last_frame))
        .receive_response();
  }
}

}  // namespace
}  // namespace tetherfs::cluster_test
