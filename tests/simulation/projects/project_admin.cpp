#include "simulation/projects/project_admin.h"

#include <memory>

#include <spdlog/spdlog.h>

#include "base/check.h"
#include "simulation/discard_result.h"

namespace tetherfs::simulation {

using namespace std::chrono_literals;

proto::ChangeProjectsRequest make_project_creation(ObjectId root, const std::string& name,
                                                   std::uint64_t trash_retention_seconds) {
  proto::ChangeProjectsRequest change;
  change.mutable_create_project()->set_root(to_underlying(root));
  change.mutable_create_project()->set_name(name);
  change.mutable_create_project()->set_trash_retention_seconds(trash_retention_seconds);
  return change;
}

proto::ChangeProjectsRequest make_project_removal(std::uint64_t project) {
  proto::ChangeProjectsRequest change;
  change.set_remove_project(project);
  return change;
}

proto::ChangeProjectsRequest make_quota_change(protocol::UsageScope scope,
                                               std::optional<protocol::Usage> limit) {
  proto::ChangeProjectsRequest change;
  change.mutable_set_quota()->set_clears_max_bytes(!limit);
  change.mutable_set_quota()->set_clears_max_files(!limit);
  proto::Quota& quota = *change.mutable_set_quota()->mutable_quota();
  *quota.mutable_scope() = protocol::encode(scope);
  if (limit) {
    quota.set_max_bytes(limit->byte_count);
    quota.set_max_files(limit->file_count);
  }
  return change;
}

ProjectAdmin::ProjectAdmin(Simulation& simulation, const proto::ClusterMap& cluster_map,
                           std::string address)
    : simulation_(simulation),
      process_(simulation, std::move(address)),
      pool_(process_.get_loop(), process_.get_network(),
            {.file_system_id = cluster_map.parameters().file_system_id()}),
      router_(process_.get_loop(), pool_, std::make_shared<proto::ClusterMap>(cluster_map)) {}

void ProjectAdmin::start_change(proto::ChangeProjectsRequest change) {
  changes_.spawn(discard_result(send_change(std::move(change))));
}

std::uint64_t ProjectAdmin::apply_change(proto::ChangeProjectsRequest change) {
  const proto::ChangeProjectsReply reply =
      expect_result(simulation_, "change_projects", send_change(std::move(change)))
          ->change_projects();
  if (!reply.refusal().empty()) throw SeedFailure(Outcome::kViolation, reply.refusal());
  wait_until_settled();
  return reply.project();
}

proto::GetUsageReply ProjectAdmin::wait_until_settled() {
  proto::Request request;
  request.mutable_get_usage();
  for (const Duration deadline = simulation_.get_time() + 60s;; simulation_.run_for(200ms)) {
    const bool is_idle = changes_.get_task_count() == 0;
    proto::GetUsageReply state =
        expect_result(simulation_, "get_usage", send_request(request))->usage();
    if (is_idle && state.applied_version() == state.table().version() &&
        state.uncounted_partitions().empty() && state.is_retag_state_known() &&
        state.retagging_projects().empty()) {
      return state;
    }
    if (simulation_.get_time() > deadline) {
      throw SeedFailure(Outcome::kNoProgress,
                        "retagging does not end: " + state.ShortDebugString());
    }
  }
}

Task<Result<proto::Response>> ProjectAdmin::send_change(proto::ChangeProjectsRequest change) {
  spdlog::info("project change {}", change.ShortDebugString());
  proto::Request request;
  *request.mutable_change_projects() = std::move(change);
  auto response = co_await send_request(std::move(request));
  check(response.has_value(), "a project change without a deadline gets a reply");
  co_return response;
}

Task<Result<proto::Response>> ProjectAdmin::send_request(proto::Request request) {
  request.set_group(to_underlying(kControlGroup));
  return router_.call(std::move(request), runtime::kNoDeadline);
}

}  // namespace tetherfs::simulation
