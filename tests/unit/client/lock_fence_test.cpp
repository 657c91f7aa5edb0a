#include "client/locks/lock_fence.h"

#include <gmock/gmock.h>

#include "unit/client/client_fixture.h"

namespace tetherfs::client {
namespace {

using namespace std::chrono_literals;

class LockFenceTest : public ClientTest {
 protected:
  static constexpr HeldLock kLock{ObjectId{2}, {}};
  static constexpr std::uint64_t kLease = 7;

  LockFenceTest() {
    leases.set_lease(kLock.first, kLease);
    renew_lease();
    fence.record_grant(kLock);
  }

  void renew_lease() {
    leases.record_renewal(get_partition(kLock.first), kLease, loop.get_monotonic_time() + 10s,
                          loop.get_wall_time() + 10s);
  }

  Result<void> confirm_locks(std::uint64_t sequence) {
    return simulation.run_task(fence.confirm_locks(sequence, loop.get_monotonic_time() + 1s));
  }

  runtime::EventLoop& loop = client_process.get_loop();
  LockLeases leases{loop};
  LockFence fence{leases};
};

TEST_F(LockFenceTest, ChangeWaitsUntilTheLeaseIsRenewed) {
  const std::uint64_t sequence = fence.allocate_sequence();
  EXPECT_TRUE(confirm_locks(sequence));
  simulation.run_for(11s);
  EXPECT_TRUE(confirm_locks(sequence).has_error(Error::kUnavailable));
  EXPECT_TRUE(confirm_locks(0));
  renew_lease();
  EXPECT_TRUE(confirm_locks(sequence));
}

TEST_F(LockFenceTest, ExpiryRefusesTheChangesBeforeTheUnlockRequestAndItsWriteBacks) {
  leases.set_lease(kLock.first, kExpiredLease);
  const std::uint64_t earlier_change = fence.allocate_sequence();
  fence.record_unlock_request(kLock, fence.allocate_sequence());
  const std::uint64_t later_change = fence.allocate_sequence();
  const std::uint64_t write_back = fence.get_write_back_sequence();
  const auto expect_refusals = [&] {
    EXPECT_TRUE(confirm_locks(earlier_change).has_error(Error::kLockLost));
    EXPECT_TRUE(confirm_locks(write_back).has_error(Error::kLockLost));
    EXPECT_TRUE(confirm_locks(later_change));
  };
  expect_refusals();
  fence.record_release(kLock, /*has_expired=*/true);
  leases.set_lease(kLock.first, 0);
  expect_refusals();
  EXPECT_TRUE(fence.has_dependency(earlier_change));
  EXPECT_TRUE(confirm_locks(fence.get_write_back_sequence()));
}

TEST_F(LockFenceTest, ReleaseBeforeTheExpiryFreesEarlierChanges) {
  const std::uint64_t sequence = fence.allocate_sequence();
  fence.record_release(kLock, /*has_expired=*/false);
  EXPECT_FALSE(fence.has_dependency(sequence));
}

}  // namespace
}  // namespace tetherfs::client
