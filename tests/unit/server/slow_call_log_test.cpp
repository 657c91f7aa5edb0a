// The log of a slow call names what it waited for.
#include <algorithm>
#include <memory>
#include <sstream>

#include <gmock/gmock.h>
#include <spdlog/sinks/ostream_sink.h>
#include <spdlog/spdlog.h>

#include "unit/server/client/remote_client.h"

namespace tetherfs::server {
namespace {

using namespace std::chrono_literals;
using testing::ContainsRegex;

class SlowCallLogTest : public testing::Test {
 protected:
  SlowCallLogTest() {
    simulation_.run_for(10s);
    client::ClientConfig config;
    config.servers.push_back({ServerId{1}, SimulatedCluster::get_address(1)});
    config.logs_slow_calls = true;
    client_ = client::create_client(process_.get_loop(), process_.get_network(), config);
    EXPECT_TRUE(simulation_.run_task(client_->create_file({}, kRootId, "file", {})));
    spdlog::set_default_logger(std::make_shared<spdlog::logger>(
        "slow-calls", std::make_shared<spdlog::sinks::ostream_sink_mt>(log_)));
  }
  void TearDown() override { spdlog::set_default_logger(previous_logger_); }

  std::ostringstream log_;
  std::shared_ptr<spdlog::logger> previous_logger_ = spdlog::default_logger();
  SimulatedCluster cluster_;
  simulation::Simulation& simulation_ = cluster_.get_simulation();
  simulation::Process process_{simulation_, "mount:1"};
  std::unique_ptr<Client> client_;
};

TEST_F(SlowCallLogTest, ServerAndClientNameTheRecallOfAPausedClient) {
  RemoteClient holder(cluster_);
  for (int count = 0; count < 2; ++count)
    ASSERT_TRUE(simulation_.run_task(holder->lookup({}, kRootId, "file")));
  holder.get_process().pause();
  EXPECT_EQ(log_.str(), "");
  ASSERT_TRUE(simulation_.run_task(client_->unlink({}, kRootId, "file")));
  EXPECT_THAT(log_.str(),
              ContainsRegex("remove in group 0 has taken [0-9]+ ms: [0-9]+ ms for lease recalls"));
  EXPECT_THAT(log_.str(),
              ContainsRegex("ms for the answer of server 1 \\([0-9]+ ms for lease recalls"));
}

Task<void> create_file(Client& client, std::string name) {
  EXPECT_TRUE(co_await client.create_file({}, kRootId, std::move(name), {}));
}

TEST_F(SlowCallLogTest, ClientNamesASilentServerInTwoLinesForManyCalls) {
  cluster_.get_process(1).pause();
  runtime::TaskScope calls;
  for (int index = 0; index < 20; ++index)
    calls.spawn(create_file(*client_, std::to_string(index)));
  simulation_.run_for(20s);
  int line_count = 0;
  std::istringstream lines(log_.str());
  for (std::string line; std::getline(lines, line);) {
    if (line.find("ms for unanswered requests to server 1") != std::string::npos) ++line_count;
  }
  EXPECT_EQ(line_count, 2) << log_.str();
  EXPECT_THAT(log_.str(), testing::HasSubstr("the slowest of 19"));
  EXPECT_THAT(log_.str(), testing::HasSubstr("logged up to 5 s late"));
}

}  // namespace
}  // namespace tetherfs::server
