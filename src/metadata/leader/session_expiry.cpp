#include "metadata/leader/session_expiry.h"

#include <chrono>
#include <optional>

#include "runtime/timer.h"

namespace tetherfs::metadata {
namespace {

// Lets requests run between the pages of a scan.
constexpr runtime::Duration kPageInterval = std::chrono::milliseconds(1);

}  // namespace

// One pass marks a session by its send time, and the next erases it unless the client has sent a
// mutation in between. A wrong wall clock thus cannot end the session of a client that is retrying.
Task<void> expire_sessions_periodically(LeaderTerm& term) {
  ShardContext& shard = term.shard;
  const runtime::Duration interval = get_session_expiry_interval(shard);
  const runtime::Duration min_age = shard.options.session_timeout - interval;
  while (true) {
    co_await runtime::sleep_for(shard.loop, interval);
    std::optional<std::uint64_t> next_client = 0;
    while (next_client) {
      proto::PartitionCommand command;
      auto& expiry = *command.mutable_expire_sessions();
      expiry.set_cutoff_time(protocol::encode_time(shard.clock.get_wall_time() - min_age));
      proto::ExpireSessionsCommand candidates = expiry;
      next_client = term.state.sessions.find_idle_clients(*next_client, candidates);
      for (const std::uint64_t client : candidates.clients()) {
        if (term.idle_clients.insert(client).second) continue;
        term.idle_clients.erase(client);
        expiry.add_clients(client);
      }
      if (!expiry.clients().empty() && co_await term.propose(command)) {
        shard.counters.sessions_expired += expiry.clients().size();
      }
      co_await runtime::sleep_for(shard.loop, kPageInterval);
    }
  }
}

}  // namespace tetherfs::metadata
