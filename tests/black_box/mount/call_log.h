#pragma once

#include <cstdint>
#include <limits>
#include <mutex>
#include <string>
#include <string_view>
#include <vector>

#include "black_box/mount/workload_state.h"

namespace tetherfs::black_box::mount {

struct CallDescription {
  std::string name;                // Of the system call, with any flags.
  std::vector<std::string> paths;  // Relative to the workload's directory.
  bool is_mutation = false;
  // Judged by the inode numbers of the directories in the arguments, so this is a lower bound.
  bool is_cross_partition = false;
  bool creates_object = false;
};

// The system calls of one round. Thread-safe.
class CallLog {
 public:
  // A violation names `promise` unless it has another. set_promise replaces it.
  CallLog(WorkloadState& state, std::string round_name, std::string_view promise);

  [[nodiscard]] WorkloadState& get_state() const { return state_; }
  void set_promise(std::string_view promise);

  // Returns the index for the following methods.
  std::size_t record_invocation(std::size_t mount, CallDescription description);
  void record_return(std::size_t index, std::string result, bool is_unknown);
  void set_result(std::size_t index, std::string result);

  // Reports a violation with the last calls on `path`, its ancestors and its descendants. An empty
  // `path` selects no call.
  [[noreturn]] void report_violation(std::string_view message, std::string_view path);
  [[noreturn]] void report_violation(std::string_view promise, std::string_view message,
                                     std::string_view path);

  // Adds the calls to the workload's counts. A call is a conflict if it overlaps one of another
  // mount on a related path, and either is a mutation. No call may be in progress.
  void count_calls(const std::string& scenario_name);

 private:
  static constexpr std::uint64_t kNotReturned = std::numeric_limits<std::uint64_t>::max();

  struct Call {
    std::size_t mount = 0;
    CallDescription description;
    std::string result = "in progress";
    bool is_unknown = false;
    std::uint64_t invoked_at = 0;  // A position in the order of all invocations and returns.
    std::uint64_t returned_at = kNotReturned;
    WallTime start;
    WallTime end;
  };

  [[nodiscard]] std::string format_history(std::string_view path) const;
  [[nodiscard]] std::vector<bool> find_conflicts() const;

  WorkloadState& state_;
  std::string round_name_;
  std::mutex mutex_;
  std::string_view promise_;
  std::vector<Call> calls_;  // In the order of invocation.
  std::uint64_t next_event_ = 0;
};

}  // namespace tetherfs::black_box::mount
