#include "metadata/recent_truncations.h"

#include <algorithm>
#include <chrono>

#include "replication/leadership/lease_timing.h"

namespace tetherfs::metadata {
namespace {

constexpr std::size_t kMaxTruncationCount = 4096;

}  // namespace

void RecentTruncations::record_truncation(const proto::Attributes& file) {
  if (truncations_.size() == kMaxTruncationCount) truncations_.pop_back();
  truncations_.push_front({file.id(), file.change_time(), loop_.get_monotonic_time()});
}

void RecentTruncations::report_truncation(std::uint64_t object,
                                          proto::GetAttributesReply& reply) const {
  const auto truncation = std::ranges::find(truncations_, object, &Truncation::object);
  if (truncation == truncations_.end()) return;
  const runtime::Duration age = loop_.get_monotonic_time() - truncation->apply_time;
  reply.mutable_last_truncation()->set_change_time(truncation->change_time);
  reply.mutable_last_truncation()->set_min_age_milliseconds(
      replication::subtract_drift_margin(age) / std::chrono::milliseconds(1));
}

}  // namespace tetherfs::metadata
