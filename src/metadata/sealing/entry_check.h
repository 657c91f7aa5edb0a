#pragma once

#include "metadata/leader/leader_term.h"

namespace tetherfs::metadata {

// Sets SealRequest.entry_error in `mutation`, unless each entry of its directory names a sealed
// object that the caller owns. Without the ownership, it could remove other users' trees with its
// own. An error means that nothing was decided.
//
// The result stays true until the mutation is applied: a seal is permanent, and any change of an
// entry changes the time that the mutation requires.
Task<Result<void>> check_sealed_entries(LeaderTerm& term, proto::Mutation& mutation);

}  // namespace tetherfs::metadata
