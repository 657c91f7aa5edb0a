#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <string>

#include <absl/cleanup/cleanup.h>

#include "mount/data/io_call.h"
#include "mount/kernel_types.h"
#include "mount/operations/operations.h"
#include "mount/threads/current_call.h"
#include "mount/upcall.h"

namespace tetherfs::mount {
namespace {

OpenFile& get_open_file(const Upcall& upcall, std::uint64_t descriptor) {
  return upcall.get_state().descriptors.get_open_file(descriptor);
}

// The writer decides whether setuid and setgid are cleared. Otherwise every user but root has the
// same effect, and only the opener is known to have access.
Context get_write_context(const Upcall& upcall, std::uint64_t descriptor) {
  const OpenFile& file = get_open_file(upcall, descriptor);
  if ((file.get_mode_at_open() & (S_ISUID | S_ISGID)) != 0) return upcall.get_context();
  Context context = file.get_context();
  return context.credentials.uid == 0 ? upcall.get_context_without_groups() : context;
}

Task<Reply> fill_mapped_buffer(Upcall upcall, ObjectId file, std::uint64_t offset,
                               std::string data) {
  const pid_t thread = upcall.get_thread();
  const SystemCall call = co_await wait_for_system_call(upcall);
  const auto shared_data = std::make_shared<std::string>(std::move(data));
  const MountState& state = upcall.get_state();
  const auto mapped_device = state.page_cache.may_have_modified_pages()
                                 ? state.syscall_threads.get_mount_device()
                                 : std::nullopt;
  const auto copy_data = [=] {
    return copy_to_mapped_buffer(thread, call, file, offset, *shared_data, mapped_device);
  };
  const int error = co_await upcall.get_state().workers.start(copy_data);
  if (error != 0) co_return Error::kUnavailable;
  co_return DataReply{std::move(*shared_data)};
}

Task<Reply> read_file(Upcall upcall, fuse_ino_t node, fuse_file_info file, std::uint64_t offset,
                      std::uint32_t length) {
  MountState& state = upcall.get_state();
  const KernelLocks::ReadGuard read_guard(state.locks, file.fh);
  OpenFile& open_file = get_open_file(upcall, file.fh);
  auto data = co_await open_file.read(upcall.get_thread(), offset, length, file);
  if (!data) co_return data.error();
  const auto admitted = co_await state.wal_indexes.admit_io(state.nodes.get_object(node));
  if (!admitted) co_return admitted.error();
  if (OpenFile::is_page_read(file) || data->empty()) co_return DataReply{std::move(*data)};
  // Calls that stop at the kernel's size must not miss bytes that read(2) has returned.
  const Attributes read_part{.id = open_file.get_id(), .size = offset + data->size()};
  if (read_part.size > state.sizes.get_size(node)) {
    std::ignore = co_await state.sizes.synchronize(node, read_part, upcall.get_thread());
  }
  co_return co_await fill_mapped_buffer(upcall, read_part.id, offset, std::move(*data));
}

// Returns `flags` with those of the call applied, or nothing for an asynchronous write whose own
// flags are unknown.
Task<std::optional<int>> read_write_flags(const Upcall& upcall, ObjectId file, int flags,
                                          bool is_at_end) {
  const pid_t thread = upcall.get_thread();
  const SystemCall call = co_await wait_for_system_call(upcall);
  if (call.number == SYS_io_submit) {
    const auto read_flags = [=] {
      return apply_async_append_flags(thread, call, file, flags).value_or(-1);
    };
    const int result = co_await upcall.get_state().workers.start(read_flags);
    co_return result != -1 ? std::optional(result) : std::nullopt;
  }
  if (is_at_end && is_io_uring_call(thread, call)) co_return std::nullopt;
  co_return apply_append_flags(thread, call, file, flags);
}

Task<Reply> write_file(Upcall upcall, fuse_ino_t node, fuse_file_info file, std::uint64_t offset,
                       std::string data) {
  const bool is_at_end = !file.writepage && upcall.get_state().sizes.may_have_had_size(
                                                node, offset, upcall.get_thread(),
                                                get_open_file(upcall, file.fh).get_open_time());
  if (data.size() >= LargeWriteQueue::kMinWriteBytes) {
    co_await upcall.get_state().large_writes.wait_for_iteration();
  }
  PermissionRefresher& permissions = upcall.get_state().permissions;
  if (!file.writepage && permissions.is_refreshing(node)) co_await permissions.delay_write();
  bool may_be_append = false;
  if (!file.writepage) {
    const auto flags = co_await read_write_flags(upcall, get_open_file(upcall, file.fh).get_id(),
                                                 file.flags, is_at_end);
    file.flags = flags.value_or(file.flags);
    may_be_append = !flags && is_at_end;
  }
  if (!file.writepage) {
    MountState& state = upcall.get_state();
    const auto admitted = co_await state.wal_indexes.admit_io(state.nodes.get_object(node));
    if (!admitted) co_return admitted.error();
  }
  const std::size_t byte_count = data.size();
  const auto status = co_await get_open_file(upcall, file.fh)
                          .write(get_write_context(upcall, file.fh), upcall.get_thread(), offset,
                                 std::move(data), file, may_be_append);
  // A write-back may name a thread that has since begun another call.
  if (!file.writepage) {
    upcall.get_state().truncation_filter.record_write(node, upcall.get_thread(), !status);
  }
  if (!status) co_return status.error();
  co_return WriteReply{byte_count};
}

// The unlock stores the buffered writes too, and completes even if this upcall is cancelled.
Task<Reply> close_file(Upcall upcall, ObjectId id, fuse_file_info file) {
  if (!upcall.get_state().descriptors.has_open_file(file.fh)) co_return EmptyReply{};
  const absl::Cleanup record_flush = [&locks = upcall.get_state().locks, id, &file] {
    locks.record_flush(id, file.fh);
  };
  const auto unlocked =
      co_await upcall.get_state().locks.release_process_locks(id, file.lock_owner);
  const auto closed = co_await get_open_file(upcall, file.fh)
                          .close(upcall.get_context_without_groups(), upcall.get_thread());
  co_return make_empty_reply(closed ? unlocked : closed);
}

Task<Reply> sync_file(Upcall upcall, std::uint64_t descriptor) {
  if (!upcall.get_state().descriptors.has_open_file(descriptor)) co_return EmptyReply{};
  OpenFile& file = get_open_file(upcall, descriptor);
  co_return make_empty_reply(co_await file.sync_file(upcall.get_context_without_groups()));
}

// Reserves no space: every write goes to a new chunk, so a reservation could not cover it.
Task<Reply> allocate_range(Upcall upcall, fuse_ino_t node, std::uint64_t descriptor, int mode,
                           std::uint64_t offset, std::uint64_t length) {
  constexpr int kZeroingModes = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_ZERO_RANGE;
  upcall.get_state().truncation_filter.take_capability_read(node, upcall.get_thread());
  if ((mode & ~(kZeroingModes | FALLOC_FL_KEEP_SIZE)) != 0) co_return Error::kUnsupported;
  File& file = get_open_file(upcall, descriptor).get_file();
  const Context context = get_write_context(upcall, descriptor);
  Result<void> status;
  if ((mode & FALLOC_FL_KEEP_SIZE) == 0) status = co_await file.extend(context, offset + length);
  // A size of 0 only updates the times, and clears setuid and setgid.
  if (mode == FALLOC_FL_KEEP_SIZE) status = co_await file.extend(context, /*size=*/0);
  if (status && (mode & kZeroingModes) != 0) {
    status = co_await file.punch_hole(context, offset, length);
  }
  if (status) {
    co_await upcall.get_state().sizes.prepare_allocation(node, mode, offset, offset + length,
                                                         upcall.get_thread());
  }
  co_return make_empty_reply(status);
}

// The kernel handles every `whence` but SEEK_DATA and SEEK_HOLE.
Task<Reply> seek_file(Upcall upcall, fuse_ino_t node, std::uint64_t descriptor,
                      std::uint64_t offset, int whence) {
  const OpenFile& file = get_open_file(upcall, descriptor);
  // A store through a mapping may have filled a hole.
  PageCache& page_cache = upcall.get_state().page_cache;
  if (page_cache.may_be_modified(node)) co_await page_cache.start_eviction(node, offset);
  const auto position = co_await file.get_file().seek(
      file.get_context(), offset, whence == SEEK_DATA ? SeekTarget::kData : SeekTarget::kHole);
  if (!position) co_return position.error();
  co_return SeekReply{*position};
}

Task<Reply> read_symlink(Upcall upcall, ObjectId symlink) {
  upcall.get_state().directory_attributes.record_symlink(upcall.get_thread());
  auto target =
      co_await upcall.get_client().read_symlink(upcall.get_context_without_groups(), symlink);
  if (!target) co_return target.error();
  co_return SymlinkReply{std::move(*target)};
}

}  // namespace

void add_data_operations(fuse_lowlevel_ops& operations) {
  operations.read = [](fuse_req_t request, fuse_ino_t node, std::size_t size, off_t offset,
                       fuse_file_info* file) {
    Upcall::serve(request, read_file, node, *file, offset, size);
  };
  operations.write = [](fuse_req_t request, fuse_ino_t node, const char* data, std::size_t size,
                        off_t offset, fuse_file_info* file) {
    Upcall::serve(request, write_file, node, *file, offset, std::string(data, size));
  };
  operations.flush = [](fuse_req_t request, fuse_ino_t node, fuse_file_info* file) {
    Upcall::serve(request, close_file, get_object(request, node), *file);
  };
  operations.fsync = [](fuse_req_t request, fuse_ino_t, int /*is_data_only*/,
                        fuse_file_info* file) { Upcall::serve(request, sync_file, file->fh); };
  operations.fallocate = [](fuse_req_t request, fuse_ino_t node, int mode, off_t offset,
                            off_t length, fuse_file_info* file) {
    Upcall::serve(request, allocate_range, node, file->fh, mode, offset, length);
  };
  operations.lseek = [](fuse_req_t request, fuse_ino_t node, off_t offset, int whence,
                        fuse_file_info* file) {
    Upcall::serve(request, seek_file, node, file->fh, offset, whence);
  };
  operations.readlink = [](fuse_req_t request, fuse_ino_t node) {
    Upcall::serve(request, read_symlink, get_object(request, node));
  };
}

}  // namespace tetherfs::mount
