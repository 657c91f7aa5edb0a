#include "mount/operand_prefetcher.h"

#include <gmock/gmock.h>

#include "unit/client/client_fixture.h"

namespace tetherfs::mount {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;
using testing::SizeIs;

constexpr ObjectId kStaging{2};
constexpr ObjectId kOutput = make_object_id(GroupId{1}, 1);

class OperandPrefetcherTest : public client::ClientTest {
 protected:
  std::vector<std::pair<ObjectId, std::string>> take_lookups() {
    simulation.run_for(1s);
    std::vector<std::pair<ObjectId, std::string>> lookups;
    for (const proto::Request& request : std::exchange(requests, {})) {
      const proto::LookupRequest& lookup = request.query().lookup();
      lookups.emplace_back(ObjectId{lookup.directory()}, lookup.name());
    }
    return lookups;
  }

  OperandPrefetcher prefetcher{*client};
};

TEST_F(OperandPrefetcherTest, FetchesTheTargetOnceAPatternHasRepeated) {
  prefetcher.record_rename({}, {kStaging, ".first.x7Kq"}, {kOutput, "first.bam"});
  prefetcher.record_creation({}, kStaging, ".second.P0zz");
  EXPECT_THAT(take_lookups(), IsEmpty());
  prefetcher.record_rename({}, {kStaging, ".second.P0zz"}, {kOutput, "second.bam"});
  prefetcher.record_creation({}, kStaging, ".third.44Ab");
  prefetcher.record_creation({}, kStaging, "ab");
  prefetcher.record_creation({}, kOutput, ".fourth.44Ab");
  EXPECT_THAT(take_lookups(), ElementsAre(Pair(kOutput, "third.bam")));
}

TEST_F(OperandPrefetcherTest, StopsWhenNewFilesAreNoLongerRenamed) {
  for (const std::string name : {"10", "11"}) {
    prefetcher.record_rename({}, {kStaging, name + ".tmp"}, {kStaging, name});
  }
  for (int index = 20; index < 40; ++index) {
    prefetcher.record_creation({}, kStaging, std::to_string(index) + ".log");
  }
  EXPECT_THAT(take_lookups(), SizeIs(2));
}

TEST_F(OperandPrefetcherTest, FetchesARenamedEntryOnlyIfAnEarlierOneWasRemoved) {
  prefetcher.record_rename({}, {kStaging, "a"}, {kOutput, "b"});
  prefetcher.record_removal({kOutput, "unrelated"});
  prefetcher.record_rename({}, {kStaging, "c"}, {kOutput, "d"});
  EXPECT_THAT(take_lookups(), IsEmpty());
  prefetcher.record_removal({kOutput, "d"});
  prefetcher.record_rename({}, {kOutput, "e"}, {kOutput, "f"});
  prefetcher.record_rename({}, {kStaging, "g"}, {kOutput, "h"});
  EXPECT_THAT(take_lookups(), ElementsAre(Pair(kOutput, "h")));
}

}  // namespace
}  // namespace tetherfs::mount
