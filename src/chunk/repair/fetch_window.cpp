#include "chunk/repair/fetch_window.h"

#include <algorithm>
#include <chrono>

namespace tetherfs::chunk {
namespace {

using namespace std::chrono_literals;

// The latency can reach twice this, which is still below the peer timeout.
constexpr std::chrono::duration<double> kTargetLatency = 90ms;
// A read that waits for an unavailable server must not block the others.
constexpr runtime::Duration kReservationTimeout = 500ms;
// Without a successful read for this long, the measurements are out of date.
constexpr runtime::Duration kIdleTimeout = 2s;
constexpr double kMaxGrowthFactor = 2;

}  // namespace

std::optional<FetchWindow::Read> FetchWindow::try_start_read(runtime::MonotonicTime now,
                                                             std::size_t max_bytes) {
  const std::scoped_lock lock(mutex_);
  if (now >= last_success_time_ + kIdleTimeout) window_bytes_ = kUnitBytes;
  std::erase_if(reads_,
                [&](const Read& read) { return now >= read.start_time + kReservationTimeout; });
  std::size_t in_flight_bytes = 0;
  for (const Read& read : reads_) in_flight_bytes += read.byte_count;
  const std::size_t free_bytes = window_bytes_ - std::min(window_bytes_, in_flight_bytes);
  const std::size_t byte_count =
      max_bytes <= free_bytes ? max_bytes : free_bytes / kUnitBytes * kUnitBytes;
  if (byte_count == 0) return std::nullopt;
  return reads_.emplace_back(++last_id_, byte_count, in_flight_bytes + byte_count, now);
}

void FetchWindow::finish_read(runtime::MonotonicTime now, const Read& read, bool has_succeeded) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(reads_, [&](const Read& other) { return other.id == read.id; });
  if (!has_succeeded) return;
  last_success_time_ = now;
  const runtime::Duration latency = std::max(now - read.start_time, runtime::Duration(1));

  // A saturated link has delivered about `read.in_flight_bytes` within `latency`.
  const double factor = std::min(kTargetLatency / latency, kMaxGrowthFactor);
  const auto estimate =
      static_cast<std::size_t>(factor * static_cast<double>(read.in_flight_bytes));
  window_bytes_ = factor >= 1 ? std::max(window_bytes_, estimate)
                              : std::clamp(estimate, kUnitBytes, window_bytes_);
}

}  // namespace tetherfs::chunk
