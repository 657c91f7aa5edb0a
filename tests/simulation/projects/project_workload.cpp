#include "simulation/projects/project_workload.h"

#include <string>
#include <tuple>
#include <vector>

#include "base/namespace_limits.h"
#include "base/request_limits.h"

namespace tetherfs::simulation {
namespace {

using namespace std::chrono_literals;

// Returns the project of the longest key that is `path` or an ancestor. All end with a slash.
std::uint64_t find_project(const std::map<std::string, std::uint64_t>& projects_by_path,
                           const std::string& path) {
  std::uint64_t innermost_project = 0;
  for (const auto& [root_path, project] : projects_by_path) {
    if (path.starts_with(root_path)) innermost_project = project;
  }
  return innermost_project;
}

// The library workload seldom moves a file by a link and an unlink.
void move_files_by_links(Testbed& testbed) {
  Client& client = testbed.clients.front().get_session().client;
  const auto directories = testbed.workload.get_hints().list_entries(ObjectType::kDirectory);
  if (directories.empty()) return;
  for (const EntryHint& file : testbed.workload.get_hints().list_entries(ObjectType::kFile)) {
    const ObjectId directory = testbed.random.choose_element(directories).id;
    const std::string name = std::to_string(to_underlying(file.id));
    if (run_call(testbed.simulation, client.create_link({}, file.id, directory, name))) {
      std::ignore =
          run_call(testbed.simulation, client.unlink({}, file.key.directory, file.key.name));
    }
  }
}

}  // namespace

void ProjectWorkload::prepare_trees() {
  const std::optional<ObjectId> directory = testbed_.applications.get_directory();
  const auto& parameters = testbed_.configuration.cluster_map.parameters();
  // With few object numbers, any creation may fail.
  if (!directory || parameters.object_number_bits() < kDefaultObjectNumberBits) return;
  quota_workload_.emplace(testbed_, admin_, *directory);
  trash_workload_.emplace(testbed_, admin_, *directory);
  deadlock_workload_.emplace(testbed_, *directory);
  first_project_id_ += 2;
}

void ProjectWorkload::start_change() {
  Random& random = testbed_.random;
  if (quota_workload_) quota_workload_->start_calls();
  if (trash_workload_ && random.generate_bool(0.3)) trash_workload_->start_tree();
  if (deadlock_workload_) deadlock_workload_->start_transactions();
  if (creation_count_ == 0 || random.generate_bool(0.6)) {
    const auto directories = testbed_.workload.get_hints().list_entries(ObjectType::kDirectory);
    const bool uses_root = directories.empty() || random.generate_bool(0.1);
    const ObjectId root = uses_root ? kRootId : random.choose_element(directories).id;
    return admin_.start_change(make_project_creation(root, std::to_string(++creation_count_),
                                                     random.choose_value({0, 1, 3600})));
  }
  admin_.start_change(
      make_project_removal(first_project_id_ + random.generate_below(creation_count_)));
}

void ProjectWorkload::check_settled_tree() {
  if (deadlock_workload_) deadlock_workload_->check_reports();
  deadlock_workload_.reset();
  admin_.wait_until_settled();
  move_files_by_links(testbed_);
  simulation_.run_for(2s);  // Each partition reports its new retags.
  const proto::ProjectTable table = admin_.wait_until_settled().table();
  check_usage(check_projects(table));
  if (quota_workload_) quota_workload_->check_enforcement();
  if (trash_workload_) trash_workload_->check_trees();

  for (const auto& project : table.projects())
    admin_.start_change(make_project_removal(project.id()));
  for (const proto::Quota& quota : table.quotas()) {
    admin_.start_change(make_quota_change(protocol::decode(quota.scope()), std::nullopt));
  }
  check_usage(check_projects(admin_.wait_until_settled().table()));
  std::ignore = expect_result(simulation_, "purge_trash", get_client().purge_trash({}, {"/"}));
}

void ProjectWorkload::read_subtree(ObjectId directory, std::map<ObjectId, Attributes>& objects) {
  const auto children =
      expect_result(simulation_, "lookup_entries",
                    get_client().lookup_entries({}, directory, 0, kMaxPageEntries));
  for (const auto& [entry, attributes] : *children) {
    if (objects.emplace(entry.id, attributes).second && entry.type == ObjectType::kDirectory) {
      read_subtree(entry.id, objects);
    }
  }
}

ProjectWorkload::UsageCounters ProjectWorkload::check_projects(const proto::ProjectTable& table) {
  Client& client = get_client();
  std::map<ObjectId, Attributes> objects;
  objects[kRootId] = *expect_result(simulation_, "get_attributes",
                                    client.get_attributes({}, kRootId, Via::kHandle));
  read_subtree(kRootId, objects);
  std::map<ObjectId, std::string> paths;
  for (const auto& [id, attributes] : objects) {
    const auto path =
        simulation_.run_task(client.resolve_paths({}, {client.get_handle(id)})).front();
    if (!path) throw SeedFailure(Outcome::kViolation, "a listed object has no path");
    paths[id] = id == kRootId ? "/" : *path + "/";
  }
  std::map<std::string, std::uint64_t> projects_by_path;
  for (const proto::Project& project : table.projects()) {
    const auto path = paths.find(ObjectId{project.root()});
    if (path != paths.end()) projects_by_path[path->second] = project.id();
  }

  UsageCounters usage;
  for (const auto& [id, attributes] : objects) {
    const std::uint64_t expected = find_project(projects_by_path, paths[id]);
    const std::uint64_t project =
        expect_result(simulation_, "get_quotas", client.get_quotas({}, id))->project_id;
    if (project != expected) {
      throw SeedFailure(Outcome::kViolation, fmt::format("{} has project {}, expected {}",
                                                         paths[id], project, expected));
    }
    usage[{expected, attributes.uid}] += {attributes.allocated_bytes, 1};
    ++testbed_.counters["check.object_projects"];
  }
  return usage;
}

// An orphan that was in use counts until it is freed.
void ProjectWorkload::check_usage(const UsageCounters& expected) {
  for (const Duration deadline = simulation_.get_time() + 60s;; simulation_.run_for(1s)) {
    const proto::GetUsageReply state = admin_.wait_until_settled();
    UsageCounters reported;
    for (const proto::UsageCounter& counter : state.counters()) {
      const protocol::Usage usage = protocol::decode(counter.usage()).get_live_usage();
      if (usage != protocol::Usage()) reported[protocol::decode(counter.scope())] = usage;
    }
    if (reported == expected) return;
    if (simulation_.get_time() < deadline) continue;
    std::string message = "wrong usage: " + state.ShortDebugString() + "\nexpected:";
    for (const auto& [scope, usage] : expected) {
      message += "\n" + protocol::encode(scope, usage).ShortDebugString();
    }
    throw SeedFailure(Outcome::kViolation, message);
  }
}

}  // namespace tetherfs::simulation
