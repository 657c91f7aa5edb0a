#include "bench/benchmark.h"

#include <algorithm>
#include <ctime>
#include <memory>
#include <optional>
#include <random>
#include <thread>

#include <fmt/format.h>

#include "bench/checks.h"

namespace tetherfs::bench {
namespace {

// The name does not depend on the seed, so that a run can be repeated on one file system.
std::string generate_directory_name(std::string_view workload_name) {
  return fmt::format("bench-{}-{:08x}", workload_name, std::random_device()());
}

Directory create_run_directory(ClientPool& pool, const Location& location) {
  Directory directory;
  pool.run_pipelined(1, [&](Backend& backend, std::size_t /*index*/) {
    return create_checked_directory(backend, location, directory);
  });
  return directory;
}

WorkloadOptions get_workload_options(const BenchmarkOptions& options) {
  WorkloadOptions workload = options.workload;
  if (!options.workload_type.needs_library) return workload;
  workload.cluster_map = options.collect_cluster_health().map;
  if (workload.cluster_map->partitions().empty()) {
    throw SetupError("no server of the config file returned a placement map");
  }
  return workload;
}

void wait_for_start_time(std::chrono::sys_seconds start_time) {
  const std::chrono::duration<double> delay = std::chrono::system_clock::now() - start_time;
  if (delay.count() > 0) {
    throw SetupError(fmt::format("the preload ended {:.1f} s after --start-time", delay.count()));
  }
  std::this_thread::sleep_until(start_time);
}

std::chrono::nanoseconds read_cpu_time(const std::vector<pid_t>& process_ids) {
  std::chrono::nanoseconds total{};
  for (const pid_t process_id : process_ids) {
    clockid_t clock{};
    timespec time{};
    if (clock_getcpuclockid(process_id, &clock) != 0 || clock_gettime(clock, &time) != 0) {
      throw SetupError(fmt::format("--daemon-pid: process {} does not exist", process_id));
    }
    total += std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
  }
  return total;
}

}  // namespace

BenchmarkResult run_benchmark(const BenchmarkOptions& options) {
  const WorkloadOptions workload_options = get_workload_options(options);
  std::optional<ClusterMeter> meter;
  if (options.collect_cluster_health && !options.omits_server_figures) {
    meter.emplace(options.collect_cluster_health);
  }
  ClientPool pool(options.create_backend, options.workload.client_count, options.thread_count,
                  options.max_backend_count);
  const std::unique_ptr<Workload> workload = options.workload_type.create(workload_options);
  const Directory root;
  const Location location{&root, generate_directory_name(options.workload_type.name)};
  const Directory directory = create_run_directory(pool, location);
  workload->preload(pool, directory);
  WorkloadClients clients;
  pool.run_on_each_client([&](ClientContext& context) {
    return clients.emplace_back(workload->create_client(context))->prepare();
  });

  if (options.start_time) wait_for_start_time(*options.start_time);

  BenchmarkResult result{.directory = directory.path,
                         .statistics = {.timeline_interval = options.timeline_interval}};
  Measurement measurement(pool, meter ? &*meter : nullptr, options.schedule, result);
  if (options.on_preloaded) options.on_preloaded(directory.path);
  const std::chrono::nanoseconds daemon_cpu_time = read_cpu_time(options.daemon_process_ids);
  workload->measure(measurement, clients);
  if (!options.daemon_process_ids.empty()) {
    const std::chrono::duration<double, std::micro> increase =
        read_cpu_time(options.daemon_process_ids) - daemon_cpu_time;
    const auto operation_count = static_cast<double>(result.statistics.operation_count);
    measurement.add_figure("daemon_cpu_us_per_op",
                           increase.count() / std::max(operation_count, 1.0));
  }
  if (meter) result.server_cpu_time = measurement.sample_usage().cpu_time;
  workload->verify(measurement);
  measurement.run_checks("cleanup", 1, [&](Backend& backend, std::size_t /*index*/) {
    return workload->clean_up(backend, location);
  });
  return result;
}

}  // namespace tetherfs::bench
