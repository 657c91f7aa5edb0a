// A forced recovery may lose the entries that list a chunk or its file, and a repeated one with a
// better log brings them back. So nothing from before a recovery is deleted for being unlisted or
// unreferenced, until the operator has declared that recovery final. Nor is it converted, repacked
// or moved to another server for balance, which would delete the files that the better log lists.
#pragma once

#include <algorithm>

#include "base/ids.h"
#include "protocol/cluster_map.h"
#include "protocol/history.h"

namespace tetherfs::chunk {

// Returns the term below which the chunks are retained that the log of `group` does not mention.
[[nodiscard]] inline Term get_retention_term(const proto::ClusterMap& map, GroupId group) {
  const proto::GroupPlacement* placement = protocol::find_group(map, group);
  // A recovered group serves before its placement shows the recovery.
  const Term term = std::max(map.awaits_tree_repair() ? protocol::get_history_id(map.history()) : 0,
                             placement == nullptr ? 0 : placement->recovery_term());
  return term > map.coding().collectable_recovery_term() ? term : 0;
}

}  // namespace tetherfs::chunk
