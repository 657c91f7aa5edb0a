#pragma once

#include <array>
#include <cstdint>
#include <map>

#include <absl/container/flat_hash_map.h>

#include "verify/fsck.h"
#include "verify/fsck/cluster_reader.h"

namespace tetherfs::verify {

// Checks that each partition's usage counters equal the sum over its objects, and that each object
// has the project of its parent. It judges up to two children per directory.
class ProjectInspector {
 public:
  // `report` must outlive the inspector.
  explicit ProjectInspector(FsckReport& report) : report_(report) {}

  void add_page(GroupId partition, const proto::ScanReply& page);
  // Call after the last page. Reads the parent of each suspect between two reads of the suspect.
  Task<void> confirm_defects(ClusterReader& reader);

 private:
  struct PartitionSum {
    LogIndex first_page_index = 0;
    std::uint64_t checksum = 0;
  };
  struct Child {
    ObjectId id{};  // 0 if there is none.
    std::uint64_t project = 0;
  };
  struct Directory {
    std::uint64_t project = 0;
    std::array<Child, 2> children;  // Of different projects.
  };

  void add_child(ObjectId id, const proto::ProjectTag& tag);
  Task<void> confirm_defect(ClusterReader& reader, ObjectId child);

  FsckReport& report_;
  std::map<GroupId, PartitionSum> sums_;
  absl::flat_hash_map<ObjectId, Directory> directories_;
};

}  // namespace tetherfs::verify
