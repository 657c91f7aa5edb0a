#include "bench/handle_storm/handle_storm.h"

#include <algorithm>
#include <chrono>
#include <set>
#include <utility>
#include <vector>

#include <fmt/format.h>

#include "bench/handle_storm/handle_user.h"
#include "bench/handle_storm/saved_handles.h"
#include "bench/measurement.h"

namespace tetherfs::bench {
namespace {

// Returns how many partitions were led by one of `failed_servers`, and have had an election since.
std::uint64_t count_failovers(const control::ClusterHealth& before,
                              const control::ClusterHealth& after,
                              const std::set<ServerId>& failed_servers) {
  std::uint64_t failover_count = 0;
  for (std::size_t index = 0; index < std::min(before.groups.size(), after.groups.size());
       ++index) {
    const auto& old_leader = before.groups[index].leader;
    const auto& new_leader = after.groups[index].leader;
    if (old_leader && new_leader && is_partition(GroupId{old_leader->group()}) &&
        failed_servers.contains(ServerId{old_leader->leader()}) &&
        new_leader->term() > old_leader->term()) {
      ++failover_count;
    }
  }
  return failover_count;
}

std::uint64_t count_path_lookups(const ClusterUsage& usage) {
  return usage.get_counter("name_lookups") + usage.get_counter("parent_link_reads");
}

class HandleStormWorkload final : public Workload {
 public:
  explicit HandleStormWorkload(const WorkloadOptions& options)
      : options_(options), handles_(options) {}

  void preload(ClientPool& pool, const Directory& root) override { handles_.preload(pool, root); }

  std::unique_ptr<WorkloadClient> create_client(ClientContext& context) override {
    auto user = std::make_unique<HandleUser>(handles_, counts_, context,
                                             options_.derive_seed({context.index}));
    users_.push_back(user.get());
    return user;
  }

  // The storm follows the failure: at once if this run causes it, and otherwise after the scheduled
  // phase, during which somebody else may cause it. Reads after the storm show whether the new
  // leaders keep the unlinked files.
  void measure(Measurement& measurement, const WorkloadClients& clients) override {
    initial_health_ = measurement.get_meter().get_health();
    if (options_.inject_fault) run_storm(measurement, clients);
    measurement.run_on_schedule(clients);
    if (!options_.inject_fault) run_storm(measurement, clients);
  }

  void verify(Measurement& measurement) override {
    measurement.add_figure("wrong_objects", counts_.wrong_objects.load());
    measurement.add_figure("false_stale_errors", counts_.false_stale_errors.load());
    measurement.add_figure("path_lookups", count_path_lookups(measurement.sample_usage()));
    report_files(measurement);
    report_failover(measurement);
  }

 private:
  // No client is running from the first sample until the fault, so a server that the fault kills
  // takes no uncounted lookup with it. Comparing the handle counts detects any other gap.
  void run_storm(Measurement& measurement, const WorkloadClients& clients) {
    const ClusterUsage initial_usage = measurement.sample_usage();
    for (HandleUser* user : users_) user->begin_storm();
    const runtime::Duration start = measurement.get_elapsed();
    if (options_.inject_fault) options_.inject_fault();
    measurement.run_to_completion(clients);
    const std::chrono::duration<double> duration =
        measurement.get_result().statistics.elapsed - start;
    for (HandleUser* user : users_) user->end_storm();

    const ClusterUsage usage = measurement.sample_usage().subtract(initial_usage);
    const std::uint64_t handle_count = counts_.storm_handles;
    const std::uint64_t lookup_count = usage.get_counter("handle_lookups");
    measurement.add_figure("storm_seconds", duration.count());
    measurement.add_figure("storm_handles", handle_count);
    measurement.add_figure("storm_handle_lookups", lookup_count);
    measurement.add_figure("storm_path_lookups", count_path_lookups(usage));
    if (lookup_count < handle_count) {
      measurement.add_warning(
          fmt::format("a server failed during the storm, and its counters miss {} of {} handles",
                      handle_count - lookup_count, handle_count));
    }
    if (count_path_lookups(usage) > 0) {
      measurement.add_violation(fmt::format(
          "the servers made {} path lookups during the storm, for it or for other clients",
          count_path_lookups(usage)));
    }
  }

  void report_files(Measurement& measurement) const {
    const std::uint64_t recycled_count = handles_.count_recycled_handles();
    measurement.add_figure("open_files", std::uint64_t{options_.file_count});
    measurement.add_figure("unlinked_files", handles_.count_files(FileState::kUnlinked));
    measurement.add_figure("stale_handles", handles_.count_files(FileState::kDeleted));
    measurement.add_figure("recycled_stale_handles", recycled_count);
    // The numbers are recycled by the preload, which only the meter's total includes.
    measurement.add_figure("numbers_recycled",
                           measurement.get_meter().get_total().get_counter("numbers_recycled"));
    if (recycled_count == 0) {
      measurement.add_warning("no stale handle has a recycled number: " +
                              handles_.describe_number_space());
    }
  }

  void report_failover(Measurement& measurement) const {
    const ClusterMeter& meter = measurement.get_meter();
    const std::uint64_t failover_count =
        count_failovers(initial_health_, meter.get_health(), meter.get_failed_servers());
    measurement.add_figure("failover", failover_count > 0);
    measurement.add_figure("failed_servers", std::uint64_t{meter.get_failed_servers().size()});
    measurement.add_figure("partitions_failed_over", failover_count);
    if (failover_count == 0) {
      measurement.add_violation(
          "no failover happened: make a server that leads a partition fail, with --fault-command "
          "or during the run");
    }
  }

  WorkloadOptions options_;
  SavedHandles handles_;
  HandleCounts counts_;
  std::vector<HandleUser*> users_;
  control::ClusterHealth initial_health_;
};

}  // namespace

std::unique_ptr<Workload> create_handle_storm_workload(const WorkloadOptions& options) {
  return std::make_unique<HandleStormWorkload>(options);
}

}  // namespace tetherfs::bench
