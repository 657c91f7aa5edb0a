#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "metadata/scan/extent_inspector.h"
#include "verify/fsck.h"
#include "verify/fsck/cluster_reader.h"

namespace tetherfs::verify {

struct EntryName {
  ObjectId directory{};
  std::string name;

  auto operator<=>(const EntryName&) const = default;
};

// Everything that the partitions store about one object.
struct ObjectRecords {
  std::optional<Attributes> attributes;
  std::set<EntryName> links;
  std::map<EntryName, ObjectType> naming_entries;

  // About its extents.
  std::uint64_t content_bytes = 0;
  std::uint64_t chunk_use_sum = 0;  // See hash_chunk_use.
  metadata::ExtentFindings extent_findings;

  // About the entries that it contains.
  std::uint64_t entry_count = 0;
  std::uint64_t subdirectory_count = 0;
  bool has_ordered_cookies = true;
};

// Scans every partition and returns the records of `objects`, which are in ascending order. A
// selected root is in the result even if it has no record.
Task<std::map<ObjectId, ObjectRecords>> collect_records(ClusterReader& reader,
                                                        const std::vector<ObjectId>& objects);

// For an `entry` that names `id`, which lacks that parent link.
[[nodiscard]] Defect make_missing_link_defect(ObjectId id, const EntryName& entry);

// Returns every way in which `records` contradict each other.
[[nodiscard]] std::vector<Defect> find_defects(ObjectId id, const ObjectRecords& records);

}  // namespace tetherfs::verify
