#include "server/relay/offload_policy.h"

#include <array>

#include <gtest/gtest.h>

namespace tetherfs::server {
namespace {

using namespace std::chrono_literals;

// Has only the clocks of a loop.
struct ManualLoop final : runtime::EventLoop {
  [[nodiscard]] runtime::MonotonicTime get_monotonic_time() const override { return now; }
  [[nodiscard]] runtime::Duration get_busy_time() const override { return busy_time; }
  [[nodiscard]] Timestamp get_wall_time() const override { return {}; }
  std::uint64_t generate_random() override { return 0; }
  void post(runtime::Callback /*callback*/) override {}
  void defer(runtime::Callback /*callback*/) override {}
  void defer_until_idle(runtime::Callback /*callback*/) override {}
  runtime::TimerId add_timer(runtime::MonotonicTime /*expiry*/,
                             runtime::Callback /*callback*/) override {
    return {};
  }
  void cancel_timer(runtime::TimerId /*id*/) override {}

  runtime::MonotonicTime now;
  runtime::Duration busy_time{};
};

class OffloadPolicyTest : public testing::Test {
 protected:
  // Shard 0 executes 1,000 requests in a second. Returns whether it then offloads.
  bool run_second(OffloadPolicy& policy, int busy_percent, bool is_other_shard_loaded = false) {
    for (int index = 0; index < 1000; ++index) {
      loop_.now += 1ms;
      loop_.busy_time += busy_percent * 10us;
      if (is_other_shard_loaded) request_counts_[1].value += index % 2;
      policy.count_request();
    }
    return policy.prefers_relay();
  }

  ManualLoop loop_;
  std::array<ShardRequestCount, 2> request_counts_;
};

TEST_F(OffloadPolicyTest, OnlyASaturatedShardWithIdleSiblingsOffloads) {
  OffloadPolicy policy(loop_, request_counts_, 0, 80);
  EXPECT_FALSE(run_second(policy, 70));
  EXPECT_FALSE(run_second(policy, 100, /*is_other_shard_loaded=*/true));
  EXPECT_TRUE(run_second(policy, 90));
  EXPECT_TRUE(run_second(policy, 50));
  EXPECT_FALSE(run_second(policy, 30));
  EXPECT_TRUE(run_second(policy, 90));
  loop_.now += 2s;
  EXPECT_FALSE(policy.prefers_relay());
}

TEST_F(OffloadPolicyTest, ThresholdOf100TurnsItOff) {
  OffloadPolicy policy(loop_, request_counts_, 0, 100);
  EXPECT_FALSE(run_second(policy, 100));
}

}  // namespace
}  // namespace tetherfs::server
