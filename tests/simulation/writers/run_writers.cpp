#include "simulation/writers/run_writers.h"

#include <fmt/chrono.h>
#include <spdlog/spdlog.h>

#include "base/content_limits.h"
#include "base/namespace_limits.h"
#include "base/probe.h"
#include "simulation/nodes/admin_node.h"
#include "simulation/testbed.h"
#include "simulation/trace.h"
#include "simulation/writers/writer_workload.h"

namespace tetherfs::simulation::writers {

namespace {

using namespace std::chrono_literals;

constexpr std::size_t kNodeCount = 4;
constexpr std::size_t kOutputsPerRound = 6;
constexpr int kRoundCountWithFaults = 3;
constexpr std::size_t kMaxAttemptCount = 3;
// Exceeds every timeout of a barrier.
constexpr Duration kProgressTimeout = 180s;

Configuration generate_writer_configuration(Random& random) {
  Configuration configuration = generate_configuration(random);
  configuration.cluster_map.mutable_parameters()->set_object_number_bits(kDefaultObjectNumberBits);
  // The scenarios that faults start would overwrite and move the outputs.
  configuration.workload.worker_count = 0;
  return configuration;
}

class WriterRun {
 public:
  explicit WriterRun(Testbed& testbed) : testbed_(testbed) {
    for (std::size_t index = 0; index < kNodeCount; ++index)
      nodes_.emplace_back(simulation_, testbed.configuration, index);
  }

  void run_rounds() {
    for (std::size_t index = 0; index < (1 + kRoundCountWithFaults) * kOutputsPerRound; ++index) {
      const std::size_t record_size = random_.choose_value<std::size_t>({16, kMaxInlineBytes + 1});
      outputs_.emplace_back(fmt::format("job-{}", index), record_size);
      simulation_.run_task(workload_.create_directories(checker_, outputs_.back()));
    }
    run_round(/*has_faults=*/false);
    wait_for_tasks();
    run_move_race();
    workload_.permit_errors([this](WriterNode& node, Output& output) {
      if (random_.generate_bool(0.5))
        schedule_fault({}, [this, &node, &output] {
          node.reboot();
          start_publication(node, output);
        });
    });
    testbed_.faults.enable_frame_faults();
    for (int round = 0; round < kRoundCountWithFaults; ++round) run_round(/*has_faults=*/true);
    end_faults();
    check_outputs();
    run_idle_job();
  }

 private:
  void run_round(bool has_faults) {
    first_output_index_ = std::exchange(end_output_index_, end_output_index_ + kOutputsPerRound);
    if (has_faults) testbed_.membership.capture_images();
    for (int step = 0; step < 3; ++step) {
      run_events(random_.generate_between(4, 12), random_.choose_value<Duration>({5ms, 100ms}));
      const Duration duration = has_faults ? inject_fault() : 1s;
      run_events(/*event_count=*/8, duration / 4);
      if (has_faults) testbed_.membership.update_servers();
    }
    workload_.check_results();
  }

  void run_events(int event_count, Duration max_delay) {
    for (int count = 0; count < event_count; ++count) {
      Output& output = outputs_.at(first_output_index_ + random_.generate_below(kOutputsPerRound));
      WriterNode& node = random_.choose_element(nodes_);
      if (output.attempts.empty() || random_.generate_bool(0.4)) {
        start_attempt(node, output);
      } else {
        start_publication(node, output);
      }
      simulation_.run_for(random_.generate_duration({0ms, max_delay}));
    }
  }

  void start_publication(WriterNode& node, Output& output) {
    const std::string_view kind = random_.choose_value({"rename", "rename", "link", "directory"});
    node.start_task(
        [this, &node, &output, kind] { return workload_.publish_output(node, output, kind); });
  }

  // The file moves within its directory while that is searched for writers.
  void run_move_race() {
    Output& output = outputs_.emplace_back("moved", /*record_size=*/16);
    simulation_.run_task(workload_.create_directories(checker_, output));
    for (std::size_t count = 0; count < kMaxAttemptCount; ++count) {
      start_attempt(nodes_.at(count), output);
      for (const std::string_view kind : {"rename", "directory"}) {
        WriterNode& node = random_.choose_element(nodes_);
        node.start_task(
            [this, &node, &output, kind] { return repeat_publication(node, output, kind); });
      }
      wait_for_tasks();
    }
  }

  Task<void> repeat_publication(WriterNode& node, Output& output, std::string_view kind) {
    for (int count = 0; count < 20; ++count) co_await workload_.publish_output(node, output, kind);
  }

  // No barrier orders two Files of one client against each other's caches.
  void start_attempt(WriterNode& node, Output& output) {
    const auto is_on_node = [&node](const Attempt& attempt) {
      return &attempt.node == &node && !attempt.has_crashed();
    };
    if ((!output.attempts.empty() && !output.attempts.back().has_started) ||
        output.attempts.size() == kMaxAttemptCount ||
        std::ranges::any_of(output.attempts, is_on_node)) {
      return;
    }
    Attempt& attempt = output.add_attempt(node, /*uses_cache=*/random_.generate_bool(0.35));
    node.start_task([this, &output, &attempt] { return workload_.run_attempt(output, attempt); });
    last_writer_ = &node;
  }

  // Returns how long the fault lasts. The longest exceed the silence that revokes a writer.
  Duration inject_fault() {
    const std::string_view kind = random_.choose_value(
        {"kill", "reboot", "pause", "isolation", "isolation", "full_disks", "server", "eviction"});
    const auto max_duration = random_.choose_value<Duration>({1s, 18s, 18s});
    const Duration duration = random_.generate_duration({max_duration * 2 / 3, max_duration});
    WriterNode& node = *last_writer_;
    const std::string address = node.get_process().get_address();
    spdlog::info("fault {} with target {}, duration {}", kind, address,
                 duration_cast<std::chrono::milliseconds>(duration));
    ++testbed_.counters[fmt::format("fault.writer_{}", kind)];
    if (kind == "server") {
      testbed_.faults.inject_fault();
      return 1s;
    }
    if (kind == "full_disks") {
      set_disks_full(true);
      schedule_fault(2s, [this] { set_disks_full(false); });
      return 2s;
    }
    if (kind == "eviction") evict_host(address, duration);
    if (kind == "kill") node.kill_client();
    if (kind == "reboot") node.reboot();
    if (kind == "pause") {
      node.get_process().pause();
      schedule_fault(duration, [&node] { node.get_process().resume(); });
    }
    if (kind == "isolation") isolate_host(address, duration);
    if (random_.generate_bool(0.3)) schedule_elections(duration);
    return duration;
  }

  void isolate_host(const std::string& address, Duration duration) {
    std::vector<std::string> servers;
    for (const ServerNode& server : testbed_.cluster.get_nodes())
      servers.push_back(server.get_address());
    simulation_.get_network().partition_hosts({address}, servers);
    schedule_fault(duration, [this] { simulation_.get_network().heal_partitions(); });
  }

  // The host may be cut off, and may be readmitted before it returns.
  void evict_host(const std::string& address, Duration duration) {
    if (random_.generate_bool(0.5)) isolate_host(address, duration);
    admin_.start_eviction(address, [this, address, duration] {
      ++pending_readmission_count_;
      simulation_.schedule_after(random_.generate_duration({0ms, 2 * duration}), [this, address] {
        --pending_readmission_count_;
        admin_.start_readmission(address);
      });
    });
  }

  void schedule_elections(Duration max_delay) {
    for (std::uint32_t index = 0; index < testbed_.configuration.get_partition_count(); ++index) {
      schedule_fault(random_.generate_duration({0ms, max_delay}), [this, index] {
        ServerNode* leader = testbed_.cluster.find_leader(GroupId{index});
        if (leader == nullptr) return;
        spdlog::info("fault: kill of the leader {}", leader->get_address());
        leader->crash(CrashKind::kKill);
        schedule_fault(100ms, [leader] { leader->ensure_running(); });
      });
    }
  }

  void set_disks_full(bool is_full) {
    for (ServerNode& server : testbed_.cluster.get_nodes())
      server.get_disk().set_subdirectories_full(is_full);
  }

  // `change` does not run after end_faults.
  void schedule_fault(Duration delay, std::function<void()> change) {
    simulation_.schedule_after(delay, [this, change = std::move(change)] {
      if (!have_faults_ended_) change();
    });
  }

  void end_faults() {
    have_faults_ended_ = true;
    set_disks_full(false);
    for (WriterNode& node : nodes_) node.get_process().resume();
    testbed_.faults.heal_all_faults();
    testbed_.membership.end_faults();
    simulation_.get_network().reset_silenced_connections();
    wait_for_tasks();
  }

  void check_outputs() {
    for (WriterNode& node : nodes_) node.start_task([&node] { return drain_writes(node); });
    wait_for_tasks();
    for (Output& output : outputs_)
      checker_.start_task([&] { return workload_.check_final_state(checker_, output); });
    wait_for_tasks();
  }

  void run_idle_job() {
    Output& output = outputs_.emplace_back("idle", /*record_size=*/16);
    simulation_.run_task(workload_.create_directories(checker_, output));
    WriterNode& node = random_.choose_element(nodes_);
    node.start_task([&] { return workload_.start_idle_job(node, output, idle_file_); });
    wait_for_tasks();
    node.get_process().pause();
    checker_.start_task([&] { return workload_.truncate_output(checker_, output); });
    wait_for_tasks();
    node.get_process().resume();
    node.start_task([&] { return workload_.finish_idle_job(output, idle_file_); });
    wait_for_tasks();
  }

  static Task<void> drain_writes(WriterNode& node) {
    std::ignore = co_await node.get_client().drain_writes({.timeout = std::nullopt}, std::nullopt);
  }

  void wait_for_tasks() {
    const Duration deadline = simulation_.get_time() + kProgressTimeout;
    while (checker_.has_tasks() || std::ranges::any_of(nodes_, &WriterNode::has_tasks) ||
           !admin_.is_idle() || pending_readmission_count_ > 0) {
      workload_.check_results();
      if (simulation_.get_time() > deadline)
        throw SeedFailure(Outcome::kNoProgress, "a call has not returned after the faults");
      simulation_.run_for(100ms);
      if (have_faults_ended_) testbed_.membership.update_servers();
    }
    workload_.check_results();
  }

  Testbed& testbed_;
  Simulation& simulation_ = testbed_.simulation;
  Random& random_ = testbed_.random;
  WriterWorkload workload_{random_, testbed_.counters};
  std::deque<Output> outputs_;
  std::size_t first_output_index_ = 0;  // Of the current round, as is the next.
  std::size_t end_output_index_ = 0;
  bool have_faults_ended_ = false;
  WriterNode* last_writer_ = nullptr;
  std::deque<WriterNode> nodes_;
  WriterNode checker_{simulation_, testbed_.configuration, kNodeCount};
  AdminNode admin_{simulation_, testbed_.configuration.cluster_map, "admin-of-hosts"};
  int pending_readmission_count_ = 0;
  std::unique_ptr<File> idle_file_;
};

}  // namespace

SeedResult run_writers(std::uint64_t seed, bool is_verbose) {
  Simulation simulation(seed);
  Trace trace(simulation, is_verbose);
  Testbed testbed(simulation, trace.get_recorder(),
                  generate_writer_configuration(simulation.get_random()));
  WriterRun run(testbed);
  Outcome outcome = Outcome::kPassed;
  try {
    run.run_rounds();
  } catch (const SeedFailure& failure) {
    fmt::print("{}\nwriters: {}\n", format_configuration(testbed.configuration), failure.what());
    outcome = failure.get_outcome();
  }
  testbed.counters["writers.virtual_seconds"] += simulation.get_time() / 1s;
  return {outcome, simulation.get_trace_hash(), testbed.counters, Probe::get_hit_counts()};
}

}  // namespace tetherfs::simulation::writers
