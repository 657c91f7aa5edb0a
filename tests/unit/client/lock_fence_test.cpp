#include "client/locks/lock_fence.h"

#include <gmock/gmock.h>

#include "unit/client/client_fixture.h"

namespace tetherfs::client {
namespace {

// The parent of each process has a tenth of its id.
class LockFenceTest : public ClientTest, public CallerResolver {
 protected:
  LockFenceTest() { fence.set_resolver(this); }

  Task<SharedCaller> resolve_caller(std::int32_t thread, std::uint32_t uid) override {
    co_return resolve_opener(thread, uid);
  }
  SharedCaller resolve_opener(std::int32_t thread, std::uint32_t /*uid*/) override {
    return std::make_shared<Caller>(Caller{{thread, thread / 10}});
  }
  Task<void> wait_for_closed_descriptors(ObjectId /*file*/) override { co_return; }

  WriteOrigin resolve_origin(std::int32_t thread) {
    return simulation.run_task(fence.resolve_origin(thread, /*uid=*/0, fence.allocate_sequence()));
  }

  LockLeases leases{client_process.get_loop()};
  LockFence fence{leases};
};

TEST_F(LockFenceTest, ProcessesWithTheSameLocksCanShareABlock) {
  const HeldLock lock{ObjectId{2}, {}};
  fence.record_grant(lock);
  EXPECT_EQ(resolve_origin(11).caller, nullptr);
  fence.add_holder(lock, resolve_opener(1, 0));
  EXPECT_TRUE(resolve_origin(11).has_same_locks(resolve_origin(12)));
  EXPECT_TRUE(resolve_origin(21).has_same_locks(resolve_origin(31)));
  EXPECT_FALSE(resolve_origin(11).has_same_locks(resolve_origin(21)));
  fence.record_release(lock, /*has_expired=*/false);
  EXPECT_EQ(resolve_origin(11).caller, nullptr);
}

// An unlock drops the pages of recorded holders, which can discard their direct I/O.
TEST_F(LockFenceTest, InferredHolderIsFencedButNotRecorded) {
  const HeldLock lock{ObjectId{2}, {}};
  fence.record_grant(lock);
  fence.add_holder(lock,
                   std::make_shared<Caller>(Caller{.ancestry = {11, 1}, .is_inferred = true}));
  EXPECT_TRUE(fence.depends_on_lock(resolve_origin(11), lock));
  EXPECT_FALSE(fence.is_recorded_holder(11, lock));
}

}  // namespace
}  // namespace tetherfs::client
