#pragma once

#include <functional>
#include <optional>

#include "client/tree/tree_walker.h"

namespace tetherfs::client {

// An entry matches if it meets every condition that is set. The times are of the last modification.
struct EntryFilter {
  std::optional<ObjectType> type{};
  std::optional<Timestamp> older_than{};
  std::optional<Timestamp> newer_than{};

  [[nodiscard]] bool has_time_condition() const { return older_than || newer_than; }
  [[nodiscard]] bool matches(const Attributes& attributes) const;
};

using EntryListener = std::function<void(const TreeEntry&)>;

// Calls `on_match` for each matching entry below `top`, in no particular order.
Task<Result<void>> find_entries(TreeWalker& walker, TreeEntry top, EntryFilter filter,
                                EntryListener on_match);

// Removes each entry below `top` that matches when its removal commits, and then calls
// `on_removal`. A directory stays if it keeps an entry. Its time counts as it was before its
// entries were removed. Gives Error::kUnsupported for a time condition if the cluster lacks
// kConditionalRemoval.
Task<Result<void>> remove_matching_entries(TreeWalker& walker, TreeEntry top, EntryFilter filter,
                                           EntryListener on_removal);

// Removes `top`, which is not the root, with all below it.
Task<Result<void>> remove_tree(TreeWalker& walker, TreeEntry top);

}  // namespace tetherfs::client
