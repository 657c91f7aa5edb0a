#include "metadata/leases/earlier_leases.h"

#include <algorithm>

#include "base/probe.h"

namespace tetherfs::metadata {

runtime::Duration EarlierLeases::get_remaining_time() {
  if (have_ended_) return {};
  const runtime::MonotonicTime now = loop_.get_monotonic_time();
  const runtime::MonotonicTime expiry = std::max(replica_.get_earlier_lease_expiry(), now);
  if (expiry == now) mark_ended();
  return expiry - now;
}

Task<void> EarlierLeases::wait_until_ended() {
  while (get_remaining_time() > runtime::Duration::zero()) {
    hit_probe<"lease.change_waited_for_earlier_term">();
    co_await ended_.wait(replica_.get_earlier_lease_expiry());
  }
}

void EarlierLeases::mark_ended() {
  have_ended_ = true;
  ended_.notify_all();
}

}  // namespace tetherfs::metadata
