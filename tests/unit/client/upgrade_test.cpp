#include <chrono>
#include <optional>

#include "unit/client/client_fixture.h"

namespace tetherfs::client {
namespace {

using namespace std::chrono_literals;

// A rename without a host takes 5 s, and fails on the report of another client.
class UpgradeTest : public ClientTest {
 protected:
  Task<proto::Response> handle_request(proto::Request& request) override {
    const bool is_refused =
        request.mutation().has_rename() && !request.mutation().rename().has_host();
    proto::Response response = co_await ClientTest::handle_request(request);
    if (response.has_cluster_map()) response.mutable_cluster_map()->set_version(feature_version);
    if (is_refused) {
      co_await runtime::sleep_for(server_process.get_loop(), 5s);
      response.set_error(to_underlying(Error::kWritesPending));
    }
    co_return response;
  }
};

TEST_F(UpgradeTest, RenameThatIsRefusedAfterTheUpgradeIsRepeatedWithABarrier) {
  feature_version = 4;
  ASSERT_TRUE(simulation.run_task(unlink()));
  std::optional<Result<void>> result;
  runtime::TaskScope tasks;
  tasks.spawn(store_result(
      client->rename({}, kRootId, "source", kRootId, "target", RenameMode::kReplace), result));
  simulation.run_for(100ms);
  feature_version = 5;
  // A partition that the client does not know makes it fetch the map.
  ASSERT_TRUE(simulation.run_task(unlink(make_object_id(GroupId{7}, 1))).has_error(Error::kStale));
  simulation.run_for(6s);
  ASSERT_TRUE(result.has_value());
  EXPECT_TRUE(*result);
  EXPECT_TRUE(requests.back().mutation().rename().has_host());
}

}  // namespace
}  // namespace tetherfs::client
