#include "client/eviction_guard.h"

#include <gtest/gtest.h>

namespace tetherfs::client {
namespace {

using namespace std::chrono_literals;

constexpr runtime::MonotonicTime kEvictionTime{1h};
constexpr pid_t kThread = 12;

bool is_refused(EvictionGuard& guard, pid_t thread, runtime::MonotonicTime arrival_time) {
  guard.set_start_time(/*operation_id=*/1, guard.find_start_time(thread, arrival_time));
  return guard.may_precede_eviction(/*operation_id=*/1);
}

TEST(EvictionGuardTest, SeriesOfShortWaitsRefusesOneChangeOfItsThread) {
  EvictionGuard guard;
  guard.record_eviction(kEvictionTime);
  runtime::MonotonicTime time = kEvictionTime - 100ms;
  for (int count = 0; count < 100; ++count, time += 500ms)
    guard.record_upcall(kThread, time, time + 500ms, /*is_last=*/false);
  EXPECT_TRUE(is_refused(guard, kThread, time));
  EXPECT_FALSE(is_refused(guard, kThread + 1, time));
  guard.record_upcall(kThread, time, time, /*is_last=*/true);
  EXPECT_FALSE(is_refused(guard, kThread, time));
}

TEST(EvictionGuardTest, WaitThatBeginsAfterTheEvictionRefusesNothing) {
  EvictionGuard guard;
  guard.record_eviction(kEvictionTime);
  guard.record_upcall(kThread, kEvictionTime + 1ms, kEvictionTime + 5s, /*is_last=*/false);
  EXPECT_FALSE(is_refused(guard, kThread, kEvictionTime + 5s));
}

}  // namespace
}  // namespace tetherfs::client
