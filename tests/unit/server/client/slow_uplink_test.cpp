// Uploads of a client whose paths to some servers stall, and carry 1 Mbit/s in between.
#include <algorithm>
#include <deque>
#include <memory>
#include <set>
#include <string>
#include <utility>

#include <gtest/gtest.h>

#include "base/content_limits.h"
#include "base/transport_limits.h"
#include "runtime/timer.h"
#include "unit/server/simulated_cluster.h"

namespace tetherfs::server {
namespace {

using namespace std::chrono_literals;

constexpr runtime::Duration kTickInterval = 10ms;
constexpr std::size_t kBytesPerTick = 1250;

struct UplinkState {
  std::size_t busy_connection_count = 0;
  int large_frame_count = 0;
  // For this part of every 10 s, no queued byte is sent, as during a TCP retransmission timeout.
  runtime::Duration stall_duration{};
  // A frame stalls permanently once this many of its bytes are sent.
  std::size_t stall_offset = kMaxFrameBytes;
};

// A small frame on an idle connection is not delayed.
class RateLimitedConnection final : public runtime::Connection {
 public:
  RateLimitedConnection(runtime::EventLoop& loop, UplinkState& uplink,
                        std::unique_ptr<runtime::Connection> connection)
      : loop_(loop), uplink_(uplink), connection_(std::move(connection)) {}
  ~RateLimitedConnection() override {
    if (!frames_.empty()) --uplink_.busy_connection_count;
  }

  void start(runtime::ConnectionHandler& handler) override {
    handler_ = &handler;
    connection_->start(handler);
  }
  void send_in_place(std::size_t size, runtime::FrameWriter write_frame) override {
    if (frames_.empty()) {
      if (size <= kBytesPerTick) return connection_->send_in_place(size, write_frame);
      ++uplink_.busy_connection_count;
      schedule_tick();
    }
    write_frame(frames_.emplace_back(size, '\0'));
    queued_bytes_ += size;
    if (size > kBytesPerTick) ++uplink_.large_frame_count;
  }
  [[nodiscard]] std::size_t get_queued_bytes() const override { return queued_bytes_; }
  void set_receive_paused(bool is_paused) override { connection_->set_receive_paused(is_paused); }
  [[nodiscard]] runtime::Principal get_peer() const override { return connection_->get_peer(); }
  [[nodiscard]] std::string get_refusal() const override { return connection_->get_refusal(); }

 private:
  void schedule_tick() {
    timer_.start_after(kTickInterval, [this] { send_queued_bytes(); });
  }

  void send_queued_bytes() {
    if (loop_.get_monotonic_time().time_since_epoch() % 10s < uplink_.stall_duration ||
        frame_offset_ >= uplink_.stall_offset) {
      return schedule_tick();
    }
    const std::size_t byte_count = std::min(kBytesPerTick / uplink_.busy_connection_count,
                                            frames_.front().size() - frame_offset_);
    queued_bytes_ -= byte_count;
    frame_offset_ += byte_count;
    if (frame_offset_ == frames_.front().size()) {
      connection_->send(frames_.front());
      frames_.pop_front();
      frame_offset_ = 0;
    }
    if (frames_.empty()) {
      --uplink_.busy_connection_count;
      return;
    }
    schedule_tick();
    // The simulated network has no partial frames, so this replaces Session::on_partial_frame.
    proto::Envelope pong;
    pong.mutable_pong();
    handler_->on_frame(pong.SerializeAsString());  // May destroy this object.
  }

  runtime::EventLoop& loop_;
  UplinkState& uplink_;
  std::unique_ptr<runtime::Connection> connection_;
  runtime::ConnectionHandler* handler_ = nullptr;
  std::deque<std::string> frames_;
  std::size_t frame_offset_ = 0;
  std::size_t queued_bytes_ = 0;
  runtime::Timer timer_{loop_};
};

class SlowUplinkTest : public testing::Test, private runtime::Network {
 protected:
  std::unique_ptr<Client> create_client() {
    client::ClientConfig config;
    for (const std::uint32_t id : cluster_.list_running_servers()) {
      config.servers.push_back({ServerId{id}, SimulatedCluster::get_address(id)});
    }
    return client::create_client(process_.get_loop(), *this, config);
  }

  // Each server is the first choice for some of the writes.
  void expect_writes_succeed() {
    const auto client = create_client();
    simulation::Simulation& simulation = cluster_.get_simulation();
    const ObjectId file =
        simulation.run_task(client->create_file({}, kRootId, "file", {})).value().attributes.id;
    const std::string data(kMaxChunkBytes, 'x');
    for (int write_index = 0; write_index < 9; ++write_index) {
      ASSERT_TRUE(
          simulation.run_task(client->write({.timeout = 15s}, file, 0, data, Via::kHandle)));
    }
  }

  // The link needs 34 s for each chunk.
  void expect_large_write_succeeds(std::chrono::seconds timeout, std::size_t chunk_count = 2) {
    const auto client = create_client();
    simulation::Simulation& simulation = cluster_.get_simulation();
    const ObjectId file =
        simulation.run_task(client->create_file({}, kRootId, "file", {})).value().attributes.id;
    EXPECT_TRUE(simulation.run_task(client->write({.timeout = timeout}, file, 0,
                                                  std::string(chunk_count * kMaxChunkBytes, 'x'),
                                                  Via::kHandle)));
  }

  UplinkState uplink_;
  std::set<std::string> unlimited_addresses_;  // Connections to these bypass `uplink_`.
  SimulatedCluster cluster_;

 private:
  std::unique_ptr<runtime::Connection> connect(const std::string& address,
                                               ShardIndex shard) override {
    auto connection = process_.get_network().connect(address, shard);
    if (unlimited_addresses_.contains(address)) return connection;
    return std::make_unique<RateLimitedConnection>(process_.get_loop(), uplink_,
                                                   std::move(connection));
  }
  void set_accept_handler(runtime::AcceptHandler /*handler*/) override {}
  void add_trust_policy(const runtime::TrustPolicy& /*policy*/) override {}
  [[nodiscard]] runtime::Principal get_principal() const override { return {}; }

  simulation::Process process_{cluster_.get_simulation(), "client:1"};
};

TEST_F(SlowUplinkTest, UploadSwitchesServersAtTheFirstStallOfOnePath) {
  unlimited_addresses_ = {SimulatedCluster::get_address(2), SimulatedCluster::get_address(3)};
  uplink_.stall_duration = 2s;
  expect_writes_succeed();
  EXPECT_GE(uplink_.large_frame_count, 1);
}

TEST_F(SlowUplinkTest, UploadSwitchesServersAtTheFirstStallOfEachOfTwoPaths) {
  unlimited_addresses_ = {SimulatedCluster::get_address(3)};
  uplink_.stall_offset = 5s / kTickInterval * kBytesPerTick;
  expect_writes_succeed();
  EXPECT_GE(uplink_.large_frame_count, 2);
}

TEST_F(SlowUplinkTest, ChunksThatTakeAMinuteAreSentOnce) {
  expect_large_write_succeeds(/*timeout=*/75s);
  EXPECT_EQ(uplink_.large_frame_count, 2);
}

// The orphan grace period is 60 s.
TEST_F(SlowUplinkTest, WriteThatOutlastsSeveralGracePeriodsSendsEachChunkOnce) {
  expect_large_write_succeeds(/*timeout=*/360s, /*chunk_count=*/10);
  EXPECT_EQ(uplink_.large_frame_count, 10);
}

TEST_F(SlowUplinkTest, UploadFinishesAlthoughEveryPathKeepsStalling) {
  uplink_.stall_duration = 2s;
  expect_large_write_succeeds(/*timeout=*/120s);
}

}  // namespace
}  // namespace tetherfs::server
