#include "server/shard_recovery.h"

#include <chrono>
#include <cstdint>

#include "runtime/timer.h"

namespace tetherfs::server {
namespace {

constexpr runtime::Duration kRequestTimeout = std::chrono::seconds(1);
constexpr runtime::Duration kPollInterval = std::chrono::milliseconds(20);

}  // namespace

Task<void> recover_shard(runtime::EventLoop& loop, rpc::Router& router,
                         const proto::ClusterMap& stored_map, replication::ReplicaManager& replicas,
                         DiskStateFile& disk_state) {
  do {
    co_await runtime::sleep_for(loop, kPollInterval);
  } while (!co_await router.fetch_current_map(loop.get_monotonic_time() + kRequestTimeout));
  const std::uint64_t current_version = router.get_cluster_map()->version();
  while (stored_map.version() < current_version) co_await runtime::sleep_for(loop, kPollInterval);
  co_await replicas.finish_recovery();
  disk_state.record_shard_recovered();
}

}  // namespace tetherfs::server
