#include "cli/projects/project_client.h"

#include <algorithm>
#include <chrono>
#include <functional>
#include <utility>

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include "base/escape.h"
#include "base/request_limits.h"
#include "cli/partition_caller.h"
#include "runtime/timer.h"

namespace tetherfs::cli {
namespace {

using Seconds = std::chrono::duration<double>;
using StateCondition = std::function<bool(const proto::GetUsageReply& state, Seconds elapsed)>;

constexpr runtime::Duration kPollInterval = std::chrono::milliseconds(100);
// After a change of the control group's leader, each partition reports within this time.
constexpr Seconds kReportTimeout{5};

template <typename StartTask>
auto run_requests(const ProjectClient& client, StartTask start_task) {
  PartitionCaller caller(client.config_path, client.timeout_seconds, protocol::Feature::kProjects);
  auto result = caller.run_task(start_task(caller));
  if (result.has_error(Error::kNotPermitted)) {
    throw SetupError("this command needs the admin key; use admin.toml");
  }
  if (result.has_error(Error::kUnavailable)) {
    throw UnavailableError("a group has no leader; see tetherfs status");
  }
  if (!result) throw std::runtime_error(std::string(get_message(result.error())));
  return std::move(*result);
}

proto::Request make_control_request() {
  proto::Request request;
  request.set_group(to_underlying(kControlGroup));
  return request;
}

Task<Result<proto::GetUsageReply>> poll_state(StateCondition is_done, PartitionCaller& caller) {
  runtime::EventLoop& loop = caller.get_loop();
  proto::Request request = make_control_request();
  request.mutable_get_usage()->set_omits_counters(true);
  for (const auto start_time = loop.get_monotonic_time();;) {
    const auto response = co_await caller.call(request);
    if (!response) co_return response.error();
    if (is_done(response->usage(), loop.get_monotonic_time() - start_time)) {
      co_return response->usage();
    }
    co_await runtime::sleep_for(loop, kPollInterval);
  }
}

Task<Result<proto::GetUsageReply>> read_counters(PartitionCaller& caller) {
  const auto is_counted = [](const proto::GetUsageReply& state, Seconds elapsed) {
    return state.uncounted_partitions().empty() || elapsed > kReportTimeout;
  };
  if (const auto state = co_await poll_state(is_counted, caller); !state) co_return state;
  proto::Request request = make_control_request();
  request.mutable_get_usage();
  proto::GetUsageReply usage;
  do {
    auto response = co_await caller.call(request);
    if (!response) co_return response.error();
    proto::GetUsageReply& page = *response->mutable_usage();
    page.mutable_counters()->MergeFrom(usage.counters());
    page.mutable_uncounted_partitions()->MergeFrom(usage.uncounted_partitions());
    usage = std::move(page);
    *request.mutable_get_usage()->mutable_first_scope() = usage.next_scope();
  } while (usage.has_next_scope());
  co_return usage;
}

Task<Result<std::map<std::uint64_t, std::string>>> read_paths(const proto::ProjectTable& table,
                                                              PartitionCaller& caller) {
  constexpr int kBatchSize = kMaxPathBatch;
  std::map<std::uint64_t, std::string> paths;
  for (int first_index = 0; first_index < table.projects_size(); first_index += kBatchSize) {
    const int root_count = std::min(kBatchSize, table.projects_size() - first_index);
    proto::Request request;
    for (int index = 0; index < root_count; ++index) {
      request.mutable_resolve_paths()->add_objects(table.projects(first_index + index).root());
    }
    const auto response = co_await caller.call(std::move(request));
    if (!response) co_return response.error();
    const auto& items = response->resolve_paths().items();
    for (int index = 0; index < std::min(root_count, items.size()); ++index) {
      if (items[index].error() != 0) continue;
      paths[table.projects(first_index + index).id()] = items[index].path();
    }
  }
  co_return paths;
}

}  // namespace

void ProjectClient::add_options(CLI::App& command, bool needs_admin_key) {
  add_config_option(command, config_path,
                    needs_admin_key ? "Admin config file" : "Client config file");
  add_timeout_option(command, timeout_seconds);
}

proto::GetUsageReply ProjectClient::fetch_state() const {
  const auto accept_any = [](const auto& /*state*/, Seconds /*elapsed*/) { return true; };
  return run_requests(*this, std::bind_front(poll_state, accept_any));
}

proto::GetUsageReply ProjectClient::fetch_usage() const {
  return run_requests(*this, read_counters);
}

std::map<std::uint64_t, std::string> ProjectClient::resolve_roots(
    const proto::ProjectTable& table) const {
  return run_requests(*this, std::bind_front(read_paths, std::cref(table)));
}

std::pair<proto::Project, std::string> ProjectClient::find_project(const std::string& name) const {
  const proto::ProjectTable table = fetch_state().table();
  proto::ProjectTable selection;
  *selection.add_projects() =
      *std::ranges::find(table.projects(), get_project_id(table, name), &proto::Project::id);
  const std::map<std::uint64_t, std::string> paths = resolve_roots(selection);
  if (paths.empty()) {
    throw std::runtime_error(fmt::format(
        "the root directory of project {} is removed, or outside this key's root", name));
  }
  return {selection.projects(0), paths.begin()->second};
}

proto::ChangeProjectsReply ProjectClient::apply_change(
    const proto::ChangeProjectsRequest& change) const {
  proto::Request request = make_control_request();
  *request.mutable_change_projects() = change;
  proto::ChangeProjectsReply reply = run_requests(*this, [&](PartitionCaller& caller) {
                                       return caller.call(request);
                                     }).change_projects();
  if (!reply.refusal().empty()) throw std::runtime_error(reply.refusal());

  const auto is_applied = [&](const proto::GetUsageReply& state) {
    return state.applied_version() >= reply.table_version();
  };
  const auto is_done = [&](const proto::GetUsageReply& state, Seconds elapsed) {
    return is_applied(state) || elapsed.count() > timeout_seconds;
  };
  if (!is_applied(run_requests(*this, std::bind_front(poll_state, is_done)))) {
    throw UnavailableError(
        "the change is stored, but a partition does not follow it yet; see tetherfs status");
  }
  return reply;
}

void ProjectClient::wait_for_retagging(std::uint64_t project) const {
  const auto is_retagged = [&](const proto::GetUsageReply& state) {
    return state.is_retag_state_known() &&
           !absl::c_linear_search(state.retagging_projects(), project);
  };
  Seconds last_progress_time{};
  const auto is_done = [&](const proto::GetUsageReply& state, Seconds elapsed) {
    if (state.is_retag_state_known() && state.silent_partitions().empty())
      last_progress_time = elapsed;
    return is_retagged(state) || (elapsed - last_progress_time).count() > timeout_seconds;
  };
  if (!is_retagged(run_requests(*this, std::bind_front(poll_state, is_done)))) {
    throw UnavailableError(
        "the project is stored, but retagging waits for a partition; see tetherfs status");
  }
}

std::uint64_t get_project_id(const proto::ProjectTable& table, const std::string& name) {
  const auto project = std::ranges::find(table.projects(), name, &proto::Project::name);
  if (project != table.projects().end()) return project->id();
  throw std::runtime_error(
      fmt::format("no project is named \"{}\"; see tetherfs project list", escape_name(name)));
}

std::optional<std::string> describe_missing_usage(const proto::GetUsageReply& usage) {
  if (!usage.uncounted_partitions().empty()) {
    return fmt::format(
        "the usage lacks objects of partition {}, which is unavailable or is still counting after "
        "an "
        "upgrade",
        fmt::join(usage.uncounted_partitions(), ", "));
  }
  if (usage.silent_partitions().empty()) return std::nullopt;
  return fmt::format("the usage of partition {} is over 10 s old; see tetherfs status",
                     fmt::join(usage.silent_partitions(), ", "));
}

}  // namespace tetherfs::cli
