#include "chunk/owner_queries.h"

#include <chrono>

#include <gtest/gtest.h>

#include "runtime/timer.h"
#include "simulation/runtime/process.h"
#include "simulation/runtime/simulation.h"

namespace tetherfs::chunk {
namespace {

using namespace std::chrono_literals;

constexpr ObjectId kBlockedFile{2};  // Has an undecided intent.

// A reachable partition answers after 1 s.
class OwnerQueriesTest : public testing::Test, private rpc::Caller {
 protected:
  // Returns whether the query succeeded, and sets `query_duration_`.
  bool run_query(bool may_be_isolated, ObjectId object = kRootId) {
    const runtime::MonotonicTime start_time = loop_.get_monotonic_time();
    const auto file = simulation_.run_task(queries_.fetch_attributes(object, {}, may_be_isolated));
    query_duration_ = loop_.get_monotonic_time() - start_time;
    return file.has_value();
  }

  simulation::Simulation simulation_{1};
  bool is_reachable_ = false;
  int call_count_ = 0;
  runtime::Duration query_duration_{};

 private:
  Task<Result<proto::Response>> call(proto::Request request,
                                     runtime::MonotonicTime deadline) override {
    ++call_count_;
    const proto::GetAttributesRequest& query = request.query().get_attributes();
    const bool is_blocked = ObjectId{query.objects(0)} == kBlockedFile;
    if (!is_reachable_ || (is_blocked && !query.skips_blocked_objects())) {
      co_await runtime::sleep_for(loop_, deadline - loop_.get_monotonic_time());
      co_return Error::kUnavailable;
    }
    co_await runtime::sleep_for(loop_, 1s);
    proto::Response response;
    response.mutable_query()->mutable_get_attributes()->add_items()->set_error(
        is_blocked ? to_underlying(Error::kConflict) : 0);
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

TEST_F(OwnerQueriesTest, BlockedFileDoesNotFailTheProbeOfItsPartition) {
  is_reachable_ = true;
  for (int index = 0; index < 2; ++index) {
    EXPECT_FALSE(run_query(/*may_be_isolated=*/false, kBlockedFile));
  }
  simulation_.run_for(3s);
  EXPECT_TRUE(run_query(/*may_be_isolated=*/false));
}

}  // namespace
}  // namespace tetherfs::chunk
