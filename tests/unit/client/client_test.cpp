#include <array>
#include <tuple>
#include <vector>

#include <gmock/gmock.h>

#include "base/content_limits.h"
#include "base/namespace_limits.h"
#include "base/request_limits.h"
#include "unit/client/client_fixture.h"

namespace tetherfs::client {
namespace {

using namespace std::chrono_literals;
using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

constexpr ObjectId kRemoteObject = make_object_id(GroupId{1}, 5);
constexpr ObjectId kOtherRemoteObject = make_object_id(GroupId{1}, 6);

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
  EXPECT_EQ(get_error(client->write({}, kRootId, 0, std::string(kMaxAtomicWriteBytes + 1, 'x'),
                                    Via::kHandle)),
            Error::kFileTooLarge);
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

TEST_F(ClientTest, UnavailablePartitionFailsOnlyItsOwnHandles) {
  answer = [](const proto::Request& request) {
    return request.group() == 0 ? make_attributes(kRootId) : make_error(Error::kNotLeader);
  };
  const auto results = simulation.run_task(
      client->open_handles({}, {client->get_handle(kRemoteObject), client->get_handle(kRootId)}));
  EXPECT_TRUE(results.at(0).has_error(Error::kUnavailable));
  EXPECT_EQ(results.at(1).value().id, kRootId);
}

TEST_F(ClientTest, ListingWithAttributesKeepsANameWhoseObjectWasReplaced) {
  proto::Response page;
  proto::Entry& entry = *page.mutable_query()->mutable_read_directory()->add_entries();
  entry.set_name("f");
  entry.set_id(to_underlying(kRemoteObject));
  entry.set_type(to_underlying(ObjectType::kSymlink));
  script = {page, make_attributes(Error::kStale)};
  const auto entries = simulation.run_task(client->lookup_entries({}, kRootId, 0, 10)).value();
  ASSERT_THAT(entries, SizeIs(1));
  EXPECT_EQ(entries[0].entry.name, "f");
  EXPECT_EQ(entries[0].attributes, (Attributes{.id = kRemoteObject, .type = ObjectType::kSymlink}));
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
