#pragma once

#include <chrono>
#include <optional>
#include <string>
#include <utility>

#include <fmt/core.h>

#include "protocol/usage.h"
#include "rpc/routing/router.h"
#include "simulation/outcome.h"
#include "simulation/runtime/process.h"
#include "simulation/runtime/simulation.h"

namespace tetherfs::simulation {

// Runs the simulation until `call` returns. Throws SeedFailure at a timeout.
template <typename T>
Result<T> run_call(Simulation& simulation, Task<Result<T>> call) {
  auto result = simulation.try_run_task(std::move(call), std::chrono::seconds(60));
  if (!result) throw SeedFailure(Outcome::kNoProgress, "a call of the project checks timed out");
  return std::move(*result);
}

// Also throws unless the result is `expected_error`, or a success if that is empty.
template <typename T>
Result<T> expect_result(Simulation& simulation, std::string_view call_name, Task<Result<T>> call,
                        std::optional<Error> expected_error = std::nullopt) {
  Result<T> result = run_call(simulation, std::move(call));
  if (expected_error ? result.has_error(*expected_error) : result.has_value()) return result;
  throw SeedFailure(Outcome::kViolation,
                    fmt::format("{}: expected {}, got {}", call_name,
                                expected_error ? get_message(*expected_error) : "success",
                                result ? "success" : get_message(result.error())));
}

[[nodiscard]] proto::ChangeProjectsRequest make_project_creation(
    ObjectId root, const std::string& name, std::uint64_t trash_retention_seconds = 0);
[[nodiscard]] proto::ChangeProjectsRequest make_project_removal(std::uint64_t project);
// An empty `limit` removes the quota.
[[nodiscard]] proto::ChangeProjectsRequest make_quota_change(protocol::UsageScope scope,
                                                             std::optional<protocol::Usage> limit);

// A machine that changes projects and quotas, and reads the usage.
class ProjectAdmin {
 public:
  ProjectAdmin(Simulation& simulation, const proto::ClusterMap& cluster_map,
               std::string address = "admin-projects");
  ~ProjectAdmin() { process_.crash(); }

  // Repeats `change` in the background until it has a reply.
  void start_change(proto::ChangeProjectsRequest change);

  // The remaining functions run the simulation, and throw SeedFailure at a timeout.

  // Returns ChangeProjectsReply.project after wait_until_settled.
  std::uint64_t apply_change(proto::ChangeProjectsRequest change);
  // Waits until every change is applied everywhere and the control group reports no retagging.
  proto::GetUsageReply wait_until_settled();

 private:
  Task<Result<proto::Response>> send_change(proto::ChangeProjectsRequest change);
  Task<Result<proto::Response>> send_request(proto::Request request);

  Simulation& simulation_;
  Process process_;
  rpc::ConnectionPool pool_;
  rpc::Router router_;
  runtime::TaskScope changes_;
};

}  // namespace tetherfs::simulation
