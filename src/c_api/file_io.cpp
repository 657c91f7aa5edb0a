// The functions of the C API that read or change an open file.
#include <algorithm>
#include <cerrno>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "base/content_limits.h"
#include "c_api/open_file.h"

namespace tetherfs::c_api {
namespace {

// Bounds the memory for copies of the caller's buffer.
constexpr std::size_t kMaxTransferBytes = kMaxChunkBytes;

Failure get_read_only_failure() { return {EBADF, "the file is not open for writing"}; }

Task<Status> read_range(Connection& connection, OpenFile& file, std::uint64_t offset,
                        std::span<char> buffer, std::size_t* read_bytes) {
  if (!file.is_readable()) co_return Failure(EBADF, "the file is not open for reading");
  std::size_t position = 0;
  while (position < buffer.size()) {
    const std::size_t length = std::min(buffer.size() - position, kMaxTransferBytes);
    const auto data =
        co_await file.content->read(connection.get_context(), offset + position, length);
    if (!data) co_return data.error();
    position += data->copy(buffer.data() + position, length);
    if (data->size() < length) break;
  }
  *read_bytes = position;
  co_return {};
}

Task<Status> write_range(Connection& connection, OpenFile& file, std::uint64_t offset,
                         std::string_view data) {
  if (!file.is_writable()) co_return get_read_only_failure();
  const bool appends = (file.flags & O_APPEND) != 0;
  const std::size_t part_bytes = appends ? kMaxAtomicWriteBytes : kMaxTransferBytes;
  for (std::size_t position = 0; position < data.size(); position += part_bytes) {
    std::string part(data.substr(position, part_bytes));
    const auto result =
        co_await (appends ? file.content->append(connection.get_context(), std::move(part))
                          : file.content->write(connection.get_context(), offset + position,
                                                std::move(part)));
    if (!result) co_return file.record_write_error(result.error());
  }
  co_return {};
}

Task<Status> truncate_file(Connection& connection, OpenFile& file, std::uint64_t size) {
  if (!file.is_writable()) co_return get_read_only_failure();
  const auto prepared = co_await file.content->prepare_truncation(connection.get_context());
  if (!prepared) co_return file.record_write_error(prepared.error());
  const auto result = co_await connection.get_client().set_attributes(
      connection.get_context(), file.id, {.size = size}, Via::kDescriptor);
  if (!result) co_return file.record_write_error(result.error());
  co_return {};
}

Task<Status> get_attributes(Connection& connection, OpenFile& file, TetherfsAttributes* result) {
  const auto attributes = co_await connection.get_client().get_attributes(
      connection.get_context(), file.id, Via::kDescriptor);
  if (attributes) *result = connection.convert_attributes(*attributes);
  co_return to_status(attributes);
}

Task<Status> sync_file(Connection& connection, OpenFile& file) {
  co_return to_status(co_await file.content->flush_while_progressing(connection.get_context()));
}

}  // namespace

extern "C" {

int tetherfs_read_file(TetherfsFile* file, std::uint64_t offset, void* buffer, std::size_t length,
                       std::size_t* read_bytes) {
  return file->connection->run_operation(read_range, *file->state, offset,
                                         std::span(static_cast<char*>(buffer), length), read_bytes);
}

int tetherfs_write_file(TetherfsFile* file, std::uint64_t offset, const void* data,
                        std::size_t length) {
  return file->connection->run_operation(write_range, *file->state, offset,
                                         std::string_view(static_cast<const char*>(data), length));
}

int tetherfs_truncate_file(TetherfsFile* file, std::uint64_t size) {
  return file->connection->run_operation(truncate_file, *file->state, size);
}

int tetherfs_get_file_attributes(TetherfsFile* file, TetherfsAttributes* attributes) {
  return file->connection->run_operation(get_attributes, *file->state, attributes);
}

int tetherfs_sync_file(TetherfsFile* file) {
  return file->connection->run_operation(sync_file, *file->state);
}
}

}  // namespace tetherfs::c_api
