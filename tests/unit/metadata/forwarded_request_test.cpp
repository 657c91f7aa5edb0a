#include <vector>

#include "unit/metadata/partition_fixture.h"

namespace tetherfs::metadata {
namespace {

using ForwardedRequestTest = PartitionTest;

TEST_F(ForwardedRequestTest, BurstIsQueuedInsteadOfStartedByItsConnection) {
  constexpr std::size_t kRequestCount = 1000;
  const ObjectId file = create(make_create(kRootId, "file"));
  proto::Request request = make_lookup(kRootId, "file");
  request.set_forwarding_server(2);
  std::vector<const Call*> calls(kRequestCount);
  for (const Call*& pending : calls) pending = &start(request);
  EXPECT_GT(get_counter("queries"), 0);
  EXPECT_LT(get_counter("queries"), kRequestCount / 10);
  for (const Call* pending : calls) {
    EXPECT_EQ(wait_for(*pending).value().query().lookup().entry().id(), to_underlying(file));
  }
}

}  // namespace
}  // namespace tetherfs::metadata
