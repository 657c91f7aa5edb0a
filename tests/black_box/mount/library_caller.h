#pragma once

#include <chrono>
#include <string>
#include <thread>
#include <utility>

#include <fmt/format.h>

#include "black_box/mount/mount_caller.h"

namespace tetherfs::black_box::mount {

// Makes calls through the library client of one host, without a timeout, and records them. Paths
// are relative to the workload's directory.
class LibraryCaller {
 public:
  static constexpr uid_t kRootUser = 0;

  template <typename Value, typename... Parameters>
  using Operation = Task<Result<Value>> (Client::*)(Context, Parameters...);

  LibraryCaller(CallLog& log, std::size_t host_index) : log_(log), host_index_(host_index) {}

  [[nodiscard]] std::string get_absolute_path(const std::string& path) const {
    return fmt::format("/{}/{}", get_context().directory_name, path);
  }

  ObjectId resolve_object(const std::string& path) {
    const auto attributes =
        run_read("lookup_path", path, kRootUser, &Client::lookup_path, get_absolute_path(path));
    if (!attributes) log_.report_violation("the library did not find " + path, path);
    return attributes->id;
  }

  template <typename Value, typename... Parameters>
  Result<Value> run_call(CallDescription description, uid_t user,
                         Operation<Value, Parameters...> operation, const auto&... arguments) {
    log_.get_state().throw_if_aborted();
    description.name.insert(0, "library ");
    const std::size_t index = log_.record_invocation(host_index_, std::move(description));
    const auto start_operation = [&](Client& client) {
      return (client.*operation)({{.uid = user}, /*timeout=*/std::nullopt}, arguments...);
    };
    Result<Value> result = log_.get_state().get_client(host_index_).submit(start_operation).get();
    log_.record_return(index, std::string(result ? "ok" : get_message(result.error())),
                       result.has_error(Error::kOutcomeUnknown));
    return result;
  }

  template <typename Value, typename... Parameters>
  CallResult<Value> run_read(const char* name, const std::string& path, uid_t user,
                             Operation<Value, Parameters...> operation, const auto&... arguments) {
    return run_call({name, {path}}, user, operation, arguments...).map_error(to_errno);
  }

  // Any error is a violation, except that this throws OutcomeUnknown after a session has expired.
  void run_mutation(const char* name, const std::string& path, uid_t user, auto operation,
                    const auto&... arguments) {
    const PendingCalls::Scope pending_call(get_context().pending_calls,
                                           fmt::format("{}({})", name, path));
    while (true) {
      const WallTime start = get_wall_time();
      const auto result = run_call({name, {path}, true}, user, operation, arguments...);
      if (result) return;
      throw_if_session_expired(result.error(), start);
      if (result.error() != Error::kNoSpace || !get_context().has_few_object_numbers()) {
        log_.report_violation(fmt::format("{}({}) failed", name, path), path);
      }
      std::this_thread::sleep_for(std::chrono::milliseconds(100));
    }
  }

  // `error` is that of a mutation which began at `start`.
  void throw_if_session_expired(Error error, WallTime start) const {
    if (error == Error::kOutcomeUnknown && get_context().faults.may_have_expired_session(start))
      throw OutcomeUnknown();
  }

 private:
  [[nodiscard]] const WorkloadContext& get_context() const {
    return log_.get_state().get_context();
  }

  CallLog& log_;
  std::size_t host_index_;
};

}  // namespace tetherfs::black_box::mount
