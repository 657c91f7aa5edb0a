#include <absl/cleanup/cleanup.h>

#include "base/limits.h"
#include "mount/cache/system_call.h"
#include "mount/kernel_types.h"
#include "mount/operations/directory_getattr.h"
#include "mount/operations/operations.h"
#include "mount/threads/thread_progress.h"
#include "mount/upcall.h"

// The kernel does not say whether fstat, fchmod, fchown or futimens came through a descriptor, so
// these operations always reach orphans.
namespace tetherfs::mount {
namespace {

// Each further attempt needs a change of the size during the one before.
constexpr int kMaxSizeAttempts = 1000;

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
  // The inode of an open file needs each new size.
  if (!state.page_cache.is_open_with_other_size(orphan)) {
    fuse_lowlevel_notify_inval_inode(&state.session, node, /*off=*/-1, /*len=*/0);
  }
  return orphan;
}

// stat(2) copies the reply, and checks no permission of a non-directory.
bool is_in_stat_call(pid_t thread) {
  return has_own_proc_file_system() && read_system_call(thread).is_stat;
}

// Answers the GETATTR of TruncationTracker::lower_kernel_size.
Reply lower_size(const Upcall& upcall, Attributes file, std::uint64_t max_size) {
  if (file.size > max_size) return Error::kWouldBlock;
  file.link_count = std::max(file.link_count, 1U);  // See keep_inode_linked.
  upcall.get_state().page_cache.record_truncation(file);
  upcall.get_state().truncations.record_size_reply(upcall.get_thread());
  return TruncateReply{file};
}

// lseek(2) and read(2) use the kernel's size even if it discards the reply. Returns the attributes
// of `node` once the kernel has no size from before a truncation.
Task<Result<Attributes>> read_and_apply_truncation(MountState& state, Context context,
                                                   fuse_ino_t node) {
  const ObjectId object = state.nodes.get_object(node);
  for (int attempt = 0; attempt < kMaxSizeAttempts; ++attempt) {
    const auto file = co_await state.client.get_attributes(context, object, Via::kDescriptor);
    if (!file) co_return file;
    state.page_cache.record_attributes(*file);
    // A size that the kernel gets later is one that the file has during this call.
    if (file->size >= state.page_cache.get_max_size(object)) co_return file;
    if (!state.page_cache.try_prepare_attributes(*file)) {
      co_await state.page_cache.prepare_attributes(*file);
    }
    if (co_await state.truncations.lower_kernel_size(node, file->size) != EAGAIN) co_return file;
  }
  co_return Error::kUnavailable;
}

// If `file` is truncated meanwhile, its size is not given to the kernel, which may still have a
// size from before this call. The newer size is then applied.
Task<Result<void>> raise_kernel_size(MountState& state, Context context, fuse_ino_t node,
                                     Attributes file) {
  for (int attempt = 0; attempt < kMaxSizeAttempts; ++attempt) {
    co_await state.page_cache.ensure_min_size(file);
    if (!state.page_cache.was_truncated_after(file)) co_return Result<void>{};
    const auto newer_file = co_await read_and_apply_truncation(state, context, node);
    if (!newer_file) co_return newer_file.error();
    file = *newer_file;
  }
  co_return Error::kUnavailable;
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
  const auto size_limit = upcall.get_state().truncations.find_size_limit(upcall.get_thread());
  if (has_descriptor) {
    upcall.get_state().page_cache.record_reader(object, upcall.get_thread());
  } else if (!size_limit) {
    const auto drained = co_await client.drain_writes(context, object);
    if (!drained) co_return drained.error();
  }
  Task<Result<Attributes>> query =
      has_descriptor ? read_and_apply_truncation(upcall.get_state(), context, node)
                     : client.get_attributes(context, object, Via::kDescriptor);
  const auto attributes = co_await query;
  if (created && attributes.has_error(Error::kStale)) {
    created->link_count = 0;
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
  if (size_limit) co_return lower_size(upcall, *attributes, *size_limit);
  if (has_descriptor && attributes->type == ObjectType::kFile) {
    const auto raised = co_await raise_kernel_size(upcall.get_state(), context, node, *attributes);
    if (!raised) co_return raised.error();
  }
  if (attributes->link_count == 0 && attributes->type != ObjectType::kDirectory) {
    co_return keep_inode_linked(upcall, node, *attributes, has_descriptor);
  }
  co_return *attributes;
}

Task<Result<Attributes>> change_attributes(const Upcall& upcall, ObjectId object,
                                           const AttributeChanges& changes, Via via) {
  client::ExtendedClient& client = upcall.get_client();
  if (changes == AttributeChanges{}) {
    return client.clear_privilege_bits(upcall.get_context(), object);
  }
  return client.set_attributes(upcall.get_context(), object, changes, via);
}

// With FUSE_HANDLE_KILLPRIV the kernel sends no mode to clear setuid and setgid, which would undo a
// concurrent chmod. Servers clear them in the write, truncation or chown itself. A SETATTR without
// fields remains: before a write to such a file, and for chown(path, -1, -1).
Task<Reply> set_attributes(Upcall upcall, fuse_ino_t node, AttributeChanges changes,
                           bool has_descriptor) {
  const ObjectId object = upcall.get_state().nodes.get_object(node);
  // Via::kDescriptor would skip the write permission that truncate(2) requires.
  const Via via = changes.size && !has_descriptor ? Via::kHandle : Via::kDescriptor;
  TruncationTracker& truncations = upcall.get_state().truncations;
  if (changes.size) truncations.start_truncation(object);
  const absl::Cleanup finish_truncation = [&, thread = upcall.get_thread()] {
    if (changes.size) truncations.finish_truncation(object, thread);
  };
  const auto attributes = co_await change_attributes(upcall, object, changes, via);
  if (!attributes) co_return attributes.error();
  upcall.get_state().permissions.record_mutation_reply(upcall.get_thread(), node,
                                                       to_stat(*attributes));
  if (!changes.size) co_return *attributes;
  PageCache& page_cache = upcall.get_state().page_cache;
  page_cache.record_attributes(*attributes);
  page_cache.get_size_bounds().confirm_writes(object);
  co_await page_cache.prepare_extension(*attributes);
  page_cache.record_truncation(*attributes);
  co_return TruncateReply{*attributes};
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
                  file != nullptr);
  };
  operations.statfs = [](fuse_req_t request, fuse_ino_t) {
    Upcall::serve(request, get_file_system_statistics);
  };
}

}  // namespace tetherfs::mount
