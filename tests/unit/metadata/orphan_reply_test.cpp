#include "unit/metadata/partition_fixture.h"

namespace tetherfs::metadata {
namespace {

using OrphanReplyTest = PartitionTest;

TEST_F(OrphanReplyTest, RemovalNamesTheFileOnlyForItsLastLink) {
  for (const std::uint32_t partition : {0, 1}) {
    const ObjectId directory = create(make_mkdir(kRootId, std::to_string(partition), partition));
    const ObjectId file = create(make_create(kRootId, "first"));
    ASSERT_TRUE(send(make_link(file, directory, "second")));
    ASSERT_TRUE(send(make_link(file, directory, "third")));
    EXPECT_EQ(send(make_remove(kRootId, "first")).value().mutation().orphaned_object(), 0);
    EXPECT_EQ(send(make_remove(directory, "second")).value().mutation().orphaned_object(), 0);
    const proto::Request removal = make_remove(directory, "third");
    for (int attempt = 0; attempt < 2; ++attempt) {
      EXPECT_EQ(send(removal).value().mutation().orphaned_object(), to_underlying(file));
    }
  }
}

}  // namespace
}  // namespace tetherfs::metadata
