#include <fcntl.h>
#include <sys/syscall.h>

#include <fstream>
#include <string>
#include <vector>

#include "client/cache/cache_view.h"
#include "mount/kernel_types.h"
#include "mount/operations/database_writes.h"
#include "mount/operations/operations.h"
#include "mount/threads/current_call.h"
#include "mount/unchecked_access.h"
#include "mount/upcall.h"
#include "vfs/pages/page_files.h"

namespace tetherfs::mount {
namespace {

fuse_file_info add_directory_descriptor(const Upcall& upcall, ObjectId directory) {
  fuse_file_info reply{};
  reply.fh = upcall.get_state().descriptors.add(directory);
  return reply;
}

// Without direct I/O, the reads of the descriptor then use the page inode.
void pass_through(const Upcall& upcall, ObjectId file, bool needs_upcalls, fuse_file_info& reply) {
  const int backing_id = upcall.get_state().files.get_pages().find_backing_id(file);
  if (backing_id == 0) return;
  set_backing_id(reply, backing_id);
  reply.direct_io = needs_upcalls;
}

fuse_file_info add_file_descriptor(const Upcall& upcall, const Attributes& file,
                                   vfs::OpenFile& descriptor) {
  fuse_file_info reply{};
  reply.keep_cache = true;
  reply.direct_io = vfs::FileSystem::uses_direct_io(descriptor);
  pass_through(upcall, file.id, vfs::FileSystem::is_writable(descriptor), reply);
  reply.fh = upcall.get_state().descriptors.add(file.id, &descriptor, file.mode);
  upcall.get_state().descriptors.get_opener(reply.fh) = upcall.get_thread();
  return reply;
}

// An orphan that is not open on this mount may be collected before the next report of open objects.
// A file therefore opens only after a lookup in the same call. A directory has no data to lose, and
// also opens as "..". The source of a bind mount is retained, and opens without a lookup.
Task<bool> is_orphan_refused(const Upcall& upcall, Attributes orphan) {
  MountState& state = upcall.get_state();
  const pid_t thread = upcall.get_thread();
  if (thread == kUnknownThread) {
    if (orphan.type == ObjectType::kDirectory ||
        !state.orphan_opens.record_open(upcall.get_header().node,
                                        fuse_req_ctx(upcall.get_request())->uid)) {
      co_return false;
    }
  } else {
    const SystemCall call = co_await wait_for_system_call(upcall);
    if (call.number == SYS_open_by_handle_at) co_return true;
    if (call.number && orphan.type == ObjectType::kDirectory) co_return false;
    bind_saved_state(upcall, call);
    if (!state.threads.record_open(thread, orphan.id, /*is_orphan=*/true)) co_return false;
    // The kernel repeats the call, so the common race with a rename reads no mount table.
    if (state.threads.has_refusal(thread)) co_return true;
  }
  if (!state.bind_sources.contains(orphan.id)) co_await state.bind_sources.refresh();
  co_return !state.bind_sources.contains(orphan.id);
}

// Returns `error`. After Error::kStale the kernel has no retry left for a replaced file.
Task<Error> fail_open(const Upcall& upcall, Error error) {
  MountState& state = upcall.get_state();
  if (error != Error::kStale) co_return error;
  if (upcall.get_thread() == kUnknownThread) {
    state.orphan_opens.record_refusal(upcall.get_header().node,
                                      fuse_req_ctx(upcall.get_request())->uid);
  } else {
    bind_saved_state(upcall, co_await wait_for_system_call(upcall));
    state.threads.record_stale_open(upcall.get_thread());
  }
  co_return error;
}

// A store to a mapping sends no upcall, so the barrier must be armed before the reply to the open.
Task<SyncBarrier::Reference> arm_sync_barrier(const Upcall& upcall, int flags) {
  if ((flags & O_ACCMODE) == O_RDONLY) co_return nullptr;
  co_return co_await upcall.get_state().sync_barrier.arm();
}

bool follows_refused_rename(const Upcall& upcall, ObjectId object) {
  return upcall.get_state().operands.get_refused_renames().is_open_refused(
      upcall.get_thread(), object, upcall.get_header().arrival_time);
}

std::optional<runtime::MonotonicTime> start_open(const Upcall& upcall, ObjectId file) {
  return upcall.get_state().open_retries.start_open(upcall.get_thread(), file,
                                                    upcall.get_header().arrival_time);
}

// The kernel applies O_TRUNC afterwards, with a SETATTR.
Task<Reply> open_object(Upcall upcall, fuse_ino_t node, int flags) {
  const SyncBarrier::Reference barrier = co_await arm_sync_barrier(upcall, flags);
  MountState& state = upcall.get_state();
  const ObjectId id = state.nodes.get_object(node);
  if ((flags & O_ACCMODE) == O_RDONLY && follows_refused_rename(upcall, id))
    co_return Error::kFileAbandoned;
  const std::uint32_t access_mask = to_access_mask(flags);
  const auto resolution_time =
      (access_mask & kAccessWrite) != 0 ? start_open(upcall, id) : std::nullopt;
  Context context = upcall.get_permitted_context(id, access_mask);
  DatabaseMatch database_match;
  if ((flags & O_ACCMODE) == O_RDWR)
    database_match = co_await query_database_match(upcall, context, id);
  auto object = co_await state.client.check_access(context, id, access_mask);
  if (object.has_error(Error::kAccessDenied)) {
    context = upcall.get_context();
    object = co_await state.client.check_access(context, id, access_mask);
  }
  if (!object) co_return object.error();
  if (object->is_sealed && (access_mask & kAccessWrite) != 0) co_return Error::kSealed;
  if (object->link_count == 0 && !state.descriptors.is_open_for_caller(*object)) {
    const bool is_stale = co_await is_orphan_refused(upcall, *object);
    if (is_stale) co_return Error::kStale;
  } else {
    std::ignore = state.threads.record_open(upcall.get_thread(), id, /*is_orphan=*/false);
  }
  if (object->type != ObjectType::kFile) co_return add_directory_descriptor(upcall, id);
  // The servers then check each use of a file of root, whose group may change.
  if (state.client.get_principal().squashes_root && upcall.get_thread() != kUnknownThread)
    context = upcall.get_context();
  vfs::OpenRequest request{upcall.get_thread(), flags, std::move(context.credentials)};
  request.resolution_time = resolution_time;
  const auto descriptor = co_await state.files.open(node, *object, std::move(request));
  if (!descriptor) co_return co_await fail_open(upcall, descriptor.error());
  if ((flags & O_ACCMODE) != O_RDONLY) state.operands.get_refused_renames().remove_object(id);
  const fuse_file_info reply = add_file_descriptor(upcall, *object, **descriptor);
  state.descriptors.get_database_match(reply.fh) = database_match;
  co_return reply;
}

// For InodeCalls::call_with_descriptor.
Task<Reply> open_own_descriptor(Upcall upcall, fuse_ino_t node) {
  MountState& state = upcall.get_state();
  fuse_file_info reply{};
  reply.keep_cache = reply.noflush = true;
  pass_through(upcall, state.nodes.get_object(node), /*needs_upcalls=*/true, reply);
  reply.fh = state.descriptors.add(state.nodes.get_object(node));
  co_return reply;
}

// The attributes of a directory whose entries keep changing would need a request.
Task<Reply> open_directory(Upcall upcall, fuse_ino_t node, int flags) {
  MountState& state = upcall.get_state();
  const ObjectId id = state.nodes.get_object(node);
  if (follows_refused_rename(upcall, id)) co_return Error::kFileAbandoned;
  const Context context = upcall.get_permitted_context(id, kAccessRead);
  const bool is_internal =
      state.syscall_threads.contains(upcall.get_thread()) || state.nodes.is_placeholder(node);
  if (!is_internal && !client::CacheView(state.client.get_cache(), context.credentials)
                           .find_permissions(id, kAccessRead)) {
    co_return co_await open_object(upcall, node, flags);
  }
  co_return add_directory_descriptor(upcall, id);
}

// Applies fs.protected_regular, as proc(5) defines it. The kernel does so only after the reply to a
// CREATE, which is too late for a truncation. Error::kStale leaves the decision to its repetition.
Task<Result<void>> check_sticky_protection(const Upcall& upcall, ObjectId directory_id,
                                           uid_t file_owner) {
  const Context context = upcall.get_context_without_groups();
  if (file_owner == context.credentials.uid) co_return Result<void>();
  const int level = std::ifstream("/proc/sys/fs/protected_regular").get();
  if (level == '0') co_return Result<void>();
  const auto directory =
      co_await upcall.get_client().get_attributes(context, directory_id, Via::kDescriptor);
  if (!directory) co_return directory.error();
  const mode_t write_bits = level == '1' ? S_IWOTH : S_IWOTH | S_IWGRP;
  if ((directory->mode & S_ISVTX) == 0 || (directory->mode & write_bits) == 0 ||
      directory->uid == file_owner) {
    co_return Result<void>();
  }
  co_return level == EOF ? Error::kStale : Error::kAccessDenied;
}

// Another client created the name after the kernel's lookup. The kernel takes the object for a new
// file, so it neither checks its permissions nor truncates it.
Task<Result<Attributes>> open_existing(const Upcall& upcall, ObjectId directory,
                                       Attributes existing, int flags,
                                       std::optional<runtime::MonotonicTime> resolution_time) {
  if (existing.type == ObjectType::kDirectory) co_return Error::kIsDirectory;
  // The kernel accepts only a regular file in this reply. ESTALE makes it look the name up again.
  if (existing.type != ObjectType::kFile || !upcall.get_state().files.can_create_existing(
                                                upcall.get_caller(), to_underlying(existing.id))) {
    co_return Error::kStale;
  }
  const Context context = upcall.get_unprivileged_context();
  auto file =
      co_await upcall.get_client().check_access(context, existing.id, to_access_mask(flags));
  // The kernel knows this caller's groups or capabilities, and checks them when it repeats the
  // call.
  if (file.has_error(Error::kAccessDenied) &&
      (upcall.get_thread() == kUnknownThread ||
       upcall.get_context().credentials != context.credentials)) {
    co_return Error::kStale;
  }
  if (!file) co_return file;
  const auto is_confirmed = co_await confirm_unchecked_access(upcall, *file, to_access_mask(flags));
  if (!is_confirmed) co_return is_confirmed.error();
  if (!*is_confirmed) co_return Error::kStale;
  if (file->is_sealed && (to_access_mask(flags) & kAccessWrite) != 0) co_return Error::kSealed;
  if ((flags & O_TRUNC) != 0) {
    const auto permitted = co_await check_sticky_protection(upcall, directory, file->uid);
    if (!permitted) co_return permitted.error();
    file = co_await upcall.get_client().prepare_writable_open(context, *file,
                                                              {.resolution_time = resolution_time});
    if (!file) co_return file;
    file = co_await upcall.get_client().set_attributes(context, existing.id, {.size = 0},
                                                       Via::kDescriptor);
  }
  co_return file;
}

FileNaming get_naming(const Upcall& upcall, int flags) {
  if (upcall.get_header().opcode != FUSE_TMPFILE) return FileNaming::kNamed;
  return (flags & O_EXCL) != 0 ? FileNaming::kNeverNamed : FileNaming::kUnnamed;
}

Task<Reply> create_and_open(Upcall upcall, NodeEntry name, mode_t mode, int flags) {
  const SyncBarrier::Reference barrier = co_await arm_sync_barrier(upcall, flags);
  MountState& state = upcall.get_state();
  const ObjectId directory = get_directory(upcall, name);
  const Context context = upcall.get_context();
  const FileNaming naming = get_naming(upcall, flags);
  const bool is_named = naming == FileNaming::kNamed;
  client::EntryOperand operand{directory, is_named ? name.name : std::string()};
  std::vector<client::EntryOperand> predictions;
  if (is_named) {
    predictions = state.prefetcher.record_creation(context.credentials, upcall.get_thread(),
                                                   directory, name.name);
  }
  const auto result = co_await upcall.get_client().create_file_entry(
      context, std::move(operand),
      {.mode = mode & ALLPERMS,
       .exclusive = (flags & O_EXCL) != 0,
       .prepares_writes = (flags & O_ACCMODE) != O_RDONLY && (flags & O_APPEND) == 0,
       .umask = upcall.get_umask(),
       .naming = naming},
      std::move(predictions));
  if (!result) co_return to_entry_error(result.error());
  Result<Attributes> file = result->attributes;
  const auto resolution_time = start_open(upcall, file->id);
  if (!result->created)
    file = co_await open_existing(upcall, directory, *file, flags, resolution_time);
  if (!file) co_return co_await fail_open(upcall, file.error());
  fuse_entry_param entry = upcall.make_entry(*file);
  vfs::OpenRequest request{upcall.get_thread(), flags, context.credentials, result->created};
  // The truncation of an existing file has had a fence.
  if (result->created || (flags & O_TRUNC) == 0) request.resolution_time = resolution_time;
  const auto descriptor = co_await state.files.open(entry.ino, *file, std::move(request));
  if (!descriptor) co_return co_await fail_open(upcall, descriptor.error());
  if (result->created) state.descriptors.record_creation(upcall.get_thread(), *file);
  // The file's other entries then get aliases, which this reply cannot resize.
  if (is_named && upcall.get_thread() == kUnknownThread && !state.nodes.contains(entry.ino))
    state.nodes.pin_node(entry.ino, name);
  entry.attr.st_size =
      static_cast<off_t>(state.files.create(upcall.get_caller(), entry.ino, *file, *descriptor));
  state.permissions.record_mutation_reply(upcall.get_thread(), entry.ino, entry.attr);
  const fuse_file_info reply = add_file_descriptor(upcall, *file, **descriptor);
  DatabaseMatch& database_match = state.descriptors.get_database_match(reply.fh);
  database_match.has_log_name = is_database_log_name(name.name);
  if (result->created) database_match.headerless_version = file->content_version;
  co_return CreateReply{entry, reply};
}

Task<Reply> release_descriptor(Upcall upcall, fuse_ino_t node, ObjectId object,
                               std::uint64_t descriptor) {
  MountState& state = upcall.get_state();
  if (!state.descriptors.contains(descriptor)) co_return EmptyReply{};  // A repeated upcall.
  state.saved.release_descriptor(descriptor);
  state.locks.release_descriptor_locks(object, descriptor);
  co_await state.wal_indexes.release_descriptor(object, descriptor);
  co_await state.files.wait_for_resize(node);
  co_return EmptyReply{};
}

}  // namespace

void add_open_operations(fuse_lowlevel_ops& operations) {
  operations.open = [](fuse_req_t request, fuse_ino_t node, fuse_file_info* file) {
    if (const Upcall upcall(request);
        upcall.get_state().syscall_threads.contains(upcall.get_thread())) {
      return Upcall::serve(request, open_own_descriptor, node);
    }
    Upcall::serve(request, open_object, node, file->flags);
  };
  operations.create = [](fuse_req_t request, fuse_ino_t parent, const char* name, mode_t mode,
                         fuse_file_info* file) {
    Upcall::serve(request, create_and_open, NodeEntry{parent, name}, mode, file->flags);
  };
  operations.release = [](fuse_req_t request, fuse_ino_t node, fuse_file_info* file) {
    Upcall::serve(request, release_descriptor, node, get_object(request, node), file->fh);
  };
  operations.opendir = [](fuse_req_t request, fuse_ino_t node, fuse_file_info* file) {
    Upcall::serve(request, open_directory, node, file->flags);
  };
  operations.releasedir = operations.release;
}

}  // namespace tetherfs::mount
