#include "protocol/fence_release.h"

#include "unit/metadata/writer_fixture.h"

namespace tetherfs::metadata {
namespace {

// kSession holds the fence 5 on `file_`.
class CarriedFenceReleaseTest : public WriterTest {
 protected:
  CarriedFenceReleaseTest() {
    cluster_map_.set_feature_version(protocol::kMaxFeatureVersion);
    EXPECT_TRUE(send_fence_action(proto::WriterFence::ACQUIRE));
  }

  Reply send_fence_action(proto::WriterFence::Action action) {
    proto::Request request = make_mutation(file_);
    proto::WriteRequest& write = *request.mutable_mutation()->mutable_write();
    write.set_object(to_underlying(file_));
    write.set_via_descriptor(true);
    write.mutable_fence()->set_action(action);
    write.mutable_fence()->set_session(kSession);
    write.mutable_fence()->set_number(5);
    return send(request);
  }

  bool has_fence() { return send_fence_action(proto::WriterFence::CHECK).has_value(); }

  static proto::Request add_release(proto::Request request, ObjectId file, std::uint64_t number) {
    proto::FenceRelease& release = *request.mutable_mutation()->add_released_fences();
    release.set_file(to_underlying(file));
    release.set_session(kSession);
    release.set_number(number);
    return request;
  }
};

TEST_F(CarriedFenceReleaseTest, AppliesWithAStagedRename) {
  ASSERT_TRUE(send(add_release(make_rename(a_, "source", b_, "target"), file_, 5)));
  EXPECT_FALSE(has_fence());
}

TEST_F(CarriedFenceReleaseTest, AppliesWithAFailedMutation) {
  ASSERT_TRUE(send(add_release(make_create(a_, "source"), file_, 5)).has_error(Error::kExists));
  EXPECT_FALSE(has_fence());
}

TEST_F(CarriedFenceReleaseTest, KeepsALaterFenceAndIgnoresADirectory) {
  ASSERT_TRUE(send(add_release(add_release(make_create(a_, "other"), file_, 4), a_, 5)));
  EXPECT_TRUE(has_fence());
}

TEST_F(CarriedFenceReleaseTest, RefusesAnotherPartitionAndTooManyReleases) {
  EXPECT_TRUE(send(add_release(make_create(b_, "x"), file_, 5)).has_error(Error::kInvalidArgument));
  proto::Request request = make_create(a_, "x");
  for (int count = 0; count <= protocol::kMaxCarriedFenceReleases; ++count)
    request = add_release(request, file_, 5);
  EXPECT_TRUE(send(request).has_error(Error::kInvalidArgument));
  EXPECT_TRUE(has_fence());
}

}  // namespace
}  // namespace tetherfs::metadata
