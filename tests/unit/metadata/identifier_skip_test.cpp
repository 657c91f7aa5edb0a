#include "metadata/identifier_skip.h"

#include <set>

#include "protocol/conversions.h"
#include "protocol/recovery_epoch.h"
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
    replicas_[0].fail_over();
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
    skip_identifiers_by_time(lost_header, parameters, Timestamp(1h), {});
    skip_identifiers_by_time(header, parameters, Timestamp(1h + 10s), {});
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
    IdentifierSkipPolicy().add_skip_if_needed(command, 0, process_.get_loop());
    proto::PartitionHeader header;
    skip_identifiers_by_time(header, cluster_map_.parameters(), now, command.identifier_skip());
    EXPECT_TRUE(serials.insert(header.last_serial()).second);
  }
}

using KnownIssueIdentifierSkipTest = IdentifierSkipTest;

TEST_F(KnownIssueIdentifierSkipTest, SerialRepeatsIfTheMemoryAndEveryClockAreRestored) {
  const std::uint64_t lost_serial = create_lost_file();
  EXPECT_EQ(create_file(), lost_serial)
      << "the known issue is gone: replace this test and its README entry";
}

TEST_F(KnownIssueIdentifierSkipTest, UnmarkedRollbackOfAForcedRecoveryLowersTheSerials) {
  create_file();
  const FakeReplica::Image image = replicas_[0].capture_image();
  replicas_[0].force_recovery(image, 1);
  const std::uint64_t lost_serial = create_file();
  run_for(10s);
  replicas_[0].restore_image(image);
  replicas_[0].fail_over();
  EXPECT_LT(create_file(), lost_serial)
      << "the known issue is gone: replace this test and its README entry";
}

TEST_F(KnownIssueIdentifierSkipTest, RestoreWithTheEpochOfAnEarlierReleaseLowersTheSerials) {
  constexpr std::uint64_t kClockEpoch = 1h / 1ms;
  create_file();
  replicas_[0].force_recovery(replicas_[0].capture_image(), protocol::kEpochOffset);
  create_file();
  const FakeReplica::Image backup = replicas_[0].capture_image();
  process_.get_clock().set_wall_offset(1h);
  replicas_[0].force_recovery(backup, protocol::kEpochOffset + 2 * kClockEpoch);
  const std::uint64_t discarded_serial = create_file();
  replicas_[0].force_recovery(backup, kClockEpoch);
  EXPECT_LT(create_file(), discarded_serial)
      << "the known issue is gone: replace this test and its README entry";
}

}  // namespace
}  // namespace tetherfs::metadata
