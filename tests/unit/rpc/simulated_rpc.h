#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "rpc/connections/connection_pool.h"
#include "rpc/rpc_server.h"
#include "runtime/timer.h"
#include "simulation/runtime/process.h"

namespace tetherfs::rpc {

inline constexpr std::uint64_t kFileSystemId = 0xabcd;

inline std::string get_address(std::uint32_t server) { return fmt::format("server-{}:1", server); }

// Records its input, and answers each request with `response` after `delay`.
struct ScriptedHandler final : InboundHandler {
  explicit ScriptedHandler(runtime::EventLoop& event_loop) : loop(event_loop) {}

  Task<proto::Response> handle_request(proto::Request& request) override {
    return answer_request(request);
  }

  Task<proto::Response> answer_request(const proto::Request& request) {
    requests.push_back(request);
    co_await runtime::sleep_for(loop, delay);
    ++completed_count;
    co_return response;
  }

  [[nodiscard]] bool is_server_removed(ServerId server) const override {
    return server == removed_server;
  }

  bool handle_peer_batch(Endpoint sender, std::string_view payload) override {
    peer_batches.emplace_back(sender, payload);
    return payload != "malformed";
  }

  [[nodiscard]] std::uint64_t get_map_version() const override { return map_version; }

  void set_error(Error error, std::uint32_t leader_hint = 0) {
    response.set_error(to_underlying(error));
    response.set_leader_hint(leader_hint);
  }

  runtime::EventLoop& loop;
  runtime::Duration delay{};
  proto::Response response;
  std::uint64_t map_version = 0;
  std::vector<proto::Request> requests;
  std::size_t completed_count = 0;
  std::vector<std::pair<Endpoint, std::string>> peer_batches;
  std::optional<ServerId> removed_server;
};

struct TestServerOptions {
  std::uint32_t shard_count = 1;
  std::uint64_t file_system_id = kFileSystemId;
  RpcServerOptions rpc;
};

struct TestServer {
  TestServer(simulation::Simulation& simulation, std::uint32_t id, const TestServerOptions& options)
      : process(simulation, get_address(id), {.loop_count = options.shard_count}) {
    for (ShardIndex shard = 0; shard < options.shard_count; ++shard) {
      const ServerIdentity identity{
          options.file_system_id, {ServerId{id}, shard}, options.shard_count};
      shards.emplace_back(process.get_loop(shard), process.get_network(shard), identity,
                          handlers.emplace_back(process.get_loop(shard)), options.rpc);
    }
  }

  simulation::Process process;
  std::deque<ScriptedHandler> handlers;
  std::deque<RpcServer> shards;
};

// Simulated servers, and one client process with a pool.
class SimulatedRpcTest : public testing::Test {
 protected:
  static constexpr Endpoint kFirstEndpoint{ServerId{1}, 0};

  // Replaces any server with the same id. Returns the handler of shard 0.
  ScriptedHandler& start_server(std::uint32_t id, const TestServerOptions& options = {}) {
    servers.erase(id);
    pool->set_address(ServerId{id}, get_address(id));
    return servers.try_emplace(id, simulation, id, options).first->second.handlers.front();
  }

  void authenticate_as(const runtime::Principal& principal) {
    simulation.get_network().set_principal(client.get_address(), principal);
  }

  void authenticate_as(const Identity& identity) {
    authenticate_as(identity.endpoint ? runtime::Principal{.role = runtime::Role::kServer,
                                                           .server = identity.endpoint->server}
                                      : runtime::Principal{});
  }

  void reset_pool(const Identity& identity, PoolOptions options = {}) {
    authenticate_as(identity);
    pool = std::make_unique<ConnectionPool>(loop, client.get_network(), identity, options);
    for (const auto& [id, server] : servers) pool->set_address(ServerId{id}, get_address(id));
  }

  runtime::MonotonicTime make_deadline(runtime::Duration timeout = std::chrono::minutes(1)) {
    return loop.get_monotonic_time() + timeout;
  }

  Result<proto::Response> call_once(runtime::Duration timeout = std::chrono::minutes(1)) {
    proto::Request request;
    return simulation.run_task(pool->call(kFirstEndpoint, request, make_deadline(timeout)));
  }

  // Appends the result to `results`. Request.group is the number of calls started before.
  void start_call(proto::Request request = {}) {
    request.set_group(started_count_++);
    scope.spawn(record_call(std::move(request)));
  }

  // Returns the virtual time until all started calls had finished.
  runtime::Duration wait_for_calls() {
    const runtime::Duration start = simulation.get_time();
    EXPECT_TRUE(simulation.run_until([&] { return scope.get_task_count() == 0; },
                                     std::chrono::minutes(10)));
    return simulation.get_time() - start;
  }

  simulation::Simulation simulation;
  simulation::Process client{simulation, "client:1"};
  runtime::EventLoop& loop = client.get_loop();
  std::map<std::uint32_t, TestServer> servers;
  std::unique_ptr<ConnectionPool> pool =
      std::make_unique<ConnectionPool>(loop, client.get_network(), Identity{kFileSystemId, {}});
  std::vector<Result<proto::Response>> results;
  runtime::TaskScope scope;

 private:
  Task<void> record_call(proto::Request request) {
    results.push_back(co_await pool->call(kFirstEndpoint, request, runtime::kNoDeadline));
  }

  std::uint32_t started_count_ = 0;
};

MATCHER(succeeds, "") { return arg.has_value() && arg->error() == 0; }
MATCHER_P(fails_with, error, "") { return arg.has_error(error); }
MATCHER_P(answers_with, error, "") {
  return arg.has_value() && arg->error() == to_underlying(error);
}

inline proto::Request make_request_of_size(std::size_t byte_count) {
  proto::Request request;
  request.GetReflection()->MutableUnknownFields(&request)->AddLengthDelimited(
      1000, std::string(byte_count, 'x'));
  return request;
}

}  // namespace tetherfs::rpc
