#include "metadata/projects/known_projects.h"

#include <limits>
#include <utility>
#include <vector>

namespace tetherfs::metadata {
namespace {

// No project has this id. An empty scope would be unlimited.
constexpr std::uint64_t kAbsentProject = std::numeric_limits<std::uint64_t>::max();

bool accesses_trash(const proto::Request& request) {
  return request.query().has_list_trash() || request.query().includes_trash() ||
         request.mutation().has_purge_trash();
}

}  // namespace

void KnownProjects::finish_report(std::optional<std::set<std::uint64_t>> projects) {
  last_finished_report_ = started_report_count_;
  if (projects) projects_ = std::move(projects);
}

Result<std::optional<proto::Request>> KnownProjects::limit_key_scope(
    const proto::Request& request) {
  using Copy = std::optional<proto::Request>;
  const auto& key_projects = request.key_scope().projects();
  if (key_projects.empty()) return Copy();
  // Live objects are retagged, so they stay available while the control group is not.
  if (!projects_) return accesses_trash(request) ? Result<Copy>(Error::kOverloaded) : Copy();
  std::vector<std::uint64_t> scope;
  for (const std::uint64_t project : key_projects) {
    if (projects_->contains(project)) {
      scope.push_back(project);
    } else if (missing_projects_.try_emplace(project, started_report_count_).first->second >=
               last_finished_report_) {
      return Error::kOverloaded;
    }
  }
  if (std::ssize(scope) == key_projects.size()) return Copy();
  if (scope.empty()) scope.push_back(kAbsentProject);
  proto::Request copy = request;
  auto& projects = *copy.mutable_key_scope()->mutable_projects();
  projects.Assign(scope.begin(), scope.end());
  if (copy.has_query()) *copy.mutable_query()->mutable_credentials()->mutable_projects() = projects;
  if (copy.has_mutation())
    *copy.mutable_mutation()->mutable_credentials()->mutable_projects() = projects;
  return Copy(std::move(copy));
}

}  // namespace tetherfs::metadata
