#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "simulation/mounts/application.h"
#include "simulation/mounts/fault_log.h"
#include "simulation/mounts/file_history.h"
#include "simulation/outcome.h"

namespace tetherfs::simulation::mounts {

// What all scenarios of a seed share.
struct Environment {
  Random& random;
  Counters& counters;
  FaultLog fault_log;
  std::uint64_t page_size = 0;
  bool are_faults_active = false;
  EventIndex event_count = 0;
  EventIndex last_host_fault_at = 0;
  // The host of the last write that may be unstored. A fault has the most effect there.
  std::optional<std::size_t> writer_host_index{};
};

// A short program that several threads of several hosts run on files of their own, and its checker.
// Every error is a violation unless the scenario expects it, or the FaultLog permits it.
class Scenario {
 public:
  // `environment` must outlive the scenario. `name` is the prefix of its files' names.
  Scenario(Environment& environment, std::string name)
      : environment_(environment),
        name_(std::move(name)),
        start_time_(environment.fault_log.get_time()),
        phase_start_time_(start_time_) {}
  Scenario(const Scenario&) = delete;
  Scenario& operator=(const Scenario&) = delete;
  virtual ~Scenario() = default;

  // The task is destroyed if the daemon of its host is killed.
  virtual Task<void> run_thread(Application application) = 0;
  // Call before check_final_state. Its calls may then fail only to refuse a publication, or for a
  // new cause.
  void start_final_phase() { phase_start_time_ = get_fault_log().get_time(); }
  // Runs on each host, after the threads and the faults have ended.
  virtual Task<void> check_final_state(Application application) = 0;
  // Call after check_final_state. Throws SeedFailure.
  void check_results() const;

  [[nodiscard]] const std::string& get_name() const { return name_; }

 protected:
  [[nodiscard]] Random& get_random() const { return environment_.random; }
  [[nodiscard]] std::uint64_t get_page_size() const { return environment_.page_size; }
  [[nodiscard]] bool are_faults_active() const { return environment_.are_faults_active; }
  [[nodiscard]] FaultLog& get_fault_log() const { return environment_.fault_log; }
  [[nodiscard]] EventIndex record_event() const { return ++environment_.event_count; }
  [[nodiscard]] EventIndex get_last_host_fault() const { return environment_.last_host_fault_at; }
  void record_unstored_write(const Application& application) const {
    environment_.writer_host_index = application.get_host_index();
  }
  // The bytes are never zero.
  [[nodiscard]] std::string generate_data(std::uint64_t length) const;
  [[nodiscard]] Duration generate_pause() const;

  // Counts the call, and returns whether it succeeded.
  template <typename T>
  bool check_status(const Application& application, std::string_view call_name,
                    const Result<T>& result) {
    record_call(application, call_name, result ? std::nullopt : std::optional(result.error()));
    return result.has_value();
  }
  // For a call without a fence on the file or directory `path`, which a truncation may fail.
  template <typename T>
  bool check_unfenced_status(const Application& application, std::string_view call_name,
                             const std::string& path, const Result<T>& result) {
    if (!result.has_error(Error::kWriterRevoked))
      return check_status(application, call_name, result);
    truncated_paths_.erase(application.format_name());
    if (!may_meet_rerun(application, call_name, path))
      return check_status(application, call_name, result);
    count_refusal(call_name);
    return false;
  }
  // For a call that may fill pages. Rule K5 fails a READ if the kernel does not accept a smaller
  // size in time, which requires that another host has truncated the file.
  template <typename T>
  bool check_read_status(const Application& application, std::string_view call_name,
                         const Result<T>& result) {
    if (!result.has_error(Error::kUnavailable) || call_name == "direct_read" ||
        truncating_host_indexes_.size() ==
            truncating_host_indexes_.count(application.get_host_index()))
      return check_status(application, call_name, result);
    count_refusal(call_name);
    return false;
  }
  void record_truncation(const Application& application) {
    truncating_host_indexes_.insert(application.get_host_index());
  }
  // For a truncation of `path` to zero. The next check_status of `application` finishes it.
  void start_truncation(const Application& application, std::string path) {
    truncated_paths_[application.format_name()] = std::move(path);
  }
  // Opens the file `name_`. A writable open acquires a fence, which may fail another host's link.
  Task<Result<FilePointer>> open_scenario_file(Application& application, int flags);
  // For an error that the scenario expects, and that has no effect.
  void count_refusal(std::string_view call_name);
  void report_violation(const Application& application, std::string_view message);
  // Returns the first violation among the results that only the final state can decide.
  [[nodiscard]] virtual std::optional<std::string> find_deferred_violation() const {
    return std::nullopt;
  }

 private:
  struct CallError {
    std::size_t host_index = 0;
    Error error{};
    bool is_publication = false;
    TimeRange cause_range;
    std::string message;
  };

  struct WritableOpens {
    int running_count = 0;
    Duration last_end_time{};
  };

  [[nodiscard]] bool is_permitted(const CallError& call) const;
  // See "Calls without a fence" in docs/writers.md.
  [[nodiscard]] bool may_meet_rerun(const Application& application, std::string_view call_name,
                                    const std::string& path) const;
  void record_call(const Application& application, std::string_view call_name,
                   std::optional<Error> error);

  Environment& environment_;
  const std::string name_;
  const Duration start_time_;
  Duration phase_start_time_;
  std::set<std::size_t> truncating_host_indexes_;
  std::map<std::string, std::string> truncated_paths_;    // Of running truncations, by thread name.
  std::map<std::string, Duration> truncation_end_times_;  // By path.
  std::map<std::size_t, Duration> host_truncation_times_;  // Of the last success, by host index.
  std::map<std::size_t, WritableOpens> writable_opens_;    // Of `name_`, by host index.
  std::optional<std::string> first_violation_;
  std::vector<CallError> errors_;
};

}  // namespace tetherfs::simulation::mounts
