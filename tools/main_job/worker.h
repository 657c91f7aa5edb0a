#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include <nlohmann/json.hpp>

namespace tetherfs::main_job {

// One host's share of a stage. plan.py describes the fields that a plan sets.
struct Job {
  [[nodiscard]] int get_host_worker_count() const {
    return static_cast<int>(mounts.size()) * workers;
  }
  [[nodiscard]] int get_worker_count() const { return get_host_worker_count() * host_count; }

  std::string name;
  std::vector<std::string> mounts;
  std::vector<std::string> floor_addresses;  // If not empty, a file is three bare commits.
  int host_index = 0;
  int host_count = 0;
  int workers = 0;
  int project_count = 0;
  double rate = 0;
  double seconds = 0;
  int files = 0;
  int content_bytes = 0;
  double timeout_seconds = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Job, name, mounts, floor_addresses, host_index, host_count,
                                   workers, project_count, rate, seconds, files, content_bytes,
                                   timeout_seconds)

// Seconds since the Unix epoch, on which the hosts agree.
[[nodiscard]] double get_time();
void sleep_until(double time);

// What the workers of one host have measured in one phase. Thread-safe.
class PhaseReport {
 public:
  explicit PhaseReport(double start_time) : start_time_(start_time) {}

  [[nodiscard]] double get_start_time() const { return start_time_; }
  [[nodiscard]] int get_finished_worker_count() const;
  [[nodiscard]] nlohmann::json to_json() const;

  void record_call(const char* name, double seconds);
  // A file that never starts has no `call_time`, and counts with its delay so far.
  void record_file(int worker_index, double scheduled_time, std::optional<double> call_time);
  void record_error(const std::string& message);
  void record_finished_worker(int worker_index);

 private:
  using Histogram = std::map<int, long>;  // The key is 16 * log2(microseconds), rounded up.

  const double start_time_;
  mutable std::mutex mutex_;
  std::map<std::string, Histogram> call_histograms_;
  std::map<int, Histogram> histograms_by_scheduled_second_;
  std::map<int, long> file_counts_by_second_;
  std::map<int, long> file_counts_by_worker_;
  std::map<int, double> finish_seconds_by_worker_;
  std::vector<std::string> errors_;
  double longest_seconds_ = 0;
};

// Each phase throws at the first call that fails, so a worker's files are numbered without a gap.
class Worker {
 public:
  // `job` must outlive the worker.
  Worker(const Job& job, int local_index);

  [[nodiscard]] int get_index() const { return index_; }
  // Creates the worker's directories, or its connection to a floor server.
  void prepare_publication(PhaseReport& report);
  void publish_files(PhaseReport& report) const;
  // Reads the files of one worker of the next host. `file_counts` has an element per worker.
  void verify_files(PhaseReport& report, const std::vector<int>& file_counts) const;

 private:
  [[nodiscard]] std::string get_project_path(int worker_index) const;
  [[nodiscard]] std::string get_private_path() const;
  [[nodiscard]] std::string make_content(const std::string& name) const;
  void publish_file(PhaseReport& report, int file_index) const;
  void commit_three_times() const;

  const Job& job_;
  const int index_;
  const std::string root_;
  int floor_socket_ = -1;
};

}  // namespace tetherfs::main_job
