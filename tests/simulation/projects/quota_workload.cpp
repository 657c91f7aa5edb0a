#include "simulation/projects/quota_workload.h"

#include <map>
#include <string>
#include <tuple>

#include "base/probe.h"
#include "base/request_limits.h"

namespace tetherfs::simulation {
namespace {

using namespace std::chrono_literals;
using protocol::Usage;
using protocol::UsageScope;

constexpr std::uint32_t kUid = 7000;  // No other workload uses it.
constexpr std::uint32_t kDirectoryCount = 3;
constexpr std::uint64_t kMaxBytes = 3000;
constexpr std::uint64_t kMaxFiles = kDirectoryCount;  // Without the directories.
// The documented time after which each partition knows the usage of the others.
constexpr Duration kPropagationTime = 3s;

}  // namespace

QuotaWorkload::QuotaWorkload(Testbed& testbed, ProjectAdmin& admin, ObjectId parent)
    : testbed_(testbed), context_{.credentials = {.uid = kUid}}, parent_(parent) {
  const auto create_directory = [&](ObjectId directory, std::string name) {
    const DirectoryOptions options{.mode = 0777, .partition = testbed.random.generate_below(1000U)};
    return expect_result(simulation_, "mkdir",
                         get_client().create_directory({}, directory, std::move(name), options))
        ->id;
  };
  root_ = create_directory(parent, "limited");
  for (std::uint32_t index = 0; index < kDirectoryCount; ++index) {
    directories_.push_back(create_directory(root_, std::to_string(index)));
  }
  const std::uint64_t project = admin.apply_change(make_project_creation(root_, "limited"));
  const UsageScope scope =
      UsageScope{project, kUid}.list_quota_scopes().at(testbed.random.generate_below(3U));
  has_project_quota_ = scope.project == project;
  const std::uint64_t directory_count = scope.has_uid() ? 0 : kDirectoryCount + 1;
  admin.apply_change(make_quota_change(scope, Usage{kMaxBytes, kMaxFiles + directory_count}));
}

void QuotaWorkload::start_calls() {
  ClientNode& node = testbed_.random.choose_element(testbed_.clients);
  node.start_background_task(
      [this, &node] { return run_calls(node.get_unrecorded_session().client); });
}

Task<void> QuotaWorkload::run_calls(Client& client) {
  Random& random = testbed_.random;
  for (int call_count = 0; call_count < 4; ++call_count) {
    const ObjectId directory = random.choose_element(directories_);
    const std::string name = std::to_string(random.generate_below(6U));
    if (random.generate_bool(0.3)) {
      std::ignore = co_await client.unlink(context_, directory, name);
      continue;
    }
    const auto file = co_await client.create_file(context_, directory, name, {.exclusive = false});
    if (file.has_error(Error::kQuotaExceeded)) hit_probe<"projects.creation_refused">();
    if (!file) continue;
    const auto written = co_await client.write(context_, file->attributes.id, std::nullopt,
                                               std::string(kMaxBytes / 4, 'x'), Via::kHandle);
    if (written.has_error(Error::kQuotaExceeded)) hit_probe<"projects.write_refused">();
  }
}

void QuotaWorkload::check_enforcement() {
  remove_files();
  simulation_.run_for(kPropagationTime);
  // Both limits are reached exactly, and never passed.
  for (const ObjectId directory : directories_) {
    std::ignore = expect_result(
        simulation_, "a creation within the quota",
        get_client().create_file(context_, directory, "full",
                                 {.content = std::string(kMaxBytes / kDirectoryCount, 'x')}));
  }
  if (has_project_quota_) check_boundary();
  simulation_.run_for(kPropagationTime);
  restart_leader(kControlGroup);
  restart_leader(get_partition(directories_.front()));
  for (const ObjectId directory : directories_) check_refusals(directory);
  check_buffered_write(directories_.back());

  remove_files();
  for (std::uint32_t index = 0; index < kDirectoryCount; ++index) {
    std::ignore = expect_result(simulation_, "rmdir",
                                get_client().remove_directory({}, root_, std::to_string(index)));
  }
  std::ignore =
      expect_result(simulation_, "rmdir", get_client().remove_directory({}, parent_, "limited"));
}

void QuotaWorkload::remove_files() {
  std::map<GroupId, Usage> partition_usage;
  for (const ObjectId directory : directories_) {
    const auto files =
        expect_result(simulation_, "lookup_entries",
                      get_client().lookup_entries(context_, directory, 0, kMaxPageEntries));
    for (const auto& [entry, attributes] : *files) {
      partition_usage[get_partition(entry.id)] += {attributes.allocated_bytes, 1};
      std::ignore = expect_result(simulation_, "unlink",
                                  get_client().unlink(context_, directory, entry.name));
    }
  }
  for (const auto& [partition, usage] : partition_usage) {
    if (usage.byte_count <= kMaxBytes && usage.file_count <= kMaxFiles) continue;
    throw SeedFailure(Outcome::kViolation,
                      fmt::format("partition {} alone exceeds the quota, with {} bytes in {} files",
                                  to_underlying(partition), usage.byte_count, usage.file_count));
  }
}

void QuotaWorkload::check_refusals(ObjectId directory) {
  Client& client = get_client();
  const auto expect_refusal = [&](std::string_view call_name, auto call) {
    std::ignore = expect_result(simulation_, call_name, std::move(call), Error::kQuotaExceeded);
  };
  const Attributes file =
      *expect_result(simulation_, "lookup", client.lookup(context_, directory, "full"));
  expect_refusal("a creation at the limit", client.create_file(context_, directory, "new", {}));
  expect_refusal("a mkdir at the limit",
                 client.create_directory(context_, directory, "new",
                                         {.partition = testbed_.random.generate_below(1000U)}));
  expect_refusal("a write over the limit",
                 client.write(context_, file.id, file.size - 1, "yy", Via::kHandle));
  std::ignore = expect_result(simulation_, "an overwrite at the limit",
                              client.write(context_, file.id, 0, "xx", Via::kHandle));
}

void QuotaWorkload::check_boundary() {
  Client& client = get_client();
  const auto expect_refusal = [&](std::string_view call_name, auto call) {
    std::ignore = expect_result(simulation_, call_name, std::move(call), Error::kCrossesQuota);
  };
  const ObjectId file =
      expect_result(simulation_, "lookup", client.lookup({}, directories_[0], "full"))->id;
  expect_refusal("a link out of the project", client.create_link({}, file, parent_, "outside"));
  std::ignore = expect_result(simulation_, "a link within the project",
                              client.create_link({}, file, root_, "link"));
  for (const char* name : {"link", "0"}) {
    expect_refusal("a rename of a link or a tree out of the project",
                   client.rename({}, root_, name, parent_, "outside", RenameMode::kReplace));
  }
  std::ignore = expect_result(simulation_, "unlink", client.unlink({}, root_, "link"));
}

void QuotaWorkload::check_buffered_write(ObjectId directory) {
  Client& client = get_client();
  Client& other_client = testbed_.clients.back().get_unrecorded_session().client;
  const Attributes attributes =
      *expect_result(simulation_, "lookup", client.lookup(context_, directory, "full"));
  const std::unique_ptr<File> file = client.open_file(attributes, std::nullopt);
  std::ignore = run_call(simulation_, file->write(context_, attributes.size, "y"));
  std::ignore = expect_result(simulation_, "a flush over the limit", file->flush(context_),
                              Error::kQuotaExceeded);
  if (run_call(simulation_, other_client.rename(context_, directory, "full", directory, "published",
                                                RenameMode::kReplace))) {
    throw SeedFailure(Outcome::kViolation, "a file was published after a refused write");
  }
  if (expect_result(simulation_, "read_file", other_client.read_file(context_, directory, "full"))
          ->data != std::string(kMaxBytes / kDirectoryCount, 'x')) {
    throw SeedFailure(Outcome::kViolation, "a refused write has changed a file");
  }
}

void QuotaWorkload::restart_leader(GroupId group) {
  if (ServerNode* leader = testbed_.cluster.find_leader(group)) {
    leader->crash(CrashKind::kKill);
    leader->ensure_running();
  }
}

}  // namespace tetherfs::simulation
