#include "simulation/mounts/run_mounts.h"

#include <fmt/chrono.h>
#include <spdlog/spdlog.h>

#include "base/namespace_limits.h"
#include "base/probe.h"
#include "simulation/mounts/burst_scenario.h"
#include "simulation/mounts/creation_scenario.h"
#include "simulation/mounts/follower_scenario.h"
#include "simulation/mounts/host_faults.h"
#include "simulation/mounts/log_scenario.h"
#include "simulation/mounts/publication_scenario.h"
#include "simulation/mounts/shared_file_scenario.h"
#include "simulation/testbed.h"
#include "simulation/trace.h"

namespace tetherfs::simulation::mounts {

namespace {

using namespace std::chrono_literals;

// Small pages make the files and the checks small. A record's length must fit in a byte.
constexpr std::uint64_t kPageSize = 64;
constexpr int kRoundCountWithoutFaults = 8;
constexpr int kRoundCountWithFaults = 4;
constexpr int kRoundCountAfterFaults = 2;
constexpr int kRoundCountOfFollowers = 8;
// Exceeds every timeout of the servers and of src/vfs.
constexpr Duration kDeadlockTimeout = 180s;

// The scenarios need more objects than narrow numbers permit, and more concurrent requests than a
// small limit. With slow servers, the kernels' races would be short in comparison, and so rare.
Configuration generate_mount_configuration(Random& random) {
  Configuration configuration = generate_configuration(random);
  configuration.cluster_map.mutable_parameters()->set_object_number_bits(kDefaultObjectNumberBits);
  configuration.server.rpc_server = server::ServerOptions().rpc_server;
  if (random.generate_bool(0.8)) {
    configuration.process = {};
    configuration.network.latency = NetworkOptions().latency;
  }
  return configuration;
}

// A reader often keeps its reference to a page, while the daemon's threads are rarely preempted.
kernel::KernelOptions generate_resize_options(Random& random, std::uint64_t page_size) {
  using kernel::PreemptionPoint;
  kernel::KernelOptions options = generate_kernel_options(random, page_size);
  // Only the earlier kernels have writes through the page cache.
  if (options.has_direct_mmap) options = generate_kernel_options(random, page_size);
  options.max_preemption = random.choose_value<Duration>({4ms, 60ms});
  options.preemption_probabilities.fill(0.01);
  for (const PreemptionPoint point :
       {PreemptionPoint::kSizeCheck,
        random.choose_value({PreemptionPoint::kRequest, PreemptionPoint::kEvictionStep,
                             PreemptionPoint::kSizeChanged})}) {
    options.preemption_probabilities.at(static_cast<std::size_t>(point)) = 0.4;
  }
  return options;
}

template <auto kGenerateOptions>
kernel::KernelOptions generate_page_options(Random& random, std::uint64_t page_size) {
  kernel::KernelOptions options = kGenerateOptions(random, page_size);
  while (!options.has_direct_mmap) options = kGenerateOptions(random, page_size);
  options.has_page_connection = true;
  return options;
}

std::uint64_t count_expired_size_leases() {
  return Probe::get_hit_counts().at("size_lease.expired");
}

class MountRun {
 public:
  explicit MountRun(Testbed& testbed) : testbed_(testbed) {}

  void run_rounds() {
    start_hosts(generate_kernel_options);
    run_mixed_scenarios();
  }

  void run_resize_rounds() {
    start_hosts(generate_resize_options);
    run_resize_scenarios();
  }

  void run_watch_rounds() {
    start_hosts(generate_kernel_options);
    add_scenario<FollowerScenario>("followed-1");
    finish_scenarios();
    environment_.are_faults_active = true;
    testbed_.faults.enable_frame_faults();
    add_scenario<FollowerScenario>("followed-2");
    for (int round = 0;
         round < kRoundCountOfFollowers && !run_threads(random_.generate_duration({0s, 6s}));
         ++round) {
      if (random_.generate_bool(0.6)) {
        host_faults_.schedule_elections(1s);
      } else if (random_.generate_bool(0.7)) {
        testbed_.faults.inject_fault();
      } else {
        host_faults_.inject_fault(random_.choose_element(hosts_));
      }
    }
    std::ignore = run_threads(2s);
    end_faults();
    finish_scenarios();
  }

  void run_page_rounds() {
    if (random_.generate_bool(0.3)) {
      start_hosts(generate_page_options<generate_resize_options>);
      run_resize_scenarios();
    } else {
      start_hosts(generate_page_options<generate_kernel_options>);
      run_mixed_scenarios();
    }
  }

  [[nodiscard]] const std::string& get_description() const { return description_; }

 private:
  void run_mixed_scenarios() {
    for (int round = 0; round < kRoundCountWithoutFaults; ++round) {
      start_scenario();
      finish_scenarios();
    }
    environment_.are_faults_active = true;
    testbed_.faults.enable_frame_faults();
    for (int round = 0; round < kRoundCountWithFaults; ++round) run_round_with_faults();
    end_faults();
    finish_scenarios();
    wait_for_recovery();
    simulation_.run_for(15s);  // The guard of the last lapse ends.
    environment_.are_faults_active = false;
    expired_size_lease_count_ = count_expired_size_leases();
    for (int round = 0; round < kRoundCountAfterFaults; ++round) {
      start_scenario();
      finish_scenarios();
    }
  }

  void run_resize_scenarios() {
    for (int round = 0; round < kRoundCountWithoutFaults; ++round) {
      add_scenario<SharedFileScenario>(fmt::format("shared-{}", round),
                                       SharedFileScenario::Mix::kResizes);
      finish_scenarios();
    }
  }

  void start_hosts(decltype(&generate_kernel_options) generate_options) {
    const auto directory = simulation_.run_task(
        testbed_.clients.front().get_unrecorded_session().client.create_directory(
            {}, kRootId, kReservedName, {.partition = random_.generate_below(1000U)}));
    check(directory.has_value(), "the mounts' directory is created before any fault");
    for (int count = random_.choose_value({2, 2, 3}); count > 0; --count) {
      const kernel::KernelOptions options = generate_options(random_, kPageSize);
      description_ += fmt::format("\nhost-{}: {}", hosts_.size(), format_kernel_options(options));
      hosts_.emplace_back(simulation_, testbed_.configuration, directory->id, hosts_.size(),
                          options);
      environment_.fault_log.add_host(hosts_.back().get_lapses());
    }
    spdlog::info(description_);
  }

  void start_scenario() {
    const int number = ++scenario_count_;
    if (random_.generate_bool(environment_.are_faults_active ? 0.6 : 0.15)) {
      add_scenario<PublicationScenario>(fmt::format("output-{}", number));
    } else if (random_.generate_bool(0.1)) {
      add_scenario<CreationScenario>(fmt::format("linked-{}", number));
    } else if (random_.generate_bool(0.1)) {
      add_scenario<BurstScenario>(fmt::format("burst-{}", number));
    } else if (random_.generate_bool(0.25)) {
      add_scenario<LogScenario>(fmt::format("log-{}", number));
    } else {
      add_scenario<SharedFileScenario>(fmt::format("shared-{}", number),
                                       SharedFileScenario::Mix::kRandom);
    }
  }

  template <typename Type>
  void add_scenario(const std::string& name, auto... arguments) {
    spdlog::info("scenario {} starts", name);
    Scenario& scenario =
        *scenarios_.emplace_back(std::make_unique<Type>(environment_, name, arguments...));
    for (Host& host : hosts_) {
      for (int count = random_.generate_between(1, 4); count > 0; --count) {
        host.start_thread(std::bind_front(&Scenario::run_thread, &scenario));
      }
    }
  }

  // Most faults of a daemon begin just after a write, so that other hosts' barriers wait for it.
  void run_round_with_faults() {
    start_scenario();
    testbed_.membership.capture_images();
    for (int count = random_.generate_between(1, 2); count > 0; --count) {
      std::ignore = run_threads(random_.generate_duration({0ms, 60ms}));
      if (random_.generate_bool(0.35)) {
        testbed_.faults.inject_fault();
        continue;
      }
      std::optional<std::size_t>& host_index = environment_.writer_host_index;
      host_index.reset();
      std::ignore = simulation_.run_until([&] { return host_index.has_value(); },
                                          random_.choose_value<Duration>({0ms, 200ms, 200ms}));
      const Duration duration = host_faults_.inject_fault(
          host_index ? hosts_.at(*host_index) : random_.choose_element(hosts_));
      if (random_.generate_bool(0.3)) host_faults_.schedule_elections(duration);
      std::ignore = run_threads(duration);
    }
    std::ignore = run_threads(2s);
  }

  void end_faults() {
    host_faults_.stop();
    for (Host& host : hosts_) host.get_daemon_process().resume();
    testbed_.faults.heal_all_faults();
    testbed_.membership.end_faults();
    simulation_.get_network().reset_silenced_connections();
  }

  void wait_for_recovery() {
    const Duration deadline = simulation_.get_time() + kDeadlockTimeout;
    while (!testbed_.membership.is_idle() || !testbed_.cluster.is_fully_replicated()) {
      if (simulation_.get_time() > deadline) {
        throw SeedFailure(Outcome::kNoProgress, "the groups are not fully replicated\n" +
                                                    testbed_.cluster.format_replicas());
      }
      testbed_.membership.update_servers();
      simulation_.run_for(200ms);
    }
  }

  // Returns false if threads still run after `timeout`.
  [[nodiscard]] bool run_threads(Duration timeout) {
    const Duration start_time = simulation_.get_time();
    while (std::ranges::any_of(hosts_, &Host::has_threads)) {
      const Duration elapsed = simulation_.get_time() - start_time;
      if (elapsed > timeout) return false;
      simulation_.run_for(random_.generate_duration({0ms, std::max<Duration>(10ms, elapsed / 20)}));
      if (environment_.are_faults_active) testbed_.membership.update_servers();
      if (random_.generate_bool(0.3)) random_.choose_element(hosts_).start_background_activity();
    }
    return true;
  }

  // A violation that preceded a deadlock is the better explanation.
  void finish_scenarios() {
    bool is_finished = run_threads(kDeadlockTimeout);
    if (is_finished) {
      for (const auto& scenario : scenarios_) {
        scenario->start_final_phase();
        for (Host& host : hosts_) {
          host.start_thread(std::bind_front(&Scenario::check_final_state, scenario.get()));
        }
      }
      is_finished = run_threads(kDeadlockTimeout);
    }
    for (const auto& scenario : scenarios_) scenario->check_results();
    if (!is_finished) {
      throw SeedFailure(Outcome::kViolation,
                        fmt::format("deadlock: a call has not returned after {}",
                                    duration_cast<std::chrono::seconds>(kDeadlockTimeout)));
    }
    if (!environment_.are_faults_active && count_expired_size_leases() > expired_size_lease_count_)
      throw SeedFailure(Outcome::kViolation, "a size lease has expired without a fault");
    scenarios_.clear();
  }

  Testbed& testbed_;
  Simulation& simulation_ = testbed_.simulation;
  Random& random_ = testbed_.random;
  Environment environment_{
      random_, testbed_.counters, {simulation_, testbed_.configuration}, kPageSize};
  HostFaults host_faults_{testbed_, environment_};
  std::string description_ = format_configuration(testbed_.configuration);
  int scenario_count_ = 0;
  std::uint64_t expired_size_lease_count_ = 0;  // When the faults had ended.
  std::vector<std::unique_ptr<Scenario>> scenarios_;
  std::deque<Host> hosts_;
};

SeedResult run_workload(std::uint64_t seed, bool is_verbose, void (MountRun::*run_rounds)()) {
  Simulation simulation(seed);
  Trace trace(simulation, is_verbose);
  Testbed testbed(simulation, trace.get_recorder(),
                  generate_mount_configuration(simulation.get_random()));
  MountRun run(testbed);
  Outcome outcome = Outcome::kPassed;
  try {
    (run.*run_rounds)();
  } catch (const SeedFailure& failure) {
    fmt::print("{}\nmounts: {}\n", run.get_description(), failure.what());
    outcome = failure.get_outcome();
  }
  testbed.counters["mount.virtual_seconds"] += simulation.get_time() / 1s;
  return {outcome, simulation.get_trace_hash(), testbed.counters, Probe::get_hit_counts()};
}

}  // namespace

SeedResult run_mounts(std::uint64_t seed, bool is_verbose) {
  return run_workload(seed, is_verbose, &MountRun::run_rounds);
}

SeedResult run_pages(std::uint64_t seed, bool is_verbose) {
  return run_workload(seed, is_verbose, &MountRun::run_page_rounds);
}

SeedResult run_resizes(std::uint64_t seed, bool is_verbose) {
  return run_workload(seed, is_verbose, &MountRun::run_resize_rounds);
}

SeedResult run_watches(std::uint64_t seed, bool is_verbose) {
  return run_workload(seed, is_verbose, &MountRun::run_watch_rounds);
}

}  // namespace tetherfs::simulation::mounts
