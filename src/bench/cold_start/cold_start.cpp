#include "bench/cold_start/cold_start.h"

#include <chrono>
#include <thread>

#include "bench/measurement.h"
#include "bench/mix/mix.h"

namespace tetherfs::bench {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr runtime::Duration kDefaultInterval = std::chrono::milliseconds(250);
constexpr double kMinServedFraction = 0.9;

// Returns the end of the last interval of `timeline` that has served too little of `schedule`.
Seconds compute_recovery_time(const Statistics& statistics, const Schedule& schedule) {
  const double min_count =
      kMinServedFraction * *schedule.rate * Seconds(statistics.timeline_interval).count();
  std::size_t interval_count = schedule.duration / statistics.timeline_interval;
  while (interval_count > 0 && interval_count <= statistics.timeline.size() &&
         static_cast<double>(statistics.timeline[interval_count - 1].operation_count) >=
             min_count) {
    --interval_count;
  }
  return interval_count * statistics.timeline_interval;
}

class ColdStartWorkload final : public Workload {
 public:
  explicit ColdStartWorkload(const WorkloadOptions& options)
      : mix_(create_mix_workload(options)), idle_duration_(options.idle_duration) {}

  void preload(ClientPool& pool, const Directory& root) override { mix_->preload(pool, root); }
  std::unique_ptr<WorkloadClient> create_client(ClientContext& context) override {
    return mix_->create_client(context);
  }

  void measure(Measurement& measurement, const WorkloadClients& clients) override {
    mix_->measure(measurement, clients);
    Statistics& statistics = measurement.get_result().statistics;
    measurement.add_figure(
        "first_phase_longest_stall_ms",
        std::chrono::duration<double, std::milli>(statistics.longest_stall).count());
    if (statistics.violation_count > 0) return;
    const runtime::Duration interval = statistics.timeline_interval;
    statistics = {.timeline_interval =
                      interval > runtime::Duration() ? interval : kDefaultInterval};
    // Processes with the same --start-time thus also start the second phase together.
    std::this_thread::sleep_for(measurement.get_schedule().duration + idle_duration_ -
                                measurement.get_elapsed());
    measurement.restart_clock();
    mix_->measure(measurement, clients);
    measurement.add_figure("recovery_seconds",
                           compute_recovery_time(statistics, measurement.get_schedule()).count());
  }

  void verify(Measurement& measurement) override { mix_->verify(measurement); }
  Task<void> clean_up(Backend& backend, const Location& root) override {
    return mix_->clean_up(backend, root);
  }

 private:
  std::unique_ptr<Workload> mix_;
  runtime::Duration idle_duration_;
};

}  // namespace

std::unique_ptr<Workload> create_cold_start_workload(const WorkloadOptions& options) {
  return std::make_unique<ColdStartWorkload>(options);
}

}  // namespace tetherfs::bench
