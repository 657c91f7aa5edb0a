// A malformed or oversized message closes its connection and nothing else.
#include <array>
#include <optional>
#include <string>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/ids.h"
#include "base/transport_limits.h"
#include "cluster/support/cluster_access.h"
#include "cluster/support/concurrent_load.h"
#include "cluster/support/raw_connection.h"
#include "runtime/net/tcp_format.h"

namespace tetherfs::cluster_test {
namespace {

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

  // Sends `bytes` after the handshake of a client.
  [[nodiscard]] RawConnection open_connection(const std::string& bytes) const {
    RawConnection connection(cluster_, key_);
    EXPECT_EQ(connection.send_hello(), "");
    connection.send_bytes(bytes);
    return connection;
  }

  void expect_error(const proto::Request& request, Error error) const {
    const std::optional<proto::Response> response = open_connection("").send_request(request);
    ASSERT_TRUE(response) << request.DebugString();
    EXPECT_EQ(response->error(), to_underlying(error)) << request.DebugString();
  }

  TestCluster cluster_{1, {"--partitions", "2"}};
  std::shared_ptr<runtime::TlsContext> key_ = load_client_key(cluster_);
  ConcurrentLoad load_{cluster_};
};

TEST_F(MalformedInputTest, GarbageClosesTheConnection) {
  const std::string preamble = get_bytes(runtime::Preamble{});
  const std::string garbage(4096, '\xff');
  for (const std::string& bytes : {std::string("GET / HTTP/1.1\r\n\r\n"), garbage,
                                   preamble + garbage, preamble + make_frame(garbage)}) {
    RawConnection connection(cluster_);
    connection.send_bytes(bytes);
    connection.wait_for_close();
  }
  for (const std::string& bytes : {garbage, make_frame(garbage)}) {
    RawConnection connection(cluster_, key_);
    connection.send_bytes(bytes);
    EXPECT_FALSE(connection.receive_response());
  }
  for (const std::string& bytes : {make_frame(garbage), make_frame("")}) {
    EXPECT_FALSE(open_connection(bytes).receive_response());
  }
}

TEST_F(MalformedInputTest, OversizedFrameClosesTheConnection) {
  const std::string length = get_bytes(runtime::WireInteger(kMaxFrameBytes + 1));
  EXPECT_FALSE(open_connection(length).receive_response());
}

TEST_F(MalformedInputTest, UnfinishedFrameDelaysNobodyElse) {
  const RawConnection connection = open_connection(get_bytes(runtime::WireInteger(kMaxFrameBytes)));
  load_.wait_for_progress();
}

TEST_F(MalformedInputTest, ReplicationTrafficMustBeWellFormedAndFromAServer) {
  proto::Envelope envelope;
  envelope.set_peer_batch("");
  EXPECT_FALSE(open_connection(make_frame(envelope.SerializeAsString())).receive_response());
  envelope.set_peer_batch("\xff\xff");
  RawConnection connection(cluster_, load_key(cluster_, get_server_key_path(cluster_, 1)));
  ASSERT_EQ(connection.send_hello(rpc::Endpoint{ServerId{1}}), "");
  connection.send_bytes(make_frame(envelope.SerializeAsString()));
  EXPECT_FALSE(connection.receive_response());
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
    (void)open_connection(make_frame(corrupted).append(last_frame)).receive_response();
  }
}

}  // namespace
}  // namespace tetherfs::cluster_test
