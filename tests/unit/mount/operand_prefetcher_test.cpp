#include "mount/prefetch/operand_prefetcher.h"

#include <gmock/gmock.h>

#include "unit/client/client_fixture.h"

namespace tetherfs::mount {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;
using testing::SizeIs;

constexpr pid_t kThread = 1;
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
  prefetcher.record_creation({}, kThread, kStaging, ".second.P0zz");
  EXPECT_THAT(take_lookups(), IsEmpty());
  prefetcher.record_rename({}, {kStaging, ".second.P0zz"}, {kOutput, "second.bam"});
  prefetcher.record_creation({}, kThread, kStaging, ".third.44Ab");
  prefetcher.record_creation({}, kThread, kStaging, "ab");
  prefetcher.record_creation({}, kThread, kOutput, ".fourth.44Ab");
  EXPECT_THAT(take_lookups(), ElementsAre(Pair(kOutput, "third.bam")));
}

TEST_F(OperandPrefetcherTest, FetchesTheNextNameOfEachThreadWhileItsStrideIsConstant) {
  const auto create_files = [&](pid_t thread, const std::vector<std::string>& names) {
    for (const std::string& name : names) prefetcher.record_creation({}, thread, kOutput, name);
    return take_lookups();
  };
  EXPECT_THAT(create_files(1, {"s1-094.gz", "s1-096.gz"}), IsEmpty());
  EXPECT_THAT(create_files(2, {"8", "9", "10"}), ElementsAre(Pair(kOutput, "11")));
  EXPECT_THAT(create_files(1, {"s1-098.gz"}), ElementsAre(Pair(kOutput, "s1-100.gz")));
  EXPECT_THAT(create_files(3, {"001", "002", "003"}), ElementsAre(Pair(kOutput, "004")));
  EXPECT_THAT(create_files(3, {"7", "9", "x", "3", "2", "1", std::string(255, '9')}), IsEmpty());
}

TEST_F(OperandPrefetcherTest, StopsWhenNewFilesAreNoLongerRenamed) {
  for (const std::string name : {"10", "11"}) {
    prefetcher.record_rename({}, {kStaging, name + ".tmp"}, {kStaging, name});
  }
  for (int index = 40; index > 20; --index) {
    prefetcher.record_creation({}, kThread, kStaging, std::to_string(index) + ".log");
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
