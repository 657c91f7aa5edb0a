#pragma once

#include <vector>

#include "verify/fsck.h"
#include "verify/fsck/cluster_reader.h"
#include "verify/fsck/object_sums.h"

namespace tetherfs::verify {

// What may be defective. Concurrent changes cause suspects too.
struct Suspects {
  // See metadata::PartitionSummarizer.
  ObjectSums record_sums;
  ObjectSums project_sums;
  // See metadata::DirectoryGraph::find_detached_directories.
  std::vector<ObjectId> detached_directories{};
  // A sealed directory of another partition names these. A forced recovery of one partition can
  // lose their seals.
  std::vector<ObjectId> remote_sealed_entries{};
  // The counts of records, and the defects that need no confirmation.
  FsckReport report{};
};

// Has each partition summarize itself, and adds up the summaries. If there are too many suspects
// for the sketches, it scans again with the widest ones, and then downloads all records.
Task<Suspects> find_suspects(ClusterReader& reader, FsckOptions options, bool checks_chunks);

}  // namespace tetherfs::verify
