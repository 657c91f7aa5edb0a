#include "chunk/catalog.h"

#include <gmock/gmock.h>

#include "unit/metadata/fake_replica.h"

namespace tetherfs::chunk {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr ChunkKey kKey{.term = 2, .counter = 7};
constexpr std::uint64_t kMembershipVersion = 4;

class CatalogTest : public testing::Test {
 protected:
  CatalogTest() {
    catalog_.load();
    *addition_.mutable_add()->mutable_chunk() = make_chunk_id(kFirstChunkGroup, kKey);
    addition_.mutable_add()->mutable_record()->set_length(100);
    addition_.mutable_add()->set_membership_version(kMembershipVersion);
    *addition_.mutable_watermark() = make_chunk_id(kFirstChunkGroup, kKey.get_successor());
  }

  metadata::MapRowStore store_;
  Catalog catalog_{store_};
  proto::ChunkCommand addition_;
};

TEST_F(CatalogTest, RejectsAChunkAfterAMembershipChange) {
  EXPECT_FALSE(catalog_.apply(addition_, kMembershipVersion + 1).added_chunk);
  EXPECT_FALSE(catalog_.is_listed(kKey));
  EXPECT_GT(catalog_.get_watermark(), kKey);
}

TEST_F(CatalogTest, RepeatedDeletionAndLateConfirmationHaveNoEffect) {
  catalog_.apply(addition_, kMembershipVersion);
  EXPECT_THAT(catalog_.list_unconfirmed({}, 10), ElementsAre(kKey));
  EXPECT_EQ(catalog_.get_byte_count(), 100);

  proto::ChunkCommand command;
  *command.add_deleted_chunks() = addition_.add().chunk();
  EXPECT_THAT(catalog_.apply(command, kMembershipVersion).released_chunks, ElementsAre(kKey));
  *command.add_confirmed_chunks() = addition_.add().chunk();
  EXPECT_THAT(catalog_.apply(command, kMembershipVersion).released_chunks, IsEmpty());

  catalog_.load();
  EXPECT_THAT(catalog_.list_replicated({}, 10), IsEmpty());
  EXPECT_THAT(catalog_.list_unconfirmed({}, 10), IsEmpty());
  EXPECT_EQ(catalog_.get_byte_count(), 0);
  EXPECT_EQ(catalog_.get_watermark(), kKey.get_successor());
}

}  // namespace
}  // namespace tetherfs::chunk
