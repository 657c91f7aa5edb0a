#include <set>

#include "base/transport_limits.h"
#include "base/units.h"
#include "rpc/connections/handshake.h"
#include "rpc/envelope.h"
#include "unit/rpc/simulated_rpc.h"

namespace tetherfs::rpc {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::Pair;

constexpr Identity kServerIdentity{kFileSystemId, Endpoint{ServerId{9}, 3}};

class ConnectionPoolTest : public SimulatedRpcTest {
 protected:
  simulation::Process& get_server_process() { return servers.at(1).process; }

  ScriptedHandler& handler = start_server(1);
};

TEST_F(ConnectionPoolTest, ReturnsTheResponseWithoutInterpretingItsError) {
  handler.set_error(Error::kNotLeader, 2);
  const Result<proto::Response> response = call_once();
  ASSERT_THAT(response, answers_with(Error::kNotLeader));
  EXPECT_EQ(response->leader_hint(), 2);
}

TEST_F(ConnectionPoolTest, LearnsTheShardCountFromEachHandshake) {
  start_server(1, {.shard_count = 4});
  EXPECT_EQ(pool->get_endpoint(ServerId{1}, GroupId{7}).shard, 0);
  ASSERT_THAT(call_once(), succeeds());
  EXPECT_EQ(pool->get_endpoint(ServerId{1}, GroupId{7}).shard, 3);

  start_server(1, {.shard_count = 2});
  simulation.run_for(1s);
  ASSERT_THAT(call_once(), succeeds());
  EXPECT_EQ(pool->get_shard_count(ServerId{1}), 2);
}

TEST_F(ConnectionPoolTest, IdleConnectionStaysOpenWithoutPings) {
  ASSERT_THAT(call_once(), succeeds());
  int close_count = 0;
  pool->set_close_handler([&](Endpoint /*endpoint*/) { ++close_count; });
  get_server_process().pause();  // A ping would go unanswered and close the connection.
  simulation.run_for(1h);
  EXPECT_EQ(close_count, 0);
}

TEST_F(ConnectionPoolTest, NotificationReachesOnlyTheConnectionThatItNames) {
  std::vector<std::pair<ServerId, std::string>> notifications;
  pool->add_notification_handler([&](ServerId server, std::string_view payload) {
    notifications.emplace_back(server, payload);
  });
  ASSERT_THAT(call_once(), succeeds());
  simulation.get_network().reset_connections(get_address(1));
  simulation.run_for(1s);
  ASSERT_THAT(call_once(), succeeds());
  RpcServer& server = servers.at(1).shards.front();
  server.send_notification(ConnectionId{handler.requests.at(0).connection_id()}, "closed");
  server.send_notification(ConnectionId{handler.requests.at(1).connection_id()}, "open");
  simulation.run_for(1s);
  EXPECT_THAT(notifications, ElementsAre(Pair(ServerId{1}, "open")));
}

TEST_F(ConnectionPoolTest, SenderThatAcceptsNoNotificationsHasNoConnectionId) {
  proto::Request request;
  request.set_connection_id(1);
  start_call(request);
  wait_for_calls();
  EXPECT_EQ(handler.requests.at(0).connection_id(), 0);
}

TEST_F(ConnectionPoolTest, NotificationForAReusedConnectionIdKeepsTheConnectionOpen) {
  ASSERT_THAT(call_once(), succeeds());
  int close_count = 0;
  pool->set_close_handler([&](Endpoint /*endpoint*/) { ++close_count; });
  servers.at(1).shards.front().send_notification(make_connection_id(0, 1), "outdated");
  simulation.run_for(100ms);
  EXPECT_EQ(close_count, 0);
}

TEST_F(ConnectionPoolTest, ServerThatIsDownOrUnknownIsUnavailable) {
  servers.clear();
  EXPECT_THAT(call_once(), fails_with(Error::kUnavailable));
  reset_pool({kFileSystemId, {}});
  EXPECT_THAT(call_once(), fails_with(Error::kUnavailable));
}

TEST_F(ConnectionPoolTest, CrashAfterDeliveryIsInterrupted) {
  handler.delay = 1s;
  start_call();
  simulation.run_for(10ms);
  servers.clear();
  EXPECT_LT(wait_for_calls(), 10ms);
  EXPECT_THAT(results, ElementsAre(fails_with(Error::kInterrupted)));
}

TEST_F(ConnectionPoolTest, RequestIsNotSentBeforeTheHandshake) {
  get_server_process().pause();
  EXPECT_THAT(call_once(), fails_with(Error::kUnavailable));
  get_server_process().resume();
  simulation.run_for(1s);
  EXPECT_TRUE(handler.requests.empty());
}

TEST_F(ConnectionPoolTest, ClientWaitsLongerOnlyForSomeSecondsAfterASilence) {
  reset_pool({kFileSystemId, {}}, {.backs_off_timeouts = true});
  ASSERT_THAT(call_once(), succeeds());
  const auto call_during_pause = [this] {
    get_server_process().pause();
    start_call();
    simulation.run_for(600ms);
    get_server_process().resume();
    simulation.run_for(100ms);
    return results.back();
  };
  EXPECT_THAT(call_during_pause(), fails_with(Error::kInterrupted));
  EXPECT_THAT(call_during_pause(), succeeds());

  simulation.run_for(1min);
  ASSERT_THAT(call_once(), succeeds());
  EXPECT_THAT(call_during_pause(), fails_with(Error::kInterrupted));
}

TEST_F(ConnectionPoolTest, SlowHandshakeDoesNotDelayTheDetectionOfALaterPause) {
  reset_pool({kFileSystemId, {}}, {.backs_off_timeouts = true});
  get_server_process().pause();
  start_call();
  simulation.run_for(400ms);
  get_server_process().resume();
  simulation.run_for(100ms);
  ASSERT_THAT(call_once(), succeeds());

  get_server_process().pause();
  start_call();
  EXPECT_LE(wait_for_calls(), 260ms);
}

// Completes the handshake and answers nothing else, like a server with a long input queue.
struct CongestedServer final : runtime::ConnectionHandler {
  void on_frame(std::string_view frame) override {
    proto::Envelope envelope;
    ASSERT_TRUE(parse_envelope(frame, envelope));
    if (envelope.has_ping()) ++ping_count;
    if (!envelope.has_hello()) return;
    const ServerIdentity identity{kFileSystemId, kEndpoint, 1};
    send_envelope(*connection,
                  make_hello_reply(identity, connection->get_peer(), envelope.hello()));
  }
  void on_close() override {}

  static constexpr Endpoint kEndpoint{ServerId{2}, 0};
  std::unique_ptr<runtime::Connection> connection;
  int ping_count = 0;
};

TEST_F(ConnectionPoolTest, HeartbeatCausesNoPingWhileARelayMayHoldIt) {
  simulation::Process process(simulation, get_address(2));
  CongestedServer relay;
  process.get_network().set_accept_handler([&](std::unique_ptr<runtime::Connection> connection) {
    relay.connection = std::move(connection);
    relay.connection->start(relay);
  });
  pool->set_address(ServerId{2}, get_address(2));
  pool->connect(CongestedServer::kEndpoint);
  simulation.run_for(100ms);
  proto::Request request;
  request.mutable_heartbeat();
  runtime::Timer check(loop);
  check.start_after(490ms, [&] { EXPECT_EQ(relay.ping_count, 0); });
  const runtime::Duration start_time = simulation.get_time();
  EXPECT_EQ(
      simulation.run_task(pool->call(CongestedServer::kEndpoint, request, runtime::kNoDeadline))
          .error(),
      Error::kInterrupted);
  EXPECT_THAT(simulation.get_time() - start_time,
              testing::AllOf(testing::Gt(500ms), testing::Lt(800ms)));
  EXPECT_GT(relay.ping_count, 0);
}

TEST_F(ConnectionPoolTest, ClientBacksOffItsUnansweredPings) {
  simulation::Process process(simulation, get_address(2));
  CongestedServer congested;
  process.get_network().set_accept_handler([&](std::unique_ptr<runtime::Connection> connection) {
    congested.connection = std::move(connection);
    congested.connection->start(congested);
  });
  reset_pool({kFileSystemId, {}}, {.backs_off_timeouts = true});
  pool->set_address(ServerId{2}, get_address(2));
  proto::Request request;
  EXPECT_THAT(simulation.run_task(pool->call(CongestedServer::kEndpoint, request, make_deadline())),
              fails_with(Error::kInterrupted));
  EXPECT_EQ(congested.ping_count, 2);
  simulation.run_for(1s);
  EXPECT_EQ(congested.ping_count, 4);
}

TEST_F(ConnectionPoolTest, PausedServerFailsCallsUntilItAnswersAgain) {
  ASSERT_THAT(call_once(), succeeds());
  get_server_process().pause();
  start_call();
  EXPECT_THAT(wait_for_calls(), testing::AllOf(testing::Ge(200ms), testing::Le(260ms)));
  for (int round = 0; round < 50; ++round) {
    start_call();
    EXPECT_EQ(wait_for_calls(), 0ms);
    simulation.run_for(100ms);
  }
  EXPECT_THAT(results.front(), fails_with(Error::kInterrupted));
  EXPECT_THAT(results.back(), fails_with(Error::kUnavailable));

  pool->connect(kFirstEndpoint);
  get_server_process().resume();
  simulation.run_for(10ms);
  EXPECT_THAT(call_once(), succeeds());
}

TEST_F(ConnectionPoolTest, SilenceOfOneShardFailsCallsToAnotherOnlyUntilThatAnswersAPing) {
  start_server(1, {.shard_count = 2});
  const auto call_second_shard = [&] {
    proto::Request request;
    return simulation.run_task(pool->call({ServerId{1}, 1}, request, make_deadline()));
  };
  ASSERT_THAT(call_once(), succeeds());
  simulation.get_network().silence_connections(get_address(1));
  ASSERT_THAT(call_second_shard(), succeeds());
  ASSERT_THAT(call_once(), fails_with(Error::kInterrupted));

  EXPECT_THAT(call_second_shard(), fails_with(Error::kUnavailable));
  simulation.run_for(1ms);
  EXPECT_THAT(call_second_shard(), succeeds());
  EXPECT_THAT(call_once(), fails_with(Error::kUnavailable));
}

TEST_F(ConnectionPoolTest, SlowRequestOnALiveConnectionRunsOnceAndSucceeds) {
  handler.delay = 30s;
  EXPECT_THAT(call_once(), succeeds());
  EXPECT_EQ(handler.requests.size(), 1);
}

TEST_F(ConnectionPoolTest, StallOfTheClientIsNotSilenceOfTheServer) {
  ASSERT_THAT(call_once(), succeeds());
  get_server_process().pause();
  start_call();
  simulation.run_for(190ms);
  client.pause();
  simulation.run_for(5s);
  client.resume();
  simulation.run_for(10ms);
  get_server_process().resume();
  wait_for_calls();
  EXPECT_THAT(results, ElementsAre(succeeds()));
}

TEST_F(ConnectionPoolTest, MutationsAreAcceptedWhileEveryResponseIsLate) {
  ASSERT_THAT(call_once(), succeeds());
  handler.delay = 10ms;
  proto::Request request;
  request.mutable_mutation();
  for (int count = 0; count < 10; ++count) {
    start_call(request);
    simulation.run_for(40us);
    client.pause();
    simulation.run_for(3s);
    client.resume();
    wait_for_calls();
  }
  EXPECT_EQ(handler.requests.size(), 10);  // The query, and all mutations but the second.
}

TEST_F(ConnectionPoolTest, CallEndsAtItsDeadline) {
  handler.delay = 1h;
  for (const runtime::Duration timeout : {7ms, 120ms, 3333ms}) {
    const runtime::Duration start = simulation.get_time();
    EXPECT_THAT(call_once(timeout), fails_with(Error::kInterrupted));
    EXPECT_THAT(simulation.get_time() - start,
                testing::AllOf(testing::Ge(timeout), testing::Lt(timeout + 1ms)));
  }
  EXPECT_THAT(call_once(0ms), fails_with(Error::kUnavailable));
}

TEST_F(ConnectionPoolTest, LostRequestIsRetransmitted) {
  ASSERT_THAT(call_once(), succeeds());
  simulation.get_network().set_options({.loss_probability = 1});
  start_call();
  simulation.run_for(10ms);
  simulation.get_network().set_options({});
  EXPECT_GT(wait_for_calls(), 1s);
  EXPECT_THAT(results, ElementsAre(succeeds()));
}

TEST_F(ConnectionPoolTest, FaultyNetworkNeverExecutesACallTwiceOrAnUndeliveredOne) {
  simulation.get_network().set_options({.loss_probability = 0.1,
                                        .duplication_probability = 0.3,
                                        .reordering_probability = 0.2,
                                        .refusal_probability = 0.2});
  for (int index = 0; index < 3000; ++index) {
    start_call();
    if (index % 100 == 0) simulation.get_network().reset_connections(get_address(1));
    if (index % 700 == 0) simulation.get_network().silence_connections(get_address(1));
    simulation.run_for(5ms);
  }
  wait_for_calls();

  std::set<std::uint32_t> executed;
  for (const proto::Request& request : handler.requests) {
    EXPECT_TRUE(executed.insert(request.group()).second);
  }
  const auto success_count = std::ranges::count_if(results, testing::Matches(succeeds()));
  const auto undelivered_count =
      std::ranges::count_if(results, testing::Matches(fails_with(Error::kUnavailable)));
  EXPECT_GT(success_count, 1000);
  EXPECT_GE(executed.size(), success_count);
  EXPECT_LE(executed.size(), results.size() - undelivered_count);
}

TEST_F(ConnectionPoolTest, OtherFileSystemIsIncompatible) {
  reset_pool({kFileSystemId + 1, {}});
  EXPECT_THAT(call_once(), fails_with(Error::kIncompatible));
  EXPECT_THAT(call_once(), fails_with(Error::kIncompatible));
  EXPECT_TRUE(handler.requests.empty());
}

TEST_F(ConnectionPoolTest, OtherServerAtTheAddressIsIncompatibleAndGetsNoPeerBatch) {
  const ScriptedHandler& other = start_server(2);
  reset_pool(kServerIdentity);
  pool->set_address(ServerId{1}, get_address(2));
  pool->send_peer_batch(kFirstEndpoint, "payload");
  EXPECT_THAT(call_once(), fails_with(Error::kIncompatible));
  EXPECT_TRUE(other.peer_batches.empty());
}

TEST_F(ConnectionPoolTest, OversizedRequestIsInvalid) {
  start_call(make_request_of_size(kMaxFrameBytes));
  start_call();
  wait_for_calls();
  EXPECT_THAT(results, ElementsAre(fails_with(Error::kInvalidArgument), succeeds()));
}

TEST_F(ConnectionPoolTest, ReconnectsArePaced) {
  servers.clear();
  int attempt_count = 0;
  pool->set_close_handler([&](Endpoint /*endpoint*/) { ++attempt_count; });
  for (int step = 0; step < 10000; ++step) {
    pool->connect(kFirstEndpoint);
    simulation.run_for(1ms);
  }
  EXPECT_THAT(attempt_count, testing::AllOf(testing::Ge(100), testing::Le(210)));
}

TEST_F(ConnectionPoolTest, PeerBatchesArriveWithTheirSender) {
  reset_pool(kServerIdentity);
  std::vector<Endpoint> connected;
  pool->set_connect_handler([&](Endpoint endpoint) { connected.push_back(endpoint); });
  EXPECT_TRUE(pool->send_peer_batch(kFirstEndpoint, "payload"));
  EXPECT_TRUE(pool->send_peer_batch(kFirstEndpoint, std::string(kMaxPeerBatchBytes, 'x')));
  simulation.run_for(10ms);
  ASSERT_EQ(handler.peer_batches.size(), 2);
  EXPECT_THAT(handler.peer_batches.front(), Pair(*kServerIdentity.endpoint, "payload"));
  EXPECT_THAT(connected, ElementsAre(kFirstEndpoint));
}

TEST_F(ConnectionPoolTest, SilentConnectionWithOnlyPeerBatchesIsClosed) {
  reset_pool(kServerIdentity);
  ASSERT_THAT(call_once(), succeeds());
  std::vector<Endpoint> closed;
  pool->set_close_handler([&](Endpoint endpoint) { closed.push_back(endpoint); });
  simulation.get_network().silence_connections(get_address(1));
  pool->send_peer_batch(kFirstEndpoint, "payload");
  pool->watch_connection(kFirstEndpoint);
  simulation.run_for(2s);
  EXPECT_THAT(closed, ElementsAre(kFirstEndpoint));
}

TEST_F(ConnectionPoolTest, QueueToAPausedServerIsBounded) {
  reset_pool(kServerIdentity, {.max_queued_bytes = kMebibyte});
  ASSERT_THAT(call_once(), succeeds());
  get_server_process().pause();
  const std::string payload(100 * kKibibyte, 'x');
  int accepted_count = 0;
  for (int step = 0; step < 500; ++step) {
    accepted_count += pool->send_peer_batch(kFirstEndpoint, payload) ? 1 : 0;
    simulation.run_for(1ms);
  }
  EXPECT_LT(accepted_count, 500);
  EXPECT_LT(pool->get_queued_bytes(kFirstEndpoint), kMebibyte + 2 * payload.size());
}

TEST_F(ConnectionPoolTest, CallsAndThePoolMayBeDestroyedInEitherOrder) {
  handler.delay = 10ms;
  start_call();
  simulation.run_for(5ms);
  scope.cancel_all();
  EXPECT_THAT(call_once(), succeeds());

  start_call();
  pool.reset();
  simulation.run_for(1s);
  scope.cancel_all();
  EXPECT_THAT(results, ElementsAre());
}

}  // namespace
}  // namespace tetherfs::rpc
