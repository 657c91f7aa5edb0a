#include "mount/cache/start_directories.h"

#include <sys/syscall.h>

#include <utility>

#include <absl/algorithm/container.h>

#include "protocol/saved_directories.pb.h"
#include "protocol/saved_state.pb.h"

namespace tetherfs::mount {
namespace {

constexpr int kScansBeforeRemoval = 2;

// The result may contain 0.
std::vector<fuse_ino_t> list_reachable_nodes(const StartDirectories::Walk& walk) {
  std::vector nodes = walk.step.children;
  nodes.insert(nodes.end(),
               {walk.step.directory, walk.step.parent, walk.lookup_result.value_or(0)});
  return nodes;
}

}  // namespace

bool StartDirectories::has_walk_in(fuse_ino_t directory) const {
  return is_reachable(directory) && absl::c_any_of(walks_, [directory](const auto& walk) {
           return walk.second.step.directory == directory;
         });
}

// Two calls of one loop have the same signature. A chdir(2) that has ended is visible in /proc. For
// the others, only a step down to a directory in which no walk starts continues the call.
bool StartDirectories::is_same_walk(const Walk& walk, const SystemCall& call, const Step& step,
                                    absl::FunctionRef<bool(fuse_ino_t)> is_origin) {
  if (walk.step.upcall == step.upcall) return true;
  if (!call.number || call.signature != walk.signature) return false;
  if (walk.is_chdir) return walk.step.directory != FUSE_ROOT_ID && !is_origin(walk.step.directory);
  const bool is_step_down = walk.lookup_result
                                ? walk.lookup_result == step.directory
                                : absl::c_linear_search(walk.step.children, step.directory);
  return is_step_down && !is_origin(step.directory);
}

void StartDirectories::record_step(pid_t thread, const SystemCall& call, Step step,
                                   absl::FunctionRef<bool(fuse_ino_t)> is_origin) {
  if (const auto walk = walks_.find(thread); walk != walks_.end()) {
    if (is_same_walk(walk->second, call, step, is_origin)) {
      take_walk(thread);
    } else {
      finish_walk(thread);
    }
  }
  if (!call.may_retain_directory()) return;
  add_walk(thread, {.signature = call.signature,
                    .is_chdir = call.number == SYS_chdir || call.number == SYS_fchdir,
                    .step = std::move(step)});
}

void StartDirectories::record_lookup(pid_t thread, fuse_ino_t directory) {
  std::optional<Walk> walk = take_walk(thread);
  if (!walk) return;
  walk->lookup_result = directory;
  add_walk(thread, std::move(*walk));
}

void StartDirectories::finish_walk(pid_t thread) {
  const std::optional<Walk> walk = take_walk(thread);
  if (!walk) return;
  if (walk->is_chdir) {
    // It checks the permissions of its last directory.
    if (walk->step.directory == FUSE_ROOT_ID) return;
    Directory& directory = directories_[walk->step.directory];
    directory = {.is_permanent = directory.is_permanent, .thread = thread};
    saved_directories_.mark_changed(walk->step.directory);
  } else if (walk->lookup_result) {
    if (walk->lookup_result == 0) return;
    add_permanent_directory(*walk->lookup_result);
    // From a file system that is mounted on the result, ".." leads there without an upcall.
    add_permanent_directory(walk->step.directory);
  } else {
    for (const fuse_ino_t node : list_reachable_nodes(*walk)) add_permanent_directory(node);
  }
}

void StartDirectories::add_permanent_directory(fuse_ino_t node) {
  if (node != 0 && node != FUSE_ROOT_ID && !std::exchange(directories_[node].is_permanent, true))
    saved_directories_.mark_changed(node);
}

void StartDirectories::remove_node(fuse_ino_t node) {
  if (directories_.erase(node) > 0) saved_directories_.mark_changed(node);
}

std::optional<pid_t> StartDirectories::find_working_thread(fuse_ino_t node) const {
  const auto directory = directories_.find(node);
  if (directory == directories_.end() || directory->second.is_permanent) return std::nullopt;
  return directory->second.thread;
}

void StartDirectories::start_scan() {
  for (auto& [node, directory] : directories_) {
    if (!directory.is_permanent) ++directory.scan_count;
  }
}

void StartDirectories::finish_scan(const WorkingDirectoryScan& scan) {
  for (auto next = directories_.begin(); next != directories_.end();) {
    const auto current = next++;
    auto& [node, directory] = *current;
    if (directory.is_permanent) continue;
    if (const auto user = scan.find(node); user != scan.end()) {
      directory = {.thread = user->second};
    } else if (directory.scan_count >= kScansBeforeRemoval) {
      saved_directories_.mark_changed(node);
      directories_.erase(current);
    }
  }
}

void StartDirectories::add_walk(pid_t thread, Walk walk) {
  for (const fuse_ino_t node : list_reachable_nodes(walk)) ++walk_counts_[node];
  walks_[thread] = std::move(walk);
  saved_walks_.mark_changed(thread);
}

std::optional<StartDirectories::Walk> StartDirectories::take_walk(pid_t thread) {
  auto walk = walks_.extract(thread);
  if (!walk) return std::nullopt;
  for (const fuse_ino_t node : list_reachable_nodes(walk.mapped())) {
    if (--walk_counts_.at(node) == 0) walk_counts_.erase(node);
  }
  saved_walks_.mark_changed(thread);
  return std::move(walk.mapped());
}

bool StartDirectories::attach_store(runtime::StateStore& store) {
  const auto encode_directory = [this](fuse_ino_t node, proto::SavedStartDirectory& saved) {
    const auto directory = directories_.find(node);
    if (directory == directories_.end()) return node == FUSE_ROOT_ID && is_complete_;
    saved.set_is_permanent(directory->second.is_permanent);
    return true;
  };
  const auto restore_directory = [this](fuse_ino_t node, const proto::SavedStartDirectory& saved) {
    if (node == FUSE_ROOT_ID) {
      is_complete_ = true;
    } else {
      directories_[node].is_permanent = saved.is_permanent();
    }
  };
  saved_directories_.attach<proto::SavedStartDirectory>(store, proto::SAVED_START_DIRECTORY,
                                                        encode_directory, restore_directory);
  const auto encode_walk = [this](pid_t thread, proto::SavedWalk& saved) {
    const auto record = walks_.find(thread);
    if (record == walks_.end()) return false;
    const Walk& walk = record->second;
    saved.set_signature(walk.signature);
    saved.set_is_chdir(walk.is_chdir);
    saved.set_directory(walk.step.directory);
    saved.set_parent(walk.step.parent);
    saved.mutable_children()->Add(walk.step.children.begin(), walk.step.children.end());
    if (walk.lookup_result) saved.set_lookup_result(*walk.lookup_result);
    return true;
  };
  const auto restore_walk = [this](pid_t thread, const proto::SavedWalk& saved) {
    Walk walk{.signature = saved.signature(),
              .is_chdir = saved.is_chdir(),
              .step = {.directory = saved.directory(),
                       .parent = saved.parent(),
                       .children = {saved.children().begin(), saved.children().end()}}};
    if (saved.has_lookup_result()) walk.lookup_result = saved.lookup_result();
    add_walk(thread, std::move(walk));
  };
  saved_walks_.attach<proto::SavedWalk>(store, proto::SAVED_WALK, encode_walk, restore_walk);
  return is_complete_;
}

void StartDirectories::set_complete(bool is_complete) {
  is_complete_ = is_complete;
  saved_directories_.mark_changed(FUSE_ROOT_ID);
}

}  // namespace tetherfs::mount
