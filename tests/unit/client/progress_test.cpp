// Calls that repeat requests, or wait for other calls, must finish.
#include "client/cache/pending_misses.h"
#include "unit/client/client_fixture.h"

namespace tetherfs::client {
namespace {

using namespace std::chrono_literals;

// Every name refers to a file in another partition that is stale by handle.
class StaleEntryTest : public ClientTest {
 protected:
  StaleEntryTest() {
    answer = [this](const proto::Request& request) {
      proto::Response response;
      const proto::Query& query = request.query();
      if (request.has_mutation() || query.has_lookup()) {
        proto::Entry& entry = request.has_mutation()
                                  ? *response.mutable_mutation()->mutable_existing()
                                  : *response.mutable_query()->mutable_lookup()->mutable_entry();
        if (is_name_replaced) ++serial;
        entry.set_id(to_underlying(make_object_id(GroupId{1}, serial)));
        entry.set_type(to_underlying(ObjectType::kFile));
        return response;
      }
      if (!is_name_replaced || !query.get_attributes().via_descriptor())
        return make_error(Error::kStale);
      response.mutable_query()->mutable_get_attributes()->add_items()->mutable_attributes()->set_id(
          query.get_attributes().objects(0));
      return response;
    };
  }

  bool is_name_replaced = false;
  std::uint64_t serial = 1;
};

TEST_F(StaleEntryTest, CreateOnADanglingEntryFails) {
  EXPECT_TRUE(
      simulation
          .run_task(client->create_file({.timeout = 1s}, kRootId, "name", {.exclusive = false}))
          .has_error(Error::kStale));
}

TEST_F(StaleEntryTest, LookupFinishesWhileItsNameIsReplacedSteadily) {
  is_name_replaced = true;
  const auto file = simulation.run_task(client->lookup({.timeout = 1s}, kRootId, "name"));
  ASSERT_TRUE(file);
  EXPECT_EQ(file->id, make_object_id(GroupId{1}, serial));
  EXPECT_EQ(file->link_count, 1);
}

TEST_F(ClientTest, BlockedQueryOfAHotPartitionDelaysOthersOnlyBriefly) {
  runtime::EventLoop& loop = client_process.get_loop();
  rpc::ConnectionPool pool(loop, client_process.get_network(), {});
  rpc::Router router(loop, pool, std::make_shared<proto::ClusterMap>(make_cluster_map()));
  router.set_group_hot(kRootPartition, true);
  PendingMisses misses(loop, router);
  const PendingMisses::Guard blocked_query(misses, kRootId, "name");
  ASSERT_TRUE(misses.has_query(kRootId, "name"));
  EXPECT_EQ(
      simulation.try_run_task(
          misses.wait_for_hit(kRootId, "name", runtime::kNoDeadline, [] { return false; }), 2s),
      false);
}

}  // namespace
}  // namespace tetherfs::client
