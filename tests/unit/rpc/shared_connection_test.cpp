#include <span>

#include "rpc/shard_relay.h"
#include "runtime/when_all.h"
#include "unit/rpc/simulated_rpc.h"

namespace tetherfs::rpc {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t kShardCount = 8;

class SharedConnectionTest : public SimulatedRpcTest {
 protected:
  SharedConnectionTest() {
    start_server(1, {.shard_count = kShardCount});
    reset_pool({kFileSystemId, {}}, kClientPoolOptions);
  }

  void call_each_shard(int round_count, runtime::Duration interval) {
    proto::Request request;
    for (int round = 0; round < round_count; ++round) {
      for (ShardIndex shard = 0; shard < kShardCount; ++shard) {
        ASSERT_THAT(simulation.run_task(pool->call({ServerId{1}, shard}, request, make_deadline())),
                    succeeds());
      }
      simulation.run_for(interval);
    }
  }

  [[nodiscard]] std::size_t count_connections() const {
    std::size_t connection_count = 0;
    for (const RpcServer& shard : servers.at(1).shards)
      connection_count += shard.get_connection_count();
    return connection_count;
  }
};

TEST_F(SharedConnectionTest, ConnectionsFollowTheRateOfCalls) {
  call_each_shard(100, 2s);
  EXPECT_EQ(count_connections(), 1);
  call_each_shard(100, 10ms);
  EXPECT_EQ(count_connections(), kShardCount);
  simulation.run_for(2 * kIdleTimeout + 1s);
  EXPECT_EQ(count_connections(), 0);
  call_each_shard(1, 0s);
  EXPECT_EQ(count_connections(), 1);
}

class ManyClientsTest : public SharedConnectionTest {
 protected:
  static constexpr std::size_t kClientCount = 100;

  // Each of `clients` calls the shards below `shard_count`.
  void call_from_each(std::span<const std::unique_ptr<ConnectionPool>> clients, int round_count,
                      ShardIndex shard_count) {
    proto::Request request;
    for (int round = 0; round < round_count; ++round) {
      std::vector<Task<Result<proto::Response>>> calls;
      for (const auto& caller : clients) {
        for (ShardIndex shard = 0; shard < shard_count; ++shard)
          calls.push_back(caller->call({ServerId{1}, shard}, request, make_deadline()));
      }
      ASSERT_THAT(simulation.run_task(runtime::when_all(loop, std::move(calls))),
                  testing::Each(succeeds()));
      simulation.run_for(100ms);
    }
  }

  void create_clients(const PoolOptions& options) {
    for (std::size_t count = 0; count < kClientCount; ++count) {
      reset_pool({kFileSystemId, {}}, options);
      pools_.push_back(std::move(pool));
    }
  }

  std::vector<std::unique_ptr<ConnectionPool>> pools_;
};

TEST_F(ManyClientsTest, ServerBoundsOptionalConnectionsAndIdleOnesCloseSoon) {
  constexpr std::size_t kLimit = 320;
  start_server(1, {.shard_count = kShardCount, .rpc = {.max_optional_connections = kLimit}});
  create_clients(kClientPoolOptions);
  call_from_each(pools_, 50, kShardCount);
  EXPECT_EQ(count_connections(), kClientCount + kLimit);
  simulation.run_for(10s);
  EXPECT_EQ(count_connections(), kClientCount);
}

TEST_F(ManyClientsTest, SharedConnectionsLowerTheLimitOfOptionalOnes) {
  constexpr std::size_t kLimit = 400;
  start_server(1, {.shard_count = kShardCount, .rpc = {.max_connections_with_optional = kLimit}});
  create_clients(kClientPoolOptions);
  call_from_each(pools_, 50, kShardCount);
  EXPECT_THAT(count_connections(), testing::AllOf(testing::Gt(kClientCount), testing::Le(kLimit)));
}

TEST_F(ManyClientsTest, IdleTransferConnectionsCloseSoonOnlyAboveTheLimit) {
  start_server(1, {.rpc = {.max_optional_connections = 50, .counts_all_connections = true}});
  create_clients({.idle_timeout = kIdleTimeout});
  call_from_each(std::span(pools_).first(49), 1, 1);
  simulation.run_for(10s);
  EXPECT_EQ(count_connections(), 49);
  call_from_each(pools_, 2, 1);
  EXPECT_EQ(count_connections(), kClientCount);
  simulation.run_for(10s);
  EXPECT_EQ(count_connections(), 0);
}

class ServerConnectionTest : public SharedConnectionTest {
 protected:
  static constexpr Endpoint kOwnEndpoint{ServerId{2}, 3};

  ServerConnectionTest() { reset_pool({kFileSystemId, kOwnEndpoint}, kServerPoolOptions); }
};

TEST_F(ServerConnectionTest, ShardCallsThroughItsCounterpartAndFewOtherConnections) {
  call_each_shard(10, 2s);
  EXPECT_EQ(count_connections(), 1);
  EXPECT_EQ(servers.at(1).handlers[kOwnEndpoint.shard].requests.size(), 10 * kShardCount);
  call_each_shard(100, 10ms);
  EXPECT_EQ(count_connections(), 1 + kServerPoolOptions.max_optional_connections);
  pool->send_peer_batch({ServerId{1}, 0}, "batch");
  simulation.run_for(2 * kIdleTimeout + 1s);
  EXPECT_EQ(count_connections(), 2);
}

TEST_F(ServerConnectionTest, StatusRequestGoesToTheShardThatItNames) {
  proto::Request request;
  request.mutable_get_shard_status();
  EXPECT_THAT(simulation.run_task(pool->call({ServerId{1}, 5}, request, make_deadline())),
              succeeds());
  EXPECT_EQ(servers.at(1).handlers[5].requests.size(), 1);
}

TEST_F(ServerConnectionTest, StuckCounterpartIsBypassedUntilItRunsAgain) {
  call_each_shard(1, 1s);
  servers.at(1).process.pause_loop(kOwnEndpoint.shard);
  EXPECT_THAT(call_once(), fails_with(Error::kInterrupted));
  EXPECT_THAT(call_once(), fails_with(Error::kUnavailable));
  simulation.run_for(10ms);
  EXPECT_THAT(call_once(), succeeds());

  simulation.run_for(5s);
  servers.at(1).process.resume();
  call_each_shard(1, 1s);
  auto& requests = servers.at(1).handlers[kOwnEndpoint.shard].requests;
  requests.clear();
  EXPECT_THAT(call_once(), succeeds());
  EXPECT_EQ(requests.size(), 1);
}

TEST_F(ServerConnectionTest, BatchesReturnOnTheConnectionOfTheLowerServerUnlessItIsSuspected) {
  start_server(3, {.shard_count = 2});
  start_server(4);
  pool->send_peer_batch({ServerId{4}, 0}, "as from an earlier release");
  std::vector<std::pair<Endpoint, std::string>> batches;
  pool->set_peer_batch_handler([&](Endpoint sender, std::string_view payload) {
    batches.emplace_back(sender, payload);
    return true;
  });
  const Endpoint higher{ServerId{3}, 1};
  for (const Endpoint endpoint : {kFirstEndpoint, higher})
    pool->send_peer_batch(endpoint, "append");
  simulation.run_for(1s);
  EXPECT_FALSE(servers.at(1).shards[0].return_peer_batch(kOwnEndpoint, "unsent"));
  EXPECT_FALSE(servers.at(4).shards[0].return_peer_batch(kOwnEndpoint, "unsent"));

  RpcServer& server = servers.at(3).shards[1];
  EXPECT_TRUE(server.return_peer_batch(kOwnEndpoint, "first"));
  server.suspend_returned_batches(kOwnEndpoint);
  EXPECT_FALSE(server.return_peer_batch(kOwnEndpoint, "unsent"));
  simulation.run_for(5s);
  EXPECT_TRUE(server.return_peer_batch(kOwnEndpoint, "second"));
  simulation.run_for(1s);
  EXPECT_THAT(batches, testing::ElementsAre(testing::Pair(higher, "first"),
                                            testing::Pair(higher, "second")));
  pool.reset();
  simulation.run_for(1s);
  EXPECT_FALSE(server.return_peer_batch(kOwnEndpoint, "unsent"));
}

TEST_F(ServerConnectionTest, OwnShardsAreCalledInMemoryAndByTheDeadline) {
  ScriptedHandler& own_handler = start_server(2);
  ScriptedHandler handler(loop);
  ShardRelay target(loop, handler, nullptr, 200ms);
  ShardRelay source(
      loop, handler, [&](ShardIndex /*shard*/) -> ShardRelay& { return target; }, 200ms);
  pool->set_local_transport(kShardCount, std::bind_front(&ShardRelay::call_shard, &source));
  EXPECT_EQ(pool->get_shard_count(kOwnEndpoint.server), kShardCount);
  proto::Request request;
  const auto call_own_server = [&] {
    return simulation.run_task(pool->call({kOwnEndpoint.server, 1}, request, make_deadline(1s)));
  };
  EXPECT_THAT(call_own_server(), succeeds());
  handler.delay = 2s;
  EXPECT_THAT(call_own_server(), fails_with(Error::kInterrupted));
  simulation.run_for(2s);
  EXPECT_EQ(handler.completed_count, 2);
  EXPECT_THAT(own_handler.requests, testing::IsEmpty());
  EXPECT_EQ(servers.at(2).shards.front().get_connection_count(), 0);
}

TEST_F(SharedConnectionTest, CallsAvoidAShardWhileItPrefersARelay) {
  call_each_shard(100, 10ms);
  auto& handlers = servers.at(1).handlers;
  // Returns how many of 100 calls for a group of shard 0 have arrived at that shard.
  const auto count_direct_calls = [&](bool prefers_relay) {
    for (ScriptedHandler& handler : handlers) handler.response.set_prefers_relay(prefers_relay);
    handlers.front().requests.clear();
    proto::Request request;
    for (int index = 0; index < 100; ++index) {
      EXPECT_THAT(simulation.run_task(pool->call({ServerId{1}, 0}, request, make_deadline())),
                  succeeds());
      simulation.run_for(100ms);
    }
    return handlers.front().requests.size();
  };
  EXPECT_EQ(count_direct_calls(true), 1);
  EXPECT_GE(count_direct_calls(false), 90);
}

TEST_F(SharedConnectionTest, NoCallWaitsForAServerThatWasReportedSilent) {
  call_each_shard(1, 1s);
  servers.at(1).process.pause();
  pool->suspect_server(ServerId{1});
  start_call();
  EXPECT_EQ(wait_for_calls(), 0ms);
  simulation.run_for(300ms);
  EXPECT_THAT(pool->list_silent_servers(), testing::ElementsAre(ServerId{1}));

  servers.at(1).process.resume();
  simulation.run_for(1ms);
  pool->suspect_server(ServerId{1});
  EXPECT_THAT(call_once(), succeeds());
}

// The shards are two processes here, so that one can be paused alone.
TEST_F(SharedConnectionTest, RelayFailsCallsToAStuckShardButNotSlowOnes) {
  TestServer& server = servers.at(1);
  ScriptedHandler& handler = server.handlers.front();
  ShardRelay target(server.process.get_loop(), handler, nullptr, 200ms);
  ShardRelay source(
      loop, handler, [&](ShardIndex /*shard*/) -> ShardRelay& { return target; }, 200ms);
  const auto get_error = [&] { return simulation.run_task(source.relay_request(1, {})).error(); };
  handler.delay = 10s;
  EXPECT_EQ(get_error(), 0);
  server.process.pause();
  EXPECT_EQ(get_error(), to_underlying(Error::kInterrupted));
  EXPECT_EQ(get_error(), to_underlying(Error::kUnavailable));
  server.process.resume();
  simulation.run_for(1ms);
  EXPECT_EQ(get_error(), 0);
  EXPECT_EQ(handler.requests.size(), 3);
}

// Returns Request.observed_time in Response.time, after that many milliseconds modulo 3.
class EchoHandler final : public InboundHandler {
 public:
  explicit EchoHandler(runtime::EventLoop& loop) : loop_(loop) {}

  Task<proto::Response> handle_request(proto::Request& request) override {
    co_await runtime::sleep_for(loop_, request.observed_time() % 3 * 1ms);
    proto::Response response;
    response.set_time(request.observed_time());
    co_return response;
  }
  bool handle_peer_batch(Endpoint /*sender*/, std::string_view /*payload*/) override {
    return false;
  }

 private:
  runtime::EventLoop& loop_;
};

TEST_F(SharedConnectionTest, RelayMatchesReorderedResponsesAcrossBatches) {
  EchoHandler handler(loop);
  ShardRelay target(loop, handler, nullptr, 200ms);
  ShardRelay source(
      loop, handler, [&](ShardIndex /*shard*/) -> ShardRelay& { return target; }, 200ms);
  std::vector<proto::Request> requests(100);
  std::vector<Task<proto::Response>> calls;
  for (std::int64_t number = 0; proto::Request & request : requests) {
    request.set_observed_time(number++);
    calls.push_back(number % 10 == 0 ? source.relay_bulk_request(1, request)
                                     : source.relay_request(1, request));
  }
  const auto responses = simulation.run_task(runtime::when_all(loop, std::move(calls)));
  for (std::size_t index = 0; index < requests.size(); ++index) {
    EXPECT_EQ(responses[index].error(), 0);
    EXPECT_EQ(responses[index].time(), requests[index].observed_time());
  }
}

}  // namespace
}  // namespace tetherfs::rpc
