#include "metadata/leader/session_expiry.h"

#include <chrono>
#include <optional>

#include "runtime/timer.h"

namespace tetherfs::metadata {
namespace {

// Lets requests run between the pages of a scan.
constexpr runtime::Duration kPageInterval = std::chrono::milliseconds(1);

}  // namespace

Task<void> expire_sessions_periodically(LeaderTerm& term) {
  ShardContext& shard = term.shard;
  const runtime::Duration timeout = shard.options.session_timeout;
  while (true) {
    // Clients that were blocked by an outage retry before the first pass of a new leader.
    co_await runtime::sleep_for(shard.loop, timeout / 4);
    std::optional<std::uint64_t> next_client = 0;
    while (next_client) {
      proto::PartitionCommand command;
      auto& expiry = *command.mutable_expire_sessions();
      expiry.set_cutoff_time(protocol::encode_time(shard.clock.get_wall_time() - timeout));
      next_client = term.state.sessions.find_idle_clients(*next_client, expiry);
      if (!expiry.clients().empty() && co_await term.propose(command)) {
        shard.counters.sessions_expired += expiry.clients().size();
      }
      co_await runtime::sleep_for(shard.loop, kPageInterval);
    }
  }
}

}  // namespace tetherfs::metadata
