#include "mount/locks/kernel_locks.h"

#include <gmock/gmock.h>

#include "runtime/timer.h"
#include "unit/client/client_fixture.h"

namespace tetherfs::mount {
namespace {

using namespace std::chrono_literals;

// The parameter is the kind of a request that must not wait. Another client holds the lock until
// `release_time`.
class KernelLocksTest : public client::ClientTest, public testing::WithParamInterface<LockKind> {
 protected:
  // There is no kernel whose queue a thread could probe.
  void SetUp() override { simulation.run_task(threads.stop()); }

  Task<proto::Response> handle_request(proto::Request& request) override {
    if (request.query().test_file_lock().waits()) {
      const auto now = simulation.get_time();
      co_await runtime::sleep_for(server_process.get_loop(), std::max(release_time, now) - now);
    } else if (request.has_mutation() && simulation.get_time() < release_time) {
      script.push_back(client::make_error(Error::kWouldBlock));
    } else if (request.has_mutation()) {
      script.emplace_back().mutable_mutation()->set_lease(1);
    }
    co_return co_await ClientTest::handle_request(request);
  }

  Result<void> try_lock() {
    constexpr ObjectId kFile{2};
    constexpr LockMode kMode = LockMode::kExclusive;
    return simulation.run_task(
        GetParam() == LockKind::kFlock
            ? locks.set_flock_lock(kFile, /*descriptor=*/1, {kMode}, OnLockConflict::kFail)
            : locks.set_fcntl_lock(kFile, /*descriptor=*/1, /*owner=*/1, {kMode},
                                   OnLockConflict::kFail));
  }

  runtime::Duration release_time{};
  DescriptorTable descriptors{*client};
  SyscallThreadPool threads{client_process.get_loop(), {}};
  BackgroundBarrier barrier{client_process.get_loop(), descriptors, threads};
  KernelLocks locks{client_process.get_loop(), *client, barrier};
};

INSTANTIATE_TEST_SUITE_P(, KernelLocksTest, testing::Values(LockKind::kFlock, LockKind::kFcntl));

TEST_P(KernelLocksTest, NonblockingRequestOutlastsAReleaseInFlight) {
  release_time = 40ms;
  EXPECT_TRUE(try_lock());
}

TEST_P(KernelLocksTest, NonblockingRequestFailsWhileTheLockIsHeld) {
  release_time = 1s;
  EXPECT_TRUE(try_lock().has_error(Error::kWouldBlock));
}

}  // namespace
}  // namespace tetherfs::mount
