#include <fcntl.h>
#include <unistd.h>

#include <string>

#include <absl/cleanup/cleanup.h>

#include "mount/kernel_types.h"
#include "mount/operations/operations.h"
#include "mount/upcall.h"

namespace tetherfs::mount {
namespace {

// Each further attempt needs a change of the size during the one before.
constexpr int kMaxReadAttempts = 1000;

OpenFile& get_open_file(const Upcall& upcall, std::uint64_t descriptor) {
  return upcall.get_state().descriptors.get_open_file(descriptor);
}

// The writer's groups only decide whether a setgid bit is cleared.
Context get_write_context(const Upcall& upcall, std::uint64_t descriptor) {
  return get_open_file(upcall, descriptor).was_opened_with_setgid()
             ? upcall.get_context()
             : upcall.get_context_without_groups();
}

// Waits until the kernel's size is at most `end_offset`. Returns false if the file has grown
// beyond.
Task<bool> confirm_end_of_file(MountState& state, fuse_ino_t node, std::uint64_t end_offset) {
  const ObjectId id = state.nodes.get_object(node);
  if (state.page_cache.get_size_bounds().get_upper_bound(id) <= end_offset) co_return true;
  co_return co_await state.truncations.lower_kernel_size(node, end_offset) != EAGAIN;
}

Task<Reply> read_file(Upcall upcall, fuse_ino_t node, fuse_file_info file, std::uint64_t offset,
                      std::uint32_t length) {
  const KernelLocks::ReadGuard read_guard(upcall.get_state().locks, file.fh);
  OpenFile& open_file = get_open_file(upcall, file.fh);
  for (int attempt = 1;; ++attempt) {
    auto data = co_await open_file.read(upcall.get_context_without_groups(), offset, length, file);
    if (!data) co_return data.error();
    if (data->size() == length || !OpenFile::is_page_read(file) ||
        co_await confirm_end_of_file(upcall.get_state(), node, offset + data->size())) {
      co_return DataReply{std::move(*data)};
    }
    if (attempt == kMaxReadAttempts) co_return Error::kUnavailable;
  }
}

Task<Reply> write_file(Upcall upcall, fuse_ino_t node, fuse_file_info file, std::uint64_t offset,
                       std::string data) {
  if (data.size() >= LargeWriteQueue::kMinWriteBytes) {
    co_await upcall.get_state().large_writes.wait_for_iteration();
  }
  PermissionRefresher& permissions = upcall.get_state().permissions;
  if (!file.writepage && permissions.is_refreshing(node)) co_await permissions.delay_write();
  const std::size_t byte_count = data.size();
  const auto status = co_await get_open_file(upcall, file.fh)
                          .write(get_write_context(upcall, file.fh), upcall.get_thread(), offset,
                                 std::move(data), file);
  if (!status) co_return status.error();
  co_return WriteReply{byte_count};
}

// The unlock stores the buffered writes too, and completes even if this upcall is cancelled.
Task<Reply> close_file(Upcall upcall, ObjectId id, fuse_file_info file) {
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
  File& file = get_open_file(upcall, descriptor).get_file();
  co_return make_empty_reply(co_await file.flush(upcall.get_context_without_groups()));
}

// Reserves no space: every write goes to a new chunk, so a reservation could not cover it.
Task<Reply> allocate_range(Upcall upcall, ObjectId id, std::uint64_t descriptor, int mode,
                           std::uint64_t offset, std::uint64_t length) {
  constexpr int kZeroingModes = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_ZERO_RANGE;
  if ((mode & ~(kZeroingModes | FALLOC_FL_KEEP_SIZE)) != 0) co_return Error::kUnsupported;
  File& file = get_open_file(upcall, descriptor).get_file();
  const Context context = get_write_context(upcall, descriptor);
  Result<void> status;
  if ((mode & FALLOC_FL_KEEP_SIZE) == 0) status = co_await file.extend(context, offset + length);
  if (status && (mode & kZeroingModes) != 0) {
    status = co_await file.punch_hole(context, offset, length);
  }
  if (status && (mode & FALLOC_FL_KEEP_SIZE) == 0) {
    co_await upcall.get_state().page_cache.prepare_growth(id, offset + length);
  }
  co_return make_empty_reply(status);
}

// The kernel handles every `whence` but SEEK_DATA and SEEK_HOLE.
Task<Reply> seek_file(Upcall upcall, std::uint64_t descriptor, std::uint64_t offset, int whence) {
  File& file = get_open_file(upcall, descriptor).get_file();
  const auto position =
      co_await file.seek(upcall.get_context_without_groups(), offset,
                         whence == SEEK_DATA ? SeekTarget::kData : SeekTarget::kHole);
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
    Upcall::serve(request, allocate_range, get_object(request, node), file->fh, mode, offset,
                  length);
  };
  operations.lseek = [](fuse_req_t request, fuse_ino_t, off_t offset, int whence,
                        fuse_file_info* file) {
    Upcall::serve(request, seek_file, file->fh, offset, whence);
  };
  operations.readlink = [](fuse_req_t request, fuse_ino_t node) {
    Upcall::serve(request, read_symlink, get_object(request, node));
  };
}

}  // namespace tetherfs::mount
