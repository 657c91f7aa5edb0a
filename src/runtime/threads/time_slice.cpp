#include "runtime/threads/time_slice.h"

#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdint>

namespace tetherfs::runtime {
namespace {

constexpr std::uint64_t kMinSliceNanoseconds = 100'000;

// The first version of struct sched_attr, whose header conflicts with <sched.h>.
struct SchedulingAttributes {
  std::uint32_t size = 0;
  std::uint32_t policy = 0;
  std::uint64_t flags = 0;
  std::int32_t nice = 0;
  std::uint32_t priority = 0;
  std::uint64_t runtime = 0;
  std::uint64_t deadline = 0;
  std::uint64_t period = 0;
};

}  // namespace

void request_short_time_slice() {
  SchedulingAttributes attributes;
  if (syscall(SYS_sched_getattr, /*pid=*/0, &attributes, sizeof attributes, /*flags=*/0) != 0 ||
      attributes.policy != SCHED_OTHER) {
    return;
  }
  attributes.runtime = kMinSliceNanoseconds;
  syscall(SYS_sched_setattr, /*pid=*/0, &attributes, /*flags=*/0);
}

}  // namespace tetherfs::runtime
