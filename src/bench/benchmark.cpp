#include "bench/benchmark.h"

#include <memory>
#include <random>
#include <vector>

#include <fmt/format.h>

#include "bench/checks.h"

namespace tetherfs::bench {
namespace {

using WorkloadClients = std::vector<std::unique_ptr<WorkloadClient>>;

// The name does not depend on the seed, so that a run can be repeated on one file system.
Directory create_run_directory(ClientPool& pool, std::string_view workload_name) {
  const Directory root;
  const Location location{&root,
                          fmt::format("bench-{}-{:08x}", workload_name, std::random_device()())};
  Directory directory;
  pool.run_pipelined(1, [&](Backend& backend, std::size_t /*index*/) {
    return create_checked_directory(backend, location, directory);
  });
  return directory;
}

WorkloadClients prepare_clients(ClientPool& pool, Workload& workload) {
  WorkloadClients clients;
  pool.run_on_each_client([&](ClientContext& context) {
    return clients.emplace_back(workload.create_client(context))->prepare();
  });
  return clients;
}

Statistics measure_clients(ClientPool& pool, const WorkloadClients& clients,
                           const BenchmarkOptions& options) {
  Statistics total{.timeline_interval = options.timeline_interval};
  std::vector<Statistics> thread_statistics(pool.get_thread_count(), total);
  const runtime::MonotonicTime start_time = std::chrono::steady_clock::now();
  pool.run_on_each_client(
      [&](ClientContext& context) {
        return drive_client(context.loop, *clients[context.index],
                            {.schedule = options.schedule,
                             .start_time = start_time,
                             .client_index = context.index,
                             .client_count = clients.size()},
                            thread_statistics[context.thread_index]);
      },
      options.sample_server_cpu);
  for (const Statistics& statistics : thread_statistics) total.merge(statistics);
  return total;
}

}  // namespace

BenchmarkResult run_benchmark(const BenchmarkOptions& options) {
  const std::unique_ptr<Workload> workload = options.workload_type.create(options.workload);
  ClientPool pool(options.create_backend, options.workload.client_count, options.thread_count);
  const Directory directory = create_run_directory(pool, options.workload_type.name);
  workload->preload(pool, directory);
  const WorkloadClients clients = prepare_clients(pool, *workload);
  if (options.on_preloaded) options.on_preloaded(directory.path);

  const auto& sample_cpu = options.sample_server_cpu;
  const auto initial_cpu_time = sample_cpu ? sample_cpu() : std::chrono::microseconds{};
  BenchmarkResult result{.directory = directory.path,
                         .statistics = measure_clients(pool, clients, options)};
  if (sample_cpu) result.server_cpu_time = sample_cpu() - initial_cpu_time;
  return result;
}

}  // namespace tetherfs::bench
