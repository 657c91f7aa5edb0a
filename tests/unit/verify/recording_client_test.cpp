#include "verify/recording_client.h"

#include <chrono>
#include <memory>

#include <gtest/gtest.h>

#include "client/factory.h"
#include "simulation/runtime/process.h"

namespace tetherfs::verify {
namespace {

constexpr FileSystemId kFileSystem{7};

Task<void> unlink_without_timeout(Client& client) {
  static_cast<void>(co_await client.unlink({.timeout = std::nullopt}, kRootId, "name"));
}

// No server listens, so every request ends at its timeout.
class RecordingClientTest : public testing::Test {
 protected:
  simulation::Simulation simulation_;
  simulation::Process process_{simulation_, "client"};
  std::unique_ptr<Client> inner_ =
      client::create_client(process_.get_loop(), process_.get_network(),
                            {.file_system = kFileSystem, .servers = {{ServerId{1}, "server:1"}}});
  HistoryRecorder recorder_;
  RecordingClient client_{*inner_, recorder_, 5};
  const Context context_{.credentials = {.uid = 3}, .timeout = std::chrono::milliseconds(10)};
};

TEST_F(RecordingClientTest, RecordsACallFromItsStartToItsResult) {
  Task<Result<Attributes>> task = client_.lookup(context_, kRootId, "name");
  EXPECT_EQ(recorder_.get_operation_count(), 0);
  EXPECT_TRUE(simulation_.run_task(std::move(task)).has_error(Error::kUnavailable));

  const Operation operation = recorder_.get_history().at(0);
  EXPECT_EQ(operation.client, 5);
  EXPECT_EQ(operation.credentials, context_.credentials);
  EXPECT_EQ(std::get<calls::Lookup>(operation.call).name, "name");
  EXPECT_TRUE(operation.result.has_error(Error::kUnavailable));
  EXPECT_EQ(operation.returned_at, operation.invoked_at + 1);
}

TEST_F(RecordingClientTest, AbandonedCallHasAnUnknownOutcome) {
  runtime::TaskScope scope;
  scope.spawn(unlink_without_timeout(client_));
  simulation_.run_for(std::chrono::seconds(1));
  scope.cancel_all();

  const Operation operation = recorder_.get_history().at(0);
  EXPECT_TRUE(operation.result.has_error(Error::kOutcomeUnknown));
  EXPECT_EQ(operation.returned_at, kNeverReturned);
}

TEST_F(RecordingClientTest, RecordsEachHandleOfABatchAsAConcurrentOperation) {
  const Handle foreign{FileSystemId{8}, kRootId};
  simulation_.run_task(client_.resolve_paths(context_, {client_.get_handle(kRootId), foreign}));

  const History history = recorder_.get_history();
  ASSERT_EQ(history.size(), 2);
  EXPECT_EQ(std::get<calls::ResolvePath>(history[0].call).object, kRootId);
  EXPECT_NE(std::get<calls::ResolvePath>(history[1].call).object, kRootId);
  EXPECT_LT(history[1].invoked_at, history[0].returned_at);
}

}  // namespace
}  // namespace tetherfs::verify
