#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "simulation/outcome.h"
#include "simulation/writers/output.h"

namespace tetherfs::simulation::writers {

// Jobs that write an output through the client library, their reruns on other hosts, and publishers
// that rename or link the output or rename a directory above it. It checks that
//  - a published file has every record whose write returned before the publication began;
//  - no record of an earlier attempt replaces one of a later attempt, or outlasts its truncation;
//  - a File accepts no write after a loss, or after it has been paused through a truncation;
//  - a failed job neither blocks nor publishes the output of its rerun;
//  - a store that follows the truncation of a rerun is in the file, or blocks its publication;
//  - no call fails without a fault.
//
// Each Task must run on the event loop of its node.
class WriterWorkload {
 public:
  // The references must outlive the workload.
  WriterWorkload(Random& random, Counters& counters) : random_(random), counters_(counters) {}

  // From now on calls may fail. `on_loss` is called when a job is told that its disks are full.
  void permit_errors(std::function<void(WriterNode&, Output&)> on_loss) {
    on_loss_ = std::move(on_loss);
  }
  // Throws SeedFailure if a Task has found a violation.
  void check_results() const;

  Task<void> create_directories(WriterNode& node, Output& output);
  Task<void> run_attempt(Output& output, Attempt& attempt);
  // The steps of a job that is idle during its rerun. `file` is its File, on the same node.
  Task<void> start_idle_job(WriterNode& node, Output& output, std::unique_ptr<File>& file);
  Task<void> truncate_output(WriterNode& node, Output& output);
  Task<void> finish_idle_job(Output& output, std::unique_ptr<File>& file);
  // `kind` is "rename", "link" or "directory".
  Task<void> publish_output(WriterNode& node, Output& output, std::string_view kind);
  // Requires that the faults have ended, and that every client has stored or lost its writes.
  // `node` must not have run an attempt.
  Task<void> check_final_state(WriterNode& node, Output& output);

 private:
  class RecordCache;

  Task<bool> prepare_output(Output& output, Attempt& attempt);
  Task<Result<void>> write_record(Output& output, Attempt& attempt, File& file, RecordCache* cache,
                                  int record);
  Task<void> publish_failed_output(Output& output, Attempt& attempt);
  Task<Result<void>> rename_file(WriterNode& node, Output& output);
  Task<Result<void>> rename_directory(WriterNode& node, Output& output);
  Task<Result<void>> link_file(WriterNode& node, Output& output);
  Task<Result<std::string>> read_output(WriterNode& node, const Output& output);

  // Returns whether `result` has a value.
  template <typename T>
  bool check_status(const Output& output, std::string_view call_name, const Result<T>& result);
  void report_violation(const Output& output, std::string_view message);

  Random& random_;
  Counters& counters_;
  const Context context_{.timeout = std::nullopt};
  std::function<void(WriterNode&, Output&)> on_loss_;
  std::uint64_t link_count_ = 0;
  std::optional<std::string> violation_;
};

}  // namespace tetherfs::simulation::writers
