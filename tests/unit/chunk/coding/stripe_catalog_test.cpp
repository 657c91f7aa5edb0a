#include <gmock/gmock.h>

#include "chunk/catalog.h"
#include "unit/metadata/fake_replica.h"

namespace tetherfs::chunk {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

constexpr std::uint32_t kChunkBytes = 100;

proto::ChunkId make_id(std::uint64_t counter) {
  return make_chunk_id(kFirstChunkGroup, {1, counter});
}

// Fragment i has the counter `counter` + i, and is on server i.
proto::ChunkCommand make_stripe_command(std::uint64_t counter,
                                        const std::vector<std::uint64_t>& chunks) {
  proto::ChunkCommand command;
  proto::StripeRecord& stripe = *command.mutable_add_stripe()->mutable_record();
  *stripe.mutable_id() = make_id(counter);
  stripe.mutable_code()->set_data_count(2);
  stripe.mutable_code()->set_parity_count(2);
  stripe.set_data_length(chunks.size() * kChunkBytes);
  stripe.set_fragment_length(stripe.data_length() / 2);
  for (const std::uint32_t server : {1, 2, 3, 4}) {
    proto::FragmentRecord& fragment = *stripe.add_fragments();
    *fragment.mutable_id() = make_id(counter + server);
    fragment.set_server(server);
  }
  for (const std::uint64_t chunk : chunks) {
    proto::ChunkReference& reference =
        *command.mutable_add_stripe()->mutable_content()->add_chunks();
    *reference.mutable_id() = make_id(chunk);
    reference.set_length(kChunkBytes);
  }
  return command;
}

class StripeCatalogTest : public testing::Test {
 protected:
  StripeCatalogTest() {
    catalog_.load();
    for (const std::uint64_t counter : {1, 2, 3}) {
      proto::ChunkCommand command;
      *command.mutable_add()->mutable_chunk() = make_id(counter);
      command.mutable_add()->mutable_record()->set_length(kChunkBytes);
      apply_command(command);
    }
  }

  // The result of each command must be in the store.
  Catalog::Changes apply_command(const proto::ChunkCommand& command) {
    Catalog::Changes changes = catalog_.apply(command, 0);
    catalog_.load();
    return changes;
  }

  Catalog::Changes delete_chunk(std::uint64_t counter) {
    proto::ChunkCommand command;
    *command.add_deleted_chunks() = make_id(counter);
    return apply_command(command);
  }

  metadata::MapRowStore store_;
  Catalog catalog_{store_};
  const StripeTable& stripes_ = catalog_.get_stripes();
};

TEST_F(StripeCatalogTest, ChunkThatWasDeletedDuringTheConversionIsGarbage) {
  delete_chunk(1);
  EXPECT_THAT(apply_command(make_stripe_command(10, {1, 2})).released_chunks,
              ElementsAre(ChunkKey{1, 2}));
  EXPECT_FALSE(catalog_.is_listed({1, 1}));
  EXPECT_EQ(catalog_.find_coded({1, 2}).value_or(proto::ChunkRecord()).location().offset(),
            kChunkBytes);
  EXPECT_THAT(catalog_.list_replicated({}, 10), ElementsAre(ChunkKey{1, 3}));
  EXPECT_THAT(stripes_.list_sparse_stripes(10), ElementsAre(ChunkKey{1, 10}));
  EXPECT_EQ(catalog_.get_chunk_count(), 2);
  EXPECT_EQ(catalog_.get_byte_count(), 2 * kChunkBytes);
}

TEST_F(StripeCatalogTest, StripeWithoutLiveChunksIsDropped) {
  apply_command(make_stripe_command(10, {1, 2}));
  EXPECT_THAT(delete_chunk(1).released_fragments, IsEmpty());
  EXPECT_THAT(apply_command(make_stripe_command(20, {2})).released_fragments, SizeIs(4));
  EXPECT_THAT(stripes_.list_stripes({}, 10), ElementsAre(ChunkKey{1, 20}));
  EXPECT_THAT(stripes_.list_sparse_stripes(10), IsEmpty());
  EXPECT_THAT(delete_chunk(2).released_fragments, SizeIs(4));
  EXPECT_THAT(stripes_.get_fragment_counts(), IsEmpty());
  EXPECT_EQ(stripes_.get_totals().ShortDebugString(), "");
}

TEST_F(StripeCatalogTest, ReplacementRequiresTheCurrentFragment) {
  const proto::ChunkCommand addition = make_stripe_command(10, {1, 2});
  apply_command(addition);
  for (const std::uint64_t counter : {20, 30}) {
    proto::FragmentRecord fragment;
    *fragment.mutable_id() = make_id(counter);
    fragment.set_server(5);
    proto::ChunkCommand command;
    *command.add_replaced_fragments() =
        make_fragment_replacement(addition.add_stripe().record(), 0, fragment);
    apply_command(command);
  }
  EXPECT_FALSE(stripes_.find_fragment(ServerId{1}, {1, 11}));
  EXPECT_TRUE(stripes_.find_fragment(ServerId{5}, {1, 20}));
  EXPECT_FALSE(stripes_.find_fragment(ServerId{5}, {1, 30}));
}

TEST_F(StripeCatalogTest, InvalidOrAbandonedStripeHasNoEffect) {
  proto::ChunkCommand command = make_stripe_command(10, {1, 2});
  command.mutable_add_stripe()->mutable_record()->set_fragment_length(0);
  *command.mutable_watermark() = make_id(12);
  apply_command(command);
  apply_command(make_stripe_command(10, {1, 2}));
  EXPECT_EQ(catalog_.get_replicated_count(), 3);
  EXPECT_THAT(stripes_.list_stripes({}, 10), IsEmpty());
}

}  // namespace
}  // namespace tetherfs::chunk
