#include "client/host_epoch.h"

#include "base/escape.h"
#include "base/logger.h"
#include "base/planted_bug.h"
#include "protocol/host_table.h"
#include "protocol/saved_state.pb.h"

namespace tetherfs::client {
namespace {

// Every partition refuses it.
constexpr std::uint64_t kFirstEvictedEpoch = 1;

}  // namespace

void HostEpoch::follow_table(const proto::HostTable& table) {
  const std::uint64_t epoch = protocol::get_host_epoch(table, host_name_);
  const std::optional<std::uint64_t> previous_epoch = std::exchange(epoch_, epoch);
  if (!previous_epoch || epoch <= *previous_epoch) return;
  if (protocol::is_evicted_epoch(*previous_epoch) && epoch == *previous_epoch + 1) {
    get_logger().info("host {} was readmitted", escape_name(host_name_));
    return;
  }
  get_logger().warn(
      "host {} was evicted{}; its earlier changes, writable descriptors and locks fail",
      escape_name(host_name_), is_evicted() ? "" : " and readmitted");
  last_evicted_sequence_ = fence_.allocate_sequence();
  if (listener_) listener_();
}

bool HostEpoch::is_evicted() const { return protocol::is_evicted_epoch(epoch_.value_or(0)); }

std::uint64_t HostEpoch::get_epoch(std::uint64_t sequence) const {
  const bool precedes_eviction = sequence != 0 && sequence <= last_evicted_sequence_;
  if (precedes_eviction && !is_planted(PlantedBug::kCallTakesNewHostEpoch))
    return kFirstEvictedEpoch;
  return epoch_.value_or(0);
}

void HostEpoch::encode(proto::SavedClient& saved) const {
  if (epoch_) saved.set_host_epoch(*epoch_);
  saved.set_last_evicted_sequence(last_evicted_sequence_);
}

void HostEpoch::restore(const proto::SavedClient& saved) {
  if (saved.has_host_epoch()) epoch_ = saved.host_epoch();
  last_evicted_sequence_ = saved.last_evicted_sequence();
}

void HostEpoch::repeat_notification(std::uint64_t sequence) const {
  if (last_evicted_sequence_ > sequence && listener_) listener_();
}

}  // namespace tetherfs::client
