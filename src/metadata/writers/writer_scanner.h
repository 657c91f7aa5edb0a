#pragma once

#include <memory>
#include <vector>

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "runtime/future.h"
#include "runtime/task_scope.h"
#include "tetherfs/result.h"
#include "tetherfs/types.h"

namespace tetherfs::metadata {

struct ShardContext;

// The written files of the whole file system, with their ancestors.
class WrittenTree {
 public:
  void add_link(ObjectId directory, ObjectId child) { children_[directory].insert(child); }
  void add_unlocated_file(ObjectId file) { unlocated_files_.push_back(file); }

  // Returns the files below `directory`, by ascending id.
  [[nodiscard]] std::vector<ObjectId> list_files(ObjectId directory) const;
  // Returns the files that kept moving during the scan. They may be below any directory.
  [[nodiscard]] const std::vector<ObjectId>& get_unlocated_files() const {
    return unlocated_files_;
  }

 private:
  absl::btree_map<ObjectId, absl::btree_set<ObjectId>> children_;
  std::vector<ObjectId> unlocated_files_;
};

// Lists the written files of every partition, and reads upward from them. Its cost does not depend
// on the size of any subtree, and the callers on one shard share each scan.
class WriterScanner {
 public:
  using ScanResult = Result<std::shared_ptr<const WrittenTree>>;

  explicit WriterScanner(ShardContext& shard) : shard_(shard) {}

  // The result has each file that is written from the start of the call to its end. Each path in it
  // existed at one instant of the call. Fails with Error::kUnavailable if any partition is.
  Task<ScanResult> scan_partitions();

 private:
  Task<void> run_scans();

  ShardContext& shard_;
  std::vector<runtime::Promise<ScanResult>> waiters_;  // For the next scan.
  runtime::TaskScope scans_;
};

}  // namespace tetherfs::metadata
