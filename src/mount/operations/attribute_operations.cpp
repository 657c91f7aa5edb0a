#include <sys/syscall.h>

#include <absl/algorithm/container.h>

#include "base/access.h"
#include "base/namespace_limits.h"
#include "base/units.h"
#include "mount/cache/system_call.h"
#include "mount/implied_groups.h"
#include "mount/kernel_types.h"
#include "mount/operations/directory_getattr.h"
#include "mount/operations/operations.h"
#include "mount/operations/revoked_descriptors.h"
#include "mount/threads/current_call.h"
#include "mount/threads/thread_progress.h"
#include "mount/unchecked_access.h"
#include "mount/upcall.h"

// The kernel does not say whether fstat, fchmod, fchown or futimens came through a descriptor, so
// these operations always reach orphans.
namespace tetherfs::mount {
namespace {

// The daemon opens a file to write back its pages, which must also work in an outage. After this
// timeout, the kernel checks that open against the attributes that it already has.
constexpr std::chrono::milliseconds kOwnOpenTimeout{200};
// The caller holds the lock of its inode meanwhile.
constexpr std::chrono::seconds kOwnerRefreshTimeout{1};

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
  state.kernel.discard_replies(node);
  return orphan;
}

// stat(2) copies the reply, and checks no permission of a non-directory.
bool is_in_stat_call(pid_t thread) {
  return has_own_proc_file_system() && read_system_call(thread).is_stat;
}

vfs::OpenFile* find_open_file(const Upcall& upcall, std::optional<std::uint64_t> descriptor) {
  return descriptor ? upcall.get_state().descriptors.find_open_file(*descriptor) : nullptr;
}

Task<Result<Attributes>> prepare_size(const Upcall& upcall, fuse_ino_t node, Attributes file,
                                      std::optional<std::uint64_t> descriptor) {
  MountState& state = upcall.get_state();
  const vfs::Caller caller = upcall.get_caller();
  if (caller.is_daemon) state.kernel.get_calls().record_own_get_attributes(node, caller.thread);
  return state.files.get_attributes(caller, node, file, find_open_file(upcall, descriptor));
}

// The kernel passes a descriptor when it needs only the size, for a read or a seek. Any other
// GETATTR may be a stat, whose times must not change again when buffered writes commit.
Task<Reply> get_file_attributes(Upcall upcall, fuse_ino_t node,
                                std::optional<std::uint64_t> descriptor) {
  const bool has_descriptor = descriptor.has_value();
  const ObjectId object = upcall.get_state().nodes.get_object(node);
  if (upcall.get_call().record_get_attributes(node) == CallState::Phase::kRestart) {
    co_return Error::kStale;
  }
  upcall.get_state().threads.record_get_attributes(upcall.get_thread());
  auto created = upcall.get_state().descriptors.take_creation(upcall.get_thread(), object);
  Client& client = upcall.get_client();
  Context context = upcall.get_context_without_groups();
  InodeCalls& calls = upcall.get_state().kernel.get_calls();
  const bool is_own_open = calls.is_opening(node, upcall.get_thread());
  if (is_own_open) context.timeout = kOwnOpenTimeout;
  if (!has_descriptor && !upcall.get_state().syscall_threads.contains(upcall.get_thread())) {
    const auto drained = co_await client.drain_writes(context, object);
    if (!drained) co_return drained.error();
  }
  if (!has_descriptor && is_squashed_root(upcall)) {
    const auto permitted = co_await check_squashed_access(upcall, object);
    if (!permitted) co_return permitted.error();
  }
  auto attributes = co_await client.get_attributes(context, object, Via::kDescriptor);
  if (is_own_open && attributes.has_error(Error::kUnavailable)) {
    calls.record_own_get_attributes(node, upcall.get_thread());
    upcall.get_state().kernel.discard_replies(node);
    co_return Attributes{.id = object, .type = ObjectType::kFile};
  }
  if (created && attributes.has_error(Error::kStale)) {
    created->link_count = 0;
    upcall.get_state().kernel.discard_replies(node);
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
    attributes = co_await prepare_size(upcall, node, *attributes, descriptor);
    if (!attributes) co_return attributes.error();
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
    const bool is_owner =
        caller.uid == object->uid || is_id_mapped(caller.user_namespace.uid_ranges, object->uid);
    if (!is_owner && object->type != ObjectType::kDirectory && cleared_bits != 0) {
      co_return Error::kNotPermitted;
    }
  }
  co_return co_await upcall.get_client().clear_privilege_bits(context, id);
}

Task<void> wait_for_refresh_end(MountState& state, fuse_ino_t node,
                                runtime::MonotonicTime deadline) {
  // delay_write returns when a refresh ends, or after a short timeout.
  while (state.permissions.is_refreshing(node) && state.loop.get_monotonic_time() < deadline)
    co_await state.permissions.delay_write();
}

// The kernel checks a call on a descriptor against the owner in that descriptor's inode, without an
// upcall. The reply to a chown(2) updates only the inode of its own name.
Task<void> refresh_other_owners(const Upcall& upcall, const Attributes& file) {
  MountState& state = upcall.get_state();
  if (file.type == ObjectType::kDirectory || !state.descriptors.is_open(file.id)) co_return;
  const runtime::MonotonicTime deadline = state.loop.get_monotonic_time() + kOwnerRefreshTimeout;
  for (const fuse_ino_t node : state.nodes.list_nodes(file.id)) {
    if (node == upcall.get_header().node) continue;
    // A refresh in progress may install the previous owner.
    co_await wait_for_refresh_end(state, node, deadline);
    state.permissions.refresh_owner(node, file.uid);
    co_await wait_for_refresh_end(state, node, deadline);
  }
}

Task<Result<Attributes>> change_attributes(const Upcall& upcall, ObjectId object,
                                           AttributeChanges changes, bool has_descriptor) {
  client::ExtendedClient& client = upcall.get_client();
  if (changes.gid) upcall.get_state().permissions.get_recent_groups().record_use(*changes.gid);
  Context context = upcall.get_context();
  add_implied_groups(upcall, changes, context);
  // The kernel clears setgid by a group that may be outdated. The server applies that rule too,
  // except to a caller that may have capabilities.
  if (changes.mode && context.credentials.uid != 0 &&
      context.credentials.user_namespace.uid_ranges.empty()) {
    const SystemCall call = co_await wait_for_system_call(upcall);
    if (call.find_new_mode() == (*changes.mode | S_ISGID)) *changes.mode |= S_ISGID;
  }
  if (changes == AttributeChanges{})
    co_return co_await clear_privilege_bits(upcall, context, object);
  // Via::kDescriptor would skip the write permission that truncate(2) requires.
  if (changes.size && !has_descriptor) {
    const Context permitted_context = upcall.get_permitted_context(object, kAccessWrite);
    const auto resolution_time = upcall.get_state().open_retries.start_open(
        upcall.get_thread(), object, upcall.get_header().arrival_time);
    // The truncation of an open with O_TRUNC must fail with the fence of that open.
    if (upcall.get_state().descriptors.is_open(object) &&
        (co_await wait_for_system_call(upcall)).number == SYS_truncate) {
      co_await detect_revocation(upcall, object);
    }
    auto prepared = co_await client.prepare_truncation(context, object, resolution_time);
    if (!prepared) co_return prepared.error();
    auto file = co_await client.set_attributes(context, object, changes, Via::kHandle);
    if (!file.has_error(Error::kStale) && !file.has_error(Error::kAccessDenied)) co_return file;
    // The file has lost its last name since the lookup, or the caller's groups are unknown.
    file = co_await client.check_access(permitted_context, object, kAccessWrite);
    if (!file) co_return file;
    prepared = co_await client.prepare_truncation(context, object, resolution_time);
    if (!prepared) co_return prepared.error();
  } else if (!changes.size) {
    if (const auto status = co_await check_caller_descriptor(upcall, object); !status)
      co_return status.error();
  }
  const auto result = co_await client.set_attributes(context, object, changes, Via::kDescriptor);
  if (result && changes.uid) co_await refresh_other_owners(upcall, *result);
  co_return result;
}

// With FUSE_HANDLE_KILLPRIV the kernel sends no mode to clear setuid and setgid, which would undo a
// concurrent chmod. Servers clear them in the write, truncation or chown itself. A SETATTR without
// fields remains: before a write to such a file, and for chown(path, -1, -1).
Task<Reply> set_attributes(Upcall upcall, fuse_ino_t node, AttributeChanges changes,
                           std::optional<std::uint64_t> descriptor) {
  MountState& state = upcall.get_state();
  const pid_t thread = upcall.get_thread();
  if (state.syscall_threads.contains(thread)) {
    co_await state.kernel.get_calls().hold_own_set_attributes(node, thread);
    co_return Error::kNotPermitted;
  }
  const ObjectId object = state.nodes.get_object(node);
  Task<Result<Attributes>> change =
      change_attributes(upcall, object, changes, descriptor.has_value());
  auto attributes = co_await state.files.set_attributes(
      upcall.get_context_without_groups(), thread, node, changes,
      find_open_file(upcall, descriptor), std::move(change));
  if (!attributes) co_return attributes.error();
  attributes->link_count = std::max(attributes->link_count, 1U);  // See keep_inode_linked.
  state.permissions.record_mutation_reply(thread, node, to_stat(*attributes));
  co_return *attributes;
}

// A limit of the node's project replaces that of the file system.
Task<Reply> get_file_system_statistics(Upcall upcall, fuse_ino_t node) {
  const ObjectId object = upcall.get_state().nodes.get_object(node);
  constexpr std::uint64_t kBlockBytes = 4 * kKibibyte;
  const auto usage =
      co_await upcall.get_client().get_space_usage(upcall.get_context_without_groups());
  if (!usage) co_return usage.error();
  auto quotas =
      co_await upcall.get_client().get_quotas(upcall.get_context_without_groups(), object);
  // A server of an earlier release has no quotas.
  if (quotas.has_error(Error::kUnsupported) || quotas.has_error(Error::kStale))
    quotas = ProjectQuotas();
  if (!quotas) co_return quotas.error();
  const QuotaUsage project = quotas->project.value_or(QuotaUsage());
  const std::uint64_t free_bytes =
      project.max_bytes ? *project.max_bytes - std::min(*project.max_bytes, project.byte_count)
                        : usage->available_bytes;
  const QuotaUsage& files = project.max_files ? project : quotas->file_system;

  struct statvfs statistics{};
  statistics.f_bsize = statistics.f_frsize = kBlockBytes;
  statistics.f_blocks = project.max_bytes.value_or(usage->total_bytes) / kBlockBytes;
  statistics.f_bfree = free_bytes / kBlockBytes;
  statistics.f_bavail = std::min(free_bytes, usage->available_bytes) / kBlockBytes;
  statistics.f_files = files.max_files.value_or(0);
  statistics.f_ffree = statistics.f_favail =
      statistics.f_files - std::min(statistics.f_files, files.file_count);
  statistics.f_namemax = kMaxNameBytes;
  co_return statistics;
}

}  // namespace

void add_attribute_operations(fuse_lowlevel_ops& operations) {
  operations.getattr = [](fuse_req_t request, fuse_ino_t node, fuse_file_info* file) {
    if (Upcall(request).get_state().nodes.is_connected_directory(node)) {
      return serve_directory_getattr(request, node);
    }
    Upcall::serve(request, get_file_attributes, node,
                  file != nullptr ? std::optional(file->fh) : std::nullopt);
  };
  operations.setattr = [](fuse_req_t request, fuse_ino_t node, struct stat* values, int fields,
                          fuse_file_info* file) {
    Upcall::serve(request, set_attributes, node, to_attribute_changes(*values, fields),
                  file != nullptr ? std::optional(file->fh) : std::nullopt);
  };
  operations.statfs = [](fuse_req_t request, fuse_ino_t node) {
    Upcall::serve(request, get_file_system_statistics, node);
  };
}

}  // namespace tetherfs::mount
