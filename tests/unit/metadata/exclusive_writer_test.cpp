// The exclusive registrations under which mounts of feature version 5 buffer appends.
#include <fmt/core.h>
#include <gmock/gmock.h>

#include "unit/metadata/lease_fixture.h"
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

  proto::Request make_append() {
    proto::Request request = make_write({}, "other");
    request.mutable_mutation()->mutable_write()->clear_writer();
    return request;
  }

  proto::Request make_attribute_query() {
    proto::Request request = make_request(get_partition(file_));
    request.mutable_query()->mutable_get_attributes()->add_objects(to_underlying(file_));
    return request;
  }

  proto::Request make_read() {
    proto::Request request = make_query(file_);
    request.mutable_query()->mutable_read()->set_object(to_underlying(file_));
    request.mutable_query()->mutable_read()->set_length(100);
    return request;
  }

  // The file must have only inline extents, and no hole.
  static std::string get_content(const Reply& reply) {
    std::string content;
    for (const proto::Extent& extent : reply.value().query().read().content().extents())
      content += extent.data();
    return content;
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
  proto::Request lookup = make_lookup(a_, "source");
  lookup.mutable_query()->mutable_lookup()->set_detail(proto::LookupRequest::ATTRIBUTES);
  std::uint64_t size = 0;
  for (const proto::Request& request : {make_attribute_query(), lookup, make_read()}) {
    ASSERT_TRUE(acquire_exclusivity());
    const Call& query = start(request);
    ASSERT_TRUE(is_waiting(query));
    ASSERT_TRUE(send_update(Update::RELEASE, "data"));
    EXPECT_THAT(wait_for(query).value().ShortDebugString(),
                testing::HasSubstr(fmt::format(" size: {} ", size += 4)));
  }
}

TEST_F(ExclusiveWriterTest, ReadReturnsTheBufferedAppends) {
  ASSERT_TRUE(acquire_exclusivity());
  ASSERT_TRUE(send_update(Update::KEEP, "first"));
  const Call& read = start(make_read());
  ASSERT_TRUE(is_waiting(read));
  ASSERT_TRUE(send_update(Update::RELEASE, "second"));
  EXPECT_EQ(get_content(wait_for(read)), "firstsecond");
}

// A mount of feature version 5 sends a chmod with its buffered bytes.
TEST_F(ExclusiveWriterTest, CommitAppliesItsAttributeChangesWithItsBytesOrNeither) {
  const auto send_commit = [this](std::uint32_t mode, const std::string& data) {
    proto::Request request = make_write(make_update(Update::RELEASE), data);
    *request.mutable_mutation()->mutable_write()->mutable_attribute_changes() =
        make_chmod(file_, mode).mutation().set_attributes();
    return send(request);
  };
  ASSERT_TRUE(acquire_exclusivity());
  cluster_map_.set_feature_version(6);
  EXPECT_EQ(send_commit(0640, "data").value().mutation().attributes().mode(), 0640);
  EXPECT_TRUE(send_commit(0600, "late").has_error(Error::kWriterRevoked));
  EXPECT_EQ(get_attributes(file_).value().mode, 0640);
  EXPECT_EQ(get_content(send(make_read())), "data");
}

TEST_F(ExclusiveWriterTest, ListingOmitsTheAttributes) {
  ASSERT_TRUE(acquire_exclusivity());
  proto::Request listing = make_listing(a_);
  listing.mutable_query()->mutable_read_directory()->set_with_attributes(true);
  EXPECT_FALSE(send(listing).value().query().read_directory().entries(0).has_attributes());
}

// The holder appends without a commit, which would recall the grant.
TEST_F(ExclusiveWriterTest, QueryThatDoesNotEndTheBurstGrantsNoAttributes) {
  std::uint64_t client = 0;
  const auto has_attribute_grant = [&] {
    proto::Request request = make_query(file_);
    request.mutable_query()->mutable_get_xattr()->set_object(to_underlying(file_));
    LeaseHolder holder{.id = ++client};
    proto::LeaseRequest& lease = holder.add_lease_request(get_partition(file_), request);
    lease.set_renews_lease(true);
    lease.set_accepts_grants(true);
    holder.apply_update(send(request).value().lease(), {});
    return holder.has_grant({file_, LeaseItem::kAttributes});
  };
  ASSERT_TRUE(acquire_exclusivity());
  run_for(2s);
  EXPECT_FALSE(has_attribute_grant());
  ASSERT_TRUE(send_update(Update::RELEASE, "data"));
  run_for(2s);
  EXPECT_TRUE(has_attribute_grant());
}

TEST_F(ExclusiveWriterTest, ExclusivitySurvivesAFailoverAndEndsWithoutTheRegistration) {
  ASSERT_TRUE(acquire_exclusivity());
  cluster_map_.set_feature_version(6);
  fail_over();
  const Call& query = start(make_attribute_query());
  ASSERT_TRUE(is_waiting(query));
  Update end = make_update(Update::KEEP);
  end.set_exclusivity(Update::END);
  ASSERT_TRUE(send(make_write(end, "data")));
  finish_callback(receive_callback());
  EXPECT_TRUE(wait_for(query));
  EXPECT_TRUE(get_attributes(file_).value().has_writers);
}

TEST_F(ExclusiveWriterTest, SilentHolderLosesNothingToQueriesAndAFailedRename) {
  ASSERT_TRUE(acquire_exclusivity());
  EXPECT_EQ(get_attributes(file_).value().size, 0);
  EXPECT_TRUE(send(make_publication()).has_error(Error::kFileAbandoned));
  fail_over();
  EXPECT_FALSE(is_waiting(start(make_attribute_query()), 5s));
  ASSERT_TRUE(send_update(Update::RELEASE, "data"));
  EXPECT_TRUE(send(make_publication()));
}

TEST_F(ExclusiveWriterTest, AppendRevokesASilentHolder) {
  ASSERT_TRUE(acquire_exclusivity());
  ASSERT_TRUE(get_attributes(file_));
  ASSERT_TRUE(send(make_append()));
  EXPECT_TRUE(send_update(Update::RELEASE, "data").has_error(Error::kWriterRevoked));
  EXPECT_EQ(get_attributes(file_).value().size, 5);
  EXPECT_EQ(get_content(send(make_read())), "other");
  EXPECT_TRUE(send(make_publication()).has_error(Error::kFileAbandoned));
}

TEST_F(ExclusiveWriterTest, AppendFollowsTheBufferedAppends) {
  ASSERT_TRUE(acquire_exclusivity());
  cluster_map_.set_feature_version(6);
  const Call& append = start(make_append());
  ASSERT_TRUE(is_waiting(append));
  ASSERT_TRUE(send_update(Update::RELEASE, "data"));
  EXPECT_EQ(wait_for(append).value().mutation().attributes().size(), 9);
  EXPECT_EQ(get_content(send(make_read())), "dataother");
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
