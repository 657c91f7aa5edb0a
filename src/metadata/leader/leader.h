#pragma once

#include <absl/container/flat_hash_map.h>

#include "metadata/apply.h"
#include "metadata/leader/directory_placement.h"
#include "metadata/leader/file_lock_monitor.h"
#include "metadata/leader/orphan_collector.h"
#include "metadata/leader/transactions/attempt_registry.h"
#include "metadata/leader/transactions/coordinator.h"
#include "metadata/leader/transactions/participant.h"
#include "metadata/leader/transactions/priority_table.h"
#include "metadata/projects/usage_reporter.h"
#include "metadata/scan/scan_sessions.h"
#include "metadata/snapshots/snapshot_service.h"
#include "metadata/writers/host_table_logger.h"

namespace tetherfs::metadata {

// Answers the requests of one partition for one term. The owner must call stop before it releases
// the Leader, and each request in progress must share its ownership.
class Leader {
 public:
  Leader(ShardContext& shard, replication::Replica& replica, const PartitionState& state,
         Term term);

  void start();
  void stop();
  [[nodiscard]] bool is_hot() { return term_.leases.is_hot(); }
  runtime::MonotonicTime end_leases() {
    return std::max(term_.leases.end_leases(), term_.size_leases.end_leases());
  }
  [[nodiscard]] bool hands_over_leases() const {
    return term_.leases.hands_over_leases() && !term_.size_leases.has_leases();
  }
  runtime::Future<std::monostate> wait_for_prefetches() { return term_.wait_for_prefetches(); }

  [[nodiscard]] KnownProjects& get_known_projects() { return usage_reporter_.get_known_projects(); }
  [[nodiscard]] SizeWatches& get_size_watches() { return term_.size_watches; }

  void on_command_applied(const AppliedCommand& applied);

  // Sets the body of `response`, or returns its error. `request` must have passed validate_request.
  Task<Result<void>> handle_request(const proto::Request& request, proto::Response& response);

 private:
  Task<void> initialize_partition();

  Task<Result<void>> handle_with_lease(const proto::LeaseRequest& lease,
                                       const proto::Request& request, proto::Response& response);
  Task<Result<void>> dispatch_request(const proto::Request& request, proto::Response& response);
  Task<Result<void>> handle_mutation(const proto::Request& request, proto::Response& response);
  Task<Result<void>> handle_seal(proto::Request request, proto::Response& response);
  Task<Result<void>> handle_prepare(const proto::Request& request, proto::Response& response);
  Task<Result<void>> handle_query(const proto::Request& request, proto::Response& response);
  Task<Result<void>> handle_read_links(const proto::ReadLinksRequest& request,
                                       proto::Response& response);
  Task<Result<void>> handle_subtree_search(const proto::Request& request,
                                           proto::Response& response);
  Task<Result<void>> handle_report_open(const proto::ReportOpenRequest& request,
                                        proto::Response& response);
  Task<Result<void>> handle_fence_chunks(const proto::FenceChunksRequest& request,
                                         proto::Response& response);
  Task<Result<void>> handle_size_lease(const proto::Request& request, proto::Response& response);
  Task<Result<void>> handle_size_watch(const proto::Request& request, proto::Response& response);
  Task<Result<void>> handle_get_load(proto::Response& response);

  LeaderTerm term_;
  AttemptRegistry attempts_;
  absl::flat_hash_map<std::pair<std::uint64_t, std::uint64_t>, std::optional<Coordinator>*>
      running_mutations_;
  PriorityTable priorities_;
  Participant participant_;
  OrphanCollector orphan_collector_;
  FileLockMonitor file_lock_monitor_;
  WriterMonitor writer_monitor_;
  SubtreeBarriers subtree_barriers_;
  HostTableLogger host_table_{term_};
  DirectoryPlacement placement_;
  Retagger retagger_;
  TrashCollector trash_collector_{term_};
  UsageReporter usage_reporter_;
  ScanSessions scans_{term_};
  SnapshotService snapshots_{term_};
};

}  // namespace tetherfs::metadata
