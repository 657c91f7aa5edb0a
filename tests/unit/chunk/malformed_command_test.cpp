#include <gtest/gtest.h>

#include "chunk/catalog.h"
#include "unit/metadata/fake_replica.h"

namespace tetherfs::chunk {
namespace {

TEST(MalformedChunkCommandTest, ChunkBelowTheWatermarkIsNotAdded) {
  constexpr ChunkKey kKey{.term = 2, .counter = 7};
  metadata::MapRowStore store;
  Catalog catalog(store);
  proto::ChunkCommand command;
  *command.mutable_watermark() = make_chunk_id(kFirstChunkGroup, kKey.get_successor());
  catalog.apply(command, 0);
  *command.mutable_add()->mutable_chunk() = make_chunk_id(kFirstChunkGroup, kKey);
  EXPECT_FALSE(catalog.apply(command, 0).added_chunk);
  EXPECT_FALSE(catalog.is_listed(kKey));
}

}  // namespace
}  // namespace tetherfs::chunk
