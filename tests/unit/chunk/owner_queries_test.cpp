#include "chunk/owner_queries.h"

#include <chrono>

#include <gtest/gtest.h>

#include "runtime/timer.h"
#include "simulation/runtime/process.h"
#include "simulation/runtime/simulation.h"

namespace tetherfs::chunk {
namespace {

using namespace std::chrono_literals;

// A reachable partition answers after 1 s.
class OwnerQueriesTest : public testing::Test, private rpc::Caller {
 protected:
  // Returns whether the query succeeded, and sets `query_duration_`.
  bool run_query(bool may_be_isolated) {
    const runtime::MonotonicTime start_time = loop_.get_monotonic_time();
    const auto file = simulation_.run_task(queries_.fetch_attributes(kRootId, may_be_isolated));
    query_duration_ = loop_.get_monotonic_time() - start_time;
    return file.has_value();
  }

  simulation::Simulation simulation_{1};
  bool is_reachable_ = false;
  int call_count_ = 0;
  runtime::Duration query_duration_{};

 private:
  Task<Result<proto::Response>> call(proto::Request /*request*/,
                                     runtime::MonotonicTime deadline) override {
    ++call_count_;
    if (!is_reachable_) {
      co_await runtime::sleep_for(loop_, deadline - loop_.get_monotonic_time());
      co_return Error::kUnavailable;
    }
    co_await runtime::sleep_for(loop_, 1s);
    proto::Response response;
    response.mutable_query()->mutable_get_attributes()->add_items();
    co_return response;
  }

  simulation::Process process_{simulation_, "server-1:1"};
  runtime::EventLoop& loop_ = process_.get_loop();
  OwnerQueries queries_{loop_, *this};
};

TEST_F(OwnerQueriesTest, IsolatedServerNeverWaitsAndRunsOneProbeAtATime) {
  for (int round = 1; round <= 3; ++round) {
    for (int index = 0; index < 5; ++index) {
      EXPECT_FALSE(run_query(/*may_be_isolated=*/true));
      EXPECT_LT(query_duration_, 10ms);
    }
    EXPECT_EQ(call_count_, round);
    simulation_.run_for(3s);
  }
}

TEST_F(OwnerQueriesTest, UnreachablePartitionDelaysOneQueryAndIsUsedAgainAfterItAnswers) {
  EXPECT_FALSE(run_query(/*may_be_isolated=*/false));
  is_reachable_ = true;
  EXPECT_FALSE(run_query(/*may_be_isolated=*/false));
  EXPECT_LT(query_duration_, 10ms);
  simulation_.run_for(2s);
  EXPECT_TRUE(run_query(/*may_be_isolated=*/false));
}

TEST_F(OwnerQueriesTest, ChunkGroupWithoutALeaderServesAfterAProbe) {
  is_reachable_ = true;
  EXPECT_FALSE(run_query(/*may_be_isolated=*/true));
  simulation_.run_for(2s);
  EXPECT_TRUE(run_query(/*may_be_isolated=*/true));
}

}  // namespace
}  // namespace tetherfs::chunk
