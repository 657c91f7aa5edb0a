#include "mount/upcall.h"

#include <linux/fuse.h>
#include <sys/syscall.h>

#include <algorithm>
#include <cerrno>
#include <optional>
#include <vector>

#include <absl/cleanup/cleanup.h>

#include "base/access.h"
#include "client/cache/cache_view.h"
#include "client/eviction_guard.h"
#include "mount/cache/directory_cache.h"
#include "mount/implied_groups.h"
#include "mount/kernel_types.h"
#include "mount/threads/current_call.h"
#include "mount/threads/user_namespace.h"
#include "vfs/open_file.h"

namespace tetherfs::mount {
namespace {

struct PendingReply {
  void set_value(Reply reply) {
    if (!value) value = std::move(reply);
    ready.notify_all();
  }

  client::Notifier ready;
  std::optional<Reply> value{};
};

// Returns false if the kernel could check an access against older permissions than `entry` has.
Task<bool> refresh_permissions(const Upcall& upcall, const fuse_entry_param& entry) {
  MountState& state = upcall.get_state();
  const pid_t thread = upcall.get_thread();
  // An error would detach the mounts in a directory. Each check of one either follows a GETATTR or
  // is repeated by a server.
  const bool is_directory = S_ISDIR(entry.attr.st_mode);
  if (is_directory && fuse_lowlevel_notify_inval_inode(
                          &state.session, state.nodes.get_kernel_node(entry.ino), /*off=*/-1,
                          /*len=*/0) == -ENOENT) {
    // The LOOKUP has overtaken the FORGET of the inode.
    state.permissions.record_unordered_reply(entry.ino, entry.attr);
    co_return true;
  }
  const bool is_mutation = state.permissions.is_mutation_reply(thread, entry.ino, entry.attr);
  const bool is_refreshed =
      co_await state.permissions.wait_for_refresh(thread, entry.ino, entry.attr);
  co_return is_refreshed || is_directory || is_mutation;
}

// See LinkCountGuard. stat(2) takes its values from a reply even if the kernel discards that.
void keep_extra_link(const Upcall& upcall, Reply& reply) {
  MountState& state = upcall.get_state();
  const pid_t thread = upcall.get_thread();
  if (auto* entry = std::get_if<fuse_entry_param>(&reply)) {
    if (state.link_counts.needs_extra_link(ObjectId{entry->attr.st_ino}, thread))
      ++entry->attr.st_nlink;
  }
  auto* file = std::get_if<Attributes>(&reply);
  if (file == nullptr || !state.link_counts.needs_extra_link(file->id, thread)) return;
  if (state.syscall_threads.contains(thread)) {
    ++file->link_count;
  } else {
    state.kernel.discard_replies(upcall.get_header().node);
  }
}

// For the reply to a LOOKUP, a LINK or a MKNOD.
Task<std::uint64_t> choose_entry_size(const Upcall& upcall, const fuse_entry_param& entry) {
  vfs::FileSystem& files = upcall.get_state().files;
  const Attributes file{.id = ObjectId{entry.attr.st_ino},
                        .size = static_cast<std::uint64_t>(entry.attr.st_size)};
  switch (upcall.get_header().opcode) {
    case FUSE_LOOKUP:
      co_return files.look_up(upcall.get_caller(), entry.ino, file);
    case FUSE_LINK:
      co_return co_await files.link(upcall.get_caller(), entry.ino, file);
    default:
      co_return files.create(upcall.get_caller(), entry.ino, file, /*descriptor=*/nullptr);
  }
}

// A second run of these handlers would have another effect: an FSYNC consumes the error that it
// reports, a refused LINK would count as the kernel's repetition, and an exchange would swap the
// saved dentries back. Call before the next commit.
void save_unrepeatable_result(const Upcall& upcall, const Reply& reply) {
  const UpcallHeader& header = upcall.get_header();
  UpcallLog& upcalls = upcall.get_state().saved.get_upcalls();
  const auto* error = std::get_if<Error>(&reply);
  if ((header.opcode == FUSE_FSYNC || header.opcode == FUSE_LINK) && error != nullptr)
    upcalls.save_result(header.id, to_errno(*error));
  if ((header.opcode == FUSE_RENAME || header.opcode == FUSE_RENAME2) &&
      std::holds_alternative<EmptyReply>(reply) && !upcall.get_caller().is_daemon) {
    upcalls.save_result(header.id, /*error=*/0);
  }
}

// Returns whether `opcode` may open a file for writing, or change an object without a descriptor.
bool is_change(std::uint32_t opcode) {
  return opcode == FUSE_OPEN || opcode == FUSE_CREATE || opcode == FUSE_SETATTR ||
         opcode == FUSE_SETXATTR || opcode == FUSE_REMOVEXATTR || opcode == FUSE_LINK ||
         opcode == FUSE_IOCTL || opcode == FUSE_RENAME || opcode == FUSE_RENAME2 ||
         opcode == FUSE_UNLINK || opcode == FUSE_MKDIR || opcode == FUSE_MKNOD ||
         opcode == FUSE_SYMLINK || opcode == FUSE_RMDIR;
}

// The kernel removes O_TRUNC from an OPEN, so a SETATTR may follow even a read-only one.
bool is_last_upcall(const Upcall& upcall, const Reply& reply) {
  const std::uint32_t opcode = upcall.get_header().opcode;
  const auto* opened = std::get_if<fuse_file_info>(&reply);
  if (opcode != FUSE_OPEN || opened == nullptr) return is_change(opcode);
  const vfs::OpenFile* file = upcall.get_state().descriptors.find_open_file(opened->fh);
  return file != nullptr && file->is_writable();
}

// Tells the guards against lapses and evictions how the system call of `upcall` proceeds.
void record_progress(const Upcall& upcall, const Reply& reply) {
  MountState& state = upcall.get_state();
  const UpcallHeader& header = upcall.get_header();
  const pid_t thread = upcall.get_thread();
  const runtime::MonotonicTime now = state.loop.get_monotonic_time();
  const auto* error = std::get_if<Error>(&reply);
  const auto* entry = std::get_if<fuse_entry_param>(&reply);
  const bool is_stale = error != nullptr && *error == Error::kStale;
  const bool is_last = !is_stale && is_last_upcall(upcall, reply);
  if (is_stale) {
    const bool is_open = header.opcode == FUSE_OPEN || header.opcode == FUSE_SETATTR;
    state.open_retries.record_stale_reply(
        thread, is_open ? state.nodes.get_object(header.node) : ObjectId{}, now);
  } else if (is_last) {
    state.open_retries.finish_call(thread, now);
  } else if (entry != nullptr && S_ISREG(entry->attr.st_mode)) {
    state.open_retries.record_lookup(thread, ObjectId{entry->attr.st_ino}, header.arrival_time,
                                     now);
  }
  if (header.opcode != FUSE_SETLKW) {
    client::get_eviction_guard(state.client)
        .record_upcall(thread, header.arrival_time, now, is_last && header.opcode != FUSE_IOCTL);
  }
}

Task<void> run_handler(Upcall upcall, Task<Reply> handler, PendingReply& result) {
  MountState& state = upcall.get_state();
  NodeTable& nodes = state.nodes;
  Operand operand = state.current_upcall.empty() ? Operand{upcall.get_header().node}
                                                 : parse_operand(state.current_upcall);
  if (upcall.get_header().opcode == FUSE_GETATTR && has_saved_state(upcall)) {
    co_await discard_state_of_earlier_call(upcall);
  }
  const std::uint64_t id = upcall.get_header().id;
  const bool has_start_time = is_change(upcall.get_header().opcode);
  if (has_start_time) {
    state.client.set_start_time(
        id, client::get_eviction_guard(state.client)
                .find_start_time(upcall.get_thread(), upcall.get_header().arrival_time));
  }
  const absl::Cleanup clear_start_time = [&] {
    if (has_start_time) state.client.set_start_time(id, std::nullopt);
  };
  Reply reply = co_await handler;
  record_progress(upcall, reply);
  save_unrepeatable_result(upcall, reply);
  state.operands.get_refused_renames().record_reply(
      upcall.get_thread(), upcall.get_header().arrival_time, state.loop.get_monotonic_time());
  if (const auto* error = std::get_if<Error>(&reply); error != nullptr && to_errno(*error) == EIO)
    co_await log_io_error(upcall, std::move(operand), *error);
  // The handle of a removed FIFO is stale, and its open sends only a GETATTR.
  if (const auto* object = std::get_if<Attributes>(&reply);
      object != nullptr && object->type == ObjectType::kFifo && object->link_count == 0) {
    const SystemCall call = co_await wait_for_system_call(upcall);
    if (call.number == SYS_open_by_handle_at) reply = Error::kStale;
  }
  // The reply may be sent in a deferred callback. A FORGET before that must not erase the node.
  auto* entry = std::get_if<fuse_entry_param>(&reply);
  if (entry != nullptr) nodes.add_reference(entry->ino);
  if (const auto* created = std::get_if<CreateReply>(&reply)) {
    nodes.add_reference(created->entry.ino);
  }
  absl::Cleanup undo_reference = [&] {
    if (entry != nullptr) forget_node(state, entry->ino, 1);
  };
  if (entry != nullptr &&
      !state.permissions.record_reply(upcall.get_thread(), entry->ino, entry->attr)) {
    const bool is_usable = co_await refresh_permissions(upcall, *entry);
    if (!is_usable) co_return result.set_value(Error::kStale);
  }
  if (entry != nullptr && S_ISFIFO(entry->attr.st_mode)) {
    const ObjectId fifo{entry->attr.st_ino};
    if (state.retained_fifos.emplace(entry->ino, fifo).second) state.client.retain(fifo);
  }
  if (entry != nullptr && S_ISREG(entry->attr.st_mode))
    entry->attr.st_size = static_cast<off_t>(co_await choose_entry_size(upcall, *entry));
  if (state.link_counts.has_removals()) keep_extra_link(upcall, reply);
  std::move(undo_reference).Cancel();
  result.set_value(std::move(reply));
}

// For a handler in `scope` whose caller has a fatal signal.
Task<void> finish_or_revoke(const Upcall& upcall, runtime::TaskScope& scope, PendingReply& reply) {
  MountState& state = upcall.get_state();
  const bool is_flush = upcall.get_header().opcode == FUSE_FLUSH;
  co_await reply.ready.wait(state.killed_callers.get_deadline(upcall.get_thread(), is_flush));
  if (reply.value) co_return;
  scope.cancel_all();
  co_await state.killed_callers.revoke_changes(upcall.get_thread());
}

// A handler that finds its answer in the cache never suspends, and neither does this.
Task<void> answer_upcall(Upcall upcall, Task<Reply> handler, CancelOn cancel_on) {
  fuse_req_t request = upcall.get_request();
  MountState& state = upcall.get_state();
  absl::Cleanup answer_at_shutdown = [request] { fuse_reply_err(request, ENOTCONN); };
  if (state.is_stopping || (state.is_draining && upcall.get_header().opcode == FUSE_READ))
    co_return;
  PendingReply reply{client::Notifier(state.loop)};
  runtime::TaskScope scope;
  scope.spawn(run_handler(upcall, std::move(handler), reply));
  for (bool is_signalled = false; !reply.value && !is_signalled;) {
    const SignalWatcher watcher(state.loop, request, cancel_on, [&] {
      is_signalled = true;
      reply.ready.notify_all();
    });
    co_await reply.ready.wait();
  }
  if (!reply.value && cancel_on == CancelOn::kFatalSignal) {
    co_await finish_or_revoke(upcall, scope, reply);
  }
  scope.cancel_all();
  std::move(answer_at_shutdown).Cancel();
  upcall.send_reply(std::move(reply.value).value_or(InterruptedReply{}));
}

}  // namespace

void forget_node(MountState& state, fuse_ino_t node, std::uint64_t count) {
  const ObjectId object = state.nodes.get_object(node);
  state.nodes.remove_references(node, count);
  if (!state.nodes.contains(node)) {
    if (state.operands.may_have_path_descriptor(object) &&
        std::ranges::none_of(state.nodes.list_nodes(object),
                             [&](fuse_ino_t other) { return state.nodes.contains(other); })) {
      state.operands.remove_file(object);
    }
    state.orphan_opens.remove_node(node);
    state.permissions.remove_node(node);
    state.acls.remove_node(node);
    if (state.directory_cache != nullptr) state.directory_cache->remove_node(node);
    state.files.forget(node);
    if (const auto fifo = state.retained_fifos.extract(node)) state.client.release(fifo.mapped());
  }
}

Context Upcall::get_context() const {
  Context context = get_unprivileged_context();
  Credentials& caller = context.credentials;
  if (caller.uid != 0 && get_thread() != kUnknownThread)
    caller.user_namespace = read_privileged_namespace(get_thread(), caller);
  return context;
}

Context Upcall::get_unprivileged_context() const {
  Context context = get_context_without_groups();
  if (context.credentials.uid == 0) return context;
  if (get_thread() == kUnknownThread) {
    add_implied_group(*this, header_.node, get_checked_access_mask(header_.opcode), context);
    return context;
  }
  // Missing groups cannot grant access, because the kernel checks the permissions too.
  std::vector<gid_t> groups = read_groups(get_thread());
  get_state().permissions.get_recent_groups().limit_groups(groups);
  context.credentials.supplementary_groups.assign(groups.begin(), groups.end());
  return context;
}

Context Upcall::get_context_without_groups() const {
  const fuse_ctx& caller = *fuse_req_ctx(request_);
  return {.credentials = {.uid = caller.uid, .gid = caller.gid},
          .timeout = std::nullopt,
          .operation_id = header_.id};
}

Context Upcall::get_permitted_context(ObjectId object, std::uint32_t access_mask) const {
  Context context = get_context_without_groups();
  if (context.credentials.uid == 0) return context;
  const auto add_group = [&](const auto& permissions) {
    constexpr unsigned kGroupShift = 3;
    if ((permissions.mode >> kGroupShift & access_mask) == access_mask) {
      context.credentials.supplementary_groups = {permissions.gid};
    }
    const bool is_permitted = is_access_permitted(
        context.credentials.uid, !context.credentials.supplementary_groups.empty(),
        {.mode = permissions.mode, .uid = permissions.uid}, access_mask);
    return is_permitted ? context : get_context();
  };
  client::CacheView view(get_client().get_cache(), context.credentials,
                         client::GroupList::kUnknown);
  if (const auto directory = view.find_permissions(object)) {
    if (directory->value->access_acl.empty()) return add_group(*directory->value);
    if (view.find_permissions(object, access_mask)) return context;
  } else if (const auto file = view.find_attributes(object)) {
    if (!file->value.has_access_acl) return add_group(file->value);
    if (view.find_attributes(object, access_mask)) return context;
  }
  context = get_context();
  if (state_->nodes.get_object(header_.node) == object) {
    add_implied_group(*this, header_.node, access_mask, context);
  }
  return context;
}

fuse_entry_param Upcall::make_entry(const Attributes& attributes,
                                    std::optional<fuse_ino_t> node) const {
  fuse_entry_param entry = to_entry(attributes, get_client().get_handle(attributes.id).file_system);
  if (node) entry.ino = *node;
  get_state().acls.record_mode(entry.ino, attributes);
  // link(2) fails for an inode without links, although a rename may only have replaced its name.
  entry.attr.st_nlink = std::max<nlink_t>(entry.attr.st_nlink, 1);
  return entry;
}

Reply Upcall::make_mutation_reply(const Result<Attributes>& attributes,
                                  std::optional<fuse_ino_t> node) const {
  if (!attributes) return to_entry_error(attributes.error());
  const fuse_entry_param entry = make_entry(*attributes, node);
  get_state().permissions.record_mutation_reply(get_thread(), entry.ino, entry.attr);
  return entry;
}

void Upcall::send_reply(Reply reply) const {
  MountState& state = get_state();
  if (const auto* object = std::get_if<Attributes>(&reply))
    state.acls.record_mode(header_.node, *object);
  state.sealed_inodes.add_timeout(header_.node, reply);
  if (state.directory_cache != nullptr) state.directory_cache->prepare_reply(*this, reply);
  if (state.upcall_recorder != nullptr) {
    const Error* error = std::get_if<Error>(&reply);
    state.upcall_recorder->record_reply(header_.opcode, error == nullptr ? 0 : to_errno(*error),
                                        state.loop.get_monotonic_time() - header_.arrival_time);
  }
  state.saved.prepare_reply(*this, reply);
  if (auto* entry = std::get_if<fuse_entry_param>(&reply)) {
    entry->ino = state.nodes.get_kernel_node(entry->ino);
  }
  // A caller whose reply waits in a queue sleeps, and so would count as having applied it.
  if (header_.opcode == FUSE_SETATTR || state.link_counts.has_removals()) {
    write_reply(get_request(), reply);
  } else {
    state.replies.send(get_request(), std::move(reply));
  }
  state.poller.record_reply();
}

void Upcall::spawn(Task<Reply> handler, CancelOn cancel_on) const {
  get_state().upcalls.spawn(answer_upcall(*this, std::move(handler), cancel_on));
}

}  // namespace tetherfs::mount
