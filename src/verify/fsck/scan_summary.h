#pragma once

#include <vector>

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "base/ids.h"
#include "protocol/namespace.pb.h"
#include "verify/fsck.h"
#include "verify/fsck/cookie_order.h"
#include "verify/fsck/extent_inspector.h"
#include "verify/fsck/object_sums.h"

namespace tetherfs::verify {

// What the first scan keeps. Every fact that is stored twice, such as a name in an entry and in a
// parent link, adds its hash to its object's sum once and subtracts it once. An object whose sum is
// zero is therefore consistent, in whatever order the pages arrived.
class ScanSummary {
 public:
  // Counts the records in `counts`. Both arguments must outlive the summary.
  ScanSummary(FsckReport& counts, ObjectSums& sums);

  void add_page(GroupId partition, const proto::ScanReply& page);

  // Returns the top directory of each subtree that no entry connects to the root, and one directory
  // of each cycle, in ascending order.
  [[nodiscard]] std::vector<ObjectId> find_detached_directories() const;
  // Returns the objects that a sealed directory of another partition names. A forced recovery of
  // one partition can lose their seals.
  [[nodiscard]] const std::vector<ObjectId>& get_remote_sealed_entries() const {
    return remote_sealed_entries_;
  }

 private:
  void add_object(const proto::ScanReply::Object& object);
  void add_content(GroupId partition, const proto::ScanReply& page);
  void add_entry(ObjectId directory, const proto::Entry& entry);

  FsckReport& counts_;
  ObjectSums& sums_;
  CookieOrder cookie_order_;
  ExtentInspector extent_inspector_;
  // For each directory, the directory whose entry names it, or 0 if there is none.
  absl::flat_hash_map<ObjectId, ObjectId> parents_;
  absl::flat_hash_set<ObjectId> sealed_directories_;
  std::vector<ObjectId> remote_sealed_entries_;
};

}  // namespace tetherfs::verify
