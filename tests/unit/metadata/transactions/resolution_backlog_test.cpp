#include <vector>

#include "unit/metadata/partition_fixture.h"

namespace tetherfs::metadata {
namespace {

using ResolutionBacklogTest = PartitionTest;

TEST_F(ResolutionBacklogTest, BacklogAboveTheCommandLimitIsAppendedAfterAnOverload) {
  constexpr int kIndexCount = 1000;  // Each takes 9 bytes.
  replicas_[0].is_overloaded = true;
  std::vector<const Call*> resolutions;
  while (resolutions.size() * kIndexCount * 9 <= FakeReplica::kMaxCommandBytes) {
    proto::Request request;
    proto::ResolveRequest& resolve = *request.mutable_resolve();
    resolve.mutable_attempt()->set_home(1);
    resolve.mutable_attempt()->set_counter(resolutions.size() + 1);
    resolve.mutable_decision()->mutable_intent_indexes()->Resize(kIndexCount, LogIndex{1} << 60);
    resolutions.push_back(&start(request));
  }
  run_for(std::chrono::milliseconds(50));
  ASSERT_FALSE(resolutions.back()->has_value());
  replicas_[0].is_overloaded = false;

  ASSERT_TRUE(send(make_create(kRootId, "file")));
  run_for(std::chrono::milliseconds(50));
  for (const Call* resolution : resolutions) ASSERT_TRUE(*resolution && **resolution);
}

}  // namespace
}  // namespace tetherfs::metadata
