#include "metadata/projects/retagger.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "base/probe.h"
#include "metadata/row_preloader.h"
#include "metadata/sealing/inner_projects.h"
#include "runtime/timer.h"
#include "runtime/when_all.h"

namespace tetherfs::metadata {
namespace {

constexpr std::size_t kMaxConcurrentItems = 16;
constexpr std::size_t kMaxConcurrentRetags = 256;

// A retag keeps its age in the wait-die order over these.
constexpr int kMaxAttemptCount = 3;
constexpr int kMaxPreloadRounds = 4;
constexpr runtime::Duration kRetryDelay = std::chrono::milliseconds(100);

proto::RetagRequest make_inheritance(ObjectId object, const Link& link) {
  proto::RetagRequest retag;
  retag.set_object(to_underlying(object));
  encode(link, *retag.mutable_link());
  return retag;
}

proto::RetagRequest make_root_change(ObjectId directory, std::uint64_t project) {
  proto::RetagRequest retag;
  retag.set_object(to_underlying(directory));
  retag.set_root_project(project);
  return retag;
}

bool may_need_retag(const PartitionState& state, ObjectId id, std::uint64_t project) {
  if (!state.is_local(id) || state.intents.is_locked({id, Lock::Scope::kLinks, {}}, std::nullopt)) {
    return true;
  }
  const auto object = state.objects.find(id);
  return object && object->project != project && !object->is_project_root;
}

}  // namespace

void Retagger::watch_queue() {
  if (is_processing_queue_ || finished_push_count_ == term_.state.retags.get_push_count()) return;
  is_processing_queue_ = true;
  term_.spawn(process_queue());
}

void Retagger::set_roots(ProjectRoots roots, std::uint64_t table_version) {
  required_roots_ = std::move(roots);
  required_version_ = table_version;
  if (!std::exchange(is_marking_roots_, true)) term_.spawn(mark_roots());
}

std::set<std::uint64_t> Retagger::take_active_projects() {
  const PartitionState& state = term_.state;
  std::set<std::uint64_t> projects = std::exchange(recent_projects_, running_projects_);
  for (std::uint64_t first_project = 0; is_processing_queue_;) {
    const auto items = state.retags.list_items({first_project, ObjectId{}}, 1);
    if (items.empty()) break;
    projects.insert(items.front().key.project);
    if (items.front().key.project == RetagQueue::kParentProject) break;
    first_project = items.front().key.project + 1;
  }
  for (const AttemptId attempt : state.intents.list_attempts(term_.get_applied_index())) {
    state.intents.visit_intents(attempt, [&](const IntentTable::Intent& intent) {
      const auto* inheritance = intent.step ? intent.step->get_if<Step::InheritProject>() : nullptr;
      if (inheritance != nullptr) projects.insert(inheritance->project);
    });
  }
  if (projects.erase(RetagQueue::kParentProject) != 0) projects.insert(0);
  return projects;
}

Task<void> Retagger::mark_roots() {
  while (true) {
    const ProjectRoots roots = required_roots_;
    ProjectRoots stored_roots = list_project_roots(term_.state);
    std::vector<proto::RetagRequest> retags;
    bool are_all_examined = true;
    for (const auto& [directory, project] : stored_roots) {
      if (roots.contains(directory)) continue;
      // The interior of a removed sealed tree has yet to enter the trash of the project it was in.
      const auto object = term_.state.objects.find(directory);
      Result<bool> is_removed = false;
      if (object && object->is_sealed)
        is_removed = co_await is_in_removed_sealed_tree(term_.shard, directory);
      are_all_examined &= is_removed.has_value();
      if (!is_removed.value_or(true)) retags.push_back(make_root_change(directory, 0));
    }
    for (const auto& [directory, project] : roots) {
      if (stored_roots[directory] != project)
        retags.push_back(make_root_change(directory, project));
    }
    if (co_await run_retags(std::move(retags)) && are_all_examined && roots == required_roots_)
      break;
    co_await runtime::sleep_for(term_.shard.loop, kRetryDelay);
  }
  marked_version_ = required_version_;
  is_marking_roots_ = false;
}

// Takes the items in turn, so that a large directory or an unavailable partition starves none.
Task<void> Retagger::process_queue() {
  co_await runtime::sleep_for(term_.shard.loop, {});  // The caller is applying a command.
  if (!term_.state.store.prefetch_cells(kRetagRow, {}, 1)) co_await term_.wait_for_prefetches();
  for (RetagQueue::Key first_key;;) {
    auto items = term_.state.retags.list_items(first_key, kMaxConcurrentItems);
    if (items.empty()) {
      if (std::exchange(first_key, {}) == RetagQueue::Key()) break;
      continue;
    }
    first_key = {items.back().key.project, ObjectId{to_underlying(items.back().key.object) + 1}};
    if (!co_await process_items(std::move(items))) {
      co_await runtime::sleep_for(term_.shard.loop, kRetryDelay);
    }
  }
  finished_push_count_ = term_.state.retags.get_push_count();
  is_processing_queue_ = false;
}

Task<bool> Retagger::process_items(std::vector<RetagQueue::Item> items) {
  const auto page_size = static_cast<std::uint32_t>(
      std::min(kMaxConcurrentRetags / items.size(), term_.shard.options.max_scan_page_cells));
  std::vector<Task<std::optional<Progress>>> tasks;
  for (const RetagQueue::Item& item : items) {
    running_projects_.insert(item.key.project);
    recent_projects_.insert(item.key.project);
    tasks.push_back(process_item(item, page_size));
  }
  proto::PartitionCommand command;
  for (auto& progress : co_await runtime::when_all(term_.shard.loop, std::move(tasks))) {
    if (progress) *command.mutable_advance_retags()->add_items() = std::move(*progress);
  }
  const bool has_advanced = command.has_advance_retags() && co_await term_.propose(command);
  running_projects_.clear();
  co_return has_advanced;
}

Task<std::optional<Retagger::Progress>> Retagger::process_item(RetagQueue::Item item,
                                                               std::uint32_t page_size) {
  const bool retags_children = item.key.project != RetagQueue::kParentProject;
  proto::Request request;
  proto::ReadDirectoryRequest& listing = *request.mutable_query()->mutable_read_directory();
  listing.set_directory(to_underlying(item.key.object));
  listing.set_after_cookie(item.last_cookie);
  listing.set_max_entries(retags_children ? page_size : 0);
  listing.set_with_attributes(true);
  co_await load_rows(request);

  Progress progress;
  if (retags_children) progress.set_project(item.key.project);
  progress.set_object(to_underlying(item.key.object));
  progress.set_queue_index(item.queue_index);
  const PartitionState& state = term_.state;
  const auto object = state.objects.find(item.key.object);
  if (!object || object->is_orphan()) co_return progress;

  std::vector<proto::RetagRequest> retags;
  if (!retags_children) {
    retags.push_back(make_inheritance(object->id, object->first_link));
  } else if (object->project ==
             item.key.project) {  // Otherwise a later item has replaced this one.
    const proto::ReadDirectoryReply page =
        state.entries.list(*object, object->entry_version, item.last_cookie, page_size);
    if (!page.is_last()) progress.set_last_cookie(page.last_cookie());
    for (const proto::Entry& entry : page.entries()) {
      if (!may_need_retag(state, ObjectId{entry.id()}, object->project)) continue;
      if (!state.is_local(ObjectId{entry.id()})) hit_probe<"projects.remote_child_retagged">();
      retags.push_back(make_inheritance(ObjectId{entry.id()}, {object->id, entry.name()}));
    }
  }
  if (!co_await run_retags(std::move(retags))) co_return std::nullopt;
  co_return progress;
}

Task<bool> Retagger::run_retags(std::vector<proto::RetagRequest> retags) {
  std::vector<Task<Result<void>>> tasks;
  tasks.reserve(retags.size());
  for (proto::RetagRequest& retag : retags) tasks.push_back(run_retag(std::move(retag)));
  co_return std::ranges::all_of(co_await runtime::when_all(term_.shard.loop, std::move(tasks)),
                                [](const Result<void>& status) { return status.has_value(); });
}

Task<Result<void>> Retagger::run_retag(proto::RetagRequest retag) {
  if (client_id_ == 0) client_id_ = term_.shard.loop.generate_random();
  const auto sequence = running_sequences_.insert(running_sequences_.end(), ++last_sequence_);
  const absl::Cleanup end_sequence = [&] { running_sequences_.erase(sequence); };
  proto::Request request = make_request(term_.state.partition);
  *request.mutable_mutation()->mutable_retag() = std::move(retag);
  proto::RequestId& id = *request.mutable_mutation()->mutable_id();
  id.set_client(client_id_);
  id.set_sequence(*sequence);
  id.set_watermark(*running_sequences_.begin());
  id.set_first_send_time(std::max(protocol::encode_time(term_.shard.clock.get_time()),
                                  term_.state.header->session_horizon()));
  for (int attempt_count = 1;; ++attempt_count) {
    proto::Response response;
    const auto status = co_await handle_mutation_(request, response);
    // The mutation that has removed or moved the link has also handled the project.
    if (status || status.has_error(Error::kNotFound) || status.has_error(Error::kStale) ||
        status.has_error(Error::kNotDirectory)) {
      ++term_.shard.counters.retags;
      co_return {};
    }
    if (attempt_count == kMaxAttemptCount) co_return status;
    co_await runtime::sleep_for(term_.shard.loop, kRetryDelay);
  }
}

Task<void> Retagger::load_rows(const proto::Request& request) {
  for (int round = 0; round < kMaxPreloadRounds && !preload_rows(term_.state, request); ++round) {
    co_await term_.wait_for_prefetches();
  }
}

}  // namespace tetherfs::metadata
