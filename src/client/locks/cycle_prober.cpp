#include "client/locks/cycle_prober.h"

#include <algorithm>

#include "protocol/cycle_probes.h"

namespace tetherfs::client {

CycleProber::Wait::Wait(CycleProber& prober, std::uint64_t id, std::uint64_t token, ObjectId file)
    : prober_(prober), id_(id), file_(file), position_(prober.waits_.emplace(token, this)) {}

void CycleProber::Wait::set_probes(proto::TestFileLockRequest& request) {
  request.clear_probes();
  proto::CycleProbe& own_probe = *request.add_probes();
  own_probe.add_waits(id_);
  own_probe.set_number(++probe_count_);
  own_probe.set_only_object(to_underlying(file_));
  for (auto& [path, probe] : pending_probes_) *request.add_probes() = std::move(probe);
  pending_probes_.clear();
}

void CycleProber::Wait::handle_probe(const proto::CycleProbe& probe) {
  const Path path(probe.waits().begin(), probe.waits().end());
  if (path.empty() || path.front() < id_) return;
  if (path.front() == id_) {
    // The file's leader breaks a cycle on one file.
    if (probe.only_object() != 0) return;
    const auto first_return = probe_counts_at_return_.try_emplace(path, probe_count_).first;
    if (probe.number() > first_return->second) is_deadlocked_ = true;
    return;
  }
  if (std::ranges::count(path, id_) > 0 || probe.waits_size() >= protocol::kMaxProbeWaitCount ||
      pending_probes_.size() + 1 >= protocol::kMaxProbeCount) {
    return;
  }
  proto::CycleProbe& next_probe = pending_probes_[path] = probe;
  next_probe.add_waits(id_);
  if (probe.only_object() != to_underlying(file_)) next_probe.clear_only_object();
}

void CycleProber::handle_probes(const proto::RenewLeaseReply& reply) {
  for (const proto::CycleProbe& probe : reply.probes()) {
    const auto [begin, end] = waits_.equal_range(probe.holder_token());
    for (auto position = begin; position != end; ++position) position->second->handle_probe(probe);
  }
}

}  // namespace tetherfs::client
