#include "metadata/identifier_skip.h"

#include <set>

#include "base/namespace_limits.h"
#include "metadata/state/serial_ranges.h"
#include "metadata/state/tables.h"
#include "protocol/conversions.h"
#include "protocol/history.h"
#include "unit/metadata/partition_fixture.h"

namespace tetherfs::metadata {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kSerialsPerSecond = 128'000;

class IdentifierSkipTest : public PartitionTest {
 protected:
  // Returns the serial of a new file from a client whose clock is `lead` ahead of the leader's.
  std::uint64_t create_file(runtime::Duration lead = {}) {
    proto::Request request = make_create(kRootId, std::to_string(++file_count_));
    request.set_sender_time(protocol::encode_time(process_.get_loop().get_wall_time() + lead));
    return to_underlying(create(std::move(request)));
  }

  // Returns the serial of a file that is then lost without a change of term.
  std::uint64_t create_lost_file() {
    create_file();
    const FakeReplica::Image image = replicas_[0].capture_image();
    const std::uint64_t serial = create_file();
    replicas_[0].restore_image(image);
    return serial;
  }

  int file_count_ = 0;
};

TEST_F(IdentifierSkipTest, RestoredLeaderSkipsWhenItsClockAdvances) {
  const std::uint64_t lost_serial = create_lost_file();
  process_.get_clock().set_wall_offset(2s);
  EXPECT_GT(create_file(), lost_serial);
}

TEST_F(IdentifierSkipTest, RestoredLeaderWithARestoredClockSkipsByTheTimeOfItsClient) {
  const std::uint64_t lost_serial = create_lost_file();
  EXPECT_GT(create_file(1h), lost_serial + 3599 * kSerialsPerSecond);
}

TEST_F(IdentifierSkipTest, BusyPartitionIssuesConsecutiveSerials) {
  std::uint64_t serial = create_file();
  for (int round = 0; round < 10; ++round) {
    run_for(500ms);
    EXPECT_EQ(create_file(300ms), ++serial);
  }
}

TEST_F(IdentifierSkipTest, WrongClientClocksConsumeTheirLeadOnce) {
  const std::uint64_t first_serial = create_file();
  for (int round = 0; round < 10; ++round) {
    create_file(1h);
    create_file(std::chrono::years(2 + round));
    run_for(2s);
    create_file();
  }
  EXPECT_LT(create_file(), first_serial + 3700 * kSerialsPerSecond);
}

TEST_F(IdentifierSkipTest, TenSecondsSeparateHistoriesInEveryNumberSpace) {
  for (unsigned number_bits = 4; number_bits <= kDefaultObjectNumberBits; ++number_bits) {
    proto::FileSystemParameters parameters;
    parameters.set_object_number_bits(number_bits);
    proto::PartitionHeader lost_header;
    proto::PartitionHeader header;
    apply_identifier_skip(replicas_[0].get_store(), lost_header, parameters, Timestamp(1h), {});
    apply_identifier_skip(replicas_[0].get_store(), header, parameters, Timestamp(1h + 10s), {});
    EXPECT_GT(header.last_serial(), lost_header.last_serial() + 8 * kSerialsPerSecond)
        << number_bits;
  }
}

TEST_F(IdentifierSkipTest, HistoriesWithEqualClocksDifferByTheRandomValue) {
  const Timestamp now = process_.get_loop().get_wall_time();
  std::set<std::uint64_t> serials;
  for (int round = 0; round < 3; ++round) {
    proto::PartitionCommand command;
    command.mutable_mutate();
    command.set_time(protocol::encode_time(now));
    IdentifierSkipPolicy().add_skip_if_needed(command, {}, process_.get_loop());
    proto::PartitionHeader header;
    apply_identifier_skip(replicas_[0].get_store(), header, cluster_map_.parameters(), now,
                          command.identifier_skip());
    EXPECT_TRUE(serials.insert(header.last_serial()).second);
  }
}

TEST_F(IdentifierSkipTest, UnmarkedRollbackOfAForcedRecoveryRepeatsNoSerialWithStoppedClocks) {
  create_file();
  const FakeReplica::Image image = replicas_[0].capture_image();
  std::set<std::uint64_t> blocks;
  for (int round = 0; round < 50; ++round) {
    replicas_[0].force_recovery(image, protocol::kHistorySpan);
    EXPECT_TRUE(blocks.insert(create_file() >> 20).second);
    replicas_[0].restore_image(image);
    replicas_[0].fail_over();
    EXPECT_TRUE(blocks.insert(create_file() >> 20).second);
  }
}

TEST_F(IdentifierSkipTest, RangeStartsAfterUsedSerialsAndEndsBeforeTheNextOnes) {
  FakeReplica::Image image;
  proto::PartitionHeader header;
  const auto start_range = [&](std::uint64_t first_serial, std::uint64_t issued_count) {
    start_serial_range(image.store, header, first_serial);
    header.set_last_serial(header.last_serial() + issued_count);
    return std::pair(header.range_first_serial(), header.range_last_serial());
  };
  header.set_last_serial(99);
  EXPECT_EQ(start_range(1000, 10), std::pair(1000UL, kMaxSerial));
  EXPECT_EQ(start_range(50, 900), std::pair(100UL, 999UL));
  EXPECT_EQ(start_range(0, 0), std::pair(1010UL, kMaxSerial));
  EXPECT_EQ(start_range(kMaxSerial, 1), std::pair(kMaxSerial, kMaxSerial));
  EXPECT_EQ(start_range(kMaxSerial, kMaxSerial - 1010), std::pair(1010UL, kMaxSerial - 1));
  for (int round = 0; round < 2; ++round) {
    EXPECT_EQ(start_range(5, 0), std::pair(kMaxSerial + 1, kMaxSerial));
  }
}

TEST_F(IdentifierSkipTest, AllocationAtTheEndOfARangeContinuesAfterTheUsedSerials) {
  const std::uint64_t first_serial = create_file();
  const std::uint64_t last_serial = create_file();
  FakeReplica::Image image = replicas_[0].capture_image();
  auto header = find_record<proto::PartitionHeader>(image.store, kHeaderRow, kRecordColumn).value();
  start_serial_range(image.store, header, first_serial - 1);
  put_record(image.store, kHeaderRow, kRecordColumn, header);
  replicas_[0].restore_image(image);
  EXPECT_EQ(create_file(), first_serial - 1);
  EXPECT_EQ(create_file(), last_serial + 1);
}

using KnownIssueIdentifierSkipTest = IdentifierSkipTest;

TEST_F(KnownIssueIdentifierSkipTest, SerialRepeatsIfTheMemoryAndEveryClockAreRestored) {
  const std::uint64_t lost_serial = create_lost_file();
  EXPECT_EQ(create_file(), lost_serial)
      << "the known issue is gone: replace this test and its documentation";
}

}  // namespace
}  // namespace tetherfs::metadata
