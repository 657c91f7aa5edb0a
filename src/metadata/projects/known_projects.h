#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>

#include "metadata/state/partition_state.h"
#include "protocol/rpc.pb.h"
#include "tetherfs/result.h"

namespace tetherfs::metadata {

// The projects that exist, as a leader learns them from the replies to its usage reports. Trash
// entries and orphans are never retagged, so only this ends the access of a removed project's keys
// to them.
class KnownProjects {
 public:
  explicit KnownProjects(const PartitionState& state) : state_(state) {}

  // Call before each report is sent, and after its reply. `projects` is empty if the table of the
  // control group has not changed.
  void start_report() { ++started_report_count_; }
  void finish_report(std::optional<std::set<std::uint64_t>> projects);

  // Returns a copy of `request` whose key lacks its removed projects, or nothing if it has none.
  // Fails with Error::kOverloaded until a later report tells a removed project from a new one.
  Result<std::optional<proto::Request>> limit_key_scope(const proto::Request& request);

 private:
  const PartitionState& state_;
  std::optional<std::set<std::uint64_t>> projects_;  // Empty before the first reply.
  // The value of `started_report_count_` at the first request for each project that is not listed.
  std::map<std::uint64_t, std::uint64_t> missing_projects_;
  std::uint64_t started_report_count_ = 0;
  std::uint64_t last_finished_report_ = 0;
};

}  // namespace tetherfs::metadata
