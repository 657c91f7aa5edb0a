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

Task<void> prepare_client(WorkloadClient* client) {
  if (client != nullptr) co_await client->prepare();
}

WorkloadClients prepare_clients(ClientPool& pool, Workload& workload,
                                decltype(&Workload::create_client) create_client) {
  WorkloadClients clients;
  pool.run_on_each_client([&](ClientContext& context) {
    return prepare_client(clients.emplace_back((workload.*create_client)(context)).get());
  });
  return clients;
}

Statistics measure_clients(ClientPool& pool, const WorkloadClients& clients,
                           const BenchmarkOptions& options, const Schedule& schedule,
                           runtime::MonotonicTime start_time) {
  Statistics total{.timeline_interval = options.timeline_interval};
  std::vector<Statistics> thread_statistics(pool.get_thread_count(), total);
  pool.run_on_each_client(
      [&](ClientContext& context) {
        return drive_client(context.loop, *clients[context.index],
                            {.schedule = schedule,
                             .start_time = start_time,
                             .client_index = context.index,
                             .client_count = clients.size()},
                            thread_statistics[context.thread_index]);
      },
      options.sample_server_cpu);
  for (const Statistics& statistics : thread_statistics) total.merge(statistics);
  return total;
}

// Adds the reads to `statistics`, which holds the writes.
Bandwidth measure_readers(ClientPool& pool, const WorkloadClients& readers,
                          const BenchmarkOptions& options, runtime::MonotonicTime start_time,
                          Statistics& statistics) {
  const Statistics reads =
      measure_clients(pool, readers, options, {.duration = runtime::Duration::max()}, start_time);
  const Transfer write{.byte_count = statistics.byte_count, .duration = statistics.elapsed};
  statistics.merge(reads);
  return {
      .write = write,
      .read = {.byte_count = reads.byte_count, .duration = statistics.elapsed - write.duration}};
}

Task<void> clean_up(Workload& workload, Backend& backend, const Location& root,
                    Statistics& statistics) {
  try {
    co_await workload.clean_up(backend, root);
  } catch (const Violation& violation) {
    statistics.record_violation(fmt::format("cleanup {}", violation.what()), {});
  }
}

}  // namespace

BenchmarkResult run_benchmark(const BenchmarkOptions& options) {
  const std::unique_ptr<Workload> workload = options.workload_type.create(options.workload);
  ClientPool pool(options.create_backend, options.workload.client_count, options.thread_count);
  const Directory root;
  const Location location{&root, generate_directory_name(options.workload_type.name)};
  const Directory directory = create_run_directory(pool, location);
  workload->preload(pool, directory);
  const WorkloadClients clients = prepare_clients(pool, *workload, &Workload::create_client);
  const WorkloadClients readers = prepare_clients(pool, *workload, &Workload::create_reader);
  if (options.on_preloaded) options.on_preloaded(directory.path);

  const auto& sample_cpu = options.sample_server_cpu;
  const auto initial_cpu_time = sample_cpu ? sample_cpu() : std::chrono::microseconds{};
  const runtime::MonotonicTime start_time = std::chrono::steady_clock::now();
  BenchmarkResult result{
      .directory = directory.path,
      .statistics = measure_clients(pool, clients, options, options.schedule, start_time)};
  if (readers.front()) {
    result.bandwidth = measure_readers(pool, readers, options, start_time, result.statistics);
  }
  if (sample_cpu) result.server_cpu_time = sample_cpu() - initial_cpu_time;
  pool.run_pipelined(1, [&](Backend& backend, std::size_t /*index*/) {
    return clean_up(*workload, backend, location, result.statistics);
  });
  return result;
}

}  // namespace tetherfs::bench
