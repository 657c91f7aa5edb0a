#include "metadata/paths/ancestor_search.h"

#include <chrono>
#include <cstdint>

#include <gtest/gtest.h>

#include "base/request_limits.h"
#include "runtime/timer.h"
#include "simulation/runtime/process.h"

namespace tetherfs::metadata {
namespace {

using namespace std::chrono_literals;

// Every request to a partition fails at its deadline.
class AncestorSearchTest : public testing::Test, public rpc::Caller {
 protected:
  Task<Result<proto::Response>> call(proto::Request request,
                                     runtime::MonotonicTime deadline) override {
    ++(request.has_read_links() ? request_count : probe_count);
    co_await runtime::sleep_for(loop, deadline - loop.get_monotonic_time());
    co_return Error::kUnavailable;
  }

  Task<void> expect_unavailable(ObjectId start) {
    const auto route = co_await search.find_route(start, kRootId, 1s);
    EXPECT_TRUE(route.has_error(Error::kUnavailable));
  }

  simulation::Simulation simulation;
  simulation::Process process{simulation, "server:1"};
  runtime::EventLoop& loop = process.get_loop();
  PartitionMonitor partitions{loop, *this};
  AncestorSearch search{loop, partitions};
  runtime::TaskScope searches;
  int request_count = 0;
  int probe_count = 0;
};

TEST_F(AncestorSearchTest, ReadsOfAnUnavailablePartitionDoNotAccumulate) {
  for (std::uint64_t serial = 1; serial <= 4 * kMaxAttributeBatch; ++serial) {
    searches.spawn(expect_unavailable(make_object_id(GroupId{1}, serial)));
  }
  simulation.run_for(1min);
  EXPECT_EQ(searches.get_task_count(), 0);
  EXPECT_EQ(request_count, 2);
  EXPECT_LE(probe_count, 31);  // One at a time, each for up to 2 s.
}

// The parent of each object has the next serial.
class DeepChainTest : public AncestorSearchTest {
 protected:
  static constexpr std::uint64_t kDepth = 300'000;
  static constexpr std::uint64_t kRunLength = 100;  // Consecutive ancestors in one partition.

  static ObjectId get_object(std::uint64_t serial) {
    if (serial > kDepth) return kRootId;
    return make_object_id(GroupId{serial / kRunLength % 2 == 0 ? 1U : 2U}, serial);
  }

  Task<Result<proto::Response>> call(proto::Request request,
                                     runtime::MonotonicTime /*deadline*/) override {
    co_await runtime::sleep_for(loop, 1ms);
    proto::Response response;
    std::uint64_t serial = request.read_links().objects(0) & kMaxSerial;
    do {
      auto& item = *response.mutable_read_links()->add_items();
      item.set_object(to_underlying(get_object(serial)));
      item.mutable_link()->set_directory(to_underlying(get_object(++serial)));
    } while (serial % kRunLength != 0 && serial <= kDepth);
    co_return response;
  }
};

TEST_F(DeepChainTest, SearchEndsAlthoughItExceedsTheCacheAndTheTimeoutOfARead) {
  const auto route = simulation.run_task(search.find_route(get_object(1), kRootId, 1s));
  ASSERT_TRUE(route && *route);
  EXPECT_EQ((*route)->objects.size(), kDepth);
}

}  // namespace
}  // namespace tetherfs::metadata
