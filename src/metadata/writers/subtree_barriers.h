#pragma once

#include <memory>
#include <tuple>

#include <absl/container/flat_hash_map.h>

#include "metadata/writers/writer_monitor.h"

namespace tetherfs::metadata {

// Runs the writer barriers of the directories that one leader renames. See
// journal/directory-barrier.md.
//
//   1. Find the written files below the directory: with walk_subtree, or with the WriterScanner if
//      the subtree is large or keeps changing.
//   2. Run the barrier of a publication for each of them. The first refusal is the verdict.
//
// It logs nothing, so a new leader starts again.
class SubtreeBarriers {
 public:
  SubtreeBarriers(LeaderTerm& term, WriterMonitor& monitor) : term_(term), monitor_(monitor) {}

  void stop() { tasks_.cancel_all(); }

  // As WriterMonitor::flush_file, for each file that is below `directory` throughout the barrier.
  // `directory` may be in any partition.
  Task<Result<void>> flush_directory(ObjectId directory, proto::WriterBarrier barrier);
  // As WriterMonitor::handle_flush, but the barrier of a publication also accepts a directory.
  Task<Result<void>> handle_flush(const proto::FlushWritersRequest& request);

 private:
  using RunId = std::tuple<std::uint64_t, std::uint64_t, ObjectId>;  // Client and sequence.

  // Continues between the transmissions of its mutation.
  struct Run {
    ObjectId directory{};
    proto::WriterBarrier barrier;
    runtime::MonotonicTime expiry_time;
    std::optional<Result<void>> verdict;
    std::optional<runtime::Promise<std::monostate>> waiter;
    bool has_call = false;
    bool has_outlasted_call = false;
  };

  [[nodiscard]] bool is_expired(const Run& run) const;
  Task<void> complete_run(RunId id, std::shared_ptr<Run> run);
  // These three fail with an error for which is_publication_error is false if they must be
  // repeated.
  Task<Result<void>> flush_subtree(const Run& run, int attempt_index);
  Task<Result<void>> flush_files(const Run& run, std::vector<ObjectId> files);
  Task<Result<void>> flush_queued_files(const Run& run, std::vector<ObjectId>& queue);

  LeaderTerm& term_;
  WriterMonitor& monitor_;
  absl::flat_hash_map<RunId, std::shared_ptr<Run>> runs_;
  runtime::TaskScope tasks_;
};

}  // namespace tetherfs::metadata
