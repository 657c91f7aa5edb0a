#include "mount/kernel_locks.h"

#include <gmock/gmock.h>

#include "unit/client/client_fixture.h"

namespace tetherfs::mount {
namespace {

class KernelLocksTest : public client::ClientTest {
 protected:
  Result<void> try_flock() {
    return simulation.run_task(locks.set_flock_lock(ObjectId{2}, /*descriptor=*/1,
                                                    LockMode::kExclusive, OnLockConflict::kFail));
  }

  KernelLocks locks{client_process.get_loop(), *client};
};

TEST_F(KernelLocksTest, NonblockingFlockOutlastsAReleaseInFlight) {
  script.push_back(client::make_error(Error::kWouldBlock));
  script.emplace_back().mutable_mutation()->set_lease(1);
  EXPECT_TRUE(try_flock());
}

TEST_F(KernelLocksTest, NonblockingFlockFailsAtTheSecondRefusal) {
  script.assign(2, client::make_error(Error::kWouldBlock));
  EXPECT_TRUE(try_flock().has_error(Error::kWouldBlock));
  EXPECT_THAT(requests, testing::SizeIs(2));
}

}  // namespace
}  // namespace tetherfs::mount
