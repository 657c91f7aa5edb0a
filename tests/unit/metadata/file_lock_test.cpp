#include <array>
#include <random>

#include "metadata/state/tables.h"
#include "protocol/lock_ranges.h"
#include "unit/metadata/partition_fixture.h"

namespace tetherfs::metadata {
namespace {

using Range = proto::FileLockRange;

Range make_range(Range::Mode mode, std::uint64_t first_byte = 0,
                 std::uint64_t last_byte = UINT64_MAX) {
  Range range;
  range.set_mode(mode);
  range.set_first_byte(first_byte);
  range.set_last_byte(last_byte);
  return range;
}

class FileLockTest : public PartitionTest {
 protected:
  Reply set_lock(std::uint64_t client, const Range& range, bool is_flock = false) {
    proto::Request request = make_mutation(file_);
    request.mutable_mutation()->mutable_id()->set_client(client);
    auto& lock = *request.mutable_mutation()->mutable_set_file_lock();
    lock.set_object(to_underlying(file_));
    lock.mutable_owner()->set_client(client);
    lock.mutable_owner()->set_is_flock(is_flock);
    *lock.mutable_range() = range;
    return send(request);
  }

  const Call& start_waiting(const Range& range) {
    proto::Request request = make_query(file_);
    auto& test = *request.mutable_query()->mutable_test_file_lock();
    test.set_object(to_underlying(file_));
    *test.mutable_range() = range;
    test.set_waits(true);
    return start(request);
  }

  std::uint64_t renew_lease(std::uint64_t client) {
    proto::Request request;
    request.mutable_renew_lease()->set_client(client);
    return send(request).value().renew_lease().lease();
  }

  Reply write_under_lease(std::uint64_t lease) {
    proto::Request request = make_mutation(file_);
    request.mutable_mutation()->mutable_write()->set_object(to_underlying(file_));
    request.mutable_mutation()->mutable_write()->set_lease(lease);
    return send(request);
  }

  // Client 1 locks kLockCount new files, of which the last becomes `file_`. Returns its lease.
  std::uint64_t lock_many_files() {
    std::uint64_t lease = 0;
    for (int index = 0; index < kLockCount; ++index) {
      file_ = create(make_create(kRootId, std::to_string(index)));
      lease = set_lock(1, make_range(Range::EXCLUSIVE)).value().mutation().lease();
    }
    return lease;
  }

  int count_lease_cells() { return replicas_[0].get_store().count_cells({kLeaseTable, 1}); }

  static constexpr int kLockCount = 3000;

  ObjectId file_ = create(make_create(kRootId, "file"));
};

TEST_F(FileLockTest, LocksAndWaitersDoNotReadEveryHolder) {
  constexpr std::uint64_t kHolderCount = 300;
  const std::size_t initial_count = replicas_[0].get_store().scanned_cell_count;
  for (std::uint64_t client = 1; client <= kHolderCount; ++client) {
    ASSERT_TRUE(set_lock(client, make_range(Range::EXCLUSIVE, client, client)));
    start_waiting(make_range(Range::SHARED, client, client));
  }
  for (std::uint64_t client = 1; client <= kHolderCount; ++client) {
    ASSERT_TRUE(set_lock(client, make_range(Range::UNLOCKED)));
  }
  EXPECT_LT(replicas_[0].get_store().scanned_cell_count - initial_count, 10 * kHolderCount);
}

TEST_F(FileLockTest, RandomLocksConflictAsTheirRangesDo) {
  std::mt19937_64 random(7);
  const auto draw_offset = [&] { return random() >> (random() % 64); };
  std::array<std::array<protocol::LockRanges, 4>, 2> held_ranges;  // By kind and client.
  for (int count = 0; count < 3000; ++count) {
    const std::uint64_t kind = random() % 2;
    const std::uint64_t client = random() % 4;
    const auto [first_byte, last_byte] = std::minmax({draw_offset(), draw_offset()});
    const Range range = make_range(static_cast<Range::Mode>(random() % 3), first_byte, last_byte);
    bool has_conflict = false;
    for (std::uint64_t other = 0; other < 4; ++other) {
      for (const Range& held : held_ranges[kind][other]) {
        has_conflict |= other != client && protocol::is_lock_conflict(held, range);
      }
    }
    ASSERT_EQ(set_lock(client + 1, range, kind == 1).has_error(Error::kWouldBlock), has_conflict);
    auto& own_ranges = held_ranges[kind][client];
    if (!has_conflict) own_ranges = protocol::set_lock_range(own_ranges, range);
    if (count % 500 == 0) replicas_[0].fail_over();
  }
}

TEST(LockRangesTest, RandomChangesMatchAnArray) {
  std::mt19937 random(3);
  std::array<Range::Mode, 24> expected{};
  protocol::LockRanges ranges;
  for (int step = 0; step < 2000; ++step) {
    const std::size_t first = random() % expected.size();
    const std::size_t last = first + random() % (expected.size() - first);
    const auto mode = static_cast<Range::Mode>(random() % 3);
    std::fill(&expected[first], &expected[last] + 1, mode);
    ranges = protocol::set_lock_range(ranges, make_range(mode, first, last));

    decltype(expected) actual{};
    for (const Range& range : ranges) {
      ASSERT_TRUE(range.first_byte() == 0 || actual[range.first_byte() - 1] != range.mode());
      std::fill(&actual[range.first_byte()], &actual[range.last_byte()] + 1, range.mode());
    }
    ASSERT_EQ(actual, expected);
  }
}

TEST_F(FileLockTest, OnlyOverlappingRangesOfOneKindConflict) {
  ASSERT_TRUE(set_lock(1, make_range(Range::EXCLUSIVE, 10, 19)));
  EXPECT_TRUE(set_lock(2, make_range(Range::SHARED, 19, 30)).has_error(Error::kWouldBlock));
  EXPECT_TRUE(set_lock(2, make_range(Range::SHARED, 20, 30)));
  EXPECT_TRUE(set_lock(1, make_range(Range::SHARED)));
  EXPECT_TRUE(set_lock(3, make_range(Range::EXCLUSIVE), /*is_flock=*/true));
}

TEST_F(FileLockTest, RenewedLockSurvivesFailovers) {
  const std::uint64_t lease = set_lock(1, make_range(Range::EXCLUSIVE)).value().mutation().lease();
  for (int round = 0; round < 6; ++round) {
    if (round % 3 == 0) replicas_[0].fail_over();
    run_for(kLockLease * 2 / 3);
    EXPECT_EQ(renew_lease(1), lease);
  }
  EXPECT_TRUE(set_lock(2, make_range(Range::SHARED)).has_error(Error::kWouldBlock));
  EXPECT_TRUE(write_under_lease(lease));
}

TEST_F(FileLockTest, ExpiredLockIsReleasedAndFencesItsWriter) {
  const std::uint64_t lease = set_lock(1, make_range(Range::EXCLUSIVE)).value().mutation().lease();
  run_for(kLockLease * 3 / 2);
  EXPECT_TRUE(set_lock(2, make_range(Range::SHARED)));
  EXPECT_EQ(renew_lease(1), 0);
  EXPECT_NE(set_lock(1, make_range(Range::SHARED)).value().mutation().lease(), lease);
  EXPECT_TRUE(write_under_lease(lease).has_error(Error::kLockLost));
}

TEST_F(FileLockTest, LapsedLeaseWithoutAConflictCanBeRenewed) {
  const std::uint64_t lease = set_lock(1, make_range(Range::SHARED)).value().mutation().lease();
  run_for(10 * kLockLease);
  EXPECT_TRUE(set_lock(2, make_range(Range::SHARED)));
  EXPECT_EQ(renew_lease(1), lease);
  EXPECT_TRUE(set_lock(2, make_range(Range::EXCLUSIVE)).has_error(Error::kWouldBlock));
}

TEST_F(FileLockTest, TestOfALockExpiresEachLapsedHolder) {
  for (const std::uint64_t client : {1, 2})
    ASSERT_TRUE(set_lock(client, make_range(Range::SHARED)));
  run_for(2 * kLockLease);
  const Call& test = start_waiting(make_range(Range::EXCLUSIVE));
  run_for(std::chrono::milliseconds(100));
  EXPECT_FALSE(test.value().value().query().test_file_lock().has_conflict());
  EXPECT_EQ(renew_lease(1), 0);
  EXPECT_EQ(renew_lease(2), 0);
}

TEST_F(FileLockTest, LapsedLeaseWithoutLocksEnds) {
  ASSERT_TRUE(set_lock(1, make_range(Range::SHARED)));
  ASSERT_TRUE(set_lock(1, make_range(Range::UNLOCKED)));
  run_for(2 * kLockLease);
  EXPECT_EQ(count_lease_cells(), 0);
}

TEST_F(FileLockTest, OldestLapsedLeaseEndsAboveTheLimit) {
  ASSERT_TRUE(set_lock(1, make_range(Range::SHARED)));
  run_for(kLockLease);
  for (std::uint64_t client = 2; client <= 4097; ++client)
    ASSERT_TRUE(set_lock(client, make_range(Range::SHARED)));
  run_for(2 * kLockLease);
  EXPECT_EQ(renew_lease(1), 0);
  EXPECT_NE(renew_lease(2), 0);
}

TEST_F(FileLockTest, ExpiryReleasesAllLocksAtOnceAndErasesThemInBatches) {
  const std::uint64_t lease = lock_many_files();
  run_for(2 * kLockLease);
  start_waiting(make_range(Range::SHARED));  // Only a conflict ends a lapsed lease.
  ASSERT_TRUE(
      simulation_.run_until([&] { return count_lease_cells() < kLockCount; }, 2 * kLockLease));
  EXPECT_GT(count_lease_cells(), kLockCount - ServiceOptions().max_locks_per_expiry);

  replicas_[0].fail_over();
  EXPECT_TRUE(set_lock(2, make_range(Range::SHARED)));
  EXPECT_TRUE(write_under_lease(lease).has_error(Error::kLockLost));
  // The next lease does not inherit the remaining cells.
  EXPECT_GT(set_lock(1, make_range(Range::SHARED, 0, 0)).value().mutation().lease(), lease);
  EXPECT_EQ(count_lease_cells(), 2);
  EXPECT_TRUE(set_lock(2, make_range(Range::EXCLUSIVE, 1, 1)));
}

TEST_F(FileLockTest, ForcedRecoveryReleasesAllLocksAtOnceAndErasesThemInBatches) {
  const std::uint64_t lease = lock_many_files();
  replicas_[0].force_recovery(replicas_[0].capture_image(), 1);
  EXPECT_EQ(renew_lease(1), 0);
  replicas_[0].fail_over();
  EXPECT_TRUE(set_lock(2, make_range(Range::SHARED)));
  EXPECT_TRUE(write_under_lease(lease).has_error(Error::kLockLost));

  ASSERT_TRUE(simulation_.run_until([&] { return count_lease_cells() < kLockCount; }, kLockLease));
  EXPECT_GT(count_lease_cells(), kLockCount - ServiceOptions().max_locks_per_expiry);
  EXPECT_GT(set_lock(1, make_range(Range::SHARED, 0, 0)).value().mutation().lease(), lease);
  EXPECT_EQ(count_lease_cells(), 2);
  replicas_[0].fail_over();
  EXPECT_GT(renew_lease(1), lease);
}

TEST_F(FileLockTest, WaitingTestReturnsAtTheRelease) {
  ASSERT_TRUE(set_lock(1, make_range(Range::EXCLUSIVE)));
  const Call& waiting = start_waiting(make_range(Range::SHARED));
  run_for(std::chrono::milliseconds(100));
  EXPECT_FALSE(waiting);

  ASSERT_TRUE(set_lock(1, make_range(Range::UNLOCKED)));
  run_for(std::chrono::milliseconds(10));
  EXPECT_FALSE(waiting.value().value().query().test_file_lock().has_conflict());
}

TEST_F(FileLockTest, ReleaseWakesOnlyWaitersThatCanHoldTheirLocksTogether) {
  ASSERT_TRUE(set_lock(1, make_range(Range::EXCLUSIVE)));
  const Call& first_reader = start_waiting(make_range(Range::SHARED, 0, 9));
  const Call& writer = start_waiting(make_range(Range::EXCLUSIVE, 0, 9));
  const Call& second_reader = start_waiting(make_range(Range::SHARED, 0, 9));
  const Call& disjoint_writer = start_waiting(make_range(Range::EXCLUSIVE, 10, 19));

  ASSERT_TRUE(set_lock(1, make_range(Range::UNLOCKED)));
  run_for(std::chrono::milliseconds(10));
  EXPECT_TRUE(first_reader && second_reader && disjoint_writer);
  EXPECT_FALSE(writer);

  // Neither reader takes its lock.
  run_for(std::chrono::milliseconds(20));
  EXPECT_TRUE(writer);
}

TEST_F(FileLockTest, ForcedRecoveryEndsEveryLeaseAndReusesNoNumber) {
  ASSERT_TRUE(set_lock(1, make_range(Range::EXCLUSIVE, 0, 0)));
  const FakeReplica::Image image = replicas_[0].capture_image();
  ASSERT_TRUE(set_lock(1, make_range(Range::UNLOCKED)));
  const std::uint64_t lost_lease = set_lock(2, make_range(Range::EXCLUSIVE))->mutation().lease();

  replicas_[0].force_recovery(image, 1);
  EXPECT_EQ(renew_lease(1), 0);
  EXPECT_GT(set_lock(2, make_range(Range::EXCLUSIVE)).value().mutation().lease(), lost_lease);
}

}  // namespace
}  // namespace tetherfs::metadata
