#include "control/projects/project_table.h"

#include <algorithm>
#include <string>
#include <utility>

#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include "base/ids.h"
#include "protocol/trash.h"
#include "protocol/usage.h"

namespace tetherfs::control {
namespace {

constexpr std::size_t kMaxProjectNameBytes = 64;

// Why a change is refused. Empty if it is not.
using Refusal = std::string;

bool is_project_name(const std::string& name) {
  const auto is_allowed = [](char byte) {
    return absl::ascii_isalnum(byte) || byte == '.' || byte == '_' || byte == '-';
  };
  return !name.empty() && name.size() <= kMaxProjectNameBytes &&
         absl::ascii_isalnum(name.front()) && std::ranges::all_of(name, is_allowed);
}

template <typename Message, typename Predicate>
void erase_messages(google::protobuf::RepeatedPtrField<Message>& messages, Predicate predicate) {
  messages.erase(std::remove_if(messages.begin(), messages.end(), predicate), messages.end());
}

Refusal check_retention(std::uint64_t retention_seconds) {
  if (std::cmp_less_equal(retention_seconds,
                          std::chrono::seconds(protocol::kMaxTrashRetention).count()))
    return {};
  return fmt::format("the trash retention of {} s exceeds {} days", retention_seconds,
                     protocol::kMaxTrashRetention.count());
}

Refusal create_project(const proto::Project& project, std::uint64_t id, proto::ProjectTable& table,
                       proto::ChangeProjectsReply& reply) {
  if (!is_project_name(project.name())) {
    return fmt::format(
        "a project name has up to {} letters, digits, '.', '_' and '-', and starts with a letter "
        "or digit",
        kMaxProjectNameBytes);
  }
  if (project.root() == 0 || !is_partition(get_partition(ObjectId{project.root()}))) {
    return fmt::format("the root {} is not an object id", project.root());
  }
  if (Refusal refusal = check_retention(project.trash_retention_seconds()); !refusal.empty())
    return refusal;
  for (const proto::Project& other : table.projects()) {
    if (other.name() == project.name() && other.root() == project.root()) {
      if (other.trash_retention_seconds() != project.trash_retention_seconds()) {
        return fmt::format(
            "project {} exists with another trash retention; see tetherfs project set",
            other.name());
      }
      reply.set_project(other.id());
      return {};
    }
    if (other.name() == project.name()) {
      return fmt::format("project {} exists with another root directory", other.name());
    }
    if (other.root() == project.root()) {
      return fmt::format("the directory is already the root of project {}", other.name());
    }
    if (other.id() == id) return fmt::format("the id {} is in use; run the command again", id);
  }
  if (table.projects_size() >= protocol::kMaxProjectCount) {
    return fmt::format("the limit of {} projects is reached", protocol::kMaxProjectCount);
  }
  if (id == 0) {
    id = table.last_project_id() + 1;
    table.set_last_project_id(id);
  }
  proto::Project& added = *table.add_projects() = project;
  added.set_id(id);
  reply.set_project(added.id());
  return {};
}

void remove_project(std::uint64_t id, proto::ProjectTable& table) {
  erase_messages(*table.mutable_projects(),
                 [&](const proto::Project& project) { return project.id() == id; });
  erase_messages(*table.mutable_quotas(), [&](const proto::Quota& quota) {
    return quota.scope().has_project() && quota.scope().project() == id;
  });
}

Refusal set_trash_policy(const proto::TrashPolicy& policy, proto::ProjectTable& table) {
  if (Refusal refusal = check_retention(policy.retention_seconds()); !refusal.empty())
    return refusal;
  for (proto::Project& project : *table.mutable_projects()) {
    if (project.id() != policy.project()) continue;
    project.set_trash_retention_seconds(policy.retention_seconds());
    project.clear_may_have_lost_retention();
    return {};
  }
  return fmt::format("no project has the id {}", policy.project());
}

Refusal set_trash_eviction_percent(std::uint32_t percent, proto::ProjectTable& table) {
  if (percent < 1 || percent > 100)
    return fmt::format("the percentage {} is not from 1 to 100", percent);
  table.set_trash_eviction_percent(percent);
  return {};
}

Refusal set_quota(const proto::ChangeProjectsRequest::SetQuota& change,
                  proto::ProjectTable& table) {
  const proto::UsageScope& scope = change.quota().scope();
  if (!scope.has_project() && !scope.has_uid()) return "a quota needs a project, a uid or both";
  if (scope.has_project() &&
      std::ranges::count(table.projects(), scope.project(), &proto::Project::id) == 0) {
    return fmt::format("no project has the id {}", scope.project());
  }
  const auto has_scope = [&](const proto::Quota& quota) {
    return protocol::decode(quota.scope()) == protocol::decode(scope);
  };
  const auto stored = std::ranges::find_if(table.quotas(), has_scope);
  const bool is_new = stored == table.quotas().end();
  proto::Quota quota = is_new ? proto::Quota() : *stored;
  quota.MergeFrom(change.quota());
  quota.clear_usage();
  if (change.clears_max_bytes()) quota.clear_max_bytes();
  if (change.clears_max_files()) quota.clear_max_files();
  const bool has_limit = quota.has_max_bytes() || quota.has_max_files();
  if (is_new && has_limit && table.quotas_size() >= protocol::kMaxQuotaCount) {
    return fmt::format("the limit of {} quotas is reached", protocol::kMaxQuotaCount);
  }
  erase_messages(*table.mutable_quotas(), has_scope);
  if (has_limit) *table.add_quotas() = std::move(quota);
  return {};
}

}  // namespace

// The range lies above every id of the counter, and is exact in JSON.
std::uint64_t make_project_id(std::uint64_t random_value) {
  constexpr std::uint64_t kFirstRandomId = std::uint64_t{1} << 52;
  return kFirstRandomId + random_value % kFirstRandomId;
}

proto::ChangeProjectsReply apply_project_change(const proto::ChangeProjectsRequest& request,
                                                proto::ProjectTable& table) {
  proto::ChangeProjectsReply reply;
  switch (request.change_case()) {
    case proto::ChangeProjectsRequest::kCreateProject:
      reply.set_refusal(
          create_project(request.create_project(), request.new_project_id(), table, reply));
      break;
    case proto::ChangeProjectsRequest::kRemoveProject:
      remove_project(request.remove_project(), table);
      break;
    case proto::ChangeProjectsRequest::kSetQuota:
      reply.set_refusal(set_quota(request.set_quota(), table));
      break;
    case proto::ChangeProjectsRequest::kSetTrashPolicy:
      reply.set_refusal(set_trash_policy(request.set_trash_policy(), table));
      break;
    case proto::ChangeProjectsRequest::kSetTrashEvictionPercent:
      reply.set_refusal(set_trash_eviction_percent(request.set_trash_eviction_percent(), table));
      break;
    case proto::ChangeProjectsRequest::CHANGE_NOT_SET:
      reply.set_refusal("the request has no change that this release knows");
      break;
  }
  if (reply.refusal().empty()) table.set_version(table.version() + 1);
  reply.set_table_version(table.version());
  return reply;
}

}  // namespace tetherfs::control
