#include "protocol/conversions.h"
#include "unit/metadata/transactions/transaction_fixture.h"

namespace tetherfs::metadata {
namespace {

class ContentVersionTest : public ThreeDirectoryTest {
 protected:
  ContentVersionTest() : ThreeDirectoryTest(/*commits_in_parallel=*/true) {}

  std::uint64_t get_version() { return get_attributes(file_)->content_version; }
  std::uint64_t get_reply_version(proto::Request request) {
    return protocol::decode(send(std::move(request))->mutation().attributes()).content_version;
  }
};

TEST_F(ContentVersionTest, ChangesWithTheBytesAndTheSize) {
  const std::uint64_t initial_version = get_version();
  proto::Request request = make_mutation(file_);
  auto& write = *request.mutable_mutation()->mutable_write();
  write.set_object(to_underlying(file_));
  write.add_extents()->set_length(5);
  const std::uint64_t written_version = get_reply_version(request);
  EXPECT_NE(written_version, initial_version);
  EXPECT_EQ(get_version(), written_version);

  request = make_chmod(file_, 0644);
  request.mutable_mutation()->mutable_set_attributes()->set_size(1);
  EXPECT_NE(get_reply_version(request), written_version);
}

TEST_F(ContentVersionTest, SurvivesChangesOfNamesAndAttributes) {
  const std::uint64_t version = get_version();
  EXPECT_EQ(get_reply_version(make_chmod(file_, 0600)), version);
  ASSERT_TRUE(send(make_rename(a_, "source", b_, "moved")));
  EXPECT_EQ(get_version(), version);
  EXPECT_EQ(get_reply_version(make_link(file_, c_, "link")), version);
  ASSERT_TRUE(send(make_remove(b_, "moved")));
  EXPECT_EQ(get_version(), version);
}

}  // namespace
}  // namespace tetherfs::metadata
