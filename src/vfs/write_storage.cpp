#include "vfs/write_storage.h"

#include <fcntl.h>

#include <utility>

#include "base/planted_bug.h"
#include "client/recovery/recovery.h"
#include "vfs/resize.h"

namespace tetherfs::vfs {
namespace {

constexpr int kMaxConditionalWriteAttempts = 64;

// O_SYNC includes the bit of O_DSYNC.
bool is_synchronous(const WriteRequest& request) {
  return (request.flags & (O_DSYNC | O_DIRECT)) != 0;
}

Task<Result<void>> store_at_offset(Context context, OpenFile& descriptor, WriteRequest request) {
  client::ExtendedFile& file = descriptor.get_file();
  if (is_synchronous(request))
    return file.write_synchronously(std::move(context), request.offset, std::move(request.data));
  return file.write(std::move(context), request.offset, std::move(request.data));
}

// Lets the repetition of the write find `file_size`.
Task<Result<void>> refuse_write(Services& services, OpenFile& descriptor, std::uint64_t file_size,
                                const WriteRequest& request) {
  const InodePointer& inode = descriptor.get_inode();
  Result<void> status;
  if (!request.fills_pages) {
    status = co_await synchronize_size(services, inode, file_size, request.thread);
  } else {
    start_synchronization(services, inode, file_size);  // The writer may keep a page locked.
  }
  inode->size.clear_replaced_sizes();
  co_return status ? Error::kWouldBlock : status.error();
}

Task<Result<void>> store_at_end(Services& services, Context context, OpenFile& descriptor,
                                WriteRequest request) {
  const auto committed = co_await descriptor.get_file().commit_writes(context);
  if (!committed) co_return committed;
  for (int attempt = 0; attempt < kMaxConditionalWriteAttempts; ++attempt) {
    const auto file = co_await services.query_attributes(descriptor.get_inode()->file);
    if (!file) co_return file.error();
    if (file->size != request.offset)
      co_return co_await refuse_write(services, descriptor, file->size, request);
    const auto written =
        co_await descriptor.get_file().write_at_end(context, request.offset, request.data);
    if (written) co_return {};
    if (!written.has_error(Error::kWouldBlock)) co_return written.error();
  }
  co_return Error::kWouldBlock;
}

// Every sequential write of such a caller is ambiguous, so it cannot wait for a commit. The commit
// checks for the changes that follow this query, so one query covers the writes of a block.
Task<Result<void>> buffer_at_end(Services& services, Context context, OpenFile& descriptor,
                                 WriteRequest request) {
  if (!descriptor.get_file().continues_hole_write(request.offset)) {
    const auto file = co_await services.query_attributes(descriptor.get_inode()->file);
    if (!file) co_return file.error();
    if (file->size != request.offset)
      co_return co_await refuse_write(services, descriptor, file->size, request);
  }
  co_return co_await descriptor.get_file().write_into_hole(
      std::move(context), request.offset, std::move(request.data), is_synchronous(request));
}

}  // namespace

Task<WritePosition> find_write_position(Services& services, const OpenFile& descriptor,
                                        const WriteRequest& request) {
  const Inode& inode = *descriptor.get_inode();
  const bool is_at_end =
      inode.size.may_have_had(request.offset, request.thread, descriptor.get_open_sequence());
  const auto flags =
      co_await services.kernel.read_write_flags(request.thread, inode.file, request.flags);
  if ((flags.value_or(request.flags) & O_APPEND) != 0) co_return WritePosition::kEnd;
  if (flags || !is_at_end || is_planted(PlantedBug::kAmbiguousWriteOverwrites))
    co_return WritePosition::kOffset;
  if (!descriptor.uses_direct_io()) co_return WritePosition::kAmbiguous;
  const CallType call = co_await services.kernel.identify_call(request.thread);
  co_return call == CallType::kAsyncIo ? WritePosition::kAmbiguousAsync : WritePosition::kAmbiguous;
}

std::uint64_t skip_written_bytes(Services& services, std::uint64_t operation_id,
                                 WriteRequest& request) {
  const std::uint64_t byte_count =
      services.client.get_recovery().get_written_byte_count(operation_id);
  request.offset += byte_count;
  request.data.erase(0, byte_count);
  return byte_count;
}

Task<Result<void>> store_write(Services& services, Context context, OpenFile& descriptor,
                               WriteRequest request, WritePosition position) {
  // The predecessor has made the checks, which its own bytes would now fail.
  if (skip_written_bytes(services, context.operation_id, request) > 0 &&
      (position != WritePosition::kEnd || request.data.empty()))
    position = WritePosition::kOffset;
  if (position == WritePosition::kEnd)
    return descriptor.get_file().append(std::move(context), std::move(request.data));
  if (position == WritePosition::kAmbiguousAsync)
    return store_at_end(services, std::move(context), descriptor, std::move(request));
  if (position == WritePosition::kAmbiguous)
    return buffer_at_end(services, std::move(context), descriptor, std::move(request));
  return store_at_offset(std::move(context), descriptor, std::move(request));
}

}  // namespace tetherfs::vfs
