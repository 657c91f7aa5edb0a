#include <array>
#include <deque>
#include <functional>
#include <tuple>
#include <vector>

#include <gmock/gmock.h>

#include "base/limits.h"
#include "client/factory.h"
#include "protocol/conversions.h"
#include "rpc/rpc_server.h"
#include "simulation/runtime/process.h"

namespace tetherfs::client {
namespace {

using namespace std::chrono_literals;
using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

constexpr FileSystemId kFileSystem{0xabcd};
constexpr const char* kAddress = "server:1";
constexpr std::chrono::seconds kOrphanGrace{30};
constexpr Timestamp kServerEpoch{100'000h};
constexpr ObjectId kRemoteObject = make_object_id(GroupId{1}, 5);
constexpr ObjectId kOtherRemoteObject = make_object_id(GroupId{1}, 6);

proto::Response make_error(Error error) {
  proto::Response response;
  response.set_error(to_underlying(error));
  return response;
}

proto::Response make_entry(ObjectId object) {
  proto::Response response;
  response.mutable_query()->mutable_lookup()->mutable_entry()->set_id(to_underlying(object));
  return response;
}

proto::Response make_attributes(const Result<ObjectId>& object) {
  proto::Response response;
  auto& item = *response.mutable_query()->mutable_get_attributes()->add_items();
  if (object) item.mutable_attributes()->set_id(to_underlying(*object));
  if (!object) item.set_error(to_underlying(object.error()));
  return response;
}

// One server with two partitions. It records each request other than for the map, and answers with
// the next element of `script`, or else with the result of `answer`.
class ClientTest : public testing::Test, public rpc::InboundHandler {
 protected:
  Task<proto::Response> handle_request(const proto::Request& request) override {
    proto::Response response;
    if (request.has_get_cluster_map()) {
      ++map_request_count;
      *response.mutable_cluster_map() = make_cluster_map();
    } else {
      requests.push_back(request);
      response = script.empty() ? answer(request) : script.front();
      if (!script.empty()) script.pop_front();
    }
    response.set_time(protocol::encode_time(get_server_time()));
    co_return response;
  }

  bool handle_peer_batch(rpc::Endpoint /*sender*/, std::string_view /*payload*/) override {
    return false;
  }

  static proto::ClusterMap make_cluster_map() {
    proto::ClusterMap map;
    map.set_version(1);
    map.mutable_parameters()->set_orphan_grace_milliseconds(kOrphanGrace / 1ms);
    map.add_servers()->set_id(1);
    map.mutable_servers(0)->set_address(kAddress);
    for (std::uint32_t group = 0; group < 2; ++group) {
      map.add_partitions()->set_group(group);
      map.mutable_partitions()->rbegin()->add_servers(1);
    }
    return map;
  }

  Timestamp get_server_time() { return kServerEpoch + simulation.get_time(); }

  Task<Result<void>> unlink(ObjectId directory = kRootId, Context context = {}) {
    return client->unlink(std::move(context), directory, "name");
  }

  static Task<void> store_result(Task<Result<void>> task, std::optional<Result<void>>& result) {
    result = co_await task;
  }

  [[nodiscard]] const proto::RequestId& get_last_id() const {
    return requests.back().mutation().id();
  }

  std::vector<proto::Request> requests;
  std::size_t map_request_count = 0;
  std::deque<proto::Response> script;
  std::function<proto::Response(const proto::Request&)> answer = [](const proto::Request&) {
    return proto::Response();
  };

  simulation::Simulation simulation;
  simulation::Process server_process{simulation, kAddress};
  rpc::RpcServer server{server_process.get_loop(),
                        server_process.get_network(),
                        {to_underlying(kFileSystem), {ServerId{1}, 0}, 1},
                        *this};
  simulation::Process client_process{simulation, "client:1"};
  const ClientConfig config{kFileSystem, {{ServerId{1}, kAddress}}};
  std::unique_ptr<Client> client =
      create_client(client_process.get_loop(), client_process.get_network(), config);
  std::optional<Result<void>> background_result;
  runtime::TaskScope scope;
};

TEST_F(ClientTest, ConcurrentFirstCallsFetchTheMapOnce) {
  simulation.run_for(1s);
  EXPECT_EQ(server.get_connection_count(), 0);
  for (int index = 0; index < 10; ++index) scope.spawn(store_result(unlink(), background_result));
  simulation.run_for(1s);
  EXPECT_EQ(map_request_count, 1);
  EXPECT_THAT(requests, SizeIs(10));
}

TEST_F(ClientTest, RefusesAPinnedServerThatIsNotConfigured) {
  EXPECT_THROW(std::ignore = create_client(client_process.get_loop(), client_process.get_network(),
                                           config, {.pinned_server = 2}),
               SetupError);
}

TEST_F(ClientTest, RetryKeepsTheRequestIdWithAStampInServerTime) {
  script = {make_error(Error::kInterrupted)};
  EXPECT_TRUE(simulation.run_task(unlink()));
  ASSERT_THAT(requests, SizeIs(2));
  EXPECT_EQ(requests[0].mutation().SerializeAsString(), requests[1].mutation().SerializeAsString());
  EXPECT_LT(
      std::chrono::abs(protocol::decode_time(get_last_id().first_send_time()) - get_server_time()),
      1s);
}

TEST_F(ClientTest, WatermarkWaitsForCallsOfTheSamePartitionUntilTheyAreAbandoned) {
  answer = [](const proto::Request& request) {
    return request.mutation().id().sequence() == 1 ? make_error(Error::kOverloaded)
                                                   : proto::Response();
  };
  const auto get_next_watermark = [&](ObjectId directory) {
    EXPECT_TRUE(simulation.run_task(unlink(directory)));
    std::erase_if(requests,
                  [](const auto& request) { return request.mutation().id().sequence() == 1; });
    return get_last_id().watermark();
  };
  scope.spawn(store_result(unlink(), background_result));
  simulation.run_for(1s);
  EXPECT_EQ(get_next_watermark(kRootId), 1);
  EXPECT_EQ(get_next_watermark(kRemoteObject), 3);
  scope.cancel_all();
  EXPECT_EQ(get_next_watermark(kRootId), 4);
}

TEST_F(ClientTest, TimeoutTellsWhetherTheMutationMayBeApplied) {
  answer = [](const proto::Request&) { return make_error(Error::kNotLeader); };
  script = {make_error(Error::kInterrupted)};
  EXPECT_TRUE(simulation.run_task(unlink()).has_error(Error::kOutcomeUnknown));
  server_process.crash();
  simulation.run_for(1s);
  EXPECT_TRUE(simulation.run_task(unlink()).has_error(Error::kUnavailable));
}

TEST_F(ClientTest, CallWithoutATimeoutOutlastsAnOutage) {
  answer = [](const proto::Request&) { return make_error(Error::kNotLeader); };
  scope.spawn(store_result(unlink(kRootId, {.timeout = std::nullopt}), background_result));
  simulation.run_for(10min);
  script = {proto::Response()};
  simulation.run_for(1s);
  EXPECT_TRUE(background_result.value());
}

TEST_F(ClientTest, LookupRepeatsIfTheRemoteObjectWasReplaced) {
  script = {make_entry(kRemoteObject), make_attributes(Error::kStale),
            make_entry(kOtherRemoteObject), make_attributes(kOtherRemoteObject)};
  EXPECT_EQ(simulation.run_task(client->lookup({}, kRootId, "f")).value().id, kOtherRemoteObject);
  EXPECT_EQ(requests.back().group(), 1);
}

TEST_F(ClientTest, LookupOfADanglingEntryEnds) {
  script = {make_entry(kRemoteObject), make_attributes(Error::kStale), make_entry(kRemoteObject)};
  EXPECT_TRUE(simulation.run_task(client->lookup({}, kRootId, "f")).has_error(Error::kStale));
}

TEST_F(ClientTest, OpenOrCreateRepeatsIfTheExistingFileWasDeleted) {
  proto::Response existing;
  existing.mutable_mutation()->mutable_existing()->set_id(to_underlying(kRemoteObject));
  script = {existing, make_attributes(Error::kStale)};
  EXPECT_TRUE(simulation.run_task(client->create_file({}, kRootId, "f", {.exclusive = false}))
                  .value()
                  .created);
  EXPECT_EQ(get_last_id().sequence(), 2);
}

TEST_F(ClientTest, RefusesOversizedInputWithoutARequest) {
  const std::string name(kMaxNameBytes + 1, 'n');
  const std::string data(kMaxInlineBytes + 1, 'd');
  const auto get_error = [&](auto task) { return simulation.run_task(std::move(task)).error(); };
  EXPECT_THAT((std::array{get_error(client->lookup({}, kRootId, name)),
                          get_error(client->create_directory({}, kRootId, name, {})),
                          get_error(client->create_symlink({}, kRootId, "link", data)),
                          get_error(client->rename({}, kRootId, "f", kRootId, name, {}))}),
              Each(Error::kNameTooLong));
  EXPECT_EQ(get_error(client->create_file({}, kRootId, "f", {.content = data})),
            Error::kFileTooLarge);
  EXPECT_EQ(get_error(client->write({}, kRootId, 0, data, Via::kHandle)), Error::kFileTooLarge);
  EXPECT_EQ(map_request_count, 0);
}

TEST_F(ClientTest, OpensHandlesInBatchesAndKeepsTheirOrder) {
  answer = [](const proto::Request& request) {
    proto::Response response;
    for (const std::uint64_t object : request.query().get_attributes().objects()) {
      response.MergeFrom(make_attributes(ObjectId{object}));
    }
    return response;
  };
  std::vector<Handle> handles = {{FileSystemId{1}, kRootId},
                                 client->get_handle(make_object_id(GroupId{2}, 1)),
                                 client->get_handle(make_object_id(kControlGroup, 1))};
  const std::size_t stale_count = handles.size();
  for (std::uint32_t index = 0; index < 3 * kMaxAttributeBatch; ++index) {
    handles.push_back(client->get_handle(make_object_id(GroupId{index % 2}, index)));
  }
  const auto results = simulation.run_task(client->open_handles({}, handles));
  EXPECT_THAT(requests, SizeIs(4));
  for (std::size_t index = 0; index < handles.size(); ++index) {
    ASSERT_TRUE(index < stale_count ? results[index].has_error(Error::kStale)
                                    : results[index].value().id == handles[index].id)
        << index;
  }
}

TEST_F(ClientTest, ReportsOnlyObjectsThatStayRetained) {
  client->retain(kRemoteObject);
  client->retain(kRemoteObject);
  client->retain(kOtherRemoteObject);
  simulation.run_for(1s);
  client->release(kRemoteObject);
  client->release(kOtherRemoteObject);
  EXPECT_THAT(requests, IsEmpty());

  simulation.run_for(kOrphanGrace);
  EXPECT_THAT(requests, SizeIs(3));
  for (const proto::Request& request : std::exchange(requests, {})) {
    EXPECT_THAT(request.report_open().objects(), ElementsAre(to_underlying(kRemoteObject)));
  }
  client->release(kRemoteObject);
  simulation.run_for(kOrphanGrace);
  EXPECT_THAT(requests, IsEmpty());
}

}  // namespace
}  // namespace tetherfs::client
