#include "metadata/trash/removal_verification.h"

#include <algorithm>
#include <chrono>
#include <map>
#include <optional>
#include <ranges>
#include <set>
#include <utility>
#include <vector>

#include "metadata/projects/retag_steps.h"
#include "protocol/trash.h"
#include "runtime/timer.h"
#include "runtime/when_all.h"

namespace tetherfs::metadata {
namespace {

constexpr runtime::Duration kVerificationInterval = std::chrono::seconds(1);
constexpr std::size_t kMaxCachedDirectoryCount = 65536;

using Removals = std::vector<TrashTable::UnverifiedRemoval>;

struct Directory {
  // 0 at the end of a chain: for a project root, the root, and a directory that no longer exists.
  ObjectId parent{};
  // Both cover the ancestors before `parent`.
  std::uint64_t project = 0;
  Timestamp project_change_time;
};

using Directories = std::map<ObjectId, Directory>;

Directory make_directory(ObjectId id, const proto::GetProjectReply& reply) {
  Directory directory{.project_change_time = protocol::decode_time(reply.project_change_time())};
  if (reply.tag().is_root()) {
    directory.project = reply.tag().project();
  } else if (id != kRootId) {
    directory.parent = ObjectId{reply.last_parent()};
  }
  return directory;
}

// The applied state has every change that precedes a logged removal, unless that is an intent.
std::optional<Directory> find_local_directory(const PartitionState& state, ObjectId id) {
  if (!state.is_local(id) || state.intents.is_locked({id, Lock::Scope::kLinks, {}}, std::nullopt) ||
      !state.store.prefetch_cells(state.objects.get_row(id), kRecordColumn, /*cell_count=*/0)) {
    return std::nullopt;
  }
  const auto object = state.objects.find_including_trashed(id);
  return object ? make_directory(id, describe_project(state, *object)) : Directory();
}

Task<Result<Directory>> read_directory(ShardContext& shard, ObjectId id) {
  proto::Request request = make_request(get_partition(id));
  request.mutable_get_project()->set_object(to_underlying(id));
  request.mutable_get_project()->set_includes_trash(true);
  const auto response = co_await shard.caller.call(std::move(request), shard.make_deadline());
  if (response.has_error(Error::kStale)) co_return Directory();
  if (!response) co_return response.error();
  co_return make_directory(id, response->project());
}

// Adds the directories of `removals`, and their ancestors up to a project root.
Task<Result<void>> read_ancestors(LeaderTerm& term, const Removals& removals,
                                  Directories& directories) {
  const auto is_known = [&](ObjectId id) { return id == ObjectId{} || directories.contains(id); };
  std::set<ObjectId> ids;
  for (const auto& removal : removals) ids.insert(removal.directory);
  while (!ids.empty()) {
    co_await runtime::sleep_for(term.shard.loop, {});
    if (!term.is_active()) co_return Error::kNotLeader;
    std::set<ObjectId> queried_ids;
    for (const ObjectId id : std::exchange(ids, {})) {
      if (is_known(id)) continue;
      if (const std::optional<Directory> directory = find_local_directory(term.state, id)) {
        ids.insert(directories.emplace(id, *directory).first->second.parent);
      } else {
        queried_ids.insert(id);
      }
    }
    std::vector<Task<Result<Directory>>> reads;
    reads.reserve(queried_ids.size());
    for (const ObjectId id : queried_ids) reads.push_back(read_directory(term.shard, id));
    const auto results = co_await runtime::when_all(term.shard.loop, std::move(reads));
    for (auto result = results.begin(); const ObjectId id : queried_ids) {
      if (!*result) co_return result->error();
      ids.insert(directories.emplace(id, **result++).first->second.parent);
    }
  }
  co_return {};
}

// Returns 0 if the directory is in no project, or has entered its project after the removal. Ends
// the chain at each directory that it passes.
std::uint64_t find_project(const TrashTable::UnverifiedRemoval& removal, Directories& directories) {
  std::vector<Directory*> chain;
  for (ObjectId id = removal.directory; id != ObjectId{};) {
    chain.push_back(&directories.at(id));
    id = std::exchange(chain.back()->parent, {});  // That also ends a cycle of a forced recovery.
  }
  Directory result;
  for (Directory* directory : std::views::reverse(chain)) {
    if (directory->project == 0) directory->project = result.project;
    directory->project_change_time =
        std::max(directory->project_change_time, result.project_change_time);
    result = *directory;
  }
  return result.project_change_time > removal.key.removal_time ? 0 : result.project;
}

// Without `directories`, each removal keeps its project.
Task<Result<void>> end_removals(LeaderTerm& term, LogIndex max_index, Directories* directories) {
  while (true) {
    if (!term.is_active()) co_return Error::kNotLeader;
    if (!term.state.store.prefetch_cells(kUnverifiedRemovalRow, {}, protocol::kMaxTrashBatch))
      co_await term.wait_for_prefetches();
    if (!term.is_active()) co_return Error::kNotLeader;
    const Removals removals =
        term.state.trash.list_unverified_removals(max_index, protocol::kMaxTrashBatch);
    if (removals.empty()) co_return {};
    if (directories != nullptr) {
      if (directories->size() > kMaxCachedDirectoryCount) directories->clear();
      const auto status = co_await read_ancestors(term, removals, *directories);
      if (!status) co_return status;
      if (!term.is_active()) co_return Error::kNotLeader;
    }
    proto::PartitionCommand command;
    for (const auto& removal : removals) {
      auto& item = *command.mutable_verify_removals()->add_items();
      item.set_index(removal.index);
      item.set_object(to_underlying(removal.key.object));
      if (directories != nullptr) item.set_project(find_project(removal, *directories));
    }
    if (const auto applied = co_await term.propose(command); !applied) co_return applied.error();
  }
}

}  // namespace

Task<Result<void>> verify_removals(LeaderTerm& term, LogIndex max_index) {
  Directories directories;
  co_return co_await end_removals(term, max_index, &directories);
}

void RemovalVerifier::start() {
  suspect_index_ = term_.get_applied_index();
  term_.spawn(verify_periodically());
}

void RemovalVerifier::record_reply(bool are_projects_current, runtime::MonotonicTime send_time) {
  if (are_projects_current) {
    current_time_ = send_time;
  } else {
    suspect_index_ = term_.get_applied_index();
  }
}

Task<void> RemovalVerifier::verify_periodically() {
  while (true) {
    co_await runtime::sleep_for(term_.shard.loop, kVerificationInterval);
    const runtime::MonotonicTime now = term_.shard.loop.get_monotonic_time();
    if (now > current_time_ + protocol::kMaxRetagReportAge)
      suspect_index_ = term_.get_applied_index();
    checkpoints_.push_back({now, term_.get_applied_index()});
    LogIndex current_index = 0;
    for (; !checkpoints_.empty(); checkpoints_.pop_front()) {
      const Checkpoint& checkpoint = checkpoints_.front();
      if (checkpoint.applied_index > suspect_index_ &&
          checkpoint.time + protocol::kMaxRetagReportAge > current_time_) {
        break;
      }
      current_index = checkpoint.applied_index;
    }
    if (co_await verify_removals(term_, suspect_index_))
      std::ignore = co_await end_removals(term_, current_index, nullptr);
  }
}

}  // namespace tetherfs::metadata
