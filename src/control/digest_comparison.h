#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "base/ids.h"
#include "protocol/cluster.pb.h"

namespace tetherfs::control {

// The outcome of a group's newest scrub entry, as far as its replicas have reported it.
struct DigestComparison {
  LogIndex index = 0;
  bool is_running = false;                      // A replica is still computing its digest.
  std::vector<std::uint32_t> agreeing_servers;  // A majority with equal digests, or none.
  std::vector<std::uint32_t> diverged_servers;  // They differ from that majority.
  bool has_conflict = false;                    // Digests differ, and none has a majority.
};

// `replicas` has the status of each server of `placement` that answered, by server id.
[[nodiscard]] DigestComparison compare_digests(
    const proto::GroupPlacement& placement,
    const std::map<std::uint32_t, const proto::ReplicaStatus*>& replicas);

// Returns the server whose replica the scrub entry at `scrub_index` has rebuilt, or 0. `initial` is
// from before that entry. An index alone cannot order them: a diverged log has those of another
// history.
[[nodiscard]] std::uint32_t find_rebuilt_server(const proto::Divergence& initial,
                                                const proto::Divergence& current,
                                                LogIndex scrub_index);

}  // namespace tetherfs::control
