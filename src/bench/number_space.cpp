#include "bench/number_space.h"

#include "bench/checks.h"
#include "runtime/timer.h"

namespace tetherfs::bench {
namespace {

constexpr std::chrono::milliseconds kCollectionPollInterval{500};

}  // namespace

Task<void> NumberSpace::wait_until_collected(Backend& backend, ObjectId id) const {
  Library& library = *backend.get_library();
  runtime::EventLoop& loop = library.get_loop();
  // Each new leader waits another period.
  const runtime::MonotonicTime deadline =
      loop.get_monotonic_time() + 4 * grace_period + *library.get_context().timeout;
  while (
      !(co_await library.get_client().get_attributes(library.get_context(), id, Via::kDescriptor))
           .has_error(Error::kStale)) {
    if (loop.get_monotonic_time() > deadline) {
      throw Violation(describe_handle(id), "the deleted file was not freed");
    }
    co_await runtime::sleep_for(loop, kCollectionPollInterval);
  }
}

}  // namespace tetherfs::bench
