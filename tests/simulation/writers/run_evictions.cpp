#include "simulation/writers/run_evictions.h"

#include <algorithm>
#include <deque>
#include <functional>
#include <optional>

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "base/namespace_limits.h"
#include "base/probe.h"
#include "simulation/nodes/admin_node.h"
#include "simulation/testbed.h"
#include "simulation/trace.h"
#include "simulation/writers/eviction_worker.h"

namespace tetherfs::simulation::writers {
namespace {

using namespace std::chrono_literals;
using Kind = EvictionWorker::Kind;

constexpr std::size_t kNodeCount = 2;
constexpr int kRoundCount = 6;
constexpr std::uint64_t kMaxChangesPerRound = 60;
constexpr Duration kMaxFaultDuration = 20s;
constexpr Duration kProgressTimeout = 180s;

// What the checker knows of one worker.
struct Job {
  EvictionWorker worker;
  std::uint64_t index = 1;  // Of the running change, or of the next.
  bool is_change_running = false;
  bool follows_eviction_start = false;  // The last change that has begun does.
  // The change with this index was not visible after the eviction had returned.
  std::optional<std::uint64_t> forbidden_index{};
  std::optional<Error> error{};  // It has ended the job's round.
};

Configuration generate_eviction_configuration(Random& random) {
  Configuration configuration = generate_configuration(random);
  configuration.cluster_map.mutable_parameters()->set_object_number_bits(kDefaultObjectNumberBits);
  // The scenarios that faults start would move the workers' objects.
  configuration.workload.worker_count = 0;
  return configuration;
}

class EvictionRun {
 public:
  explicit EvictionRun(Testbed& testbed) : testbed_(testbed) {
    for (std::size_t index = 0; index < kNodeCount; ++index)
      nodes_.emplace_back(simulation_, testbed.configuration, index);
  }

  void run_rounds() {
    for (WriterNode& node : nodes_) {
      for (const Kind kind : {Kind::kFileRename, Kind::kFileRename, Kind::kDirectoryRename,
                              Kind::kMkdir, Kind::kWrite}) {
        Job& job =
            jobs_.emplace_back(EvictionWorker(node, fmt::format("worker-{}", jobs_.size()), kind));
        simulation_.run_task(job.worker.create_objects(checker_.get_client(), random_));
      }
    }
    for (int round = 0; round < kRoundCount; ++round) run_round();
    testbed_.membership.end_faults();
    simulation_.run_for(3s);
    // The first failure shows the client that its map is old.
    for (int count = 0; count < 3; ++count) run_single_changes();
    for (const Job& job : jobs_) {
      if (job.error) report_violation(job, "it still fails after the readmission");
    }
    check_results();
  }

 private:
  void run_round() {
    WriterNode& victim = nodes_.front();
    const std::string host = victim.get_process().get_address();
    testbed_.membership.capture_images();
    if (random_.generate_bool(0.5)) testbed_.faults.enable_frame_faults();
    run_single_changes();
    is_eviction_started_ = is_round_over_ = false;
    start_jobs(kMaxChangesPerRound);
    simulation_.run_for(random_.generate_duration({0ms, 50ms}));
    const bool is_link_blocked = inject_fault(victim);
    is_eviction_started_ = true;
    admin_.start_eviction(host, [this, &victim, is_link_blocked] {
      start_checks(victim);
      if (!is_link_blocked) return;
      // A delayed prepare then arrives after its check, and before its staging times out.
      simulation_.schedule_after(random_.generate_duration({1ms, 15ms}),
                                 [this] { simulation_.get_network().heal_partitions(); });
    });
    wait_until([this] { return admin_.is_idle() && !checker_.has_tasks(); }, /*step=*/1ms);
    if (is_link_blocked || random_.generate_bool(0.5)) heal_faults();
    simulation_.run_for(random_.choose_value<Duration>({200ms, 2s, 15s}));

    is_round_over_ = true;
    for (Job& job : jobs_) {
      if (job.is_change_running && job.follows_eviction_start) job.forbidden_index.reset();
    }
    admin_.start_readmission(host);
    wait_until([this] { return admin_.is_idle(); });
    heal_faults();
    finish_jobs();
  }

  // Returns whether it has delayed the prepares between two leaders.
  bool inject_fault(WriterNode& victim) {
    const std::string_view kind =
        random_.choose_value({"none", "isolation", "pause", "server", "link", "link"});
    spdlog::info("fault {} before the eviction", kind);
    ++testbed_.counters[fmt::format("fault.eviction_{}", kind)];
    SimulatedNetwork& network = simulation_.get_network();
    std::vector<std::string> servers;
    for (const ServerNode& server : testbed_.cluster.get_nodes())
      servers.push_back(server.get_address());
    if (kind == "isolation") network.partition_hosts({victim.get_process().get_address()}, servers);
    if (kind == "pause") victim.get_process().pause();
    if (kind == "server") testbed_.faults.inject_fault();
    if (kind != "link") return false;
    const std::string& source = random_.choose_element(servers);
    const std::string& target = random_.choose_element(servers);
    if (source != target) network.block_direction(source, target);
    return true;
  }

  void heal_faults() {
    testbed_.faults.heal_all_faults();
    for (WriterNode& node : nodes_) node.get_process().resume();
    simulation_.get_network().reset_silenced_connections();
  }

  void run_single_changes() {
    is_round_over_ = false;
    start_jobs(/*change_count=*/1);
    finish_jobs();
    simulation_.run_for(1s);
  }

  void start_jobs(std::uint64_t change_count) {
    for (Job& job : jobs_) {
      job.error.reset();
      job.worker.get_node().start_task(
          [this, &job, change_count] { return run_job(job, change_count); });
    }
  }

  Task<void> run_job(Job& job, std::uint64_t change_count) {
    const absl::Cleanup close_file = [&job] { job.worker.close_file(); };
    for (std::uint64_t count = 0; count < change_count && !job.error && !is_round_over_; ++count) {
      job.follows_eviction_start = is_eviction_started_;
      job.is_change_running = true;
      const auto status = co_await job.worker.make_change(job.index);
      job.is_change_running = false;
      if (status) {
        ++job.index;
      } else {
        job.error = status.error();
        ++testbed_.counters[fmt::format("evictions.error.{}", get_message(status.error()))];
      }
    }
  }

  void start_checks(const WriterNode& victim) {
    spdlog::info("the eviction has returned");
    for (Job& job : jobs_) {
      if (&job.worker.get_node() != &victim) continue;
      checker_.start_task([this, &job, index = job.index] { return forbid_change(job, index); });
    }
  }

  // No later change has begun, so this one is the last that may have taken effect.
  Task<void> forbid_change(Job& job, std::uint64_t index) {
    const bool was_running = job.is_change_running;
    const auto has_effect = co_await job.worker.has_effect(checker_.get_client(), index);
    if (!has_effect) co_return report_violation(job, get_message(has_effect.error()));
    if (was_running && !*has_effect) hit_probe<"eviction.running_change_forbidden">();
    job.forbidden_index = *has_effect ? index + 1 : index;
  }

  void finish_jobs() {
    wait_until([this] { return std::ranges::none_of(nodes_, &WriterNode::has_tasks); });
    for (Job& job : jobs_) checker_.start_task([this, &job] { return check_job(job); });
    wait_until([this] { return !checker_.has_tasks(); });
  }

  Task<void> check_job(Job& job) {
    Client& client = checker_.get_client();
    const auto has_next = co_await job.worker.has_effect(client, job.index);
    if (!has_next) co_return report_violation(job, get_message(has_next.error()));
    if (*has_next && (!job.error || job.error == Error::kHostEvicted))
      report_violation(job, fmt::format("the refused change {} has taken effect", job.index));
    if (*has_next) ++job.index;
    if (job.index > 1 && !*has_next) {
      const auto has_last = co_await job.worker.has_effect(client, job.index - 1);
      if (!has_last || !*has_last)
        report_violation(job, fmt::format("the successful change {} is lost", job.index - 1));
    }
    if (const auto index = std::exchange(job.forbidden_index, {}); index && job.index > *index)
      report_violation(job, fmt::format("change {} has taken effect after the eviction", *index));
    if (job.error == Error::kHostEvicted && &job.worker.get_node() != &nodes_.front())
      report_violation(job, "its host was never evicted");
  }

  void wait_until(const std::function<bool()>& is_finished, Duration step = 100ms) {
    const Duration start_time = simulation_.get_time();
    Duration update_time = start_time;
    bool has_healed = false;
    while (!is_finished()) {
      const Duration duration = simulation_.get_time() - start_time;
      if (duration > kProgressTimeout)
        throw SeedFailure(Outcome::kNoProgress, "a call has not returned after the faults");
      if (duration > kMaxFaultDuration && !std::exchange(has_healed, true)) heal_faults();
      if (simulation_.get_time() - update_time >= 100ms) {
        update_time = simulation_.get_time();
        testbed_.membership.update_servers();
      }
      simulation_.run_for(step);
    }
    check_results();
  }

  void report_violation(const Job& job, std::string_view message) {
    spdlog::info("violation: {}: {}", job.worker.get_name(), message);
    if (!violation_) violation_ = fmt::format("{}: {}", job.worker.get_name(), message);
  }

  void check_results() const {
    if (violation_) throw SeedFailure(Outcome::kViolation, *violation_);
  }

  Testbed& testbed_;
  Simulation& simulation_ = testbed_.simulation;
  Random& random_ = testbed_.random;
  bool is_eviction_started_ = false;
  bool is_round_over_ = false;
  std::optional<std::string> violation_;
  std::deque<Job> jobs_;
  std::deque<WriterNode> nodes_;
  WriterNode checker_{simulation_, testbed_.configuration, kNodeCount};
  AdminNode admin_{simulation_, testbed_.configuration.cluster_map, "admin-of-hosts"};
};

}  // namespace

SeedResult run_evictions(std::uint64_t seed, bool is_verbose) {
  Simulation simulation(seed);
  Trace trace(simulation, is_verbose);
  Testbed testbed(simulation, trace.get_recorder(),
                  generate_eviction_configuration(simulation.get_random()));
  EvictionRun run(testbed);
  Outcome outcome = Outcome::kPassed;
  try {
    run.run_rounds();
  } catch (const SeedFailure& failure) {
    fmt::print("{}\nevictions: {}\n", format_configuration(testbed.configuration), failure.what());
    outcome = failure.get_outcome();
  }
  return {outcome, simulation.get_trace_hash(), testbed.counters, Probe::get_hit_counts()};
}

}  // namespace tetherfs::simulation::writers
