#include "base/transport_limits.h"
#include "base/units.h"
#include "rpc/connections/handshake.h"
#include "rpc/envelope.h"
#include "unit/rpc/simulated_rpc.h"

namespace tetherfs::rpc {
namespace {

using namespace std::chrono_literals;
using testing::Each;
using testing::ElementsAre;
using testing::HasSubstr;

constexpr Identity kClientIdentity{kFileSystemId, {}};
constexpr Identity kServerIdentity{kFileSystemId, Endpoint{ServerId{2}, 0}};

// A connection to server 1 on which a test sends arbitrary frames.
struct RawPeer final : runtime::ConnectionHandler {
  explicit RawPeer(runtime::Network& network) : connection(network.connect(get_address(1), 0)) {
    connection->start(*this);
  }

  void on_frame(std::string_view frame) override {
    EXPECT_TRUE(parse_envelope(frame, envelopes.emplace_back()));
  }
  void on_close() override { is_closed = true; }

  void send_hello(const Identity& identity) const {
    send_envelope(*connection, make_hello(identity, ServerId{1}));
  }

  void send_call(std::uint64_t call_id) const {
    proto::Request request;
    request.set_call_id(call_id);
    EXPECT_TRUE(send_request(*connection, request));
  }

  std::unique_ptr<runtime::Connection> connection;
  std::vector<proto::Envelope> envelopes;
  bool is_closed = false;
};

std::string encode_peer_batch(const std::string& payload) {
  proto::Envelope envelope;
  envelope.set_peer_batch(payload);
  return envelope.SerializeAsString();
}

class RpcServerTest : public SimulatedRpcTest {
 protected:
  RpcServer& get_server() { return servers.at(1).shards.front(); }
};

TEST_F(RpcServerTest, BadMessageClosesOnlyItsConnection) {
  const ScriptedHandler& handler = start_server(1);
  ASSERT_THAT(call_once(), succeeds());
  proto::Envelope response;
  response.mutable_response();
  const std::vector<std::pair<Identity, std::string>> cases = {
      {kClientIdentity, "\xff\xff\xff"},
      {kClientIdentity, ""},
      {kClientIdentity, response.SerializeAsString()},
      {kClientIdentity, encode_peer_batch("from a client")},
      {kServerIdentity, encode_peer_batch("malformed")}};
  for (const auto& [identity, frame] : cases) {
    authenticate_as(identity);
    const RawPeer peer(client.get_network());
    peer.send_hello(identity);
    peer.connection->send(frame);
    simulation.run_for(10ms);
    EXPECT_TRUE(peer.is_closed) << frame;
    EXPECT_EQ(get_server().get_connection_count(), 1);
  }
  EXPECT_THAT(handler.peer_batches, ElementsAre(testing::Pair(testing::_, "malformed")));
  EXPECT_THAT(call_once(), succeeds());
}

TEST_F(RpcServerTest, ConnectionWithoutHandshakeIsClosed) {
  const ScriptedHandler& handler = start_server(1);
  const RawPeer silent(client.get_network());
  const RawPeer early(client.get_network());
  early.send_call(1);
  simulation.run_for(10ms);
  EXPECT_TRUE(early.is_closed && !silent.is_closed);
  simulation.run_for(10s);
  EXPECT_TRUE(silent.is_closed);
  EXPECT_TRUE(handler.requests.empty());
}

TEST_F(RpcServerTest, SenderWithAWiderRangeGetsTheHighestCommonProtocolVersion) {
  const ScriptedHandler& handler = start_server(1);
  const RawPeer peer(client.get_network());
  proto::Envelope hello = make_hello(kClientIdentity, ServerId{1});
  hello.mutable_hello()->set_max_protocol_version(kMaxProtocolVersion + 1);
  send_envelope(*peer.connection, hello);
  peer.send_call(1);
  simulation.run_for(1s);
  ASSERT_FALSE(peer.envelopes.empty());
  EXPECT_EQ(peer.envelopes.front().hello_reply().protocol_version(), kMaxProtocolVersion);
  EXPECT_EQ(handler.requests.size(), 1);
}

TEST_F(RpcServerTest, NewerProtocolVersionIsRefusedWithBothVersions) {
  const ScriptedHandler& handler = start_server(1);
  const RawPeer peer(client.get_network());
  proto::Envelope hello = make_hello(kClientIdentity, ServerId{1});
  hello.mutable_hello()->set_min_protocol_version(kMaxProtocolVersion + 1);
  hello.mutable_hello()->set_max_protocol_version(kMaxProtocolVersion + 2);
  send_envelope(*peer.connection, hello);
  peer.send_call(1);
  simulation.run_for(10s);
  ASSERT_EQ(peer.envelopes.size(), 1);
  EXPECT_THAT(peer.envelopes.front().hello_reply().refusal(),
              HasSubstr(fmt::format("to {}, the sender has versions {} to", kMaxProtocolVersion,
                                    kMaxProtocolVersion + 1)));
  EXPECT_TRUE(peer.is_closed && handler.requests.empty());
}

TEST_F(RpcServerTest, OnlyAServerMaySendATransactionRequest) {
  start_server(1);
  proto::Request request;
  request.mutable_prepare();
  for (const Identity& identity : {kClientIdentity, kServerIdentity}) {
    reset_pool(identity);
    start_call(request);
    wait_for_calls();
  }
  EXPECT_THAT(results, ElementsAre(answers_with(Error::kNotPermitted), succeeds()));
}

TEST_F(RpcServerTest, RemovedServerMayOnlyGetTheClusterMap) {
  ScriptedHandler& handler = start_server(1);
  authenticate_as(kServerIdentity);
  const RawPeer peer(client.get_network());
  peer.send_hello(kServerIdentity);
  peer.connection->send(encode_peer_batch("before the removal"));
  simulation.run_for(10ms);
  handler.removed_server = ServerId{2};
  peer.connection->send(encode_peer_batch("after the removal"));
  simulation.run_for(10ms);
  EXPECT_THAT(handler.peer_batches, ElementsAre(testing::Pair(testing::_, "before the removal")));

  reset_pool(kServerIdentity);
  std::vector<proto::Request> requests(3);
  requests[0].mutable_prepare();
  requests[1].mutable_mutation();
  requests[2].mutable_get_cluster_map();
  for (const proto::Request& request : requests) {
    start_call(request);
    wait_for_calls();
  }
  EXPECT_THAT(results, ElementsAre(answers_with(Error::kNotLeader), answers_with(Error::kNotLeader),
                                   succeeds()));
  EXPECT_EQ(handler.requests.size(), 1);
}

TEST_F(RpcServerTest, RepeatedCallIdIsNotExecutedAgain) {
  ScriptedHandler& handler = start_server(1);
  handler.delay = 5ms;
  const RawPeer peer(client.get_network());
  peer.send_hello(kClientIdentity);
  peer.send_call(1);
  peer.send_call(1);
  simulation.run_for(10ms);
  peer.send_call(1);
  simulation.run_for(10ms);
  ASSERT_EQ(peer.envelopes.size(), 3);
  EXPECT_EQ(peer.envelopes[1].response().error(), 0);
  EXPECT_EQ(peer.envelopes[2].response().error(), to_underlying(Error::kInterrupted));
  EXPECT_EQ(handler.requests.size(), 1);
}

TEST_F(RpcServerTest, HandlerRunsToCompletionAfterItsConnectionCloses) {
  ScriptedHandler& handler = start_server(1);
  handler.delay = 1s;
  start_call();
  simulation.run_for(10ms);
  pool.reset();
  simulation.run_for(10ms);
  EXPECT_EQ(get_server().get_connection_count(), 0);
  simulation.run_for(1s);
  EXPECT_EQ(handler.completed_count, 1);
  EXPECT_EQ(get_server().get_active_request_count(), 0);
}

TEST_F(RpcServerTest, BackpressureBoundsActiveRequestsWithoutFailingThem) {
  ScriptedHandler& handler = start_server(1, {.rpc = {.max_active_requests = 2}});
  handler.delay = 5s;
  for (int index = 0; index < 7; ++index) start_call();
  simulation.run_for(4s);
  EXPECT_EQ(handler.requests.size(), 2);
  wait_for_calls();
  EXPECT_THAT(results, Each(succeeds()));
  EXPECT_EQ(handler.requests.size(), 7);
}

TEST_F(RpcServerTest, BackpressureBoundsActiveRequestBytes) {
  ScriptedHandler& handler = start_server(1, {.rpc = {.max_active_request_bytes = 1500}});
  handler.delay = 1s;
  for (int index = 0; index < 5; ++index) start_call(make_request_of_size(1000));
  simulation.run_for(500ms);
  EXPECT_EQ(handler.requests.size(), 2);
  wait_for_calls();
  EXPECT_THAT(results, Each(succeeds()));
}

TEST_F(RpcServerTest, PeerBatchesDoNotWaitBehindExcessRequests) {
  ScriptedHandler& handler = start_server(1, {.rpc = {.max_active_requests = 1}});
  handler.delay = 1h;
  reset_pool(kServerIdentity);
  start_call();
  EXPECT_THAT(call_once(), answers_with(Error::kOverloaded));
  pool->send_peer_batch(kFirstEndpoint, "heartbeat");
  simulation.run_for(1ms);
  EXPECT_EQ(handler.peer_batches.size(), 1);
}

TEST_F(RpcServerTest, TransactionMessagesAreAdmittedAboveTheConnectionLimit) {
  ScriptedHandler& handler = start_server(1, {.rpc = {.max_active_requests = 1}});
  handler.delay = 1h;
  reset_pool(kServerIdentity);
  std::vector<proto::Request> requests(5);
  requests[1].mutable_prepare();
  requests[2].mutable_resolve();
  requests[3].mutable_inquire();
  requests[4].mutable_read_links();
  for (const proto::Request& request : requests) start_call(request);
  simulation.run_for(10ms);
  EXPECT_EQ(handler.requests.size(), requests.size());
}

TEST_F(RpcServerTest, LockWaitsLeaveCapacityForALeaseRenewal) {
  ScriptedHandler& handler = start_server(1, {.rpc = {.max_active_requests = 4}});
  handler.delay = 1h;
  proto::Request wait;
  wait.mutable_query()->mutable_test_file_lock()->set_waits(true);
  proto::Request renewal;
  renewal.mutable_renew_lease();
  for (int index = 0; index < 4; ++index) start_call(wait);
  start_call(renewal);
  simulation.run_for(10ms);
  ASSERT_EQ(handler.requests.size(), 3);
  EXPECT_TRUE(handler.requests.back().has_renew_lease());
  EXPECT_THAT(results,
              ElementsAre(answers_with(Error::kOverloaded), answers_with(Error::kOverloaded)));
}

TEST_F(RpcServerTest, ForwardedHeartbeatsAreExemptFromTheConnectionLimit) {
  ScriptedHandler& handler = start_server(1, {.rpc = {.max_active_requests = 2}});
  handler.delay = 1h;
  reset_pool(kServerIdentity);
  proto::Request poll;
  poll.mutable_poll_writer_callbacks();
  proto::Request renewal;
  renewal.mutable_renew_lease();
  for (int index = 0; index < 3; ++index) start_call(poll);
  for (int index = 0; index < 3; ++index) start_call();
  start_call(renewal);
  simulation.run_for(10ms);
  ASSERT_EQ(handler.requests.size(), 6);
  EXPECT_TRUE(handler.requests.back().has_renew_lease());
  EXPECT_THAT(results, ElementsAre(answers_with(Error::kOverloaded)));
}

TEST_F(RpcServerTest, TransactionMessagesHaveTwiceTheShardLimit) {
  ScriptedHandler& handler = start_server(1, {.rpc = {.max_active_requests_per_shard = 2}});
  handler.delay = 1h;
  reset_pool(kServerIdentity);
  proto::Request resolve;
  resolve.mutable_resolve();
  for (int index = 0; index < 3; ++index) start_call();
  for (int index = 0; index < 3; ++index) start_call(resolve);
  simulation.run_for(10ms);
  EXPECT_EQ(handler.requests.size(), 4);
  EXPECT_THAT(results,
              ElementsAre(answers_with(Error::kOverloaded), answers_with(Error::kOverloaded)));
}

TEST_F(RpcServerTest, RequestsOfClosedConnectionsCountTowardTheShardLimit) {
  start_server(1, {.rpc = {.max_active_requests_per_shard = 1}}).delay = 1h;
  EXPECT_THAT(call_once(10ms), fails_with(Error::kInterrupted));
  reset_pool(kClientIdentity);
  EXPECT_THAT(call_once(), answers_with(Error::kOverloaded));
}

TEST_F(RpcServerTest, PeerThatDoesNotReadStopsBeingServedUntilItReads) {
  constexpr std::size_t kCallCount = 200;
  ScriptedHandler& handler = start_server(1, {.rpc = {.max_queued_bytes = kMebibyte}});
  handler.response.mutable_cluster_map()->add_servers()->set_address(std::string(100000, 'x'));
  const RawPeer peer(client.get_network());
  peer.connection->set_receive_paused(true);
  peer.send_hello(kClientIdentity);
  for (std::size_t call_id = 1; call_id <= kCallCount; ++call_id) {
    peer.send_call(call_id);
    simulation.run_for(1ms);
  }
  EXPECT_LT(handler.requests.size(), kCallCount / 2);
  peer.connection->set_receive_paused(false);
  simulation.run_for(10s);
  EXPECT_EQ(handler.completed_count, kCallCount);
}

TEST_F(RpcServerTest, ResponsesAboveTheQueueLimitAreReplacedByAnError) {
  ScriptedHandler& handler = start_server(1, {.rpc = {.max_queued_bytes_while_paused = kMebibyte}});
  handler.response.mutable_cluster_map()->add_servers()->set_address(std::string(kMebibyte, 'x'));
  handler.delay = 10ms;
  for (int index = 0; index < 20; ++index) start_call();
  simulation.run_for(5ms);
  client.pause();
  simulation.run_for(10ms);
  client.resume();
  wait_for_calls();
  EXPECT_THAT(results.front(), succeeds());
  EXPECT_THAT(results.back(), answers_with(Error::kInterrupted));
}

TEST_F(RpcServerTest, OversizedResponseBecomesAnError) {
  start_server(1).response.mutable_cluster_map()->add_servers()->set_address(
      std::string(kMaxFrameBytes, 'x'));
  EXPECT_THAT(call_once(), answers_with(Error::kInvalidArgument));
}

}  // namespace
}  // namespace tetherfs::rpc
