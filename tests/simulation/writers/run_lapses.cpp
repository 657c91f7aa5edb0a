#include "simulation/writers/run_lapses.h"

#include <algorithm>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include <spdlog/spdlog.h>

#include "base/namespace_limits.h"
#include "base/probe.h"
#include "client/sessions/lapse_guard.h"
#include "simulation/testbed.h"
#include "simulation/trace.h"
#include "simulation/writers/writer_node.h"

namespace tetherfs::simulation::writers {
namespace {

using namespace std::chrono_literals;

constexpr int kRoundCount = 8;
constexpr Duration kProgressTimeout = 180s;
constexpr std::uint32_t kOutputMode = 0644;

Configuration generate_lapse_configuration(Random& random) {
  Configuration configuration = generate_configuration(random);
  configuration.cluster_map.mutable_parameters()->set_object_number_bits(kDefaultObjectNumberBits);
  // A call that is blocked for longer than a short session timeout has an unknown outcome.
  configuration.server.metadata.session_timeout = 1h;
  // The guard misses a truncation within the difference of the servers' clocks.
  configuration.max_clock_drift = std::min(configuration.max_clock_drift, 0.001);
  // The scenarios that faults start would move the job's objects.
  configuration.workload.worker_count = 0;
  return configuration;
}

Context make_context() { return {.timeout = std::nullopt}; }

template <typename T>
Result<void> get_status(const Result<T>& result) {
  return result ? Result<void>() : result.error();
}

// In each round, a job has written and closed "job/out", and makes one more call.
class LapseRun {
 public:
  explicit LapseRun(Testbed& testbed) : testbed_(testbed) {
    if (is_mount_) client::get_lapse_guard(job_.get_client()).start_heartbeats();
  }

  void run_rounds() {
    for (int round = 0; round < kRoundCount; ++round) {
      testbed_.membership.capture_images();
      call_name_ = random_.choose_value(
          {"rename", "directory_rename", "link", "unlink", "chmod", "truncate", "open"});
      run_task(other_, [this, round] { return create_output(round); });
      run_task(job_, [this] { return read_output(); });
      // An earlier guard ends, and the job's last contact follows the creation.
      simulation_.run_for(15s);
      if (random_.generate_bool(0.6)) {
        run_lapse();
      } else {
        run_server_outage();
      }
    }
  }

 private:
  void run_lapse() {
    // Only heartbeats show a lapse that no call has spanned.
    const bool is_call_late = is_mount_ && random_.generate_bool(0.5);
    const bool is_paused = is_call_late && random_.generate_bool(0.5);
    const bool has_rerun = random_.generate_bool(0.75);
    const bool replaces_file = call_name_ == "rename" && random_.generate_bool(0.5);
    spdlog::info("a lapse: {}, late {}, paused {}, rerun {}, replacement {}", call_name_,
                 is_call_late, is_paused, has_rerun, replaces_file);
    ++testbed_.counters[is_paused ? "fault.lapse_by_pause" : "fault.lapse_by_isolation"];
    const auto suspend_job = [&] {
      if (is_paused) return job_.get_process().pause();
      std::vector<std::string> servers;
      for (const ServerNode& server : testbed_.cluster.get_nodes())
        servers.push_back(server.get_address());
      simulation_.get_network().partition_hosts({job_.get_process().get_address()}, servers);
    };
    suspend_job();
    if (!is_call_late) start_call();
    simulation_.run_for(random_.generate_duration({2s, 5s}));
    if (has_rerun) run_task(other_, [this, replaces_file] { return rerun_job(replaces_file); });
    if (random_.generate_bool(0.5)) {
      ServerNode& server = random_.choose_element(testbed_.cluster.get_nodes());
      ++testbed_.counters["fault.restart_during_lapse"];
      server.disable();
      simulation_.run_for(random_.generate_duration({0ms, 2s}));
      server.enable();
    }
    // Every server then runs for more than the lapse's timeout.
    simulation_.run_for(random_.generate_duration({8s, 20s}));
    job_.get_process().resume();
    simulation_.get_network().heal_partitions();
    simulation_.get_network().reset_silenced_connections();
    if (is_call_late) {
      simulation_.run_for(random_.generate_duration({0s, 9s}));
      start_call();
    }
    wait_until([this] { return !job_.has_tasks(); });
    if (!has_rerun) return require_success();
    if (!status_.has_error(Error::kWriterRevoked)) report_violation("it has reached the rerun");
    hit_probe<"lapse.rerun_protected">();
    run_task(other_, [this] { return check_rerun(); });
  }

  // The other client truncates the file as soon as the servers are back.
  void run_server_outage() {
    const bool is_pause = random_.generate_bool(0.5);
    const bool is_call_late = random_.generate_bool(0.5);
    spdlog::info("an outage of the servers: {}, late {}, pause {}", call_name_, is_call_late,
                 is_pause);
    ++testbed_.counters[is_pause ? "fault.pause_of_all_servers" : "fault.restart_of_all_servers"];
    for (ServerNode& server : testbed_.cluster.get_nodes()) {
      if (!is_pause) {
        server.disable();
      } else if (server.is_running()) {
        server.pause();
      }
    }
    other_.start_task([this] { return truncate_output(); });
    job_.start_task([this] { return create_log(); });
    if (!is_call_late) start_call();
    simulation_.run_for(random_.generate_duration({3s, 12s}));
    for (ServerNode& server : testbed_.cluster.get_nodes()) {
      if (!is_pause) {
        server.enable();
      } else if (server.is_running()) {
        server.resume();
      }
    }
    wait_until([this] { return !job_.has_tasks() && !other_.has_tasks(); });
    if (is_call_late) run_task(job_, [this] { return make_call(); });
    require_success();
    hit_probe<"lapse.outage_of_servers_ignored">();
  }

  Task<void> create_output(int round) {
    Client& client = other_.get_client();
    rerun_file_.reset();
    const auto make_options = [this] {
      return DirectoryOptions{.partition = random_.generate_below(1000U)};
    };
    const auto parent = co_await client.create_directory(make_context(), kRootId,
                                                         std::to_string(round), make_options());
    parent_ = parent.value().id;
    const auto directory =
        co_await client.create_directory(make_context(), parent_, "job", make_options());
    directory_ = directory.value().id;
    const auto file =
        co_await client.create_file(make_context(), directory_, "out", {.mode = kOutputMode});
    output_ = file.value().attributes;
  }

  Task<void> read_output() {
    std::ignore = co_await job_.get_client().lookup(make_context(), directory_, "out");
  }

  Task<void> create_log() {
    std::ignore = co_await job_.get_client().create_file(make_context(), directory_, "log", {});
  }

  // The job may have removed the file.
  Task<void> truncate_output() {
    std::ignore = co_await other_.get_client().set_attributes(make_context(), output_.id,
                                                              {.size = 0}, Via::kHandle);
  }

  // The rerun keeps its output open.
  Task<void> rerun_job(bool replaces_file) {
    Client& client = other_.get_client();
    if (replaces_file) {
      std::ignore = co_await client.unlink(make_context(), directory_, "out");
      const auto file =
          co_await client.create_file(make_context(), directory_, "out", {.mode = kOutputMode});
      output_ = file.value().attributes;
    } else {
      co_await truncate_output();
    }
    rerun_file_ = client.open_file(output_, std::nullopt);
    const auto status = co_await rerun_file_->append(make_context(), "half");
    if (!status) violation_ = "the rerun has failed";
  }

  Task<void> check_rerun() {
    Client& client = other_.get_client();
    const auto directory = co_await client.lookup(make_context(), parent_, "job");
    const auto file = co_await client.lookup(make_context(), directory_, "out");
    if (!directory || !file || file->size != 4 || file->link_count != 1 ||
        file->mode != kOutputMode)
      violation_ = "the refused call has changed the rerun's output";
  }

  void start_call() {
    job_.start_task([this] { return make_call(); });
  }

  Task<void> make_call() { status_ = co_await send_call(); }

  Task<Result<void>> send_call() {
    client::ExtendedClient& client = job_.get_client();
    const Context context = make_context();
    if (call_name_ == "rename") {
      co_return co_await client.rename(context, directory_, "out", parent_, "done",
                                       RenameMode::kReplace);
    }
    if (call_name_ == "directory_rename") {
      co_return co_await client.rename(context, parent_, "job", parent_, "done",
                                       RenameMode::kReplace);
    }
    if (call_name_ == "unlink") co_return co_await client.unlink(context, directory_, "out");
    if (call_name_ == "link")
      co_return get_status(co_await client.create_link(context, output_.id, parent_, "done"));
    if (call_name_ == "open")
      co_return get_status(co_await client.prepare_writable_open(context, output_, {}));
    AttributeChanges changes;
    if (call_name_ == "chmod") {
      changes.mode = 0400;
    } else {
      changes.size = 1;
    }
    co_return get_status(
        co_await client.set_attributes(context, output_.id, changes, Via::kHandle));
  }

  void run_task(WriterNode& node, std::function<Task<void>()> create_task) {
    node.start_task(std::move(create_task));
    wait_until([&node] { return !node.has_tasks(); });
  }

  void wait_until(const std::function<bool()>& is_finished) {
    const Duration deadline = simulation_.get_time() + kProgressTimeout;
    while (!is_finished()) {
      if (simulation_.get_time() > deadline)
        throw SeedFailure(Outcome::kNoProgress, "a call has not returned after the faults");
      testbed_.membership.update_servers();
      simulation_.run_for(100ms);
    }
    if (violation_) report_violation(*violation_);
  }

  void require_success() const {
    if (!status_) report_violation(get_message(status_.error()));
  }

  void report_violation(std::string_view message) const {
    throw SeedFailure(Outcome::kViolation, fmt::format("{}: {}", call_name_, message));
  }

  Testbed& testbed_;
  Simulation& simulation_ = testbed_.simulation;
  Random& random_ = testbed_.random;
  const bool is_mount_ = random_.generate_bool(0.6);
  std::string_view call_name_;
  ObjectId parent_{};
  ObjectId directory_{};
  Attributes output_;
  Result<void> status_;
  std::optional<std::string> violation_;
  WriterNode job_{simulation_, testbed_.configuration, 0};
  WriterNode other_{simulation_, testbed_.configuration, 1};
  std::unique_ptr<File> rerun_file_;
};

}  // namespace

SeedResult run_lapses(std::uint64_t seed, bool is_verbose) {
  Simulation simulation(seed);
  Trace trace(simulation, is_verbose);
  Testbed testbed(simulation, trace.get_recorder(),
                  generate_lapse_configuration(simulation.get_random()));
  LapseRun run(testbed);
  Outcome outcome = Outcome::kPassed;
  try {
    run.run_rounds();
  } catch (const SeedFailure& failure) {
    fmt::print("{}\nlapses: {}\n", format_configuration(testbed.configuration), failure.what());
    outcome = failure.get_outcome();
  }
  return {outcome, simulation.get_trace_hash(), testbed.counters, Probe::get_hit_counts()};
}

}  // namespace tetherfs::simulation::writers
