#pragma once

#include <cstdint>
#include <set>
#include <string>

#include "client/snapshots/tree_snapshot_reader.h"

namespace tetherfs::simulation {

// One line per entry of a tree.
using TreeListing = std::set<std::string>;

enum class ListingDetail : std::uint8_t {
  kBasic,  // That of describe_entry.
  kFull,   // Also the other attributes, and the extended attributes.
};

// Shows the name, the id, the type, the mode and a hash of `content`.
[[nodiscard]] std::string describe_entry(ObjectId directory, const std::string& name,
                                         const Attributes& object, const std::string& content);

// Reads everything below `root` as the superuser, in pages of `page_entry_count` entries. A
// directory with two names gives Error::kExists.
Task<Result<TreeListing>> walk_snapshot(client::TreeSnapshotReader& reader,
                                        client::SnapshotObject root, ListingDetail detail,
                                        std::uint32_t page_entry_count);

}  // namespace tetherfs::simulation
