#include "metadata/trash/removal_verification.h"

#include <algorithm>
#include <chrono>
#include <map>
#include <optional>
#include <ranges>
#include <set>
#include <utility>
#include <vector>

#include "metadata/projects/link_history.h"
#include "metadata/projects/retag_steps.h"
#include "protocol/trash.h"
#include "runtime/timer.h"
#include "runtime/when_all.h"

namespace tetherfs::metadata {
namespace {

constexpr runtime::Duration kVerificationInterval = std::chrono::seconds(1);
constexpr std::size_t kMaxCachedDirectoryCount = 65536;

using Removals = std::vector<TrashTable::UnverifiedRemoval>;

// A fact that holds for the removals from `begin_time` until before `end_time`.
struct Period {
  Timestamp begin_time = Timestamp::min();
  Timestamp end_time = Timestamp::max();
  std::uint64_t project = 0;
  // 0 at the end of a chain: for a project root, the root, and a directory that no longer exists.
  ObjectId parent{};
  // The directory has forgotten this time, so the values are those of its oldest known link.
  bool is_estimated = false;

  [[nodiscard]] bool contains(Timestamp time) const {
    return begin_time <= time && time < end_time;
  }
};

struct Directory {
  std::vector<Period> periods;        // At any other time its project is unknown.
  std::optional<Period> last_result;  // Of find_project. It has no parent.

  [[nodiscard]] Period find_period(Timestamp time) const {
    const auto period =
        std::ranges::find_if(periods, [&](const Period& item) { return item.contains(time); });
    return period != periods.end() ? *period : Period{time, time};
  }
};

using Directories = std::map<ObjectId, Directory>;

Directory make_directory(ObjectId id, const proto::GetProjectReply& reply) {
  Directory directory;
  const auto add_period = [&](Timestamp begin_time, const FormerLink& link) {
    const bool has_parent = link.root_project == 0 && id != kRootId;
    directory.periods.push_back(
        {begin_time, link.end_time, link.root_project, has_parent ? link.parent : ObjectId{}});
  };
  const std::vector<FormerLink> links = decode_former_links(reply.former_links());
  Timestamp time = Timestamp::min();
  for (const FormerLink& link : links)
    add_period(std::exchange(time, std::max(time, link.end_time)), link);
  if (links.size() >= kMaxFormerLinkCount) directory.periods.front().is_estimated = true;
  // A partition without a trash policy records only the time of a change.
  add_period(std::max(time, protocol::decode_time(reply.project_change_time())),
             {Timestamp::max(), ObjectId{reply.last_parent()},
              reply.tag().is_root() ? reply.tag().project() : 0});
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

// Adds the directories of `removals`, and the ancestors up to a project root that those have had
// since the first of them.
Task<Result<void>> read_ancestors(LeaderTerm& term, const Removals& removals,
                                  Directories& directories) {
  std::set<ObjectId> ids;
  std::set<ObjectId> visited_ids{ObjectId{}};
  Timestamp first_time = Timestamp::max();
  for (const auto& removal : removals) {
    ids.insert(removal.directory);
    first_time = std::min(first_time, removal.key.removal_time);
  }
  const auto add_parents = [&](const Directory& directory) {
    for (const Period& period : directory.periods) {
      if (period.end_time > first_time) ids.insert(period.parent);
    }
  };
  while (!ids.empty()) {
    co_await runtime::sleep_for(term.shard.loop, {});
    if (!term.is_active()) co_return Error::kNotLeader;
    std::set<ObjectId> queried_ids;
    for (const ObjectId id : std::exchange(ids, {})) {
      if (!visited_ids.insert(id).second) continue;
      if (const auto known = directories.find(id); known != directories.end()) {
        add_parents(known->second);
      } else if (const std::optional<Directory> directory = find_local_directory(term.state, id)) {
        add_parents(directories.emplace(id, *directory).first->second);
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
      add_parents(directories.emplace(id, **result++).first->second);
    }
  }
  co_return {};
}

// Returns the project that the directory was in at `time`, or 0 for none or an unknown one.
Period find_project(ObjectId directory_id, Timestamp time, Directories& directories) {
  std::vector<std::pair<Directory*, Period>> chain;
  for (ObjectId id = directory_id; id != ObjectId{}; id = chain.back().second.parent) {
    // A forced recovery or an estimate has made a cycle.
    if (chain.size() > directories.size()) return {.is_estimated = true};
    Directory& directory = directories.at(id);
    const std::optional<Period>& result = directory.last_result;
    chain.emplace_back(&directory,
                       result && result->contains(time) ? *result : directory.find_period(time));
  }
  Period result;
  for (const auto& [directory, period] : std::views::reverse(chain)) {
    result = {.begin_time = std::max(result.begin_time, period.begin_time),
              .end_time = std::min(result.end_time, period.end_time),
              .project = period.project != 0 ? period.project : result.project,
              .is_estimated = result.is_estimated || period.is_estimated};
    directory->last_result = result;
  }
  return result;
}

// While the project is in doubt, this prefers one that keeps the entry: the stored one, that of the
// oldest known links, or the current one.
std::uint64_t choose_project(const TrashTable& trash, const TrashTable::UnverifiedRemoval& removal,
                             Directories& directories) {
  const Period result = find_project(removal.directory, removal.key.removal_time, directories);
  if (!result.is_estimated) return result.project;
  for (const std::uint64_t project : {removal.key.project, result.project}) {
    const auto policy = trash.find_policy(project);
    if (policy && policy->retention.count() > 0) return project;
  }
  constexpr Timestamp kLatestTime = Timestamp::max() - Timestamp::duration(1);
  return find_project(removal.directory, kLatestTime, directories).project;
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
      if (directories != nullptr)
        item.set_project(choose_project(term.state.trash, removal, *directories));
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
