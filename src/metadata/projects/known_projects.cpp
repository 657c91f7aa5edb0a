#include "metadata/projects/known_projects.h"

#include <algorithm>
#include <array>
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

// Returns whether `request` names an object that has no link. A field that is not set gives the id
// 0.
bool accesses_orphan(const PartitionState& state, const proto::Request& request) {
  const auto is_orphan = [&](std::uint64_t id) {
    if (id == 0 || !state.is_local(ObjectId{id})) return false;
    const auto object = state.objects.find(ObjectId{id});
    return object && object->is_orphan();
  };
  const proto::Query& query = request.query();
  const proto::Mutation& mutation = request.mutation();
  const std::array ids = {query.read().object(),
                          query.read_symlink().object(),
                          query.read_directory().directory(),
                          query.get_parent().directory(),
                          query.get_xattr().object(),
                          query.test_file_lock().object(),
                          mutation.link().object(),
                          mutation.set_attributes().object(),
                          mutation.write().object(),
                          mutation.set_xattr().object(),
                          mutation.set_file_lock().object(),
                          mutation.accept_file().object(),
                          request.flush_writers().file(),
                          request.get_project().object(),
                          request.list_writers().first_file(),
                          request.update_size_lease().file()};
  return std::ranges::any_of(ids, is_orphan) ||
         std::ranges::any_of(query.get_attributes().objects(), is_orphan);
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
  if (!projects_) {
    if (accesses_trash(request) || request.query().tree_snapshot() != 0 ||
        accesses_orphan(state_, request)) {
      return Error::kOverloaded;
    }
    // Linked objects are retagged, so they stay available while the control group is not.
    return Copy();
  }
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
