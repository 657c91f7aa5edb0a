#include "unit/metadata/partition_fixture.h"

namespace tetherfs::metadata {
namespace {

using namespace std::chrono_literals;

using StalledStoreTest = PartitionTest;

Task<void> stall_read(runtime::EventLoop& loop) { co_await runtime::sleep_for(loop, 1h); }

TEST_F(StalledStoreTest, RequestThatWaitsForARowEndsWithTheLeadership) {
  replicas_[0].get_store().load_rows = [this] { return stall_read(process_.get_loop()); };
  const Call& query = start(make_lookup(kRootId, "file"));
  const Call& mutation = start(make_create(kRootId, "file"));
  run_for(1s);
  ASSERT_FALSE(query || mutation);
  replicas_[0].get_store().load_rows = nullptr;
  replicas_[0].fail_over();
  run_for(1s);
  EXPECT_TRUE(query && mutation);
}

}  // namespace
}  // namespace tetherfs::metadata
