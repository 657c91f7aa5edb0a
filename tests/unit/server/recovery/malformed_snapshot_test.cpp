// The stores of servers 1 and 2 have a cell that they never read, and server 3 needs a snapshot.
#include <chrono>
#include <ostream>
#include <string>

#include <gtest/gtest.h>

#include "metadata/state/tables.h"
#include "storage/store/store_keys.h"
#include "unit/server/simulated_cluster.h"

namespace tetherfs::server {
namespace {

using namespace std::chrono_literals;

struct MalformedCell {
  const char* name;
  GroupId group;
  storage::RowKey row;
  std::string column;

  friend std::ostream& operator<<(std::ostream& stream, const MalformedCell& cell) {
    return stream << cell.name;
  }
};

class MalformedSnapshotTest : public testing::TestWithParam<MalformedCell> {
 protected:
  static constexpr std::chrono::seconds kScrubPeriod = 20s;

  static ServerOptions make_options() {
    ServerOptions options;
    options.replication.scrub_period = kScrubPeriod;
    options.log.get_available_bytes = [] { return 0; };  // Compacts each applied entry.
    return options;
  }

  void write_cell(std::uint32_t server, storage::Mutation::Type type, storage::CellKey cell) {
    const auto keys = storage::read_last_generation(cluster_.get_store(server), GetParam().group);
    cluster_.get_store(server).write({{type, keys.encode_key(cell), "\xff"}});
  }

  SimulatedCluster cluster_{1, make_options()};
};

TEST_P(MalformedSnapshotTest, IsRefusedUntilTheSenderIsRepaired) {
  using enum storage::Mutation::Type;
  const storage::CellKey cell{GetParam().row, GetParam().column};
  const auto wait_for_counter = [&](const char* name) {
    return cluster_.get_simulation().run_until([&] { return cluster_.get_counter(3, name) > 0; },
                                               3 * kScrubPeriod);
  };
  // The scrub rebuilds the replica of server 3, whose digest is in the minority.
  for (const std::uint32_t server : {1, 2}) write_cell(server, kPut, cell);
  ASSERT_TRUE(wait_for_counter("snapshots_abandoned"));
  EXPECT_EQ(cluster_.get_counter(3, "snapshots_installed"), 0);

  for (const std::uint32_t server : {1, 2}) write_cell(server, kErase, cell);
  EXPECT_TRUE(wait_for_counter("snapshots_installed"));
}

INSTANTIATE_TEST_SUITE_P(
    Cells, MalformedSnapshotTest,
    testing::Values(MalformedCell{"Intent", kRootPartition, metadata::kIntentRow,
                                  metadata::make_column({1})},
                    MalformedCell{"ShortColumn", kRootPartition, metadata::kFencedTermRow, "x"},
                    MalformedCell{"Lease", kRootPartition, {metadata::kLeaseTable, 1}, ""},
                    MalformedCell{"Object", kRootPartition, {metadata::kObjectTable, 999}, ""},
                    MalformedCell{"LongColumn", kRootPartition, {200, 1}, std::string(2000, 'x')},
                    MalformedCell{"ChunkHeader", kFirstChunkGroup, {1, 0}, "x"},
                    MalformedCell{"ClusterMap", kControlGroup, {1, 0}, "x"}),
    testing::PrintToStringParamName());

}  // namespace
}  // namespace tetherfs::server
