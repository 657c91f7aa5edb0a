#include <absl/algorithm/container.h>

#include "base/limits.h"
#include "mount/cache/system_call.h"
#include "mount/implied_groups.h"
#include "mount/kernel_types.h"
#include "mount/operations/directory_getattr.h"
#include "mount/operations/operations.h"
#include "mount/operations/truncation.h"
#include "mount/threads/current_call.h"
#include "mount/threads/thread_progress.h"
#include "mount/upcall.h"

// The kernel does not say whether fstat, fchmod, fchown or futimens came through a descriptor, so
// these operations always reach orphans.
namespace tetherfs::mount {
namespace {

constexpr std::chrono::seconds kSeekLockTimeout{2};

// link(2) sends a GETATTR after it has looked up its source, and fails with ENOENT if the inode
// then has no links, although a rename may only have replaced that name. stat(2) takes its values
// from the reply even if the kernel discards that, so the inode can keep its link count.
Attributes keep_inode_linked(const Upcall& upcall, fuse_ino_t node, Attributes orphan,
                             bool has_descriptor) {
  MountState& state = upcall.get_state();
  if (has_descriptor || state.syscall_threads.contains(upcall.get_thread())) {
    orphan.link_count = 1;
    return orphan;
  }
  state.inode_control.discard_replies(node);
  return orphan;
}

// stat(2) copies the reply, and checks no permission of a non-directory.
bool is_in_stat_call(pid_t thread) {
  return has_own_proc_file_system() && read_system_call(thread).is_stat;
}

// A GETATTR with a descriptor is of an lseek(2), which holds the kernel's lock of the inode, or of
// a cached read(2), which does not.
Task<Result<void>> synchronize_for_descriptor(MountState& state, fuse_ino_t node, Attributes file,
                                              pid_t thread) {
  if (state.page_cache.has_cached_descriptor(node)) {
    const auto status = co_await state.sizes.synchronize(
        node, file, thread, state.loop.get_monotonic_time() + kSeekLockTimeout);
    if (!status.has_error(Error::kWouldBlock)) co_return status;
  }
  co_return co_await state.sizes.synchronize_under_lock(node, file, thread);
}

// lseek(2), read(2) and at times stat(2) use the kernel's size, also if it discards the reply.
Task<Result<void>> prepare_size(const Upcall& upcall, fuse_ino_t node, Attributes& file,
                                bool has_descriptor) {
  MountState& state = upcall.get_state();
  const pid_t thread = upcall.get_thread();
  if (state.syscall_threads.contains(thread)) {
    state.inode_control.record_own_get_attributes(node, thread);
    file.size = state.sizes.prepare_lookup(node, file.size, thread, /*is_own_thread=*/true);
    co_return {};
  }
  Task<Result<void>> synchronization =
      has_descriptor ? synchronize_for_descriptor(state, node, file, thread)
                     : state.sizes.synchronize(node, file, thread, state.sizes.get_lock_deadline());
  const auto status = co_await synchronization;
  state.sizes.prepare_status(node, file.size, thread);
  // tar(1) takes a file without blocks for a hole, but a mapping may have stores.
  if (file.allocated_bytes == 0 && state.page_cache.may_be_modified(node)) {
    file.allocated_bytes = std::min<std::uint64_t>(file.size, 1);
  }
  co_return status;
}

// The kernel passes a descriptor when it needs only the size, for a read or a seek. Any other
// GETATTR may be a stat, whose times must not change again when buffered writes commit.
Task<Reply> get_file_attributes(Upcall upcall, fuse_ino_t node, bool has_descriptor) {
  const ObjectId object = upcall.get_state().nodes.get_object(node);
  if (upcall.get_call().record_get_attributes(node) == CallState::Phase::kRestart) {
    co_return Error::kStale;
  }
  upcall.get_state().threads.record_get_attributes(upcall.get_thread());
  auto created = upcall.get_state().descriptors.take_creation(upcall.get_thread(), object);
  Client& client = upcall.get_client();
  const Context context = upcall.get_context_without_groups();
  if (has_descriptor) {
    upcall.get_state().sizes.record_reader(node, upcall.get_thread());
  } else if (!upcall.get_state().syscall_threads.contains(upcall.get_thread())) {
    const auto drained = co_await client.drain_writes(context, object);
    if (!drained) co_return drained.error();
  }
  auto attributes = co_await client.get_attributes(context, object, Via::kDescriptor);
  if (created && attributes.has_error(Error::kStale)) {
    created->link_count = 0;
    upcall.get_state().sizes.prepare_status(node, created->size, upcall.get_thread());
    co_return *created;
  }
  if (!attributes) co_return attributes.error();
  PermissionRefresher& permissions = upcall.get_state().permissions;
  const struct stat values = to_stat(*attributes);
  if (!permissions.record_reply(upcall.get_thread(), node, values)) {
    const bool is_refreshed =
        co_await permissions.wait_for_refresh(upcall.get_thread(), node, values);
    if (!is_refreshed && !has_descriptor && !is_in_stat_call(upcall.get_thread())) {
      co_return Error::kStale;
    }
  }
  if (attributes->type == ObjectType::kFile) {
    const auto prepared = co_await prepare_size(upcall, node, *attributes, has_descriptor);
    if (!prepared && has_descriptor) co_return prepared.error();
  }
  if (attributes->link_count == 0 && attributes->type != ObjectType::kDirectory) {
    co_return keep_inode_linked(upcall, node, *attributes, has_descriptor);
  }
  co_return *attributes;
}

// chown(path, -1, -1) clears setuid and setgid, which only the owner may do. The SETATTR before
// another user's write is equal, and must succeed. A write needs an open descriptor.
Task<Result<Attributes>> clear_privilege_bits(const Upcall& upcall, Context context, ObjectId id) {
  const SystemCall call = co_await wait_for_system_call(upcall);
  const Credentials& caller = context.credentials;
  const bool is_chown = call.is_chown() || !upcall.get_state().descriptors.is_open(id);
  if (is_chown && caller.uid != 0) {
    const auto object = co_await upcall.get_client().get_attributes(context, id, Via::kDescriptor);
    if (!object) co_return object;
    // kUnknownThread may have any supplementary group.
    const bool is_in_group = caller.gid == object->gid || upcall.get_thread() == kUnknownThread ||
                             absl::c_linear_search(caller.supplementary_groups, object->gid);
    const bool keeps_setgid = is_in_group && (object->mode & S_IXGRP) == 0;
    const mode_t cleared_bits = object->mode & (keeps_setgid ? S_ISUID : S_ISUID | S_ISGID);
    if (caller.uid != object->uid && object->type != ObjectType::kDirectory && cleared_bits != 0) {
      co_return Error::kNotPermitted;
    }
  }
  co_return co_await upcall.get_client().clear_privilege_bits(context, id);
}

Task<Result<Attributes>> change_attributes(const Upcall& upcall, ObjectId object,
                                           AttributeChanges changes, bool has_descriptor) {
  client::ExtendedClient& client = upcall.get_client();
  if (changes.gid) upcall.get_state().permissions.get_recent_groups().record_use(*changes.gid);
  Context context = upcall.get_context();
  add_implied_groups(upcall, changes, context);
  // The kernel clears setgid by a group that may be outdated. The server applies that rule too.
  if (changes.mode && context.credentials.uid != 0) {
    const SystemCall call = co_await wait_for_system_call(upcall);
    if (call.find_new_mode() == (*changes.mode | S_ISGID)) *changes.mode |= S_ISGID;
  }
  if (changes == AttributeChanges{})
    co_return co_await clear_privilege_bits(upcall, context, object);
  // Via::kDescriptor would skip the write permission that truncate(2) requires.
  if (changes.size && !has_descriptor) {
    const Context permitted_context = upcall.get_permitted_context(object, kAccessWrite);
    auto file = co_await client.set_attributes(context, object, changes, Via::kHandle);
    if (!file.has_error(Error::kStale) && !file.has_error(Error::kAccessDenied)) co_return file;
    // The file has lost its last name since the lookup, or the caller's groups are unknown.
    file = co_await client.check_access(permitted_context, object, kAccessWrite);
    if (!file) co_return file;
  }
  co_return co_await client.set_attributes(context, object, changes, Via::kDescriptor);
}

// With FUSE_HANDLE_KILLPRIV the kernel sends no mode to clear setuid and setgid, which would undo a
// concurrent chmod. Servers clear them in the write, truncation or chown itself. A SETATTR without
// fields remains: before a write to such a file, and for chown(path, -1, -1).
Task<Reply> set_attributes(Upcall upcall, fuse_ino_t node, AttributeChanges changes,
                           std::optional<std::uint64_t> descriptor) {
  MountState& state = upcall.get_state();
  const pid_t thread = upcall.get_thread();
  const ObjectId object = state.nodes.get_object(node);
  if (state.sizes.contains(node)) state.sizes.record_inode_lock(node);
  Result<bool> keeps_size = false;
  if (changes.size && descriptor) {
    keeps_size = co_await should_keep_size(upcall, node, *descriptor, *changes.size);
    if (!keeps_size) co_return keeps_size.error();
    const OpenFile& file = state.descriptors.get_open_file(*descriptor);
    const auto prepared = co_await file.get_file().prepare_truncation(file.get_context());
    if (!prepared) co_return prepared.error();
  } else if (thread != 0 || changes.size) {
    state.truncation_filter.take_capability_read(node, thread);
  }
  // The write-back of an earlier store through a mapping would replace the time.
  if (changes.modification_time && !changes.size && state.page_cache.may_be_modified(node)) {
    co_await state.page_cache.start_eviction(node);
  }
  Task<Result<Attributes>> change =
      descriptor && *keeps_size
          ? touch_content(upcall, node, *descriptor)
          : change_attributes(upcall, object, changes, descriptor.has_value());
  if (changes.size)
    change = state.sizes.run_truncation(node, *changes.size, thread, std::move(change));
  auto attributes = co_await change;
  if (!attributes) co_return attributes.error();
  if (attributes->type == ObjectType::kFile && !changes.size) {
    attributes->size = co_await state.sizes.prepare_mutation(node, attributes->size, thread,
                                                             /*has_inode_lock=*/true);
  }
  attributes->link_count = std::max(attributes->link_count, 1U);  // See keep_inode_linked.
  state.permissions.record_mutation_reply(thread, node, to_stat(*attributes));
  co_return *attributes;
}

// The inode counts are 0, which means that there is no fixed number of them.
Task<Reply> get_file_system_statistics(Upcall upcall) {
  constexpr std::uint64_t kBlockBytes = 4 * kKibibyte;
  const auto usage =
      co_await upcall.get_client().get_space_usage(upcall.get_context_without_groups());
  if (!usage) co_return usage.error();
  struct statvfs statistics{};
  statistics.f_bsize = statistics.f_frsize = kBlockBytes;
  statistics.f_blocks = usage->total_bytes / kBlockBytes;
  statistics.f_bfree = statistics.f_bavail = usage->available_bytes / kBlockBytes;
  statistics.f_namemax = kMaxNameBytes;
  co_return statistics;
}

}  // namespace

void add_attribute_operations(fuse_lowlevel_ops& operations) {
  operations.getattr = [](fuse_req_t request, fuse_ino_t node, fuse_file_info* file) {
    if (Upcall(request).get_state().nodes.is_connected_directory(node)) {
      return serve_directory_getattr(request, node);
    }
    Upcall::serve(request, get_file_attributes, node, file != nullptr);
  };
  operations.setattr = [](fuse_req_t request, fuse_ino_t node, struct stat* values, int fields,
                          fuse_file_info* file) {
    Upcall::serve(request, set_attributes, node, to_attribute_changes(*values, fields),
                  file != nullptr ? std::optional(file->fh) : std::nullopt);
  };
  operations.statfs = [](fuse_req_t request, fuse_ino_t) {
    Upcall::serve(request, get_file_system_statistics);
  };
}

}  // namespace tetherfs::mount
