#include "unit/metadata/lease_fixture.h"

namespace tetherfs::metadata {
namespace {

// Has a/b/file in partition 0, and a/remote in partition 1.
class PrefetchTest : public LeaseTest {
 protected:
  proto::LookupReply walk_path(const std::vector<std::string>& path,
                               std::uint32_t prefetch_bytes = 0) {
    proto::Request request = make_walk(kRootId, path);
    request.mutable_query()->mutable_lookup()->set_prefetch_bytes(prefetch_bytes);
    return send_as(reader_, request).value().query().lookup();
  }

  void list_with_prefetch(ObjectId directory) {
    proto::Request request = make_listing(directory);
    request.mutable_query()->mutable_read_directory()->set_prefetch_count(100);
    request.mutable_query()->mutable_read_directory()->set_prefetch_bytes(100);
    ASSERT_TRUE(send_as(reader_, request));
  }

  ObjectId first_ = create(make_mkdir(kRootId, "a", 0));
  ObjectId second_ = create(make_mkdir(first_, "b", 0));
  ObjectId remote_ = create(make_mkdir(first_, "remote", 1));
  ObjectId file_ = create(make_create(second_, "file", "data"));
};

TEST_F(PrefetchTest, OneLookupResolvesAndGrantsAWholePath) {
  const proto::LookupReply reply = walk_path({"a", "b", "file"}, 4);
  ASSERT_EQ(reply.ancestors_size(), 2);
  EXPECT_EQ(ObjectId{reply.ancestors(1).id()}, second_);
  EXPECT_EQ(ObjectId{reply.attributes().id()}, file_);
  EXPECT_EQ(reply.content().extents(0).data(), "data");
  EXPECT_EQ(check_usable_grants(), 7);
  EXPECT_TRUE(reader_.get_grant({file_}).has_no_xattrs());
  EXPECT_FALSE(walk_path({"a", "b", "file"}, 3).has_content());
}

TEST_F(PrefetchTest, WalkStopsWhereThePartitionCannotContinue) {
  EXPECT_EQ(ObjectId{walk_path({"a", "remote", "x"}).entry().id()}, remote_);
  EXPECT_EQ(ObjectId{walk_path({"a", "b", "file", "x"}).entry().id()}, file_);
  const proto::LookupReply absent = walk_path({"a", "absent", "x"});
  EXPECT_EQ(absent.ancestors_size(), 1);
  EXPECT_EQ(absent.entry().id(), 0);
  EXPECT_TRUE(send(make_walk(kRootId, {"a", ".."})).has_error(Error::kInvalidArgument));
}

TEST_F(PrefetchTest, ListingGrantsItsLocalObjectsWithTheirContent) {
  list_with_prefetch(first_);
  list_with_prefetch(second_);
  EXPECT_TRUE(reader_.has_grant({first_, LeaseItem::kListing}));
  EXPECT_FALSE(reader_.has_grant({remote_}));
  EXPECT_EQ(reader_.get_grant({file_}).content().extents(0).data(), "data");
}

TEST_F(PrefetchTest, ReturnsNothingThatTheCallerMayNotRead) {
  ASSERT_TRUE(send(make_chmod(file_, 0600)));
  caller_.set_uid(5);
  caller_.set_gid(5);
  EXPECT_FALSE(walk_path({"a", "b", "file"}, 100).has_content());
  list_with_prefetch(second_);
  EXPECT_FALSE(reader_.get_grant({file_}).has_content());

  caller_.set_uid(0);
  ASSERT_TRUE(send(make_chmod(file_, 0644)));
  ASSERT_TRUE(send(make_chmod(second_, 0744)));
  caller_.set_uid(5);
  EXPECT_EQ(ObjectId{walk_path({"a", "b", "file"}, 100).entry().id()}, second_);
  list_with_prefetch(second_);
  EXPECT_FALSE(reader_.has_grant({file_}));
}

TEST_F(PrefetchTest, OrphanIsNotGranted) {
  walk_path({"a", "b", "file"});
  ASSERT_TRUE(send(make_remove(second_, "file")));
  ASSERT_TRUE(send_as(reader_, make_stat(file_)));
  EXPECT_FALSE(reader_.has_grant({file_}));
}

}  // namespace
}  // namespace tetherfs::metadata
