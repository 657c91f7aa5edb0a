#include "metadata/ancestor_search.h"

#include <chrono>
#include <cstdint>

#include <gtest/gtest.h>

#include "base/limits.h"
#include "runtime/timer.h"
#include "simulation/runtime/process.h"

namespace tetherfs::metadata {
namespace {

using namespace std::chrono_literals;

// Every request to a partition fails at its deadline.
class AncestorSearchTest : public testing::Test, public rpc::Caller {
 protected:
  Task<Result<proto::Response>> call(proto::Request /*request*/,
                                     runtime::MonotonicTime deadline) override {
    ++request_count;
    co_await runtime::sleep_for(loop, deadline - loop.get_monotonic_time());
    co_return Error::kUnavailable;
  }

  Task<void> expect_unavailable(ObjectId start) {
    const auto route = co_await search.find_route(start, kRootId, loop.get_monotonic_time() + 1s);
    EXPECT_TRUE(route.has_error(Error::kUnavailable));
  }

  simulation::Simulation simulation;
  simulation::Process process{simulation, "server:1"};
  runtime::EventLoop& loop = process.get_loop();
  AncestorSearch search{loop, *this};
  runtime::TaskScope searches;
  int request_count = 0;
};

TEST_F(AncestorSearchTest, ReadsOfAnUnavailablePartitionDoNotAccumulate) {
  for (std::uint64_t serial = 1; serial <= 4 * kMaxAttributeBatch; ++serial) {
    searches.spawn(expect_unavailable(make_object_id(GroupId{1}, serial)));
  }
  simulation.run_for(1min);
  EXPECT_EQ(searches.get_task_count(), 0);
  EXPECT_EQ(request_count, 2);
}

}  // namespace
}  // namespace tetherfs::metadata
