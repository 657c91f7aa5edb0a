#include "mount/upcall.h"

#include <linux/fuse.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <optional>

#include <absl/cleanup/cleanup.h>

#include "base/limits.h"
#include "client/cache/cache_view.h"
#include "mount/kernel_types.h"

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

Task<void> run_handler(Upcall upcall, Task<Reply> handler, PendingReply& result) {
  MountState& state = upcall.get_state();
  NodeTable& nodes = state.nodes;
  Reply reply = co_await handler;
  // The reply may be sent in a deferred callback. A FORGET before that must not erase the node.
  auto* entry = std::get_if<fuse_entry_param>(&reply);
  if (entry != nullptr) nodes.add_reference(entry->ino);
  if (const auto* created = std::get_if<CreateReply>(&reply)) {
    nodes.add_reference(created->entry.ino);
  }
  absl::Cleanup undo_reference = [&] {
    if (entry != nullptr) nodes.remove_references(entry->ino, 1);
  };
  const bool is_mutation = entry != nullptr && state.permissions.is_mutation_reply(
                                                   upcall.get_thread(), entry->ino, entry->attr);
  if (entry != nullptr &&
      !state.permissions.record_reply(upcall.get_thread(), entry->ino, entry->attr)) {
    const bool is_refreshed =
        co_await state.permissions.wait_for_refresh(upcall.get_thread(), entry->ino, entry->attr);
    // An error would detach the mounts in a directory. Each check of one either follows a GETATTR
    // or is repeated by a server.
    if (!is_refreshed && !S_ISDIR(entry->attr.st_mode) && !is_mutation) {
      result.set_value(Error::kStale);
      co_return;
    }
  }
  if (entry != nullptr && S_ISREG(entry->attr.st_mode)) {
    const pid_t thread = upcall.get_thread();
    std::uint64_t size = entry->attr.st_size;
    if (upcall.get_header().opcode == FUSE_LOOKUP) {
      size = state.sizes.prepare_lookup(entry->ino, size, thread,
                                        state.syscall_threads.contains(thread));
    } else {
      size =
          co_await state.sizes.prepare_mutation(entry->ino, size, thread, /*has_inode_lock=*/false);
    }
    entry->attr.st_size = static_cast<off_t>(size);
  }
  std::move(undo_reference).Cancel();
  result.set_value(std::move(reply));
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
  while (!reply.value) {
    const SignalWatcher watcher(state.loop, request, cancel_on, [&] {
      scope.cancel_all();
      reply.set_value(InterruptedReply{});
    });
    co_await reply.ready.wait();
  }
  std::move(answer_at_shutdown).Cancel();
  upcall.send_reply(std::move(*reply.value));
}

}  // namespace

Context Upcall::get_context() const {
  Context context = get_context_without_groups();
  if (context.credentials.uid == 0) return context;
  // Missing groups cannot grant access, because the kernel checks the permissions too.
  std::array<gid_t, kMaxSupplementaryGroups> groups;
  const int capacity = groups.size();
  const int count = std::clamp(fuse_req_getgroups(request_, capacity, groups.data()), 0, capacity);
  context.credentials.supplementary_groups.assign(groups.begin(), groups.begin() + count);
  return context;
}

Context Upcall::get_context_without_groups() const {
  const fuse_ctx& caller = *fuse_req_ctx(request_);
  return {.credentials = {.uid = caller.uid, .gid = caller.gid}, .timeout = std::nullopt};
}

Context Upcall::get_permitted_context(ObjectId object, std::uint32_t access_mask) const {
  Context context = get_context_without_groups();
  if (context.credentials.uid == 0) return context;
  const auto add_group = [&](const auto& permissions) {
    constexpr unsigned kGroupShift = 3;
    if ((permissions.mode >> kGroupShift & access_mask) == access_mask) {
      context.credentials.supplementary_groups = {permissions.gid};
    }
    return context;
  };
  client::CacheView view(get_client().get_cache(), context.credentials);
  if (const auto directory = view.find_permissions(object)) return add_group(*directory->value);
  if (const auto file = view.find_attributes(object)) return add_group(file->value);
  return get_context();
}

fuse_entry_param Upcall::make_entry(const Attributes& attributes,
                                    std::optional<fuse_ino_t> node) const {
  fuse_entry_param entry = to_entry(attributes, get_client().get_handle(attributes.id).file_system);
  if (node) entry.ino = *node;
  return entry;
}

void Upcall::send_reply(Reply reply) const {
  MountState& state = get_state();
  // A caller whose reply waits in a queue sleeps, and so would count as having applied it.
  if (state.sizes.take_tracked_reply(get_thread()) || header_.opcode == FUSE_SETATTR) {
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
