// A root-squashed key that knows the id of a chunk.
#include <chrono>
#include <cstdint>
#include <memory>
#include <string>

#include <gtest/gtest.h>

#include "base/content_limits.h"
#include "cluster/security/key_commands.h"
#include "cluster/support/cluster_access.h"
#include "cluster/support/raw_connection.h"
#include "tetherfs/acl.h"

namespace tetherfs::cluster_test {
namespace {

class SquashedChunkReadTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_EQ(privileged_.send_hello(), "");
    ASSERT_EQ(squashed_.send_hello(), "");
  }

  ObjectId create_file(std::uint32_t mode, std::uint32_t uid = 0, std::uint32_t gid = 0) {
    const ObjectId file =
        get_value(root_->create_file(kRootId, std::to_string(++file_count_))).attributes.id;
    get_value(root_->write(file, 0, content_));
    get_value(root_->set_attributes(file, {.mode = mode, .uid = uid, .gid = gid}));
    return file;
  }

  proto::Extent get_first_extent(ObjectId file) {
    proto::Request request;
    request.mutable_query()->mutable_read()->set_object(to_underlying(file));
    request.mutable_query()->mutable_read()->set_length(content_.size());
    return privileged_.send_request(request).value().query().read().content().extents().at(0);
  }

  proto::Response read_chunk(const proto::Extent& extent) {
    proto::Request request;
    request.set_group(extent.slice().chunk().id().group());
    *request.mutable_read_chunk()->mutable_chunk() = extent.slice().chunk().id();
    request.mutable_read_chunk()->set_length(content_.size());
    return squashed_.send_request(request).value();
  }

  const TestCluster cluster_{1, {"--cores", "1"}};
  const std::unique_ptr<BlockingClient> root_ = create_client(cluster_);
  const std::string content_ = std::string(kMaxInlineBytes + 1, 's');
  const std::filesystem::path key_path_ = issue_key(cluster_, "squashed.key", {"--root-squash"});
  RawConnection privileged_{cluster_, load_client_key(cluster_)};
  RawConnection squashed_{cluster_, load_key(cluster_, key_path_)};
  int file_count_ = 0;
};

TEST_F(SquashedChunkReadTest, ChunkOfAFileThatOnlyRootMayReadIsRefused) {
  for (const ObjectId file : {create_file(0600), create_file(0770), create_file(0622, 0, 7)}) {
    const proto::Response response = read_chunk(get_first_extent(file));
    EXPECT_EQ(response.error(), to_underlying(Error::kChunkExpired));
    EXPECT_FALSE(response.has_read_chunk());
  }
}

TEST_F(SquashedChunkReadTest, ChunkOfAFileThatAnotherUserMayReadIsServed) {
  for (const ObjectId file :
       {create_file(0644), create_file(0711), create_file(0640, 0, 7), create_file(0, 7)}) {
    EXPECT_TRUE(read_chunk(get_first_extent(file)).read_chunk().data() == content_);
  }
}

TEST_F(SquashedChunkReadTest, ChunkIsServedOnlyIfTheAclLetsAnotherUserReadIt) {
  using enum AclTag;
  for (const std::uint32_t permissions : {kAccessWrite, kAccessRead}) {
    const ObjectId file = create_file(0600, 0, 7);
    const Acl acl{{kOwner}, {kUser, 9, permissions}, {kOwningGroup}, {kMask, 0, 7}, {kOther}};
    get_value(root_->set_xattr(file, std::string(kAccessAclName), encode_acl(acl)));
    EXPECT_EQ(read_chunk(get_first_extent(file)).has_read_chunk(), permissions == kAccessRead);
  }
}

TEST_F(SquashedChunkReadTest, ChunkOfAnUnlinkedFileIsServed) {
  const proto::Extent extent = get_first_extent(create_file(0644));
  get_value(root_->unlink(kRootId, "1"));
  EXPECT_TRUE(read_chunk(extent).read_chunk().data() == content_);
}

TEST_F(SquashedChunkReadTest, CompactionCopiesNoChunkOfAnotherFile) {
  constexpr std::uint32_t kSliceBytes = 100;
  proto::Extent slice = get_first_extent(create_file(0600));
  slice.set_length(kSliceBytes);
  const ObjectId target = create_file(0666, 7);
  get_value(root_->set_attributes(target, {.size = 2 * kSliceBytes}));
  proto::Request request;
  proto::Mutation& mutation = *request.mutable_mutation();
  mutation.mutable_credentials()->set_uid(7);
  mutation.mutable_id()->set_client(1);
  mutation.mutable_id()->set_sequence(1);
  mutation.mutable_id()->set_first_send_time(std::chrono::system_clock::now().time_since_epoch() /
                                             std::chrono::nanoseconds(1));
  mutation.mutable_write()->set_object(to_underlying(target));
  *mutation.mutable_write()->add_extents() = slice;
  ASSERT_EQ(squashed_.send_request(request).value().error(), 0);

  // Windows are compacted in the order of their files' ids.
  const ObjectId later_file = create_file(0666);
  get_value(root_->set_attributes(later_file, {.size = kSliceBytes}));
  ASSERT_TRUE(wait_until([&] { return get_first_extent(later_file).has_data(); }));
  EXPECT_EQ(get_first_extent(target).SerializeAsString(), slice.SerializeAsString());
}

}  // namespace
}  // namespace tetherfs::cluster_test
