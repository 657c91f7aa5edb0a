#include "control/control_group.h"

#include <algorithm>
#include <utility>

#include <spdlog/spdlog.h>

#include "base/check.h"
#include "base/error_table.h"
#include "control/map_validation.h"
#include "control/projects/project_table.h"
#include "control/snapshots/snapshot_catalog.h"
#include "control/trust_policy.h"
#include "protocol/features.h"
#include "protocol/history.h"
#include "protocol/key_scope.h"
#include "protocol/map_update.h"
#include "storage/record.h"

namespace tetherfs::control {
namespace {

constexpr storage::RowKey kMapRow{.table = 1, .id = 0};
constexpr std::string_view kMapColumn = "map";
constexpr storage::RowKey kProjectRow{.table = 1, .id = 1};
constexpr std::string_view kProjectColumn = "projects";
constexpr storage::RowKey kSnapshotRow{.table = 1, .id = 60};
constexpr std::string_view kSnapshotColumn = "snapshots";

// The log and the store of a restored backup have maps of the file system that it was made of,
// until its forced recovery replaces them.
bool is_same_file_system(const proto::ClusterMap& first, const proto::ClusterMap& second) {
  return first.parameters().file_system_id() == second.parameters().file_system_id();
}

bool is_logged_map_valid(const proto::ClusterMap& map, proto::FileSystemParameters parameters) {
  parameters.set_file_system_id(map.parameters().file_system_id());
  return is_map_valid(map, parameters);
}

Result<proto::ClusterMap> compute_next_map(const proto::ControlCommand& command,
                                           std::optional<proto::ClusterMap> map) {
  if (command.has_seed_map()) return map.value_or(command.seed_map());
  Result<void> status;
  if (command.has_recovered_map()) {
    const std::uint64_t epoch = command.recovered_map().recovery_epoch();
    if (!map || map->version() < command.recovered_map().version() ||
        !is_same_file_system(*map, command.recovered_map()))
      map = command.recovered_map();
    map->set_recovery_epoch(epoch);
    map->set_version(std::max(map->version() + protocol::kMinEpochSkip, epoch));
  } else if (map && command.has_update_map()) {
    status = protocol::apply_map_update(command.update_map(), *map);
  } else if (map && command.has_add_trust_policy()) {
    status = add_trust_policy(command.add_trust_policy(), *map);
  } else {
    return Error::kUnsupported;
  }
  if (!status) return status.error();
  return std::move(*map);
}

// Removes other projects, and the quotas and counters that cover them.
void limit_to_scope(const proto::KeyScope& scope, proto::GetUsageReply& reply) {
  const auto erase_others = [&scope](auto* items, const auto& get_project) {
    const auto is_other = [&](const auto& item) {
      return !protocol::is_in_scope(scope, get_project(item));
    };
    items->erase(std::remove_if(items->begin(), items->end(), is_other), items->end());
  };
  const auto get_scope_project = [](const auto& item) { return item.scope().project(); };
  erase_others(reply.mutable_table()->mutable_projects(), std::mem_fn(&proto::Project::id));
  erase_others(reply.mutable_table()->mutable_quotas(), get_scope_project);
  erase_others(reply.mutable_counters(), get_scope_project);
  erase_others(reply.mutable_retagging_projects(), std::identity());
}

}  // namespace

Task<proto::Response> ControlGroup::handle_request(const proto::Request& request) {
  if (request.has_change_membership())
    co_return co_await change_membership(request.change_membership());
  proto::Response response;
  Result<void> status = co_await wait_for_current_map();
  if (status &&
      (request.has_change_projects() || request.has_get_usage() || request.has_report_usage())) {
    response.set_error(encode_status(co_await handle_project_request(request, response)));
    co_return response;
  }
  if (status && request.has_tree_snapshot())
    co_return co_await handle_snapshot_request(request.tree_snapshot());
  if (status && request.has_add_trust_policy()) {
    proto::ControlCommand command;
    *command.mutable_add_trust_policy() = request.add_trust_policy();
    status = co_await propose_command(std::move(command));
  }
  response.set_error(encode_status(status));
  if (status && map_->version() > request.get_cluster_map().known_version()) {
    *response.mutable_cluster_map() = *map_;
  }
  co_return response;
}

Task<proto::Response> ControlGroup::change_membership(const proto::MembershipRequest& request) {
  Result<proto::MembershipReply> reply = Error::kNotLeader;
  if (controller_) reply = co_await controller_->change_membership(request);
  proto::Response response;
  response.set_error(encode_status(reply));
  if (reply) *response.mutable_change_membership() = std::move(*reply);
  co_return response;
}

Task<proto::Response> ControlGroup::handle_snapshot_request(
    const proto::TreeSnapshotRequest& request) {
  Result<proto::TreeSnapshotReply> reply = Error::kNotLeader;
  if (const std::shared_ptr<SnapshotManager> manager = snapshots_)
    reply = co_await manager->handle_request(request);
  proto::Response response;
  response.set_error(encode_status(reply));
  if (reply) *response.mutable_tree_snapshot() = std::move(*reply);
  co_return response;
}

Task<Result<void>> ControlGroup::handle_project_request(const proto::Request& request,
                                                        proto::Response& response) {
  if (!usage_ || protocol::is_feature_version_pending(get_map())) co_return Error::kNotLeader;
  usage_->set_partition_count(get_map().partitions_size());
  const runtime::MonotonicTime now = shard_.loop.get_monotonic_time();
  if (request.has_report_usage()) {
    // While a snapshot exists, a purge could empty the trash and free nothing.
    const double fill_percent =
        snapshot_catalog_.snapshots().empty() ? controller_->get_fill_percent() : 0;
    usage_->update_eviction_time(fill_percent, shard_.loop.get_wall_time(), now);
    *response.mutable_report_usage() = usage_->handle_report(request.report_usage(), now);
  } else if (request.has_get_usage()) {
    *response.mutable_usage() = usage_->get_usage(request.get_usage(), now);
    if (request.has_key_scope()) limit_to_scope(request.key_scope(), *response.mutable_usage());
  } else {
    proto::ControlCommand command;
    *command.mutable_change_projects() = request.change_projects();
    command.mutable_change_projects()->set_new_project_id(
        make_project_id(shard_.loop.generate_random()));
    const Result<std::any> applied = co_await propose(std::move(command));
    if (!applied) co_return applied.error();
    *response.mutable_change_projects() = std::any_cast<proto::ChangeProjectsReply>(*applied);
  }
  co_return {};
}

Task<Result<void>> ControlGroup::wait_for_current_map() {
  // The barrier does not cover a map that commits meanwhile, and a follower may apply that first.
  const std::uint64_t known_version = seed_map_.version();
  const Result<void> barrier = co_await replica_.wait_for_read_barrier();
  if (!barrier ||
      (map_ && map_->version() >= known_version && is_same_file_system(*map_, seed_map_)))
    co_return barrier;

  proto::ControlCommand command;
  if (map_) {
    // A peer has supplied a map that a rolled-back disk made this group lose.
    *command.mutable_recovered_map() = seed_map_;
  } else {
    *command.mutable_seed_map() = seed_map_;
  }
  co_return co_await propose_command(std::move(command));
}

Task<Result<std::any>> ControlGroup::propose(proto::ControlCommand command) {
  const std::optional<Term> term = replica_.get_leader_term();
  if (!term) co_return Error::kNotLeader;
  command.DiscardUnknownFields();
  co_return co_await replica_.propose(*term, command.SerializeAsString());
}

Task<Result<void>> ControlGroup::propose_command(proto::ControlCommand command) {
  const Result<std::any> applied = co_await propose(std::move(command));
  if (!applied) co_return applied.error();
  co_return std::any_cast<Result<void>>(*applied);
}

std::vector<std::string> ControlGroup::make_recovery_commands(
    const proto::ForceRecoveryRequest& request) const {
  proto::ControlCommand command;
  *command.mutable_recovered_map() = request.cluster_map();
  command.DiscardUnknownFields();
  return {command.SerializeAsString()};
}

void ControlGroup::on_leadership_gained(Term /*term*/) {
  usage_.emplace(projects_);
  controller_.emplace(shard_, *this);
  snapshots_ = std::make_shared<SnapshotManager>(shard_, *this, snapshot_catalog_);
  snapshots_->watch_catalog();
}

void ControlGroup::on_leadership_lost() {
  usage_.reset();
  controller_->fail_requests();
  controller_.reset();
  std::exchange(snapshots_, nullptr)->stop();
}

storage::CellValidator ControlGroup::get_cell_validator() const {
  return [parameters = seed_map_.parameters()](storage::RowKey row, std::string_view /*column*/,
                                               std::string_view value) {
    if (row == kProjectRow)
      return storage::try_parse_record<proto::ProjectTable>(value).has_value();
    if (row == kSnapshotRow)
      return storage::try_parse_record<proto::TreeSnapshotCatalog>(value).has_value();
    if (row != kMapRow) return true;
    const auto map = storage::try_parse_record<proto::ClusterMap>(value);
    return map && is_logged_map_valid(*map, parameters);
  };
}

void ControlGroup::load() {
  projects_ =
      storage::find_record<proto::ProjectTable>(replica_.get_store(), kProjectRow, kProjectColumn)
          .value_or(proto::ProjectTable());
  snapshot_catalog_ = storage::find_record<proto::TreeSnapshotCatalog>(
                          replica_.get_store(), kSnapshotRow, kSnapshotColumn)
                          .value_or(proto::TreeSnapshotCatalog());
  map_.reset();
  if (const auto stored = replica_.get_store().get(kMapRow, kMapColumn)) {
    check(map_.emplace().ParseFromArray(stored->data(), static_cast<int>(stored->size())),
          "the stored cluster map is well formed");
    if (is_same_file_system(*map_, seed_map_)) on_map_changed_(*map_);
  }
}

std::any ControlGroup::apply(LogIndex /*index*/, std::string_view command) {
  proto::ControlCommand decoded;
  if (!decoded.ParseFromArray(command.data(), static_cast<int>(command.size()))) decoded.Clear();
  if (decoded.has_change_projects()) {
    proto::ChangeProjectsReply reply = apply_project_change(decoded.change_projects(), projects_);
    store_projects();
    if (map_ && copy_eviction_percent_to_map()) {
      map_->set_version(map_->version() + 1);
      store_map();
    }
    return reply;
  }
  if (decoded.has_tree_snapshot()) {
    proto::TreeSnapshotReply reply =
        apply_snapshot_command(decoded.tree_snapshot(), get_map(), snapshot_catalog_);
    store_snapshot_catalog();
    return reply;
  }
  Result<proto::ClusterMap> next_map = compute_next_map(decoded, map_);
  if (!next_map) return Result<void>(next_map.error());
  if (!is_logged_map_valid(*next_map, seed_map_.parameters())) {
    spdlog::error("ignoring a command for an inconsistent cluster map, version {}",
                  next_map->version());
    return Result<void>(Error::kInvalidArgument);
  }
  map_ = std::move(*next_map);
  if (decoded.has_recovered_map()) recover_projects();
  if (decoded.has_recovered_map() && !snapshot_catalog_.snapshots().empty()) {
    forget_pending_snapshots(snapshot_catalog_);
    store_snapshot_catalog();
  }
  // The command may have activated the feature.
  if (decoded.has_update_map()) copy_eviction_percent_to_map();
  store_map();
  return Result<void>();
}

void ControlGroup::recover_projects() {
  if (!protocol::is_feature_active(get_map(), protocol::Feature::kRecoveredRetentions)) return;
  const std::uint32_t percent = get_map().trash_eviction_percent();
  if (projects_.projects().empty() && percent == 0) return;
  for (proto::Project& project : *projects_.mutable_projects())
    project.set_may_have_lost_retention(true);
  if (percent != 0) projects_.set_trash_eviction_percent(percent);
  projects_.set_version(projects_.version() + 1);
  store_projects();
}

bool ControlGroup::copy_eviction_percent_to_map() {
  if (!map_ || !protocol::is_feature_active(*map_, protocol::Feature::kRecoveredRetentions) ||
      map_->trash_eviction_percent() == projects_.trash_eviction_percent()) {
    return false;
  }
  map_->set_trash_eviction_percent(projects_.trash_eviction_percent());
  return true;
}

void ControlGroup::store_projects() {
  replica_.get_store().put(kProjectRow, kProjectColumn, projects_.SerializeAsString());
}

void ControlGroup::store_snapshot_catalog() {
  replica_.get_store().put(kSnapshotRow, kSnapshotColumn, snapshot_catalog_.SerializeAsString());
  if (snapshots_) snapshots_->watch_catalog();
}

void ControlGroup::store_map() {
  replica_.get_store().put(kMapRow, kMapColumn, get_map().SerializeAsString());
  if (is_same_file_system(get_map(), seed_map_)) on_map_changed_(get_map());
}

}  // namespace tetherfs::control
