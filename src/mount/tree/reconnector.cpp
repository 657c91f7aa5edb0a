#include "mount/tree/reconnector.h"

#include <algorithm>
#include <cerrno>
#include <ranges>
#include <string>
#include <utility>
#include <vector>

#include <absl/algorithm/container.h>
#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_split.h>

#include "mount/threads/inode_opener.h"
#include "mount/threads/thread_progress.h"
#include "runtime/timer.h"

namespace tetherfs::mount {
namespace {

constexpr std::chrono::milliseconds kPollInterval{1};
// Each poll resumes all waiters, and a wait without a lock timeout polls only for a FORGET.
constexpr std::chrono::milliseconds kUnlimitedPollInterval{250};
constexpr std::chrono::milliseconds kLookupLockTimeout{4};
constexpr int kMaxHandleTimeoutCount = 60;
constexpr int kMaxNameCheckCount = 8;
constexpr std::size_t kMaxRemovedDepth = 64;
constexpr int kMaxAttemptCount = 1000;
// Walkers wait for the locks of callers, which may in turn need one of the other threads.
constexpr std::size_t kMaxWalkerCount = SyscallThreadPool::kMaxThreadCount / 2;

struct PathComponent {
  ObjectId object{};
  std::string name;  // Empty if the directory was removed.
};

// Reads the names first, and then each parent. Returns Error::kConflict if they do not match, and
// Error::kNotFound if `directory` is not below `root`.
Task<Result<std::vector<PathComponent>>> try_read_path(Client& client, ObjectId root,
                                                       ObjectId directory, bool checks_names) {
  const Context context{.timeout = std::nullopt};
  const std::vector<Handle> handles{client.get_handle(directory)};
  const auto paths = co_await client.resolve_paths(context, handles);
  if (!paths.front()) co_return paths.front().error();
  const std::vector<std::string> names = absl::StrSplit(*paths.front(), '/', absl::SkipEmpty());
  std::vector<PathComponent> path;
  for (const std::string& name : std::views::reverse(names)) {
    if (directory == root && root != kRootId) break;
    const auto parent = co_await client.get_parent(context, directory);
    if (!parent || directory == kRootId) co_return Error::kConflict;
    if (checks_names) {
      const auto entry = co_await client.lookup_entry(context, *parent, name);
      if (entry ? entry->id != directory : !entry.has_error(Error::kAccessDenied)) {
        co_return Error::kConflict;
      }
    }
    path.push_back({std::exchange(directory, *parent), name});
  }
  if (directory != root) co_return directory == kRootId ? Error::kNotFound : Error::kConflict;
  std::ranges::reverse(path);
  co_return path;
}

// Returns the path from `root` to `directory`. Each link existed during the call. If renames keep
// outrunning the reads, only the parents did, and check_path corrects the names later.
Task<Result<std::vector<PathComponent>>> read_path(Client& client, ObjectId root,
                                                   ObjectId directory) {
  for (int count = 0; count < kMaxNameCheckCount; ++count) {
    auto path = co_await try_read_path(client, root, directory, /*checks_names=*/true);
    if (!path.has_error(Error::kConflict)) co_return path;
  }
  co_return co_await try_read_path(client, root, directory, /*checks_names=*/false);
}

// Like read_path, but follows the last parent of each removed directory.
Task<Result<std::vector<PathComponent>>> read_last_path(client::ExtendedClient& client,
                                                        ObjectId root, ObjectId directory) {
  const Context context{.timeout = std::nullopt};
  std::vector<PathComponent> removed_components;
  auto path = co_await read_path(client, root, directory);
  while (path.has_error(Error::kStale) && removed_components.size() < kMaxRemovedDepth) {
    const auto parent = co_await client.get_last_parent(context, directory);
    if (!parent) co_return parent.error();
    removed_components.push_back({std::exchange(directory, *parent), ""});
    path = co_await read_path(client, root, directory);
  }
  if (path) path->insert(path->end(), removed_components.rbegin(), removed_components.rend());
  co_return path;
}

bool is_transient(int error) {
  return error == ESTALE || error == EINTR || error == EAGAIN || error == ELOOP;
}

}  // namespace

Reconnector::Reconnector(runtime::EventLoop& loop, client::ExtendedClient& client, NodeTable& nodes,
                         SyscallThreadPool& threads)
    : loop_(loop),
      client_(client),
      nodes_(nodes),
      dentries_(nodes.get_directories()),
      threads_(threads) {}

DentryWalker* Reconnector::find_walker(pid_t thread) const {
  const auto walker = walkers_.find(thread);
  return walker != walkers_.end() ? walker->second : nullptr;
}

fuse_ino_t Reconnector::read_caller_root(pid_t caller) const {
  if (caller == 0 || !has_own_proc_file_system()) return 0;
  return read_root_node(caller, threads_.get_mount_device().value_or(0));
}

Task<bool> Reconnector::reconnect_node(fuse_ino_t node, runtime::Duration lock_timeout,
                                       Takeover takeover, pid_t caller) {
  const ObservationId start = dentries_.start_observation();
  const auto is_forgotten = [&] { return !nodes_.contains(node); };
  while (!is_forgotten()) {
    const JobPointer job = start_reconnection(node, caller);
    const int takeover_count = takeover == Takeover::kAllowed ? 1 : 0;
    job->control.takeover_count += takeover_count;
    const absl::Cleanup end_takeover = [&] { job->control.takeover_count -= takeover_count; };
    if (!co_await wait_for_job(job, lock_timeout, is_forgotten)) break;
    // An earlier job may have read the path before the rename that this caller must see.
    if (job->start > start) co_return job->error == 0;
  }
  co_return false;
}

// The caller may hold the lock of `node`, which only a move from an entry needs.
Task<bool> Reconnector::connect_handle(fuse_ino_t node, pid_t caller) {
  for (int count = 0; count < kMaxHandleTimeoutCount; ++count) {
    co_await reconnect_node(node, kLongLockTimeout, Takeover::kAllowed, caller);
    if (nodes_.is_connected_directory(node)) co_return true;
    if (!reconnections_.contains(node)) break;
  }
  co_return false;
}

Task<bool> Reconnector::prepare_lookup(DentryMove move) {
  // The kernel has the directory above its own parent, which has therefore moved too.
  if (absl::c_linear_search(dentries_.list_path(move.target.parent), move.node)) {
    co_return co_await reconnect_node(move.target.parent, kShortLockTimeout);
  }
  const auto is_done = [&] {
    const Dentry* dentry = dentries_.find(move.node);
    return dentry == nullptr ||
           (dentry->entry.parent != move.target.parent &&
            dentry->confirmed_by > move.observation) ||
           dentries_.find_attachable_node(move.target, move.object, /*may_change_name=*/false);
  };
  // A second lookup of the real name would wait for the held one.
  DentryMove temporary_move = move;
  temporary_move.target.name = DentryTable::make_temporary_name(move.node);
  const JobPointer job = start_job(
      [temporary_move](DentryWalker& walker) { return walker.move_by_lookup(temporary_move); });
  const absl::Cleanup cancel_job = [&job] { job->control.is_cancelled = true; };
  runtime::Duration lock_timeout = kLookupLockTimeout;
  co_await wait_for_job(job, lock_timeout, is_done);
  if (is_done()) co_return true;

  const JobPointer eviction =
      start_job([node = move.node](DentryWalker& walker) { return walker.unhash_node(node); });
  // After the reply, an attempt would unhash the dentry at its new entry and make getcwd(2) fail.
  const absl::Cleanup cancel_eviction = [&eviction] { eviction->control.is_cancelled = true; };
  lock_timeout = kLookupLockTimeout;
  co_await wait_for_job(eviction, lock_timeout, is_done);
  // The FORGET may still be queued.
  if (!is_done()) co_await runtime::sleep_for(loop_, kPollInterval);
  co_return is_done();
}

void Reconnector::finish_lookup(fuse_ino_t node) {
  const Dentry* dentry = dentries_.find(node);
  if (dentry != nullptr && ((dentry->is_hashed && dentry->mover != nullptr) ||
                            dentry->entry.name == DentryTable::make_temporary_name(node))) {
    start_reconnection(node);
  }
}

Reconnector::JobPointer Reconnector::start_reconnection(fuse_ino_t node, pid_t caller) {
  const auto running = reconnections_.find(node);
  if (running != reconnections_.end()) return running->second;
  JobPointer job =
      start_job([this, node, root = read_caller_root(caller)](
                    DentryWalker& walker) { return try_reconnect(walker, node, root); },
                caller);
  if (!job->error) reconnections_[node] = job;
  return job;
}

Reconnector::JobPointer Reconnector::start_job(Attempt attempt, pid_t caller) {
  const auto job = std::make_shared<Job>();
  job->start = dentries_.start_observation();
  job->control.caller = caller;
  tasks_.spawn(run_job(job, std::move(attempt)));
  return job;
}

Task<void> Reconnector::run_job(JobPointer job, Attempt attempt) {
  int error = EAGAIN;
  for (int count = 0; count < kMaxAttemptCount && !job->control.is_cancelled; ++count) {
    if (auto thread = walkers_.size() < kMaxWalkerCount ? threads_.try_acquire() : nullptr) {
      DentryWalker& walker = job->walker.emplace(client_, nodes_, threads_, std::move(thread),
                                                 progress_, job->control);
      walkers_[walker.get_thread()] = &walker;
      error = co_await attempt(walker);
      co_await walker.close_descriptors();
      walkers_.erase(walker.get_thread());
      job->walker.reset();
    }
    if (error == EXDEV && !std::exchange(job->control.uses_mount_clone, true)) continue;
    if (!is_transient(error)) break;
    job->is_backing_off = true;
    co_await runtime::sleep_for(loop_, kPollInterval);
    job->is_backing_off = false;
  }
  job->error = error;
  absl::erase_if(reconnections_, [&](const auto& running) { return running.second == job; });
  for (const fuse_ino_t node : job->renamed_nodes) reconnect_in_background(node);
  progress_.notify_all();
}

Task<bool> Reconnector::wait_for_job(JobPointer job, runtime::Duration& lock_timeout,
                                     absl::FunctionRef<bool()> is_done) {
  runtime::Timer timer(loop_);
  const bool is_unlimited = lock_timeout == runtime::Duration::max();
  const auto poll = [&] {
    if (!is_unlimited &&
        (job->is_backing_off || (job->walker && job->walker->is_waiting_for_lock()))) {
      lock_timeout -= kPollInterval;
    }
    progress_.notify_all();
  };
  while (!job->error && !is_done()) {
    if (lock_timeout <= runtime::Duration::zero()) co_return false;
    if (!timer.is_pending())
      timer.start_after(is_unlimited ? kUnlimitedPollInterval : kPollInterval, poll);
    co_await progress_.wait();
  }
  co_return true;
}

fuse_ino_t Reconnector::choose_ancestor(fuse_ino_t node, ObjectId directory, const NodeEntry& entry,
                                        fuse_ino_t caller_root) {
  auto ancestor = dentries_.find_ancestor(node, directory, caller_root);
  if (!ancestor)
    ancestor = dentries_.find_attachable_node(entry, directory, /*may_change_name=*/true);
  if (!ancestor) ancestor = dentries_.find_movable_node(directory, entry.parent);
  return ancestor ? *ancestor : nodes_.add_directory_node(directory);
}

Task<int> Reconnector::try_reconnect(DentryWalker& walker, fuse_ino_t node,
                                     fuse_ino_t caller_root) {
  const ObservationId observation = dentries_.start_observation();
  const Dentry* start = dentries_.find(node);
  const ObjectId directory = nodes_.get_object(node);
  auto path_reader = start != nullptr && start->needs_last_parent
                         ? read_last_path(client_, nodes_.get_root_object(), directory)
                         : read_path(client_, nodes_.get_root_object(), directory);
  const auto path = co_await path_reader;
  if (!path) co_return path.has_error(Error::kConflict) ? EINTR : ENOENT;
  fuse_ino_t parent = FUSE_ROOT_ID;
  std::vector<fuse_ino_t> removed_nodes;
  for (const PathComponent& component : *path) {
    if (!nodes_.contains(node)) co_return ENOENT;
    DentryMove move{node, component.object, {parent, component.name}, observation};
    if (&component != &path->back())
      move.node = choose_ancestor(node, move.object, move.target, caller_root);
    if (component.name.empty()) {
      move.target.name = DentryTable::make_temporary_name(move.node);
      removed_nodes.push_back(move.node);
    }
    if (const auto prerequisite = co_await walker.find_prerequisite_move(move)) {
      reconnections_.at(node)->renamed_nodes.insert(prerequisite->node);
      if (const int error = co_await walker.move_by_lookup(*prerequisite)) co_return error;
    }
    const bool keeps_other_node = co_await walker.must_keep_other_node(move);
    if (keeps_other_node) move.target.name = DentryTable::make_temporary_name(move.node);
    int error = co_await walker.move_by_lookup(move);
    if (error != 0 && walker.is_takeover_refused(move)) {
      // getcwd(2) must fail rather than return the temporary name.
      const auto temporary_name = DentryTable::make_temporary_name(move.node);
      const Dentry* dentry = dentries_.find(move.node);
      if (dentry != nullptr && dentry->entry.name == temporary_name)
        co_await walker.unhash_node(move.node);
      co_return EEXIST;
    }
    // A rename also needs write permission and fails for a mountpoint, so lookups are repeated.
    if (error == ESTALE) {
      const int rename_error = co_await walker.move_by_rename(move);
      if (rename_error == 0) error = 0;
    }
    if (error != 0) co_return error;
    if (keeps_other_node && move.node == node) co_await walker.unhash_node(node);
    parent = move.node;
  }
  for (const fuse_ino_t removed_node : std::views::reverse(removed_nodes)) {
    co_await walker.unhash_node(removed_node);
  }
  co_return 0;
}

}  // namespace tetherfs::mount
