#include "bench/recall/recall.h"

#include <algorithm>
#include <atomic>
#include <chrono>
#include <vector>

#include "bench/checks.h"
#include "bench/measurement.h"

namespace tetherfs::bench {
namespace {

// Servers stop granting an item that changes more often than once a second.
constexpr runtime::Duration kChangeInterval = std::chrono::milliseconds(1500);

// The owner keeps all permissions.
std::uint32_t get_mode(std::uint32_t version) { return kDirectoryMode ^ (version % 0100); }

struct SharedDirectory {
  Location location;
  std::atomic<std::uint32_t> started_version = 0;
  std::atomic<std::uint32_t> acknowledged_version = 0;
  std::vector<std::chrono::duration<double, std::milli>> change_latencies;  // Of client 0.
};

class RecallClient final : public WorkloadClient {
 public:
  RecallClient(ClientContext& context, SharedDirectory& directory)
      : context_(context), directory_(directory) {}

  Task<void> prepare() override { return check_mode(); }

  Operation generate_operation(runtime::Duration elapsed) override {
    if (context_.index != 0 || elapsed < next_change_time_) {
      return {.name = "stat", .task = check_mode()};
    }
    next_change_time_ = elapsed + kChangeInterval;
    return {.name = "setattr", .task = change_mode(), .is_mutation = true};
  }

 private:
  Task<void> change_mode() {
    const runtime::MonotonicTime start_time = context_.loop.get_monotonic_time();
    const std::uint32_t mode = get_mode(++directory_.started_version);
    expect_success(directory_.location,
                   co_await context_.backend->set_mode(directory_.location, mode));
    ++directory_.acknowledged_version;
    directory_.change_latencies.emplace_back(context_.loop.get_monotonic_time() - start_time);
  }

  Task<void> check_mode() {
    const Location& location = directory_.location;
    const std::uint32_t min_version = directory_.acknowledged_version;
    const Status status = expect_success(location, co_await context_.backend->get_status(location));
    for (std::uint32_t version = min_version; version <= directory_.started_version; ++version) {
      if (status.mode == get_mode(version)) co_return;
    }
    throw Violation(location.get_path(), "expected mode {:o} or a later one, got {:o}",
                    get_mode(min_version), status.mode);
  }

  ClientContext& context_;
  SharedDirectory& directory_;
  runtime::Duration next_change_time_ = kChangeInterval;
};

class RecallWorkload final : public Workload {
 public:
  void preload(ClientPool& pool, const Directory& root) override {
    root_ = root;
    directory_.location = {&root_, "shared"};
    Directory created;
    pool.run_pipelined(1, [&](Backend& backend, std::size_t /*index*/) {
      return create_checked_directory(backend, directory_.location, created);
    });
  }

  std::unique_ptr<WorkloadClient> create_client(ClientContext& context) override {
    return std::make_unique<RecallClient>(context, directory_);
  }

  void verify(Measurement& measurement) override {
    auto& latencies = directory_.change_latencies;
    if (latencies.empty()) return measurement.add_warning("the run ended before its first change");
    std::ranges::sort(latencies);
    measurement.add_figure("changes", std::uint64_t{latencies.size()});
    measurement.add_figure("change_p50_ms", latencies[latencies.size() / 2].count());
    measurement.add_figure("change_max_ms", latencies.back().count());
    const ClusterUsage usage = measurement.sample_usage();
    for (const char* counter : {"recall_notifications", "recall_timeouts"}) {
      measurement.add_figure(counter, usage.get_counter(counter));
    }
  }

 private:
  Directory root_;
  SharedDirectory directory_;
};

}  // namespace

std::unique_ptr<Workload> create_recall_workload(const WorkloadOptions& /*options*/) {
  return std::make_unique<RecallWorkload>();
}

}  // namespace tetherfs::bench
