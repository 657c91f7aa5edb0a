#include <set>

#include <absl/functional/function_ref.h>
#include <gmock/gmock.h>

#include "base/content_limits.h"
#include "base/units.h"
#include "chunk/coding/fragment_placement.h"
#include "chunk/coding/stripe_packing.h"
#include "simulation/runtime/random.h"

namespace tetherfs::chunk {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::Pair;

constexpr std::uint32_t kRackCount = 5;

class FragmentPlacementTest : public testing::Test {
 protected:
  FragmentPlacementTest() {
    stripe_.mutable_code()->set_data_count(11);
    stripe_.mutable_code()->set_parity_count(4);
    while (stripe_.fragments_size() < 15) stripe_.add_fragments();
  }

  // Each server has two disks. Its rack is its id modulo kRackCount.
  void place_stripe(std::uint32_t server_count) {
    for (std::uint32_t id = 1; id <= server_count; ++id) {
      proto::ServerInfo& server = *map_.add_servers();
      server.set_id(id);
      server.set_failure_domain(std::to_string(id % kRackCount));
      for (const std::uint64_t disk : {1, 2}) {
        disks_.push_back(
            {.address = {ServerId{id}, disk}, .is_writable = true, .free_bytes = kMebibyte});
      }
    }
    ASSERT_EQ(replace_fragments([](std::uint32_t /*server*/) { return true; }), 15);
  }

  // Returns how many fragments got a disk.
  int replace_fragments(absl::FunctionRef<bool(std::uint32_t server)> is_selected) {
    FragmentPlacement placement(map_, disks_, stripe_);
    int placed_count = 0;
    for (int index = 0; index < stripe_.fragments_size(); ++index) {
      if (!is_selected(stripe_.fragments(index).server())) continue;
      if (const auto address = placement.choose_disk(index, random_.generate_bits())) {
        stripe_.mutable_fragments(index)->set_server(to_underlying(address->server));
        ++placed_count;
      }
    }
    return placed_count;
  }

  int replace_rack_0() {
    const auto is_in_rack = [](std::uint32_t server) { return server % kRackCount == 0; };
    std::erase_if(disks_, [&](const OnlineDisk& disk) {
      return is_in_rack(to_underlying(disk.address.server));
    });
    return replace_fragments(is_in_rack);
  }

  std::map<std::uint32_t, int> count_servers_by_rack() const {
    std::set<std::uint32_t> servers;
    for (const proto::FragmentRecord& fragment : stripe_.fragments())
      servers.insert(fragment.server());
    std::map<std::uint32_t, int> counts;
    for (const std::uint32_t server : servers) ++counts[server % kRackCount];
    return counts;
  }

  simulation::Random random_{1};
  proto::ClusterMap map_;
  std::vector<OnlineDisk> disks_;
  proto::StripeRecord stripe_;
};

TEST_F(FragmentPlacementTest, SpreadsEvenlyAndRepairsALostRackOnTheOthers) {
  place_stripe(60);
  EXPECT_THAT(count_servers_by_rack(), Each(Pair(testing::_, 3)));
  EXPECT_EQ(replace_rack_0(), 3);
  EXPECT_THAT(count_servers_by_rack(), Each(Pair(testing::Ne(0), testing::AnyOf(3, 4))));
}

TEST_F(FragmentPlacementTest, RackThatReturnsGetsItsShareAgain) {
  place_stripe(60);
  const std::vector<OnlineDisk> all_disks = disks_;
  replace_rack_0();
  for (int move_count = 0;
       const auto index = FragmentPlacement(map_, all_disks, stripe_).find_excess_fragment();) {
    ASSERT_LE(++move_count, 3);
    const auto target =
        FragmentPlacement(map_, all_disks, stripe_).choose_disk(*index, random_.generate_bits());
    stripe_.mutable_fragments(*index)->set_server(
        to_underlying(target.value_or(DiskAddress()).server));
  }
  EXPECT_THAT(count_servers_by_rack(), Each(Pair(testing::_, 3)));
}

TEST_F(FragmentPlacementTest, NoServerGetsTwoFragments) {
  place_stripe(15);
  EXPECT_EQ(replace_rack_0(), 0);
}

TEST_F(FragmentPlacementTest, NoRackGetsMoreThanTheParityCount) {
  place_stripe(60);
  std::erase_if(disks_, [](const OnlineDisk& disk) {
    return to_underlying(disk.address.server) % kRackCount != 1;
  });
  EXPECT_EQ(replace_rack_0(), 1);
}

TEST_F(FragmentPlacementTest, SubstitutesEachDiskOnceAndSkipsFullOnes) {
  place_stripe(15);
  FragmentPlacement placement(map_, disks_, stripe_);
  const ServerId server{stripe_.fragments(0).server()};
  EXPECT_EQ(placement.choose_disk(0, 0), DiskAddress(server, 1));
  EXPECT_EQ(placement.choose_disk(0, 0), DiskAddress(server, 2));
  EXPECT_FALSE(placement.choose_disk(0, 0));
  stripe_.set_fragment_length(kMebibyte);
  EXPECT_FALSE(FragmentPlacement(map_, disks_, stripe_).choose_disk(0, 0));
}

TEST(StripePackingTest, WholeStripesOfOneFileComeFirst) {
  std::vector<ListedChunk> chunks;
  for (const std::uint64_t owner : {3, 1, 2, 2, 3, 2, 1, 2}) {
    ListedChunk chunk{.key = {1, chunks.size()}};
    chunk.record.set_owner(owner);
    chunk.record.set_length(chunks.empty() ? 1 : kMaxChunkBytes);
    chunks.push_back(chunk);
  }
  proto::ErasureCode code;
  code.set_data_count(3);
  std::vector<std::pair<std::string, bool>> stripes;
  for (const StripePlan& plan : plan_stripes(chunks, code)) {
    std::string& owners = stripes.emplace_back("", plan.is_full).first;
    for (const ListedChunk& chunk : plan.chunks) owners += std::to_string(chunk.record.owner());
  }
  EXPECT_THAT(stripes, ElementsAre(Pair("222", true), Pair("112", true), Pair("33", false)));
}

}  // namespace
}  // namespace tetherfs::chunk
