#include "bench/measurement.h"

#include <map>
#include <mutex>
#include <utility>

#include <fmt/format.h>

#include "bench/checks.h"

namespace tetherfs::bench {
namespace {

Task<void> run_check(Task<void> task, std::string_view name, std::mutex& mutex,
                     Measurement& measurement) {
  try {
    co_await task;
  } catch (const Violation& violation) {
    const std::scoped_lock lock(mutex);
    measurement.add_violation(fmt::format("{} {}", name, violation.what()));
  }
}

// Returns the requests that calls have sent, which excludes those that maintain the cache.
std::uint64_t count_call_requests(const ClientContext& context) {
  std::uint64_t count = 0;
  for (Backend* backend : {context.backend.get(), context.observer.get()}) {
    const ClientCounters counters = backend->get_library()->get_client().get_counters();
    count += counters.request_count - counters.renewal_count - counters.acknowledgement_count;
  }
  return count;
}

Task<void> store_counters(const ClientContext& context, std::mutex& mutex,
                          std::map<const Backend*, ClientCounters>& counters) {
  const std::scoped_lock lock(mutex);
  for (Backend* backend : {context.backend.get(), context.observer.get()}) {
    if (Library* library = backend->get_library()) {
      counters[backend] = library->get_client().get_counters();
    }
  }
  co_return;
}

// Sums the counts of requests. Several clients may share a backend.
ClientCounters sum_request_counters(ClientPool& pool) {
  std::mutex mutex;
  std::map<const Backend*, ClientCounters> counters_by_backend;
  pool.run_on_each_client(
      [&](ClientContext& context) { return store_counters(context, mutex, counters_by_backend); });
  ClientCounters sum;
  for (const auto& [backend, counters] : counters_by_backend) {
    sum.request_count += counters.request_count;
    sum.renewal_count += counters.renewal_count;
    sum.acknowledgement_count += counters.acknowledgement_count;
  }
  return sum;
}

}  // namespace

Measurement::Measurement(ClientPool& pool, ClusterMeter* meter, const Schedule& schedule,
                         BenchmarkResult& result)
    : pool_(pool), meter_(meter), schedule_(schedule), result_(result) {
  restart_clock();
}

void Measurement::restart_clock() {
  if (meter_ != nullptr) initial_usage_ = sample_usage();
  start_time_ = runtime::BootClock::now();
}

void Measurement::run_on_schedule(const WorkloadClients& clients) {
  run_clients(clients, schedule_);
}

void Measurement::run_to_completion(const WorkloadClients& clients) {
  run_clients(clients, {.duration = runtime::Duration::max()});
}

void Measurement::run_clients(const WorkloadClients& clients, const Schedule& schedule) {
  std::vector<Statistics> thread_statistics(
      pool_.get_thread_count(), {.timeline_interval = result_.statistics.timeline_interval});
  const ClientCounters before = sum_request_counters(pool_);
  const runtime::Duration offset = get_elapsed();
  pool_.run_on_each_client(
      [&](ClientContext& context) {
        std::function<std::uint64_t()> get_request_count;
        if (context.backend->get_library() != nullptr) {
          get_request_count = [&context] { return count_call_requests(context); };
        }
        return drive_client(context.loop, *clients[context.index],
                            {.schedule = schedule,
                             .start_time = start_time_,
                             .client_index = context.index,
                             .client_count = clients.size(),
                             .offset = offset,
                             .get_request_count = std::move(get_request_count)},
                            thread_statistics[context.thread_index]);
      },
      [this] {
        if (meter_ != nullptr) meter_->sample();
      });
  for (const Statistics& statistics : thread_statistics) result_.statistics.merge(statistics);
  const ClientCounters after = sum_request_counters(pool_);
  result_.statistics.request_count += after.request_count - before.request_count;
  result_.statistics.renewal_count += after.renewal_count - before.renewal_count;
  result_.statistics.acknowledgement_count +=
      after.acknowledgement_count - before.acknowledgement_count;
}

void Measurement::run_checks(
    std::string_view name, std::size_t item_count,
    const std::function<Task<void>(Backend&, std::size_t index)>& create_task) {
  std::mutex mutex;
  pool_.run_pipelined(item_count, [&](Backend& backend, std::size_t index) {
    return run_check(create_task(backend, index), name, mutex, *this);
  });
}

ClusterUsage Measurement::sample_usage() {
  meter_->sample();
  return meter_->get_total().subtract(initial_usage_);
}

void Measurement::add_figure(std::string name, decltype(Figure::value) value) {
  result_.figures.push_back({std::move(name), value});
}

void Measurement::add_violation(std::string description) {
  result_.statistics.record_violation(std::move(description), {});
}

void Measurement::add_warning(std::string warning) {
  result_.warnings.push_back(std::move(warning));
}

std::uint64_t Measurement::get_operation_count(std::string_view name) const {
  const auto& counts = result_.statistics.counts_by_name;
  const auto count = counts.find(name);
  return count == counts.end() ? 0 : count->second;
}

runtime::Duration Measurement::get_elapsed() const {
  return runtime::BootClock::now() - start_time_;
}

}  // namespace tetherfs::bench
