#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>
#include <memory>
#include <vector>

#include "bench/identity_reuse/stale_ids.h"
#include "bench/workload.h"

namespace tetherfs::bench {

// What the clients of identity-reuse share, across threads.
struct ReuseState {
  std::vector<Directory> directories;  // Element i is in partition i.
  StaleIds stale_ids;
  std::atomic<std::uint64_t> stale_check_count = 0;
  // Those whose number belonged to a live file throughout the call.
  std::atomic<std::uint64_t> recycled_check_count = 0;
};

// Returns a client that repeats: create a file, try stale handles on one server, unlink the file.
[[nodiscard]] std::unique_ptr<WorkloadClient> create_reuse_client(ReuseState& state,
                                                                  const ClientContext& context,
                                                                  std::uint64_t seed);

// Returns the library's context with a short timeout, because a call to one server cannot fail
// over.
[[nodiscard]] Context make_pinned_context(const Library& library);

// Returns false if `answer` says only that the server did not answer. Throws Violation unless it is
// otherwise a stale error.
[[nodiscard]] bool expect_stale(ObjectId id, ServerId server, const Result<void>& answer);

// Discards the value of `result`.
template <typename T>
Result<void> get_status(const Result<T>& result) {
  return result ? Result<void>() : result.error();
}

}  // namespace tetherfs::bench
