#include "mount/tree/dentry_walker.h"

#include <fcntl.h>
#include <sys/mount.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdio>
#include <ranges>
#include <utility>

#include <absl/cleanup/cleanup.h>
#include <linux/openat2.h>

#include "mount/kernel_types.h"
#include "mount/threads/inode_opener.h"
#include "mount/threads/mount_table.h"
#include "runtime/file_descriptor.h"

namespace tetherfs::mount {
namespace {

// Closes `directory`. Never leaves the mount, so that no other file system is changed.
SyscallThread::Function make_open_function(int directory, std::string name) {
  return [directory, name = std::move(name)] {
    const runtime::FileDescriptor parent(directory);
    open_how options{.flags = O_PATH | O_DIRECTORY | O_CLOEXEC,
                     .resolve = RESOLVE_NO_XDEV | RESOLVE_NO_SYMLINKS};
    const long child = syscall(SYS_openat2, directory, name.c_str(), &options, sizeof options);
    return child >= 0 ? static_cast<int>(child) : -errno;
  };
}

}  // namespace

DentryWalker::DentryWalker(Client& client, NodeTable& nodes, SyscallThreadPool& threads,
                           SyscallThreadPool::Handle thread, client::Notifier& move_finished,
                           const WalkerControl& control)
    : client_(client),
      nodes_(nodes),
      dentries_(nodes.get_directories()),
      threads_(threads),
      thread_(std::move(thread)),
      move_finished_(move_finished),
      control_(control) {}

bool DentryWalker::is_waiting_for_lock() const {
  return (awaited_mover_ != nullptr ? *awaited_mover_ : *thread_).is_waiting_for_lock();
}

Task<int> DentryWalker::move_by_lookup(DentryMove move) {
  // Also lets the caller that started the job allow a takeover.
  if (open_node_ == 0) co_await open_node(FUSE_ROOT_ID);
  if (is_takeover_refused(move)) co_return EEXIST;
  // A caller applies a reply only when it next runs, and would then move the dentry back. A lookup
  // of the old entry waits for that caller.
  const Dentry* dentry = dentries_.find(move.node);
  if (dentry != nullptr && dentry->entry.parent != move.target.parent) {
    co_await open_node(move.node);
  }
  const int error = co_await open_node(move.target.parent);
  if (error != 0) co_return error;
  co_await wait_for_mover(move.node);
  co_return co_await open_child(std::move(move));
}

Task<int> DentryWalker::move_by_rename(DentryMove move) {
  int error = co_await open_node(move.target.parent);
  if (error != 0) co_return error;
  const int target_directory = std::exchange(descriptor_, -1);
  open_node_ = 0;
  Script script{.lookup = make_stationary_move(move.node),
                .version = get_version(move.node),
                .absent_entry = move.target,
                .rename = move};
  if (!script.lookup || script.lookup->target.parent == move.target.parent) co_return EINTR;
  const NodeEntry source = script.lookup->target;
  error = co_await open_node(source.parent);
  if (error != 0) co_return error;
  SyscallThread::Function rename = [=, source_directory = descriptor_] {
    const int result =
        renameat(source_directory, source.name.c_str(), target_directory, move.target.name.c_str());
    return result == 0 ? 0 : -errno;
  };
  co_return -co_await run_script(std::move(script), std::move(rename));
}

Task<int> DentryWalker::unhash_node(fuse_ino_t node) {
  const Dentry* dentry = dentries_.find(node);
  if (dentry == nullptr || !dentry->is_hashed) co_return 0;
  const NodeEntry entry = dentry->entry;
  if (co_await contains_mount(entry)) co_return EBUSY;
  const int error = co_await open_node(entry.parent);
  if (error != 0) co_return error;
  if (dentries_.find_hashed_node(entry) != node) co_return EINTR;
  open_node_ = 0;
  Script script{.version = get_version(node), .absent_entry = entry};
  auto open = make_open_function(std::exchange(descriptor_, -1), entry.name);
  co_await run_script(std::move(script), std::move(open));
  co_return 0;
}

bool DentryWalker::is_takeover(const DentryMove& move) const {
  const auto owner = dentries_.find_hashed_node(move.target);
  return owner && owner != move.node && nodes_.get_object(*owner) == move.object;
}

bool DentryWalker::is_takeover_refused(const DentryMove& move) const {
  return control_.takeover_count == 0 && is_takeover(move);
}

Task<bool> DentryWalker::must_keep_other_node(DentryMove move) {
  if (!is_takeover(move)) co_return false;
  if (dentries_.has_entry_timeouts()) co_return true;
  co_return co_await contains_mount(move.target);
}

Task<std::optional<DentryMove>> DentryWalker::find_prerequisite_move(DentryMove move) {
  const auto node = dentries_.find_hashed_node(move.target);
  if (!control_.is_background || !node) co_return std::nullopt;
  const ObjectId directory = nodes_.get_object(*node);
  if (directory == move.object) co_return std::nullopt;
  if (!co_await contains_mount(move.target)) co_return std::nullopt;
  const Context context{.timeout = std::nullopt};
  const auto attributes = co_await client_.get_attributes(context, directory, Via::kHandle);
  if (attributes.has_error(Error::kStale) || dentries_.find_hashed_node(move.target) != node) {
    co_return std::nullopt;
  }
  move.target.name = DentryTable::make_temporary_name(*node);
  co_return DentryMove{*node, directory, move.target, move.observation};
}

Task<bool> DentryWalker::contains_mount(NodeEntry entry) {
  const std::string path = dentries_.get_path(entry.parent) + '/' + entry.name;
  const dev_t device = threads_.get_mount_device().value_or(0);
  SyscallThread::Function find_mount = [=] { return has_mount_below(device, path) ? 1 : 0; };
  co_return co_await thread_->run(std::move(find_mount)) != 0;
}

Task<void> DentryWalker::close_descriptors() {
  root_descriptor_ = descriptor_ = -1;
  open_node_ = 0;
  co_await thread_->close_descriptors();
}

Task<Result<DentryWalker::LookupAnswer>> DentryWalker::answer_lookup(NodeEntry entry) {
  script_.has_answered = true;
  const absl::Cleanup record_answer = [this] {
    script_.last_answer = dentries_.start_observation();
  };
  if (entry == script_.absent_entry) {
    const auto node = dentries_.find_hashed_node(entry);
    const bool is_valid = script_.rename ? is_permitted(*script_.rename)
                                         : !node || get_version(*node) == script_.version;
    if (control_.is_cancelled || !is_valid || !is_entry_stable(entry))
      co_return Error::kInterrupted;
    replace_entry(entry);
    co_return Error::kNotFound;
  }
  if (!script_.lookup || entry != script_.lookup->target) co_return Error::kInterrupted;
  const DentryMove move = *script_.lookup;
  const auto attributes = co_await answer_get_attributes(move.object);
  if (!attributes || !is_permitted(move) || !is_entry_stable(entry)) co_return Error::kInterrupted;
  const Dentry* dentry = dentries_.find(move.node);
  if (dentry != nullptr && dentry->version != script_.version &&
      (dentry->entry != entry || !dentry->is_hashed)) {
    co_return Error::kInterrupted;
  }
  if (dentry != nullptr && dentry->entry != entry) {
    // The source of a rename has only its name changed, under its parent's lock.
    if (!script_.rename) {
      start_move(move);
      co_return LookupAnswer{move.node, *attributes};
    }
  }
  if (dentries_.find_node(entry) != move.node) replace_entry(entry);
  dentries_.attach(move.node, move.object, entry).confirm_entry(move.observation);
  co_return LookupAnswer{move.node, *attributes};
}

// Other callers' permissions are checked against these attributes too, so they must be current.
Task<Result<Attributes>> DentryWalker::answer_get_attributes(ObjectId directory) {
  const Context context{.timeout = std::nullopt};
  const auto attributes = co_await client_.get_attributes(context, directory, Via::kDescriptor);
  if (!attributes.has_error(Error::kStale)) co_return attributes;
  // A dentry may have to be moved out of a deleted directory.
  co_return Attributes{
      .id = directory, .type = ObjectType::kDirectory, .mode = S_IRWXU, .uid = geteuid()};
}

Result<void> DentryWalker::answer_rename() {
  if (!script_.rename || !is_permitted(*script_.rename)) return Error::kWouldBlock;
  start_move(*script_.rename);
  return {};
}

Task<int> DentryWalker::open_root() {
  const Handle handle = client_.get_handle(nodes_.get_root_object());
  const fuse_entry_param entry = to_entry({.id = handle.id}, handle.file_system);
  return thread_->run([&threads = threads_, control = control_, entry,
                       node = nodes_.get_kernel_node(FUSE_ROOT_ID)] {
    int root = threads.open_root();
    if (root < 0 && control.caller != 0) {
      const dev_t device = threads.get_mount_device().value_or(0);
      root = open_through_thread(control.caller, {device, entry.attr.st_ino, node,
                                                  static_cast<std::uint32_t>(entry.generation)});
    }
    if (root < 0 || !control.uses_mount_clone) return root;
    return open_tree(root, "", OPEN_TREE_CLONE | AT_EMPTY_PATH);
  });
}

Task<int> DentryWalker::open_node(fuse_ino_t node) {
  if (open_node_ == node) co_return 0;
  if (root_descriptor_ < 0) root_descriptor_ = co_await open_root();
  SyscallThread::Function copy_root = [root = root_descriptor_, previous = descriptor_] {
    const runtime::FileDescriptor directory(previous);
    return dup(root);
  };
  descriptor_ = co_await thread_->run(std::move(copy_root));
  open_node_ = descriptor_ >= 0 ? FUSE_ROOT_ID : 0;
  if (descriptor_ < 0) co_return ENODEV;
  const std::vector<fuse_ino_t> path = dentries_.list_path(node);
  for (const fuse_ino_t child : std::views::reverse(path)) {
    co_await wait_for_mover(child);
    const auto move = make_stationary_move(child);
    if (!move || move->target.parent != open_node_) co_return EINTR;
    const int error = co_await open_child(*move);
    if (error != 0) co_return error;
  }
  co_return open_node_ == node ? 0 : EINTR;
}

Task<int> DentryWalker::open_child(DentryMove move) {
  open_node_ = 0;
  Script script{.lookup = move, .version = get_version(move.node)};
  auto open = make_open_function(std::exchange(descriptor_, -1), move.target.name);
  const ObservationId start = dentries_.start_observation();
  const int result = co_await run_script(std::move(script), std::move(open));
  if (result < 0) co_return -result;
  descriptor_ = result;
  // The kernel sends no lookup for a name with a timeout.
  if (dentries_.find_hashed_node(move.target) != move.node) co_return EINTR;
  Dentry& dentry = *dentries_.find(move.node);
  dentry.verified_by = std::max(dentry.verified_by, start);
  open_node_ = move.node;
  co_return 0;
}

std::optional<DentryMove> DentryWalker::make_stationary_move(fuse_ino_t node) {
  const Dentry* dentry = dentries_.find(node);
  if (dentry == nullptr) return std::nullopt;
  DentryMove move{node, dentry->object, dentry->entry};
  if (!dentry->is_hashed) move.target.name = DentryTable::make_temporary_name(node);
  return move;
}

bool DentryWalker::is_permitted(const DentryMove& move) {
  if (control_.is_cancelled || nodes_.get_object(move.node) != move.object) return false;
  if (is_takeover_refused(move)) return false;
  const Dentry* replaced = dentries_.find(dentries_.find_hashed_node(move.target).value_or(0));
  if (replaced != nullptr && replaced->object != move.object &&
      replaced->name_confirmed_by > move.observation) {
    return false;
  }
  const Dentry* dentry = dentries_.find(move.node);
  if (dentry == nullptr) return true;
  if (dentry->mover != nullptr && dentry->mover != thread_.get()) return false;
  if (dentry->entry.parent != move.target.parent) return dentry->confirmed_by < move.observation;
  return !dentry->is_hashed || dentry->entry == move.target ||
         dentry->name_confirmed_by < move.observation;
}

bool DentryWalker::is_entry_stable(const NodeEntry& entry) {
  return std::ranges::all_of(
      dentries_.list_past_nodes(entry, script_.last_answer), [&](fuse_ino_t node) {
        const Dentry& dentry = *dentries_.find(node);
        return dentry.mover != nullptr ? dentry.mover == thread_.get() : dentry.entry == entry;
      });
}

// The thread unhashes the dentry only when it next runs.
void DentryWalker::replace_entry(const NodeEntry& entry) {
  const auto node = dentries_.find_hashed_node(entry);
  if (!node) return;
  dentries_.unhash_node(*node);
  Dentry& dentry = *dentries_.find(*node);
  if (dentry.mover == nullptr) dentry.mover = thread_.get();
  script_.replaced_nodes.push_back(*node);
}

std::uint64_t DentryWalker::get_version(fuse_ino_t node) {
  const Dentry* dentry = dentries_.find(node);
  return dentry != nullptr ? dentry->version : 0;
}

void DentryWalker::start_move(const DentryMove& move) {
  if (Dentry* dentry = dentries_.find(move.node)) dentry->mover = thread_.get();
  nodes_.get_saved_nodes().mark_changed(move.node);  // A successor must verify its dentry.
  replace_entry(move.target);
  dentries_.record_past_entry(move.node, move.target);
  script_.started_move = move;
}

Task<void> DentryWalker::wait_for_mover(fuse_ino_t node) {
  while (true) {
    const Dentry* dentry = dentries_.find(node);
    awaited_mover_ = dentry != nullptr ? dentry->mover : nullptr;
    if (awaited_mover_ == nullptr) co_return;
    co_await move_finished_.wait();
  }
}

Task<int> DentryWalker::run_script(Script script, SyscallThread::Function function) {
  script_ = std::move(script);
  script_.last_answer = dentries_.start_observation();
  const int result = co_await thread_->run(std::move(function));
  script = std::exchange(script_, {});
  const std::optional<DentryMove>& move = script.started_move;
  Dentry* dentry = move ? dentries_.find(move->node) : nullptr;
  if (move && dentry != nullptr && dentry->mover == thread_.get()) {
    dentry->mover = nullptr;
    // EXDEV follows a successful lookup of a mountpoint.
    if (result >= 0 || result == -EXDEV) {
      dentry->confirm_entry(move->observation);
      dentries_.attach(move->node, move->object, move->target);
    }
  }
  for (const fuse_ino_t node : script.replaced_nodes) {
    Dentry* replaced = dentries_.find(node);
    if (replaced != nullptr && replaced->mover == thread_.get()) replaced->mover = nullptr;
  }
  if (move || !script.replaced_nodes.empty()) move_finished_.notify_all();
  // If the upcalls arrive with another thread id, a rename would reach the servers.
  co_return !script.has_answered && result == -ESTALE ? -ENODEV : result;
}

}  // namespace tetherfs::mount
