#include "simulation/runtime/simulated_network.h"

#include <algorithm>
#include <optional>

#include <gmock/gmock.h>

#include "base/transport_limits.h"
#include "base/units.h"
#include "simulation/runtime/process.h"

namespace tetherfs::simulation {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

struct ConnectionEnd final : runtime::ConnectionHandler {
  void start_connection(std::unique_ptr<runtime::Connection> new_connection) {
    connection = std::move(new_connection);
    connection->start(*this);
  }
  void on_frame(std::string_view frame) override { frames.emplace_back(frame); }
  void on_close() override { is_closed = true; }

  std::unique_ptr<runtime::Connection> connection;
  std::vector<std::string> frames;
  bool is_closed = false;
};

class SimulatedNetworkTest : public testing::Test {
 protected:
  SimulatedNetworkTest() {
    server_process->get_network(1).set_accept_handler(
        [this](auto connection) { server.start_connection(std::move(connection)); });
    client.start_connection(client_process.get_network().connect("server", 3));
    simulation.run_for(1s);
  }

  void send_to_server(std::string_view frame) {
    client.connection->send(frame);
    simulation.run_for(1s);
  }

  Simulation simulation;
  SimulatedNetwork& network = simulation.get_network();
  Process client_process{simulation, "client"};
  std::optional<Process> server_process{std::in_place, simulation, "server",
                                        ProcessOptions{.loop_count = 2}};
  ConnectionEnd client;
  ConnectionEnd server;
};

TEST_F(SimulatedNetworkTest, FramesArriveInOrderBeforeTheClose) {
  client.connection->send("first");
  client.connection->send("second");
  client.connection.reset();
  simulation.run_for(1s);
  EXPECT_THAT(server.frames, ElementsAre("first", "second"));
  EXPECT_TRUE(server.is_closed);
  EXPECT_FALSE(client.is_closed);
}

TEST_F(SimulatedNetworkTest, UnknownAddressRefusesTheConnection) {
  client.start_connection(client_process.get_network().connect("absent", 0));
  simulation.run_for(1s);
  EXPECT_TRUE(client.is_closed);
}

TEST_F(SimulatedNetworkTest, FrameFaultsSpareOnlyTheHandshake) {
  network.set_options(
      {.loss_probability = 0.5, .duplication_probability = 0.5, .reordering_probability = 0.5});
  for (int number = 100; number < 200; ++number) client.connection->send(std::to_string(number));
  simulation.run_for(1s);
  const std::set<std::string> distinct_frames(server.frames.begin(), server.frames.end());
  EXPECT_EQ(server.frames.front(), "100");
  EXPECT_EQ(std::ranges::count(server.frames, "100"), 1);
  EXPECT_LT(distinct_frames.size(), 100);
  EXPECT_GT(server.frames.size(), distinct_frames.size());
  EXPECT_FALSE(std::ranges::is_sorted(server.frames));
}

TEST_F(SimulatedNetworkTest, BlockedDirectionDeliversAfterHealing) {
  network.block_direction("client", "server");
  server.connection->send("response");
  send_to_server("request");
  EXPECT_THAT(client.frames, ElementsAre("response"));
  EXPECT_THAT(server.frames, IsEmpty());
  network.heal_partitions();
  simulation.run_for(1s);
  EXPECT_THAT(server.frames, ElementsAre("request"));
}

TEST_F(SimulatedNetworkTest, ResetDiscardsFramesAndClosesBothEnds) {
  client.connection->send("request");
  network.reset_connections("server");
  simulation.run_for(1s);
  EXPECT_THAT(server.frames, IsEmpty());
  EXPECT_TRUE(client.is_closed && server.is_closed);
}

TEST_F(SimulatedNetworkTest, SilencedConnectionReportsNothingUntilItIsReset) {
  network.silence_connections("server");
  send_to_server("request");
  server.connection.reset();
  simulation.run_for(1h);
  EXPECT_THAT(server.frames, IsEmpty());
  EXPECT_FALSE(client.is_closed);
  network.reset_silenced_connections();
  simulation.run_for(1s);
  EXPECT_TRUE(client.is_closed);
}

TEST_F(SimulatedNetworkTest, KillClosesConnections) {
  server_process->crash(CrashKind::kKill);
  simulation.run_for(1s);
  EXPECT_TRUE(client.is_closed);
}

TEST_F(SimulatedNetworkTest, PowerLossIsSilentUntilTheRestart) {
  server_process->crash(CrashKind::kPowerLoss);
  send_to_server("request");
  EXPECT_FALSE(client.is_closed);
  server_process.emplace(simulation, "server");
  simulation.run_for(1s);
  EXPECT_TRUE(client.is_closed);
}

TEST_F(SimulatedNetworkTest, PausedReceiverFillsTheSendersQueue) {
  server.connection->set_receive_paused(true);
  send_to_server(std::string(kMebibyte, 'x'));
  EXPECT_THAT(server.frames, IsEmpty());
  EXPECT_GT(client.connection->get_queued_bytes(), 0);
  server.connection->set_receive_paused(false);
  simulation.run_for(1s);
  EXPECT_EQ(server.frames.size(), 1);
  EXPECT_EQ(client.connection->get_queued_bytes(), 0);
}

TEST_F(SimulatedNetworkTest, OversizedFrameClosesTheConnection) {
  send_to_server(std::string(kMaxFrameBytes + 1, 'x'));
  EXPECT_THAT(server.frames, IsEmpty());
  EXPECT_TRUE(client.is_closed && server.is_closed);
}

}  // namespace
}  // namespace tetherfs::simulation
