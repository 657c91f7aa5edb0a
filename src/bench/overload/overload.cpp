#include "bench/overload/overload.h"

#include <algorithm>
#include <string>
#include <vector>

#include <absl/container/flat_hash_set.h>

#include "bench/checks.h"
#include "bench/measurement.h"
#include "runtime/task_scope.h"
#include "runtime/timer.h"
#include "runtime/when_all.h"

namespace tetherfs::bench {
namespace {

using runtime::Duration;
using Seconds = std::chrono::duration<double>;

constexpr std::chrono::seconds kCallTimeout{2};
constexpr Duration kMaxNormalLatency = std::chrono::milliseconds(100);
constexpr std::size_t kCallsInFlightPerClient = 16;  // While the capacity is measured.
constexpr double kOverloadFactor = 2;
constexpr double kRecoveryFactor = 0.4;

// Times are offsets from the start of the measurement.
struct Phase {
  Duration start{};
  Duration end{};
  double calls_per_second = 0;  // Of one client. 0 in a closed loop.
};

// Creates files with new names, and deletes those whose creation was acknowledged.
class OverloadClient final : public WorkloadClient {
 public:
  OverloadClient(Backend& backend, const Directory& directory)
      : backend_(backend), library_(*backend.get_library()), directory_(directory) {}

  Task<void> prepare() override {
    co_await create_and_delete_file(backend_, {&directory_, "first"});
  }

  Operation generate_operation(Duration elapsed) override {
    return {.name = "mutation", .task = run_call(elapsed), .is_mutation = true};
  }

  Task<void> run_closed_loop(const Measurement& measurement, Phase phase) {
    start_phase(measurement, phase);
    std::vector<Task<void>> callers;
    while (callers.size() < kCallsInFlightPerClient) callers.push_back(repeat_calls(phase.end));
    co_await runtime::when_all(library_.get_loop(), std::move(callers));
  }

  // `offset`, from 0 to 1, is this client's position within the interval between two calls.
  Task<void> run_open_loop(const Measurement& measurement, std::vector<Phase> phases,
                           double offset) {
    start_phase(measurement, phases.front());
    runtime::TaskScope calls;
    for (const Phase& phase : phases) {
      const auto interval = std::chrono::ceil<Duration>(Seconds(1 / phase.calls_per_second));
      for (Duration time = phase.start + std::chrono::round<Duration>(interval * offset);
           time < phase.end;) {
        co_await runtime::sleep_for(library_.get_loop(),
                                    std::max(Duration(), time - measurement.get_elapsed()));
        for (const Duration now = measurement.get_elapsed(); time <= now && time < phase.end;
             time += interval) {
          calls.spawn(generate_operation(time).task);
        }
      }
    }
    while (calls.get_task_count() > 0)
      co_await runtime::sleep_for(library_.get_loop(), kMaxNormalLatency);
  }

  // No call may be in progress.
  Task<void> check_final_state(Backend& backend) const {
    absl::flat_hash_set<std::string> missing_names(created_names_.begin(), created_names_.end());
    const Listing listing = expect_listing(directory_, co_await backend.list_directory(directory_));
    for (const auto& page : listing.pages) {
      for (const DirectoryEntry& entry : page) {
        if (missing_names.erase(entry.name) > 0 || uncertain_names_.contains(entry.name)) continue;
        throw Violation(directory_.path, "lists {}, which was deleted or not created", entry.name);
      }
    }
    if (!missing_names.empty()) {
      throw Violation(directory_.path, "lacks {}, which was not deleted", *missing_names.begin());
    }
    co_await create_and_delete_file(backend, {&directory_, "last"});
  }

  Statistics statistics;
  std::uint64_t phase_success_count = 0;  // Calls that succeeded before `phase_end_`.
  std::uint64_t timeout_count = 0;
  Duration last_slow_start{};  // Of the latest call that exceeded kMaxNormalLatency.

 private:
  void start_phase(const Measurement& measurement, const Phase& phase) {
    measurement_ = &measurement;
    statistics.timeline_interval = measurement.get_result().statistics.timeline_interval;
    phase_end_ = phase.end;
    phase_success_count = 0;
  }

  Task<void> repeat_calls(Duration end_time) {
    while (measurement_->get_elapsed() < end_time) co_await run_call(measurement_->get_elapsed());
  }

  Task<void> run_call(Duration scheduled_time) {
    OperationTimes times{.scheduled = scheduled_time, .started = measurement_->get_elapsed()};
    const Result<void> status = co_await change_directory();
    times.finished = measurement_->get_elapsed();
    if (times.finished - scheduled_time > kMaxNormalLatency) {
      last_slow_start = std::max(last_slow_start, scheduled_time);
    }
    if (status) {
      statistics.record_operation("mutation", std::nullopt, times);
      if (times.finished < phase_end_) ++phase_success_count;
    } else if (status.error() == Error::kUnavailable || status.error() == Error::kOutcomeUnknown) {
      ++timeout_count;
    } else {
      statistics.record_violation(fmt::format("{}: expected success or a timeout, got \"{}\"",
                                              directory_.path, get_message(status.error())),
                                  times);
    }
  }

  Task<Result<void>> change_directory() {
    Context context{.credentials = library_.get_context().credentials, .timeout = kCallTimeout};
    Client& client = library_.get_client();
    if (!created_names_.empty()) {
      std::string name = std::move(created_names_.back());
      created_names_.pop_back();
      const auto status = co_await client.unlink(std::move(context), directory_.id, name);
      if (status.has_error(Error::kOutcomeUnknown)) uncertain_names_.insert(name);
      if (status.has_error(Error::kUnavailable)) created_names_.push_back(std::move(name));
      co_return status;
    }
    std::string name = std::to_string(++name_count_);
    const auto file =
        co_await client.create_file(std::move(context), directory_.id, name, {.exclusive = true});
    if (file.has_error(Error::kOutcomeUnknown)) uncertain_names_.insert(name);
    if (!file) co_return file.error();
    created_names_.push_back(std::move(name));
    co_return {};
  }

  Backend& backend_;
  Library& library_;
  const Directory& directory_;
  const Measurement* measurement_ = nullptr;
  Duration phase_end_{};
  std::uint64_t name_count_ = 0;
  std::vector<std::string> created_names_;
  absl::flat_hash_set<std::string> uncertain_names_;  // A call on each had an unknown outcome.
};

class OverloadWorkload final : public Workload {
 public:
  explicit OverloadWorkload(const WorkloadOptions& options)
      : directories_(options.client_count), clients_(options.client_count) {}

  void preload(ClientPool& pool, const Directory& root) override {
    pool_ = &pool;
    pool.run_pipelined(directories_.size(), [&](Backend& backend, std::size_t index) {
      return create_placed_directory(backend, {&root, std::to_string(index)}, index,
                                     directories_[index]);
    });
  }

  std::unique_ptr<WorkloadClient> create_client(ClientContext& context) override {
    auto client = std::make_unique<OverloadClient>(*context.backend, directories_[context.index]);
    clients_[context.index] = client.get();
    return client;
  }

  void measure(Measurement& measurement, const WorkloadClients& /*clients*/) override {
    const Duration duration = measurement.get_schedule().duration;
    const double capacity = measure_capacity(measurement, duration / 4);
    const double client_capacity = std::max(1.0, capacity) / static_cast<double>(clients_.size());
    const Duration start = measurement.get_elapsed();
    const Phase overload{start, start + duration, kOverloadFactor * client_capacity};
    const Phase recovery{overload.end, overload.end + duration / 2,
                         kRecoveryFactor * client_capacity};
    pool_->run_on_each_client([&](ClientContext& context) {
      const double offset =
          static_cast<double>(context.index) / static_cast<double>(clients_.size());
      return clients_[context.index]->run_open_loop(measurement, {overload, recovery}, offset);
    });

    Duration last_slow_start = overload.end;
    std::uint64_t timeout_count = 0;
    for (const OverloadClient* client : clients_) {
      measurement.get_result().statistics.merge(client->statistics);
      last_slow_start = std::max(last_slow_start, client->last_slow_start);
      timeout_count += client->timeout_count;
    }
    measurement.add_figure("capacity_ops_per_s", capacity);
    measurement.add_figure("goodput_share", compute_goodput(overload) / std::max(1.0, capacity));
    measurement.add_figure("recovery_s", Seconds(last_slow_start - overload.end).count());
    measurement.add_figure("timeouts", timeout_count);
    if (measurement.get_operation_count("mutation") == 0)
      measurement.add_violation("every call timed out");
  }

  void verify(Measurement& measurement) override {
    measurement.run_checks("final_state", clients_.size(),
                           [&](Backend& backend, std::size_t index) {
                             return clients_[index]->check_final_state(backend);
                           });
  }

 private:
  double measure_capacity(const Measurement& measurement, Duration duration) {
    const Phase phase{measurement.get_elapsed(), measurement.get_elapsed() + duration};
    pool_->run_on_each_client([&](ClientContext& context) {
      return clients_[context.index]->run_closed_loop(measurement, phase);
    });
    return compute_goodput(phase);
  }

  [[nodiscard]] double compute_goodput(const Phase& phase) const {
    std::uint64_t success_count = 0;
    for (const OverloadClient* client : clients_) success_count += client->phase_success_count;
    return static_cast<double>(success_count) / Seconds(phase.end - phase.start).count();
  }

  ClientPool* pool_ = nullptr;
  std::vector<Directory> directories_;
  std::vector<OverloadClient*> clients_;
};

}  // namespace

std::unique_ptr<Workload> create_overload_workload(const WorkloadOptions& options) {
  return std::make_unique<OverloadWorkload>(options);
}

}  // namespace tetherfs::bench
