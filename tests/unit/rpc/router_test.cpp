#include "rpc/routing/router.h"

#include <algorithm>
#include <optional>

#include "runtime/when_all.h"
#include "unit/rpc/consistent_map.h"
#include "unit/rpc/simulated_rpc.h"

namespace tetherfs::rpc {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

constexpr std::uint32_t kServerCount = 4;
constexpr GroupId kGroup{1};

// Both partitions are on servers 1, 2 and 3. Server 4 has no replica.
SharedClusterMap make_cluster_map(std::uint64_t version = 1) {
  auto cluster_map = std::make_shared<proto::ClusterMap>();
  cluster_map->set_version(version);
  for (std::uint32_t id = 1; id <= kServerCount; ++id) {
    proto::ServerInfo& server = *cluster_map->add_servers();
    server.set_id(id);
    server.set_address(get_address(id));
  }
  for (int partition = 0; partition < 2; ++partition) {
    proto::GroupPlacement& placement = *cluster_map->add_partitions();
    for (const std::uint32_t id : {1, 2, 3}) placement.add_servers(id);
  }
  complete_cluster_map(*cluster_map);
  return cluster_map;
}

proto::Request make_query(GroupId group = kGroup) {
  proto::Request request;
  request.set_group(to_underlying(group));
  request.mutable_query();
  return request;
}

proto::Request make_mutation() {
  proto::Request request = make_query();
  request.mutable_mutation();
  return request;
}

class RouterTest : public SimulatedRpcTest {
 protected:
  RouterTest() {
    for (std::uint32_t id = 1; id <= kServerCount; ++id) start_server(id);
    reset_router({});
  }

  void reset_router(const RouterOptions& options) {
    router.emplace(loop, *pool, make_cluster_map(), options);
  }

  ScriptedHandler& get_handler(std::uint32_t id) { return servers.at(id).handlers.front(); }

  void set_error_everywhere(Error error) {
    for (auto& [id, server] : servers) get_handler(id).set_error(error);
  }

  std::vector<std::size_t> get_request_counts() {
    std::vector<std::size_t> counts;
    counts.reserve(servers.size());
    for (auto& [id, server] : servers) counts.push_back(get_handler(id).requests.size());
    return counts;
  }

  Result<proto::Response> call_leader(proto::Request request = make_query()) {
    return simulation.run_task(router->call(std::move(request), make_deadline(2s)));
  }

  void use_local_handler() {
    router->set_local_handler(scope, [this](const proto::Request& request) {
      return std::optional(local_handler.answer_request(request));
    });
  }

  ScriptedHandler local_handler{loop};
  std::optional<Router> router;
};

TEST_F(RouterTest, AsksThePreferredLeaderFirstAndReturnsItsFinalError) {
  get_handler(1).set_error(Error::kNotFound);
  EXPECT_THAT(call_leader(), fails_with(Error::kNotFound));
  EXPECT_THAT(get_request_counts(), ElementsAre(1, 0, 0, 0));
}

TEST_F(RouterTest, FollowsAHintAndRemembersTheLeader) {
  get_handler(1).set_error(Error::kNotLeader, 3);
  EXPECT_THAT(call_leader(), succeeds());
  EXPECT_THAT(call_leader(), succeeds());
  EXPECT_THAT(get_request_counts(), ElementsAre(1, 0, 2, 0));
}

TEST_F(RouterTest, LearnsTheLeaderFromAForwardedAnswer) {
  get_handler(1).response.set_leader_hint(2);
  EXPECT_THAT(call_leader(), succeeds());
  EXPECT_EQ(router->get_cached_leader(kGroup), ServerId{2});
}

TEST_F(RouterTest, CircularAndUnknownHintsDoNotHideTheLeader) {
  get_handler(1).set_error(Error::kNotLeader, 2);
  for (const std::uint32_t hint : {1, 99}) {
    get_handler(2).set_error(Error::kNotLeader, hint);
    reset_router({});
    EXPECT_THAT(call_leader(), succeeds());
  }
  EXPECT_THAT(get_request_counts(), ElementsAre(2, 2, 2, 0));
}

TEST_F(RouterTest, RateOfRetriesDoesNotGrowWithTheNumberOfCalls) {
  constexpr std::size_t kCallCount = 200;
  set_error_everywhere(Error::kNotLeader);
  runtime::Timer election(loop);
  election.start_after(1s, [this] { get_handler(3).response.clear_error(); });
  std::vector<Task<Result<proto::Response>>> calls;
  calls.reserve(kCallCount);
  while (calls.size() < kCallCount) calls.push_back(router->call(make_query(), make_deadline(2s)));
  const runtime::Duration start = simulation.get_time();
  EXPECT_THAT(simulation.run_task(runtime::when_all(loop, std::move(calls))),
              testing::Each(succeeds()));
  EXPECT_LT(simulation.get_time() - start, 1100ms);
  // The first and the last round of each call, and one round per 10 ms.
  EXPECT_LE(get_handler(3).requests.size(), (2 * kCallCount) + 110);
}

TEST_F(RouterTest, FirstCallsToALeaderAreForwardedAndLaterOnesAreDirect) {
  reset_router({.forwards_first_calls = true});
  router->set_cached_leader(GroupId{0}, ServerId{4});
  ASSERT_THAT(call_leader(make_query(GroupId{0})), succeeds());
  get_handler(4).response.set_leader_hint(1);
  ASSERT_THAT(call_leader(), succeeds());
  EXPECT_THAT(get_request_counts(), ElementsAre(0, 0, 0, 2));
  for (int count = 0; count < 300; ++count) ASSERT_THAT(call_leader(), succeeds());
  EXPECT_GT(get_handler(1).requests.size(), 150);
}

TEST_F(RouterTest, FirstCallGoesToTheGroupIfItsForwardingFails) {
  reset_router({.forwards_first_calls = true});
  router->set_cached_leader(GroupId{0}, ServerId{4});
  ASSERT_THAT(call_leader(make_query(GroupId{0})), succeeds());
  for (const std::uint32_t id : {2, 3, 4}) get_handler(id).set_error(Error::kUnavailable);
  const runtime::Duration start = simulation.get_time();
  EXPECT_THAT(call_leader(), succeeds());
  EXPECT_LT(simulation.get_time() - start, 20ms);
}

TEST_F(RouterTest, HotGroupIsCalledThroughTheRelayUntilCallsAreFrequent) {
  router->set_group_hot(kGroup, true);
  router->set_cached_leader(GroupId{0}, ServerId{4});
  ASSERT_THAT(call_leader(make_query(GroupId{0})), succeeds());
  get_handler(4).response.set_leader_hint(2);
  for (int count = 0; count < 10; ++count) ASSERT_THAT(call_leader(), succeeds());
  EXPECT_THAT(get_request_counts(), ElementsAre(0, 0, 0, 11));
  for (int count = 0; count < 30; ++count) ASSERT_THAT(call_leader(), succeeds());
  EXPECT_GT(get_handler(2).requests.size(), 10);
}

TEST_F(RouterTest, HotGroupIsCalledDirectlyIfTheRelayCannotReachIt) {
  router->set_group_hot(kGroup, true);
  router->set_cached_leader(GroupId{0}, ServerId{4});
  ASSERT_THAT(call_leader(make_query(GroupId{0})), succeeds());
  get_handler(4).set_error(Error::kUnavailable);
  EXPECT_THAT(call_leader(), succeeds());
  EXPECT_EQ(get_handler(1).requests.size(), 1);
}

TEST_F(RouterTest, RelayChangesOnlyWhenItsConnectionFails) {
  const ServerId relay = router->get_relay();
  const auto call_relay = [&](runtime::Duration timeout) {
    return simulation.run_task(
        router->call_relay(relay, make_query(), loop.get_monotonic_time() + timeout));
  };
  ASSERT_THAT(call_leader(), succeeds());
  EXPECT_THAT(call_relay(1s), succeeds());
  get_handler(to_underlying(relay)).set_error(Error::kUnavailable);
  EXPECT_TRUE(call_relay(1s).has_error(Error::kUnavailable));
  servers.at(to_underlying(relay)).process.pause();
  EXPECT_TRUE(call_relay(10ms).has_error(Error::kUnavailable));
  EXPECT_EQ(router->get_relay(), relay);
  EXPECT_TRUE(call_relay(1s).has_error(Error::kUnavailable));
  EXPECT_NE(router->get_relay(), relay);
}

TEST_F(RouterTest, FailsOverFromAKilledLeaderWithoutDelay) {
  ASSERT_THAT(call_leader(), succeeds());
  servers.erase(1);
  const runtime::Duration start = simulation.get_time();
  EXPECT_THAT(call_leader(make_mutation()), succeeds());
  EXPECT_LT(simulation.get_time() - start, 5ms);
}

TEST_F(RouterTest, FindsANewLeaderSoonAfterALongElection) {
  ASSERT_THAT(call_leader(), succeeds());
  set_error_everywhere(Error::kNotLeader);
  get_handler(2).set_error(Error::kNotLeader, 1);
  servers.at(1).process.pause();
  const runtime::Duration election_time = simulation.get_time() + 1500ms;
  simulation.schedule_at(election_time, [&] { get_handler(3).response.Clear(); });
  EXPECT_THAT(call_leader(), succeeds());
  EXPECT_LT(simulation.get_time() - election_time, 30ms);
  EXPECT_LT(get_handler(3).requests.size(), 100);
}

TEST_F(RouterTest, UsesAServerOutsideTheGroupIfNoReplicaIsReachable) {
  for (const std::uint32_t id : {1, 2, 3}) servers.erase(id);
  EXPECT_THAT(call_leader(), succeeds());
  // A server does so only once an election would have ended.
  reset_router({.no_forward = true});
  EXPECT_THAT(simulation.run_task(router->call(make_query(), make_deadline(490ms))),
              fails_with(Error::kUnavailable));
  EXPECT_THAT(call_leader(), succeeds());
}

TEST_F(RouterTest, ForgetsAnObservedTimeThatServersIgnore) {
  router->observe_time(Timestamp(1000s + 70s));
  router->observe_time(Timestamp(1000s));
  ASSERT_THAT(call_leader(), succeeds());
  EXPECT_EQ(runtime::Duration(get_handler(1).requests.back().observed_time()), 1000s);
}

TEST_F(RouterTest, RetriesTheRightShardOnceTheShardCountIsKnown) {
  start_server(1, {.shard_count = 2}).set_error(Error::kNotLeader);
  reset_router({.no_forward = true});
  EXPECT_THAT(call_leader(), succeeds());
  EXPECT_TRUE(servers.at(1).handlers.at(1).requests.at(0).no_forward());
  EXPECT_THAT(get_request_counts(), ElementsAre(1, 0, 0, 0));
}

TEST_F(RouterTest, OverloadedLeaderIsRetriedWithBackoffAndNotBypassed) {
  get_handler(1).set_error(Error::kOverloaded);
  EXPECT_THAT(call_leader(), fails_with(Error::kUnavailable));
  EXPECT_THAT(get_request_counts(), ElementsAre(testing::Lt(200), 0, 0, 0));
}

TEST_F(RouterTest, OutcomeIsUnknownOnlyForAMutationThatMayHaveRun) {
  servers.clear();
  EXPECT_THAT(call_leader(make_mutation()), fails_with(Error::kUnavailable));
  start_server(1).set_error(Error::kInterrupted);
  EXPECT_THAT(call_leader(make_query()), fails_with(Error::kUnavailable));
  simulation.schedule_after(1s, [&] { get_handler(1).set_error(Error::kNotLeader); });
  EXPECT_THAT(call_leader(make_mutation()), fails_with(Error::kOutcomeUnknown));
}

TEST_F(RouterTest, MutationBehindTheSessionHorizonIsRestampedOnlyIfNeverExecuted) {
  ScriptedHandler& handler = start_server(1);
  handler.set_error(Error::kOutcomeUnknown);
  handler.response.set_time(1000);
  EXPECT_THAT(call_leader(make_mutation()), fails_with(Error::kOutcomeUnknown));
  EXPECT_EQ(handler.requests.back().mutation().id().first_send_time(), 1000);

  get_handler(2).response = handler.response;
  handler.set_error(Error::kInterrupted, 2);
  EXPECT_THAT(call_leader(make_mutation()), fails_with(Error::kOutcomeUnknown));
  EXPECT_EQ(get_handler(2).requests.size(), 1);
}

TEST_F(RouterTest, MutationThatIsRefusedWithEverySendTimeIsRestampedOnce) {
  ScriptedHandler& handler = start_server(1);
  handler.set_error(Error::kOutcomeUnknown);
  handler.delay = 10ms;
  for (int count = 0; count < 100; ++count) {
    simulation.schedule_after(count * 5ms, [&handler, count] { handler.response.set_time(count); });
  }
  EXPECT_THAT(call_leader(make_mutation()), fails_with(Error::kOutcomeUnknown));
  EXPECT_EQ(handler.requests.size(), 2);
}

TEST_F(RouterTest, UnknownGroupIsStale) {
  EXPECT_THAT(call_leader(make_query(GroupId{2})), fails_with(Error::kStale));
  EXPECT_THAT(call_leader(make_query(GroupId{~0U})), fails_with(Error::kStale));
}

TEST_F(RouterTest, IsIncompatibleOnlyIfEveryCandidateRefuses) {
  start_server(1, {.file_system_id = 1});
  EXPECT_THAT(call_leader(), succeeds());
  for (const std::uint32_t id : {2, 3, 4}) start_server(id, {.file_system_id = 1});
  EXPECT_THAT(call_leader(), fails_with(Error::kIncompatible));
}

TEST_F(RouterTest, ServersWhoseAddressesWereReusedAreUnavailable) {
  start_server(9);
  auto cluster_map = std::make_shared<proto::ClusterMap>(*make_cluster_map());
  for (proto::ServerInfo& server : *cluster_map->mutable_servers())
    server.set_address(get_address(9));
  router.emplace(loop, *pool, cluster_map);
  EXPECT_THAT(call_leader(make_mutation()), fails_with(Error::kUnavailable));
}

TEST_F(RouterTest, MutationIsRestampedAfterALostAttemptIfNoSessionHasExpiredSince) {
  get_handler(1).set_error(Error::kInterrupted, 2);
  get_handler(1).delay = 100ms;
  ScriptedHandler& leader = get_handler(2);
  leader.set_error(Error::kOutcomeUnknown);
  leader.response.set_time(1000);
  for (const std::uint64_t retention_milliseconds : {100, 60'000}) {
    reset_router({});
    leader.requests.clear();
    leader.response.set_session_retention_milliseconds(retention_milliseconds);
    EXPECT_THAT(call_leader(make_mutation()), fails_with(Error::kOutcomeUnknown));
    EXPECT_EQ(leader.requests.back().mutation().id().first_send_time() == 1000,
              retention_milliseconds > 100);
  }
}

TEST_F(RouterTest, PinnedRouterAsksOnlyItsServer) {
  reset_router({.pinned_server = ServerId{4}});
  get_handler(4).set_error(Error::kNotLeader, 1);
  EXPECT_THAT(call_leader(), fails_with(Error::kUnavailable));
  EXPECT_THAT(simulation.run_task(router->call_any_server({}, make_deadline(1s))),
              fails_with(Error::kUnavailable));
  EXPECT_THAT(get_request_counts(), ElementsAre(0, 0, 0, testing::Gt(1)));
}

TEST_F(RouterTest, CallToAnyServerStaysWithTheOneThatAnswers) {
  set_error_everywhere(Error::kUnavailable);
  get_handler(3).response.Clear();
  for (int index = 0; index < 5; ++index) {
    EXPECT_THAT(simulation.run_task(router->call_any_server({}, make_deadline())), succeeds());
  }
  EXPECT_THAT(get_request_counts(), ElementsAre(testing::Le(1), testing::Le(1), 5, testing::Le(1)));
}

TEST_F(RouterTest, CallToAnEndpointWaitsForThatServer) {
  servers.erase(2);
  simulation.schedule_after(1s, [&] { start_server(2, {.shard_count = 3}); });
  EXPECT_THAT(simulation.run_task(router->call_endpoint({ServerId{2}, 2}, {}, make_deadline())),
              succeeds());
  EXPECT_EQ(servers.at(2).handlers.at(2).requests.size(), 1);
}

TEST_F(RouterTest, BootstrapsFromAnyLiveSeedAndAdoptsOnlyNewerMaps) {
  const std::vector<SeedServer> seeds = {{ServerId{3}, get_address(3)},
                                         {ServerId{4}, get_address(4)}};
  for (const std::uint32_t id : {1, 2, 3}) servers.erase(id);
  reset_pool({kFileSystemId, {}});
  router.emplace(loop, *pool, make_seed_map(seeds));
  for (const auto& [served, expected] : {std::pair(5, 5), {4, 5}, {6, 6}}) {
    *get_handler(4).response.mutable_cluster_map() = *make_cluster_map(served);
    ASSERT_TRUE(simulation.run_task(router->refresh_cluster_map(make_deadline())));
    EXPECT_EQ(router->get_cluster_map()->version(), expected);
  }
  get_handler(4).response.Clear();
  EXPECT_TRUE(simulation.run_task(router->refresh_cluster_map(make_deadline())));
  get_handler(4).response.mutable_cluster_map()->set_version(7);
  EXPECT_THAT(simulation.run_task(router->refresh_cluster_map(make_deadline())),
              fails_with(Error::kIncompatible));
}

TEST_F(RouterTest, GroupOutsideTheMapIsStaleOnlyIfTheControlGroupConfirmsIt) {
  set_error_everywhere(Error::kNotLeader);
  EXPECT_THAT(call_leader(make_query(GroupId{2})), fails_with(Error::kUnavailable));
  set_error_everywhere(Error{});
  EXPECT_THAT(call_leader(make_query(GroupId{2})), fails_with(Error::kStale));

  proto::ClusterMap grown_map = *make_cluster_map(2);
  grown_map.add_partitions()->add_servers(4);
  complete_cluster_map(grown_map);
  for (auto& [id, server] : servers) *get_handler(id).response.mutable_cluster_map() = grown_map;
  EXPECT_THAT(call_leader(make_query(GroupId{2})), succeeds());
  EXPECT_TRUE(get_handler(4).requests.back().has_query());
}

TEST_F(RouterTest, NewerVersionInResponsesCausesPacedRefreshes) {
  get_handler(1).map_version = 2;
  for (const auto end_time = simulation.get_time() + 1s; simulation.get_time() < end_time;) {
    ASSERT_THAT(call_leader(), succeeds());
  }
  EXPECT_THAT(std::ranges::count_if(get_handler(1).requests, &proto::Request::has_get_cluster_map),
              testing::AllOf(testing::Ge(1), testing::Le(5)));

  *get_handler(1).response.mutable_cluster_map() = *make_cluster_map(2);
  simulation.run_for(1s);
  EXPECT_EQ(router->get_cluster_map()->version(), 2);
}

TEST_F(RouterTest, AvoidsADrainedServerAndForgetsARemovedOne) {
  ASSERT_THAT(call_leader(), succeeds());
  auto map = std::make_shared<proto::ClusterMap>(*make_cluster_map(2));
  map->mutable_servers(0)->set_state(proto::ServerInfo::DRAINED);
  map->mutable_servers()->RemoveLast();
  router->set_cluster_map(map);
  ASSERT_THAT(call_leader(), succeeds());
  EXPECT_THAT(simulation.run_task(router->call_endpoint({ServerId{4}}, {}, make_deadline(1s))),
              fails_with(Error::kUnavailable));
  EXPECT_THAT(get_request_counts(), ElementsAre(1, 1, 0, 0));
}

TEST_F(RouterTest, ReloadsItsSeedsWhenEveryKnownServerIsGone) {
  reset_router(
      {.load_seeds = [] { return std::vector<SeedServer>{{ServerId{5}, get_address(5)}}; }});
  servers.clear();
  proto::ClusterMap& map = *start_server(5).response.mutable_cluster_map();
  map.set_version(9);
  map.add_servers()->set_id(5);
  map.mutable_servers(0)->set_address(get_address(5));
  map.add_partitions()->add_servers(5);
  complete_cluster_map(map);
  EXPECT_THAT(simulation.run_task(router->call(make_query(kRootPartition), make_deadline())),
              succeeds());
}

TEST_F(RouterTest, CarriesTheHighestObservedTime) {
  EXPECT_FALSE(router->estimate_server_time());
  for (const std::int64_t time : {500, 300, 0}) {
    get_handler(1).response.set_time(time);
    ASSERT_THAT(call_leader(), succeeds());
  }
  EXPECT_EQ(get_handler(1).requests.back().observed_time(), 500);
  const Timestamp estimate = *router->estimate_server_time();
  simulation.run_for(1s);
  EXPECT_EQ(router->estimate_server_time(), estimate + 1s);

  router->observe_time(Timestamp::max());
  simulation.run_for(1s);
  EXPECT_EQ(router->estimate_server_time(), Timestamp::max());
}

TEST_F(RouterTest, DelayedResponseDoesNotSetTheEstimateOfServerTimeBack) {
  router->observe_time(Timestamp(100s));
  get_handler(1).response.set_time(runtime::Duration(100s + 1ms).count());
  get_handler(1).delay = 1s;
  ASSERT_THAT(call_leader(), succeeds());
  EXPECT_GE(router->estimate_server_time(), Timestamp(101s));

  get_handler(1).response.set_time(runtime::Duration(100s + 2ms).count());
  get_handler(1).delay = 0s;
  ASSERT_THAT(call_leader(), succeeds());
  EXPECT_LT(router->estimate_server_time(), Timestamp(100s + 10ms));
}

TEST_F(RouterTest, StopsCarryingTheTimeOfAWrongClock) {
  router->observe_time(Timestamp(2h));
  get_handler(1).response.set_time(500);
  ASSERT_THAT(call_leader(), succeeds());
  ASSERT_THAT(call_leader(), succeeds());
  EXPECT_EQ(get_handler(1).requests.back().observed_time(), 500);
}

TEST_F(RouterTest, LocalHandlerAnswersUntilItLosesLeadership) {
  use_local_handler();
  EXPECT_THAT(call_leader(), succeeds());
  EXPECT_THAT(get_request_counts(), ElementsAre(0, 0, 0, 0));
  local_handler.set_error(Error::kNotLeader, 2);
  EXPECT_THAT(call_leader(), succeeds());
  EXPECT_THAT(get_request_counts(), ElementsAre(0, 1, 0, 0));
}

TEST_F(RouterTest, LocalHandlerRunsToCompletionPastTheDeadline) {
  use_local_handler();
  local_handler.delay = 5s;
  EXPECT_THAT(call_leader(make_mutation()), fails_with(Error::kOutcomeUnknown));
  EXPECT_EQ(local_handler.completed_count, 0);
  simulation.run_for(5s);
  EXPECT_EQ(local_handler.completed_count, 1);
}

}  // namespace
}  // namespace tetherfs::rpc
