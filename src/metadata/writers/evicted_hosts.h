// A partition's copy of the HostTable, and the refusal of mutations by it. specs/eviction.pml is
// the model.
#pragma once

#include <cstdint>

#include "metadata/state/partition_state.h"

namespace tetherfs::metadata {

inline constexpr storage::RowKey kHostEpochRow{kPartitionTable, 22};  // By host key.

void apply_host_table(PartitionState& state, const proto::SetHostTableCommand& command,
                      LogIndex index);

[[nodiscard]] std::uint64_t get_host_epoch(const PartitionState& state, std::uint64_t host_key);

// Fails if the host of `plan` is evicted or has been since its call began, unless `mutation` only
// ends something that the host holds. Call it for each entry that stages or commits `mutation`, and
// only once no stored reply and no staged attempt can have another result.
Result<void> check_host_epoch(const PartitionState& state, const proto::Mutation& mutation,
                              const proto::Plan& plan);

}  // namespace tetherfs::metadata
