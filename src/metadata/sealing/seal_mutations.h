#pragma once

#include "metadata/operations/mutations.h"

// The logged changes of sealed trees. See journal/sealed-trees.md.
//
// A sealed object keeps its attributes, content and entries, and gets no further link. Each entry
// of a sealed directory names a sealed object.
namespace tetherfs::metadata {

MutationResult apply_seal(const proto::SealRequest& request, const LocalMutation& mutation);
MutationResult plan_purge(const proto::PurgeEntryRequest& request, Execution& execution);

}  // namespace tetherfs::metadata
