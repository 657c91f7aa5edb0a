#pragma once

#include <cstdint>
#include <functional>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

#include "cli/backup/target_directory.h"
#include "cli/snapshots/snapshot_session.h"
#include "runtime/executor_pool.h"

namespace tetherfs::cli {

// TARGET has returned ENOSPC or EDQUOT.
class TargetFullError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

struct BackupCounters {
  std::uint64_t compared_object_count = 0;  // By the diff.
  std::uint64_t entry_count = 0;            // Created, updated, removed or verified.
  std::uint64_t copied_bytes = 0;
  std::uint64_t verified_bytes = 0;
  std::uint64_t failed_count = 0;
  std::uint64_t incomplete_count = 0;  // Files that had a writer.
};

// What the Tasks of one `backup` command share. They run on the session's loop, report errors by
// exceptions, and must not be cancelled.
class BackupJob {
 public:
  using Action = std::function<Task<void>(std::size_t index)>;

  BackupJob(SnapshotSession& session, const std::filesystem::path& target_path);
  ~BackupJob() { threads_.stop_all(); }

  [[nodiscard]] client::SnapshotObjectReader& get_objects() { return session_.get_objects(); }
  [[nodiscard]] const TargetDirectory& get_target() const { return target_; }
  [[nodiscard]] BackupCounters& get_counters() { return counters_; }

  // Runs `function` on another thread.
  Task<void> run_blocking(std::function<void()> function);
  // These run `action` concurrently for each index below `count`, until one throws.
  Task<void> run_for_entries(std::size_t count, Action action);
  Task<void> run_for_segments(std::size_t count, Action action);

  // Runs `task`, and reports an exception that concerns only the entry at `path`. One that would
  // also fail the other entries, such as a timeout or a full target, is passed on.
  Task<void> isolate_failure(std::string path, Task<void> task);
  void report_failure(const std::string& path, std::string_view cause);
  // Prints a line about the entry at `path`, which is relative to TARGET.
  void print_notice(const std::string& path, std::string_view text) const;

 private:
  static constexpr std::size_t kEntryWorkerCount = 48;
  static constexpr std::size_t kSegmentWorkerCount = 16;

  SnapshotSession& session_;
  std::filesystem::path target_path_;
  TargetDirectory target_;
  BackupCounters counters_;
  client::WorkerPool entry_workers_;
  client::WorkerPool segment_workers_;
  // One for each worker, and one for the command.
  runtime::ExecutorPool threads_{"backup", kEntryWorkerCount + kSegmentWorkerCount + 1};
  std::vector<runtime::Executor*> idle_threads_ = threads_.get_executors();
};

}  // namespace tetherfs::cli
