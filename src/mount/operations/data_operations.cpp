#include <fcntl.h>
#include <unistd.h>

#include <string>

#include <absl/cleanup/cleanup.h>

#include "mount/kernel_types.h"
#include "mount/operations/database_writes.h"
#include "mount/operations/operations.h"
#include "mount/threads/process_start.h"
#include "mount/upcall.h"

namespace tetherfs::mount {
namespace {

constexpr std::chrono::seconds kInheritedCloseTimeout{2};

vfs::OpenFile& get_open_file(const Upcall& upcall, std::uint64_t descriptor) {
  return *upcall.get_state().descriptors.find_open_file(descriptor);
}

// The writer decides whether setuid and setgid are cleared. Otherwise every user but root has the
// same effect, and only the opener is known to have access.
Context get_write_context(const Upcall& upcall, std::uint64_t descriptor) {
  if ((upcall.get_state().descriptors.get_mode_at_open(descriptor) & (S_ISUID | S_ISGID)) != 0)
    return upcall.get_context();
  Context context = vfs::FileSystem::get_context(get_open_file(upcall, descriptor));
  context.operation_id = upcall.get_header().id;
  return context.credentials.uid == 0 ? upcall.get_context() : context;
}

// Root keeps those bits, also through another user's descriptor. With a key that squashes root, it
// may have no access of its own.
Task<void> restore_root_credentials(const Upcall& upcall, std::uint64_t descriptor,
                                    Context& context) {
  MountState& state = upcall.get_state();
  const Context root = upcall.get_context_without_groups();
  std::optional<bool>& has_access = state.descriptors.get_root_write_access(descriptor);
  if (!has_access.has_value()) {
    const auto file = co_await state.client.check_access(
        root, state.nodes.get_object(upcall.get_header().node), kAccessWrite);
    has_access = file.has_value();
  }
  if (*has_access) context = root;
}

bool replaces_root(const Upcall& upcall, const Context& context) {
  return fuse_req_ctx(upcall.get_request())->uid == 0 && context.credentials.uid != 0;
}

// Only a READ or a WRITE that bypasses the page cache names a lock owner.
Task<Reply> read_file(Upcall upcall, fuse_ino_t node, fuse_file_info file, std::uint64_t offset,
                      std::uint32_t length) {
  MountState& state = upcall.get_state();
  // A direct read of the daemon falls back to the page cache if the file grows from size 0
  // meanwhile.
  if (state.descriptors.find_open_file(file.fh) == nullptr) co_return Error::kInvalidArgument;
  const KernelLocks::ReadGuard read_guard(state.locks, file.fh);
  const vfs::ReadRequest request{.thread = upcall.get_thread(),
                                 .offset = offset,
                                 .length = length,
                                 .flags = file.flags,
                                 .fills_pages = file.lock_owner == 0};
  auto data = co_await state.files.read(get_open_file(upcall, file.fh), request);
  if (data.has_error(Error::kWouldBlock)) co_return InterruptedReply{};
  const ObjectId id = state.nodes.get_object(node);
  data = state.wal_indexes.complete_read(id, request, std::move(data));
  if (!data) co_return data.error();
  const auto admitted = co_await state.wal_indexes.admit_io(id);
  if (!admitted) co_return admitted.error();
  co_return DataReply{std::move(*data)};
}

// Returns when a call on `descriptor` has first reported the latest loss of its file. That call
// waits for a clock tick, so that each process which follows it has a later start time.
Task<std::chrono::nanoseconds> record_error(const Upcall& upcall, std::uint64_t descriptor) {
  DescriptorTable& descriptors = upcall.get_state().descriptors;
  const std::uint64_t loss_count =
      upcall.get_client().get_loss_count(descriptors.get_object(descriptor));
  const std::chrono::nanoseconds now = read_boot_clock();
  const std::chrono::nanoseconds error_time = descriptors.record_error(descriptor, loss_count, now);
  if (error_time == now) co_await runtime::sleep_for(upcall.get_state().loop, get_clock_tick());
  co_return error_time;
}

Task<Reply> write_file(Upcall upcall, fuse_ino_t node, fuse_file_info file, std::uint64_t offset,
                       std::size_t byte_count) {
  MountState& state = upcall.get_state();
  const std::string_view data(
      state.saved.get_upcalls().get_bytes(upcall.get_header().id).last(byte_count).data(),
      byte_count);
  const ObjectId id = state.nodes.get_object(node);
  std::string index_data;
  // Nothing may suspend a write-back before FileSystem::write, or a barrier would miss it.
  if (file.writepage) {
    state.wal_indexes.record_write_back(id, offset, data);
  } else {
    state.descriptors.record_writer(file.fh, file.lock_owner);
    const auto admitted = co_await state.wal_indexes.admit_io(id);
    if (!admitted) co_return admitted.error();
    if (state.wal_indexes.has_page_copies(id)) index_data = data;
  }
  vfs::OpenFile& open_file = get_open_file(upcall, file.fh);
  const bool is_cached_write = !file.writepage && file.lock_owner == 0;
  if (is_cached_write) vfs::FileSystem::start_cached_write(open_file, offset, byte_count);
  const absl::Cleanup finish_write = [&] {
    if (is_cached_write) vfs::FileSystem::finish_cached_write(open_file);
  };
  if (!file.writepage) {
    if (state.permissions.is_refreshing(node)) co_await state.permissions.delay_write();
  }
  vfs::WriteRequest request{.thread = upcall.get_thread(),
                            .offset = offset,
                            .data = std::string(file.writepage ? "" : data),
                            .flags = file.flags,
                            .is_write_back = file.writepage != 0,
                            .borrowed_data = file.writepage ? data : "",
                            .fills_pages = file.lock_owner == 0,
                            .ignores_losses = state.wal_indexes.is_sqlite_index(id)};
  if (!file.writepage) require_database_commit(upcall, file.fh, request);
  if (!file.writepage && !co_await state.sync_barrier.may_buffer_write()) request.flags |= O_DSYNC;
  Context context = get_write_context(upcall, file.fh);
  if (!file.writepage && replaces_root(upcall, context))
    co_await restore_root_credentials(upcall, file.fh, context);
  const auto status = co_await state.files.write(std::move(context), open_file, std::move(request));
  if (!status && !file.writepage) co_await record_error(upcall, file.fh);
  if (!status) co_return status.error();
  if (!index_data.empty()) state.wal_indexes.record_write(id, offset, index_data);
  co_return WriteReply{byte_count};
}

// The unlock stores the buffered writes too, and completes even if this upcall is cancelled.
Task<Reply> close_file(Upcall upcall, ObjectId id, fuse_file_info file) {
  if (upcall.get_state().descriptors.find_open_file(file.fh) == nullptr) co_return EmptyReply{};
  const absl::Cleanup record_flush = [&locks = upcall.get_state().locks, id, &file] {
    locks.record_flush(id, file.fh);
  };
  DescriptorTable& descriptors = upcall.get_state().descriptors;
  const bool is_writer = descriptors.may_have_written(file.fh, file.lock_owner);
  absl::Cleanup record_kill = [&] {
    if (is_writer) descriptors.record_writer(file.fh, /*lock_owner=*/0);
  };
  const auto unlocked =
      co_await upcall.get_state().locks.release_process_locks(id, file.lock_owner);
  // A child closes the descriptors that it inherited, and may be the program that restarts the
  // servers. The writers still wait in their own close.
  Context context = upcall.get_context_without_groups();
  if (!is_writer) context.timeout = kInheritedCloseTimeout;
  auto closed = co_await upcall.get_state().files.flush(std::move(context), upcall.get_thread(),
                                                        get_open_file(upcall, file.fh));
  if (!is_writer && closed.has_error(Error::kUnavailable)) closed = {};
  std::move(record_kill).Cancel();
  // A process that has started since the report of a loss has had no write accepted.
  if (!closed && closed.error() != Error::kUnavailable) {
    const std::chrono::nanoseconds error_time = co_await record_error(upcall, file.fh);
    if (co_await has_started_after(upcall.get_state().workers, upcall.get_thread(), error_time))
      closed = {};
  }
  co_return make_empty_reply(closed ? unlocked : closed);
}

Task<Reply> sync_file(Upcall upcall, std::uint64_t descriptor) {
  vfs::OpenFile* file = upcall.get_state().descriptors.find_open_file(descriptor);
  if (file == nullptr) co_return EmptyReply{};
  co_return make_empty_reply(co_await upcall.get_state().files.sync(
      upcall.get_context_without_groups(), upcall.get_thread(), *file));
}

Task<Reply> allocate_range(Upcall upcall, std::uint64_t descriptor, int mode, std::uint64_t offset,
                           std::uint64_t length) {
  const vfs::AllocateRequest request{upcall.get_thread(), mode, offset, length};
  Context context = get_write_context(upcall, descriptor);
  if (replaces_root(upcall, context))
    co_await restore_root_credentials(upcall, descriptor, context);
  co_return make_empty_reply(co_await upcall.get_state().files.allocate(
      std::move(context), get_open_file(upcall, descriptor), request));
}

// The kernel handles every `whence` but SEEK_DATA and SEEK_HOLE.
Task<Reply> seek_file(Upcall upcall, std::uint64_t descriptor, std::uint64_t offset, int whence) {
  const auto position = co_await upcall.get_state().files.seek(
      get_open_file(upcall, descriptor), offset,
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
  operations.write = [](fuse_req_t request, fuse_ino_t node, const char* /*data*/, std::size_t size,
                        off_t offset, fuse_file_info* file) {
    Upcall::serve(request, write_file, node, *file, offset, size);
  };
  operations.flush = [](fuse_req_t request, fuse_ino_t node, fuse_file_info* file) {
    Upcall::serve(request, close_file, get_object(request, node), *file);
  };
  operations.fsync = [](fuse_req_t request, fuse_ino_t, int /*is_data_only*/,
                        fuse_file_info* file) { Upcall::serve(request, sync_file, file->fh); };
  operations.fallocate = [](fuse_req_t request, fuse_ino_t, int mode, off_t offset, off_t length,
                            fuse_file_info* file) {
    Upcall::serve(request, allocate_range, file->fh, mode, offset, length);
  };
  operations.lseek = [](fuse_req_t request, fuse_ino_t, off_t offset, int whence,
                        fuse_file_info* file) {
    Upcall::serve(request, seek_file, file->fh, offset, whence);
  };
  operations.retrieve_reply = [](fuse_req_t request, void* cookie, fuse_ino_t, off_t /*offset*/,
                                 fuse_bufvec* data) {
    Upcall(request).get_state().kernel.record_retrieved_data(request, cookie, *data);
  };
  operations.readlink = [](fuse_req_t request, fuse_ino_t node) {
    Upcall(request).get_call().record_symlink();
    Upcall::serve(request, read_symlink, get_object(request, node));
  };
}

}  // namespace tetherfs::mount
