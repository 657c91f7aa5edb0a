#include <memory>
#include <vector>

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "rpc/routing/router.h"
#include "rpc/rpc_server.h"
#include "runtime/net/tcp_listener.h"
#include "unit/runtime/loop_runner.h"
#include "unit/runtime/test_keys.h"

namespace tetherfs::rpc {
namespace {

constexpr std::uint64_t kFileSystemId = 7;
constexpr std::uint32_t kShardCount = 2;

// Answers with a time that identifies the shard and the request's group.
struct ThreadedShard final : InboundHandler {
  ThreadedShard(ShardIndex shard_index, std::shared_ptr<runtime::TlsContext> key)
      : index(shard_index),
        network(loop, std::move(key)),
        server(loop, network, {kFileSystemId, {ServerId{1}, index}, kShardCount}, *this) {}

  Task<proto::Response> handle_request(proto::Request& request) override {
    proto::Response response;
    response.set_time(request.group() * kShardCount + index);
    co_return response;
  }

  bool handle_peer_batch(Endpoint /*sender*/, std::string_view /*payload*/) override {
    return true;
  }

  ShardIndex index;
  runtime::EpollEventLoop loop;
  runtime::TcpNetwork network;
  RpcServer server;
};

struct ThreadedServer {
  ThreadedServer(const std::string& address, const std::shared_ptr<runtime::TlsContext>& key)
      : first(0, key),
        second(1, key),
        listener(first.loop, address, {&first.network, &second.network}) {
    first.loop.start("shard-0");
    second.loop.start("shard-1");
  }

  ~ThreadedServer() {
    for (ThreadedShard* shard : {&first, &second}) {
      shard->loop.stop();
      shard->loop.join();
    }
  }

  ThreadedShard first;
  ThreadedShard second;
  runtime::TcpListener listener;
};

Task<void> check_call(Router& router, std::uint32_t group) {
  proto::Request request;
  request.set_group(group);
  const ShardIndex shard = group % kShardCount;
  const Result<proto::Response> response =
      co_await router.call_endpoint({ServerId{1}, shard}, request, runtime::kNoDeadline);
  EXPECT_EQ(response.value_or(proto::Response()).time(), group * kShardCount + shard);
}

TEST(LoopbackTest, ConcurrentCallsGetTheirOwnAnswersAcrossServerRestarts) {
  runtime::TestKeys keys;
  const auto server_key = keys.create_context(runtime::kFirstServer);
  auto server = std::make_unique<ThreadedServer>("127.0.0.1:0", server_key);
  const std::vector<SeedServer> seeds = {
      {ServerId{1}, fmt::format("127.0.0.1:{}", server->listener.get_port())}};
  runtime::EpollEventLoop loop;
  runtime::TcpNetwork network(loop, keys.create_context());
  ConnectionPool pool(loop, network, {kFileSystemId, {}});
  Router router(loop, pool, make_seed_map(seeds));

  runtime::TaskScope calls;
  std::uint32_t call_count = 0;
  for (int restart_count = 0; restart_count < 3; ++restart_count) {
    while (calls.get_task_count() < 2000) calls.spawn(check_call(router, ++call_count));
    ASSERT_TRUE(run_until(loop, [&] { return calls.get_task_count() < 2000; }));
    server.reset();
    server = std::make_unique<ThreadedServer>(seeds.front().address, server_key);
  }
  EXPECT_TRUE(run_until(loop, [&] { return calls.get_task_count() == 0; }));
}

}  // namespace
}  // namespace tetherfs::rpc
