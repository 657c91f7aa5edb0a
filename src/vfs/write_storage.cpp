#include "vfs/write_storage.h"

#include <fcntl.h>

#include <optional>
#include <utility>

#include "base/planted_bug.h"
#include "client/recovery/recovery.h"
#include "vfs/resize.h"
#include "vfs/size_watching.h"

namespace tetherfs::vfs {
namespace {

constexpr int kMaxConditionalWriteAttempts = 64;
// Later attempts to write into a hole omit expected_change_time, and then expected_size, so that a
// changing file cannot starve them.
constexpr int kMaxExpectedChangeTimeAttempts = 8;
constexpr int kMaxExpectedSizeAttempts = 12;

// O_SYNC includes the bit of O_DSYNC.
bool is_synchronous(const WriteRequest& request) {
  return (request.flags & (O_DSYNC | O_DIRECT)) != 0;
}

Task<Result<void>> store_without_descriptor(Services& services, Context context, ObjectId file,
                                            WriteRequest request) {
  const auto written = co_await services.client.write(std::move(context), file, request.offset,
                                                      std::move(request.data), Via::kDescriptor);
  if (!written) co_return written.error();
  co_return {};
}

Task<Result<void>> buffer_before_query(Context context, OpenFile& descriptor,
                                       WriteRequest request) {
  client::ExtendedFile& file = descriptor.get_file();
  const auto buffered = co_await file.write(context, request.offset, std::move(request.data));
  if (!buffered || !co_await request.query_needs_commit()) co_return buffered;
  co_return co_await file.commit_writes(std::move(context));
}

Task<Result<void>> store_at_offset(Context context, OpenFile& descriptor, WriteRequest request) {
  client::ExtendedFile& file = descriptor.get_file();
  if (is_synchronous(request))
    return file.write_synchronously(std::move(context), request.offset, std::move(request.data));
  if (request.query_needs_commit)
    return buffer_before_query(std::move(context), descriptor, std::move(request));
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

// Returns whether an append of `request` can be ordered before the changes that have extended the
// file to `file_size`. It then has the same effect as a write at its offset.
Task<Result<bool>> can_precede_extension(Services& services, Context context, OpenFile& descriptor,
                                         const WriteRequest& request, std::uint64_t file_size) {
  const std::uint64_t end_offset = request.offset + request.data.size();
  if (file_size < end_offset) co_return false;
  const auto data_offset =
      co_await descriptor.get_file().seek(std::move(context), request.offset, SeekTarget::kData);
  if (!data_offset) co_return data_offset.error();
  if (data_offset->value_or(end_offset) < end_offset) co_return false;
  co_return co_await confirm_size_watch(services, descriptor.get_inode());
}

Task<Result<void>> store_at_end(Services& services, Context context, OpenFile& descriptor,
                                WriteRequest request) {
  start_size_watch(services, descriptor.get_inode());
  const auto committed = co_await descriptor.get_file().commit_writes(context);
  if (!committed) co_return committed;
  for (int attempt = 0; attempt < kMaxConditionalWriteAttempts; ++attempt) {
    const auto file = co_await services.query_attributes(descriptor.get_inode()->file);
    // The write then meets the same refusal, and records it as a loss.
    if (!file && file.error() != Error::kIncompatible) co_return file.error();
    client::ExtendedFile::WriteCondition condition{.expected_size = request.offset};
    if (file && file->size != request.offset) {
      const auto can_precede =
          co_await can_precede_extension(services, context, descriptor, request, file->size);
      if (!can_precede) co_return can_precede.error();
      if (!*can_precede) co_return co_await refuse_write(services, descriptor, file->size, request);
      // After a truncation, an append at request.offset would leave a hole.
      condition = {.max_truncation_time = file->change_time};
      if (attempt < kMaxExpectedSizeAttempts) condition.expected_size = file->size;
      // Another client can fill the hole without a change of the size.
      if (attempt < kMaxExpectedChangeTimeAttempts)
        condition.expected_change_time = file->change_time;
    }
    const auto written = co_await descriptor.get_file().write_conditionally(
        context, request.offset, request.data, condition);
    if (written) co_return {};
    if (!written.has_error(Error::kWouldBlock)) co_return written.error();
  }
  co_return Error::kWouldBlock;
}

Task<Result<void>> store_at_position(Services& services, Context context, OpenFile& descriptor,
                                     WriteRequest request, WritePosition position) {
  if (position == WritePosition::kEnd)
    return descriptor.get_file().append(std::move(context), std::move(request.data));
  if (position == WritePosition::kAmbiguous)
    return store_at_end(services, std::move(context), descriptor, std::move(request));
  if (request.ignores_losses) {
    return store_without_descriptor(services, std::move(context), descriptor.get_inode()->file,
                                    std::move(request));
  }
  return store_at_offset(std::move(context), descriptor, std::move(request));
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
  co_return WritePosition::kAmbiguous;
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
  std::optional<std::uint64_t> end_offset;
  if (position != WritePosition::kEnd) end_offset = request.offset + request.data.size();
  const auto status = co_await store_at_position(services, std::move(context), descriptor,
                                                 std::move(request), position);
  if (status) co_await refresh_alias_sizes(services, descriptor.get_inode(), end_offset);
  co_return status;
}

}  // namespace tetherfs::vfs
