#include <string>

#include <absl/algorithm/container.h>
#include <absl/cleanup/cleanup.h>

#include "client/cache/cache_view.h"
#include "mount/cache/directory_cache.h"
#include "mount/kernel_types.h"
#include "mount/mount_paths.h"
#include "mount/operations/operations.h"
#include "mount/prefetch/deferred_lookup.h"
#include "mount/threads/current_call.h"
#include "mount/tree/path_check.h"
#include "mount/upcall.h"

namespace tetherfs::mount {
namespace {

// Each preparation fails only if the directory has moved again.
constexpr int kMaxPreparationCount = 3;
// Each comparison of a rename's operands fails only if its source has changed again.
constexpr int kMaxComparisonCount = 64;

// The kernel looks up "." to resolve a file handle whose node it does not hold.
Task<Reply> lookup_handle(Upcall upcall, fuse_ino_t node) {
  if (!NodeTable::is_portable(node)) co_return Error::kStale;
  const auto attributes = co_await upcall.get_client().get_attributes(
      upcall.get_context_without_groups(), upcall.get_state().nodes.get_object(node), Via::kHandle);
  if (!attributes) co_return attributes.error();
  const bool has_portable_aliases =
      attributes->type == ObjectType::kFile ||
      (attributes->type == ObjectType::kDirectory && attributes->id != kRootId &&
       attributes->id != upcall.get_state().nodes.get_root_object());
  if (NodeTable::is_alias(node) && !has_portable_aliases) co_return Error::kStale;
  co_return upcall.make_entry(*attributes, node);
}

// To connect a directory's handle to the root, the kernel looks up "..", searches that directory
// for the name, and looks the name up. A rename in between would fail it with ESTALE, unless the
// dentry is connected by then. The search is then pointless, so it gets an empty directory.
//
// The daemon's own threads open only inodes that the kernel has. A connection could wait for a lock
// of the caller that waits for them.
Task<Reply> lookup_parent(Upcall upcall, fuse_ino_t node) {
  MountState& state = upcall.get_state();
  if (state.syscall_threads.contains(upcall.get_thread())) co_return Error::kStale;
  if (co_await state.reconnector.connect_handle(node, upcall.get_thread())) {
    co_return upcall.make_entry({.id = kRootId, .type = ObjectType::kDirectory},
                                state.nodes.add_alias(kRootId));
  }
  // The kernel's search would give sealed grants on the entries of a directory outside the mount.
  if (state.sealed_inodes.is_caching_enabled()) {
    const std::vector handles{state.client.get_handle(state.nodes.get_object(node))};
    const auto paths = co_await resolve_mount_paths(
        state.client, upcall.get_context_without_groups(), state.nodes.get_root_object(), handles);
    if (paths.front().has_error(Error::kStale)) co_return Error::kStale;
  }
  const auto parent = co_await state.client.get_parent(upcall.get_context_without_groups(),
                                                       state.nodes.get_object(node));
  if (!parent) co_return parent.error();
  if (*parent == state.nodes.get_root_object())
    co_return co_await lookup_handle(upcall, FUSE_ROOT_ID);
  // The directory is outside the mounted subdirectory.
  if (*parent == kRootId) co_return Error::kStale;
  co_return co_await lookup_handle(upcall, to_underlying(*parent));
}

// Returns the node of a rename's source, if this may be the lookup of its target. See NodeTable.
std::optional<fuse_ino_t> find_rename_source(const Upcall& upcall, const NodeEntry& entry) {
  if (upcall.get_thread() == kUnknownThread) return std::nullopt;
  return upcall.get_state().threads.start_lookup(upcall.get_thread(), get_directory(upcall, entry),
                                                 entry.name);
}

fuse_ino_t choose_file_node(const Upcall& upcall, const NodeEntry& entry, const Attributes& file) {
  NodeTable& nodes = upcall.get_state().nodes;
  const ObjectId object = file.id;
  std::optional<fuse_ino_t> existing_node = nodes.find_node(entry, object);
  if (existing_node && upcall.get_state().files.needs_new_inode(*existing_node, file))
    existing_node.reset();
  // On another mount, the alias of a FIFO or a socket would not connect to the users of its name.
  const auto add_alias = [&] {
    return file.type == ObjectType::kFile ? nodes.add_file_alias(object) : nodes.add_alias(object);
  };
  const fuse_ino_t node = existing_node ? *existing_node : add_alias();
  // A pin makes other entries aliases for all callers. It is needless for a thread with an id,
  // because only its next lookup can be the target.
  if (upcall.get_thread() == kUnknownThread || !existing_node) nodes.pin_node(node, entry);
  if (upcall.get_thread() == kUnknownThread) {
    upcall.get_state().orphan_opens.record_lookup(node, entry.name,
                                                  fuse_req_ctx(upcall.get_request())->uid);
  }
  return node == find_rename_source(upcall, entry) ? nodes.add_alias(object) : node;
}

// Returns whether `node` is the directory that the lookup of a rename's source has just found in
// `source_parent`, and is also above that parent. It has then moved between the two lookups.
bool is_source_above_its_parent(const Upcall& upcall, fuse_ino_t node, fuse_ino_t source_parent) {
  NodeTable& nodes = upcall.get_state().nodes;
  const std::optional<CallState::Lookup>& source = upcall.get_call().get_source_lookup();
  return source && source->object && source->object->id == nodes.get_object(node) &&
         absl::c_linear_search(nodes.get_directories().list_path(source_parent), node);
}

// Returns a node that the kernel can put at `entry` without a lock, so never with ESTALE or ELOOP.
// That is a new one if the directory's nodes have other parents, or if a rename(2) in progress
// would decide by itself that source and target are equal or form a cycle.
Task<fuse_ino_t> choose_directory_node(Upcall upcall, NodeEntry entry, ObjectId object) {
  MountState& state = upcall.get_state();
  const auto find_node = [&] {
    return state.nodes.get_directories().find_attachable_node(
        entry, object, /*may_change_name=*/upcall.get_thread() != kUnknownThread);
  };
  std::optional<fuse_ino_t> node = find_node();
  const fuse_ino_t other_parent = upcall.get_call().get_other_parent();
  if (node && other_parent != 0) {
    const bool is_false_cycle = is_source_above_its_parent(upcall, *node, other_parent) ||
                                co_await is_outdated_ancestor(state, *node, other_parent);
    node = is_false_cycle ? std::nullopt : find_node();
  }
  const bool is_usable = node && node != find_rename_source(upcall, entry);
  co_return is_usable ? *node : state.nodes.add_directory_node(object);
}

// Returns the node that must first be moved, so that `object` needs no second one at `entry`.
std::optional<fuse_ino_t> find_node_to_move(const Upcall& upcall, const NodeEntry& entry,
                                            ObjectId object) {
  const DentryTable& dentries = upcall.get_state().nodes.get_directories();
  const auto source = find_rename_source(upcall, entry);
  if (dentries.find_attachable_node(entry, object, upcall.get_thread() != kUnknownThread)) {
    return std::nullopt;
  }
  const DentryTable::NodeList nodes = dentries.list_nodes(object);
  if (absl::c_linear_search(nodes, source)) return std::nullopt;
  const auto node = dentries.find_movable_node(object, entry.parent);
  // An open directory may be locked, so it keeps one inode. check_path moves that back when needed,
  // unless the kernel caches attributes and so sends no GETATTR.
  if (!node && !nodes.empty() && upcall.get_state().descriptors.is_open(object) &&
      !upcall.get_state().sealed_inodes.is_caching_enabled())
    return nodes.front();
  return node;
}

// `is_first` is true for the first LOOKUP of `entry` in a system call.
Task<Result<Attributes>> lookup_object(const Upcall& upcall, const NodeEntry& entry,
                                       bool is_first = false) {
  MountState& state = upcall.get_state();
  DirectoryAttributes& directories = state.directory_attributes;
  const ObjectId directory = get_directory(upcall, entry);
  const Context context = upcall.get_permitted_context(directory, kAccessExecute);
  const auto find_target = [&] {
    return client::CacheView(state.client.get_cache(), context.credentials)
        .find_entry(directory, entry.name);
  };
  auto target = find_target();
  if (target) {
    if (const auto busy_directory = directories.find_permissions(target->value.id))
      co_return *busy_directory;
  }
  if (PathPrefetcher& paths = state.prefetcher.get_path_prefetcher();
      paths.needs_prefetch(context.credentials, directory, entry.name)) {
    client::EntryOperand operand{directory, entry.name};
    co_await paths.prefetch_path(state.loop, state.syscall_threads, upcall.get_thread(),
                                 context.credentials, std::move(operand));
  }
  if (!target) {
    if (is_first) {
      const bool is_deferred = co_await try_defer_lookup(upcall, entry);
      if (is_deferred) co_return Error::kNotFound;
    }
    if (state.client.get_cache().is_suspended(directory, entry.name))
      co_await directories.wait_for_lease(directory);
    target = find_target();
  }
  if (target && target->value.type == ObjectType::kDirectory) {
    const ObjectId id = target->value.id;
    if (directories.needs_lease(id)) co_await directories.wait_for_lease(id);
    if (const auto busy_directory = directories.find_permissions(id)) co_return *busy_directory;
  }
  const auto object = co_await state.client.lookup(context, directory, entry.name);
  if (object && object->type == ObjectType::kDirectory) directories.record_sample(*object);
  if (!object.has_error(Error::kAccessDenied)) co_return object;
  // The directory may just have got another group of the caller.
  co_return co_await state.client.lookup(upcall.get_context(), directory, entry.name);
}

bool has_type_conflict(const Attributes& source, const Attributes& target) {
  return (source.type == ObjectType::kDirectory) != (target.type == ObjectType::kDirectory);
}

// rename(2) fails without a RENAME if only one of its two lookups finds a directory. Returns a
// result for the current lookup with which it does so only if both results held at one instant. If
// there is none, makes the kernel repeat the call.
Task<Result<Attributes>> reconcile_operand_types(const Upcall& upcall, Result<Attributes> object) {
  const CallState::Lookup current = upcall.get_call().get_lookup();
  const CallState::Lookup source = upcall.get_call().get_source_lookup().value_or(current);
  if (!source.object || upcall.get_thread() == kUnknownThread ||
      !has_type_conflict(*source.object, *object)) {
    co_return object;
  }
  const SystemCall call = co_await wait_for_system_call(upcall);
  if (source.entry == current.entry && call.is_replacing_rename()) co_return *source.object;
  NodeTable& nodes = upcall.get_state().nodes;
  // The kernel repeats the call only once, so the daemon looks for such an instant itself.
  Attributes earlier_source = *source.object;
  for (int count = 0; source.entry != current.entry && count < kMaxComparisonCount; ++count) {
    const auto later_source = co_await lookup_object(upcall, source.entry);
    const bool is_unchanged = later_source && later_source->id == earlier_source.id &&
                              later_source->change_time == earlier_source.change_time;
    if (is_unchanged && has_type_conflict(earlier_source, *object)) co_return object;
    // For an absent target the servers decide. That reply would detach the mounts in a hashed one.
    const auto hashed_node = nodes.get_directories().find_hashed_node(current.entry);
    if (call.is_replacing_rename() &&
        (!hashed_node || nodes.get_object(*hashed_node) != object->id))
      co_return Error::kNotFound;
    if (is_unchanged || !later_source) break;
    earlier_source = *later_source;
    object = co_await lookup_object(upcall, current.entry);
    if (!object || !has_type_conflict(*source.object, *object)) co_return object;
  }
  if (call.is_rename ? call.is_replacing_rename() : call.may_be_rename()) {
    upcall.get_call().record_outdated_source();
    bind_saved_state(upcall, call);
  }
  co_return object;
}

// `is_repeated` is true if the thread's previous upcall was a LOOKUP of `entry`.
Task<Result<fuse_entry_param>> resolve_entry(Upcall upcall, NodeEntry entry, bool is_repeated) {
  MountState& state = upcall.get_state();
  DentryTable& dentries = state.nodes.get_directories();
  DentryTable::NodeList moved_nodes;
  const absl::Cleanup finish_moves = [&] {
    for (const fuse_ino_t node : moved_nodes) state.reconnector.finish_lookup(node);
  };
  for (int remaining_count = kMaxPreparationCount;; is_repeated = true) {
    ObservationId observation = dentries.start_observation();
    auto object = co_await lookup_object(upcall, entry, /*is_first=*/!is_repeated);
    if (object && (is_repeated || upcall.get_call().get_source_lookup())) {
      const ObjectId current_id = object->id;
      object = co_await reconcile_operand_types(upcall, *object);
      if (object && object->id != current_id) observation = {};
    }
    // A failure keeps the earlier result, which the kernel may hold as the source of a rename.
    if (object) upcall.get_call().get_lookup().object = *object;
    bool needs_alias =
        state.operands.record_lookup(upcall.get_thread(), entry, object, is_repeated);
    if (!object) co_return object.error();
    if (!needs_alias && state.directory_cache != nullptr &&
        state.directory_cache->has_moved(object->id, entry)) {
      needs_alias = co_await state.directory_cache->prepare_move(upcall, object->id);
    }
    if (needs_alias) {
      // Starts the ThreadTracker's record of this entry, so that it keeps the node of the source.
      std::ignore = find_rename_source(upcall, entry);
      const fuse_ino_t alias = state.nodes.add_alias(object->id);
      dentries.attach(alias, object->id, entry).is_private = true;
      co_return upcall.make_entry(*object, alias);
    }
    if (object->type != ObjectType::kDirectory) {
      co_return upcall.make_entry(*object, choose_file_node(upcall, entry, *object));
    }
    const auto moved_node = find_node_to_move(upcall, entry, object->id);
    if (moved_node && remaining_count > 0) {
      const DentryMove move{*moved_node, object->id, entry, observation};
      moved_nodes.push_back(*moved_node);
      const bool is_prepared = co_await state.reconnector.prepare_lookup(move);
      remaining_count = is_prepared ? remaining_count - 1 : 0;
      continue;
    }
    const fuse_ino_t node = co_await choose_directory_node(upcall, entry, object->id);
    Dentry& dentry = dentries.attach_lookup_result(node, object->id, entry);
    dentry.confirm_entry(observation);
    if (upcall.get_thread() == kUnknownThread) dentry.is_pinned = true;
    co_return upcall.make_entry(*object, node);
  }
}

// Returns false if the LOOKUP must get ESTALE.
//
// The kernel repeats a lookup after it has unhashed a dentry, in which getcwd(2) then fails. The
// repetition is held until that dentry has its new entry.
Task<bool> start_lookup(const Upcall& upcall, const NodeEntry& entry) {
  MountState& state = upcall.get_state();
  DentryTable& dentries = state.nodes.get_directories();
  CallState& call = upcall.get_call();
  const std::optional<fuse_ino_t> previous_result = call.find_repeated_result(entry);
  const bool is_valid = call.start_lookup(entry);
  if (!previous_result) co_return is_valid;
  fuse_ino_t node = dentries.suspect_entry(entry, *previous_result);
  if (node == dentries.find_node(entry)) node = 0;
  if (const fuse_ino_t invalidated_node = call.take_invalidated_node()) {
    node = invalidated_node;
    dentries.unhash_node(node);
  }
  if (node != 0) co_await state.reconnector.reconnect_node(node, Reconnector::kShortLockTimeout);
  co_return is_valid;
}

Task<Reply> lookup_name(Upcall upcall, NodeEntry entry) {
  MountState& state = upcall.get_state();
  DentryTable& dentries = state.nodes.get_directories();
  const bool is_repeated = upcall.get_call().find_repeated_result(entry).has_value();
  const bool is_valid = co_await start_lookup(upcall, entry);
  const std::optional<fuse_ino_t> cached_node = dentries.find_hashed_node(entry);
  if (!is_valid) {
    dentries.unhash_entry(entry);
    upcall.get_call().finish_lookup(/*directory=*/0, cached_node.value_or(0));
    co_return Error::kStale;
  }
  // Only the preload library renames a file without moving its dentry.
  const bool may_open_path =
      !state.preload_key.empty() && (co_await wait_for_system_call(upcall)).may_open_path();
  auto reply = co_await resolve_entry(upcall, entry, is_repeated);
  // Such callers share a CallState, which cannot recognize their repetitions.
  if (upcall.get_thread() == kUnknownThread) dentries.suspect_entry(entry, reply ? reply->ino : 0);
  const ObjectId object{reply ? reply->attr.st_ino : 0};
  const bool is_directory = reply && S_ISDIR(reply->attr.st_mode);
  if (!is_directory) dentries.unhash_entry(entry);
  const bool is_invalidated = cached_node && state.nodes.get_object(*cached_node) != object;
  upcall.get_call().finish_lookup(is_directory ? reply->ino : 0, is_invalidated ? *cached_node : 0);
  if (!reply) co_return to_entry_error(reply.error());
  if (may_open_path && !is_directory) state.operands.record_path_open(object);
  if (upcall.get_thread() != kUnknownThread) {
    state.threads.record_lookup(upcall.get_thread(), object, reply->ino);
  }
  co_return *reply;
}

Task<Reply> lookup_sealed_name(Upcall upcall, NodeEntry entry) {
  MountState& state = upcall.get_state();
  // The kernel has omitted the GETATTR between two components, so they would look like a rename.
  if (CallState& call = upcall.get_call(); !call.find_repeated_result(entry)) {
    call.finish_call();
    state.threads.record_get_attributes(upcall.get_thread());
  }
  const ObjectId directory = get_directory(upcall, entry);
  const auto parent = co_await state.client.get_attributes(upcall.get_context_without_groups(),
                                                           directory, Via::kDescriptor);
  // Unless the kernel checks ACLs, only a LOOKUP applies that of the parent.
  if (!parent || !parent->is_sealed || (parent->has_access_acl && !state.acls.is_enabled()))
    co_return co_await lookup_name(upcall, entry);
  // Unlike lookup_name, this reports a removed directory, and returns no sample of old attributes.
  const Context context = upcall.get_permitted_context(directory, kAccessExecute);
  const auto object = co_await state.client.lookup(context, directory, entry.name);
  Reply reply = co_await lookup_name(upcall, entry);
  if (object.has_error(Error::kNotFound)) co_return SealedInodes::make_absence_reply();
  auto* found = std::get_if<fuse_entry_param>(&reply);
  if (found != nullptr && object && object->is_sealed &&
      ObjectId{found->attr.st_ino} == object->id) {
    if (object->type == ObjectType::kDirectory) found->attr = to_stat(*object);
    SealedInodes::add_entry_timeout(*found);
  }
  co_return reply;
}

Task<Reply> lookup_for_walker(Upcall upcall, DentryWalker* walker, NodeEntry entry) {
  const auto answer = co_await walker->answer_lookup(std::move(entry));
  if (answer.has_error(Error::kInterrupted)) co_return InterruptedReply{};
  if (!answer) co_return answer.error();
  co_return upcall.make_entry(answer->attributes, answer->node);
}

Task<Reply> lookup(Upcall upcall, NodeEntry entry) {
  if (DirectoryCache* cache = upcall.get_state().directory_cache) {
    if (cache->is_installer(upcall.get_thread()))
      return cache->answer_installer(upcall, std::move(entry));
    cache->start_lookup(upcall, entry);
  }
  if (entry.name == ".") return lookup_handle(upcall, entry.parent);
  if (entry.name == "..") return lookup_parent(upcall, entry.parent);
  if (DentryWalker* walker = upcall.find_walker()) {
    return lookup_for_walker(upcall, walker, std::move(entry));
  }
  if (upcall.get_state().sealed_inodes.is_caching_enabled())
    return lookup_sealed_name(upcall, std::move(entry));
  return lookup_name(upcall, std::move(entry));
}

}  // namespace

void add_lookup_operations(fuse_lowlevel_ops& operations) {
  operations.lookup = [](fuse_req_t request, fuse_ino_t parent, const char* name) {
    Upcall::serve(request, lookup, NodeEntry{parent, name});
  };
  operations.forget = [](fuse_req_t request, fuse_ino_t node, std::uint64_t count) {
    forget_node(Upcall(request).get_state(), node, count);
    fuse_reply_none(request);
  };
}

}  // namespace tetherfs::mount
