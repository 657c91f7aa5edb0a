// The exclusive registrations under which mounts of feature version 5 buffer appends.
#include "unit/metadata/writer_fixture.h"

namespace tetherfs::metadata {
namespace {

using namespace std::chrono_literals;

class ExclusiveWriterTest : public WriterTest {
 protected:
  ExclusiveWriterTest() { lower_feature_version(5); }

  // Returns whether the registration is exclusive.
  bool acquire_exclusivity() {
    Update acquisition = make_update(Update::REGISTER);
    acquisition.set_exclusivity(Update::ACQUIRE);
    return send(make_write(acquisition)).value().mutation().writer().has_exclusive_writer();
  }

  proto::Request make_attribute_query() {
    proto::Request request = make_request(get_partition(file_));
    request.mutable_query()->mutable_get_attributes()->add_objects(to_underlying(file_));
    return request;
  }
};

TEST_F(ExclusiveWriterTest, NoneIsGrantedFromFeatureVersion6) {
  cluster_map_.set_feature_version(6);
  EXPECT_FALSE(acquire_exclusivity());
}

TEST_F(ExclusiveWriterTest, AnotherRegistrationPreventsABurst) {
  ASSERT_TRUE(send_update(Update::REGISTER, "", kOtherSession));
  EXPECT_FALSE(acquire_exclusivity());
}

TEST_F(ExclusiveWriterTest, QuerySeesTheBufferedAppends) {
  ASSERT_TRUE(acquire_exclusivity());
  cluster_map_.set_feature_version(6);
  const Call& query = start(make_attribute_query());
  ASSERT_TRUE(is_waiting(query));
  ASSERT_TRUE(send_update(Update::RELEASE, "data"));
  EXPECT_TRUE(wait_for(query));
}

TEST_F(ExclusiveWriterTest, AppendFollowsTheBufferedAppends) {
  ASSERT_TRUE(acquire_exclusivity());
  cluster_map_.set_feature_version(6);
  proto::Request request = make_write({}, "other");
  request.mutable_mutation()->mutable_write()->clear_writer();
  const Call& append = start(request);
  ASSERT_TRUE(is_waiting(append));
  ASSERT_TRUE(send_update(Update::RELEASE, "data"));
  EXPECT_EQ(wait_for(append).value().mutation().attributes().size(), 9);
}

TEST_F(ExclusiveWriterTest, QueryDoesNotRevokeAStalledExclusiveWriter) {
  ASSERT_TRUE(acquire_exclusivity());
  const Call& query = start(make_attribute_query());
  proto::Request poll = make_poll();
  *poll.mutable_poll_writer_callbacks()->add_running_callbacks() = receive_callback();
  for (int poll_count = 0; poll_count < 21; ++poll_count) ASSERT_TRUE(send(poll));
  EXPECT_FALSE(is_waiting(query));
  EXPECT_TRUE(send_update(Update::RELEASE, "data"));
}

}  // namespace
}  // namespace tetherfs::metadata
