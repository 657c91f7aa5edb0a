#include "metadata/writers/host_table_logger.h"

#include "base/planted_bug.h"
#include "base/probe.h"
#include "metadata/writers/evicted_hosts.h"

namespace tetherfs::metadata {

bool HostTableLogger::is_table_logged() const {
  const proto::ClusterMap& map = term_.shard.cluster_map;
  return map.host_table().version() == term_.state.header->host_table_version() ||
         map.version() <= term_.state.header->host_map_version();
}

Task<Result<void>> HostTableLogger::log_table() {
  const runtime::FifoMutex::Guard guard = co_await mutex_.lock();
  if (!term_.is_active()) co_return Error::kNotLeader;
  if (is_table_logged()) co_return {};
  proto::PartitionCommand command;
  *command.mutable_set_host_table()->mutable_table() = term_.shard.cluster_map.host_table();
  command.mutable_set_host_table()->set_map_version(term_.shard.cluster_map.version());
  // The request that waits for this has had no effect, whatever the outcome of the command.
  if (!co_await term_.propose(command)) co_return Error::kOverloaded;
  co_return {};
}

Task<Result<void>> HostTableLogger::handle_request(const proto::ApplyHostTableRequest& request) {
  if (term_.shard.cluster_map.version() < request.map_version()) co_return Error::kOverloaded;
  if (const auto status = co_await log_table(); !status) co_return status;
  if (!term_.is_active()) co_return Error::kNotLeader;
  // The intents of a staged attempt commit it without another entry of this partition.
  const IntentTable& intents = term_.state.intents;
  for (const AttemptId attempt : intents.list_attempts(term_.state.header->host_table_index())) {
    if (intents.find_staging_record(attempt) == nullptr ||
        is_planted(PlantedBug::kEvictionIgnoresStaging)) {
      continue;
    }
    hit_probe<"eviction.staged_attempt_awaited">();
    co_return Error::kOverloaded;
  }
  co_return {};
}

void add_host_epoch(const LeaderTerm& term, const proto::Request& request, proto::Plan& plan) {
  constexpr protocol::Feature kFeature = protocol::Feature::kHostEviction;
  if (!term.state.header.has_feature(kFeature) &&
      !protocol::is_feature_active(term.shard.cluster_map, kFeature)) {
    return;
  }
  plan.set_host_key(request.host_key());
  plan.set_host_epoch(request.has_host_epoch() ? request.host_epoch()
                                               : get_host_epoch(term.state, request.host_key()));
}

}  // namespace tetherfs::metadata
