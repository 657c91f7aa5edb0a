// A file that a rename has replaced is kept while a forced recovery may undo that rename.
#include "unit/metadata/transactions/transaction_fixture.h"

namespace tetherfs::metadata {
namespace {

class ReplacedOrphanTest : public ThreeDirectoryTest {
 protected:
  ReplacedOrphanTest() : ThreeDirectoryTest(/*commits_in_parallel=*/true) {
    cluster_map_.set_feature_version(to_underlying(protocol::Feature::kOrphanRelinking));
    proto::Request rename = make_rename(a_, "source", b_, "output");
    rename.mutable_mutation()->mutable_rename()->mutable_host()->set_name("host");
    EXPECT_TRUE(send(rename));
  }

  bool is_retained() { return get_attributes(replaced_, Via::kDescriptor).has_value(); }

  Reply relink_orphan() {
    proto::Request request = make_mutation(replaced_);
    request.mutable_mutation()->mutable_relink_orphan()->set_object(to_underlying(replaced_));
    return send(request);
  }

  ObjectId replaced_ = create(make_create(b_, "output"));
};

TEST_F(ReplacedOrphanTest, IsRetainedDuringTheOutageAndUntilTheRepairHasFinished) {
  is_held_ = [](const proto::Request& request) { return request.group() == 1; };
  run_for(5 * kOrphanGrace);
  EXPECT_TRUE(is_retained());
  cluster_map_.set_awaits_tree_repair(true);
  release_requests();
  run_for(5 * kOrphanGrace);
  EXPECT_TRUE(is_retained());
  cluster_map_.set_awaits_tree_repair(false);
  run_for(3 * kOrphanGrace);
  EXPECT_FALSE(is_retained());
  EXPECT_TRUE(relink_orphan().has_error(Error::kWouldBlock));
}

TEST_F(ReplacedOrphanTest, RelinkingFindsARequeuedOrphanAndEndsItsCollection) {
  cluster_map_.set_awaits_tree_repair(true);
  run_for(3 * kOrphanGrace);
  caller_.set_uid(1000);
  EXPECT_TRUE(relink_orphan().has_error(Error::kNotPermitted));
  caller_.set_uid(0);
  ASSERT_TRUE(relink_orphan());
  EXPECT_TRUE(relink_orphan().has_error(Error::kWouldBlock));
  cluster_map_.set_awaits_tree_repair(false);
  run_for(5 * kOrphanGrace);
  EXPECT_EQ(resolve_path(replaced_).value(), "/b/output");
}

}  // namespace
}  // namespace tetherfs::metadata
