// Opens and closes the files of the C API.
#include "c_api/open_file.h"

#include <cerrno>
#include <cstdint>
#include <optional>
#include <utility>

#include "c_api/path_walk.h"
#include "client/extended_client.h"

namespace tetherfs::c_api {
namespace {

Status check_flags(int flags, int creation_flags) {
  if ((flags & ~(O_ACCMODE | O_TRUNC | O_APPEND | O_CLOEXEC | creation_flags)) != 0 ||
      (flags & O_ACCMODE) == O_ACCMODE) {
    return Failure(EINVAL, "unsupported open flags");
  }
  if ((flags & O_ACCMODE) == O_RDONLY && (flags & O_TRUNC) != 0) {
    return Failure(EINVAL, "O_TRUNC needs O_WRONLY or O_RDWR");
  }
  return {};
}

Task<Result<Attributes>> prepare_writable_open(Connection& connection, const Attributes& file,
                                               client::WritableOpen options) {
  return dynamic_cast<client::ExtendedClient&>(connection.get_client())
      .prepare_writable_open(connection.get_context(), file, options);
}

// Checks the permissions of an existing file, and applies O_TRUNC. With Via::kHandle, a file
// without a name is stale.
Task<Status> open_existing(Connection& connection, ObjectId object, int flags, Via via,
                           std::optional<runtime::MonotonicTime> resolution_time,
                           TetherfsFile& file) {
  Client& client = connection.get_client();
  const int access_mode = flags & O_ACCMODE;
  auto attributes = co_await client.check_access(
      connection.get_context(), object,
      (access_mode != O_WRONLY ? kAccessRead : 0) | (access_mode != O_RDONLY ? kAccessWrite : 0));
  if (!attributes) co_return attributes.error();
  if (via == Via::kHandle && attributes->link_count == 0) co_return Error::kStale;
  if (attributes->type == ObjectType::kDirectory) co_return Error::kIsDirectory;
  if (attributes->type != ObjectType::kFile) co_return Failure(EINVAL, "not a regular file");
  if (access_mode != O_RDONLY) {
    // The size, the reads and the truncation must follow the unstored writes of other clients.
    attributes = co_await prepare_writable_open(connection, *attributes,
                                                {.resolution_time = resolution_time});
    if (!attributes) co_return attributes.error();
  }
  std::shared_ptr<OpenFile> state = open_content(connection, *attributes, flags);
  if ((flags & O_TRUNC) != 0) {
    attributes = co_await client.set_attributes(connection.get_context(), object, {.size = 0},
                                                Via::kDescriptor);
    if (!attributes) co_return attributes.error();
  }
  file.state = std::move(state);
  co_return {};
}

Task<Status> open_path(Connection& connection, const char* path, int flags, std::uint32_t mode,
                       TetherfsFile& file) {
  const runtime::MonotonicTime resolution_time = runtime::BootClock::now();
  if (const Status status = check_flags(flags, O_CREAT | O_EXCL); !status) co_return status;
  const bool may_create = (flags & O_CREAT) != 0;
  const bool is_exclusive = may_create && (flags & O_EXCL) != 0;
  auto resolved = co_await walk_path(
      connection, path, is_exclusive ? LastComponent::kUnresolved : LastComponent::kFollow);
  if (!resolved) co_return resolved.error();
  if (!resolved->object) {
    if (!may_create) co_return Error::kNotFound;
    const bool buffers_writes = (flags & O_ACCMODE) != O_RDONLY && (flags & O_APPEND) == 0;
    const auto creation = co_await connection.get_client().create_file(
        connection.get_context(), resolved->directory, resolved->name,
        {.mode = mode,
         .exclusive = is_exclusive,
         .prepares_writes = buffers_writes,
         .umask = connection.get_umask()});
    if (!creation) co_return creation.error();
    if (creation->created) {
      if ((flags & O_ACCMODE) != O_RDONLY) {
        const auto prepared = co_await prepare_writable_open(
            connection, creation->attributes,
            {.is_created = true, .resolution_time = resolution_time});
        if (!prepared) co_return prepared.error();
      }
      file.state = open_content(connection, creation->attributes, flags);
      co_return {};
    }
    resolved->object = creation->attributes.id;
  }
  co_return co_await open_existing(connection, *resolved->object, flags, Via::kDescriptor,
                                   resolution_time, file);
}

Task<Status> open_handle(Connection& connection, const char* text, int flags, TetherfsFile& file) {
  if (const Status status = check_flags(flags, 0); !status) co_return status;
  const auto handle = decode_handle(text);
  if (!handle) co_return handle.error();
  if (*handle != connection.get_client().get_handle(handle->id)) co_return Error::kStale;
  co_return co_await open_existing(connection, handle->id, flags, Via::kHandle, std::nullopt, file);
}

Task<Status> close_file(Connection& connection, TetherfsFile& file) {
  Result<void> result;
  if (file.state->is_writable()) {
    result = co_await file.state->content->flush_while_progressing(connection.get_context());
  }
  // A publication releases the fence of its file.
  if (file.state.use_count() == 1) co_await file.state->content->release_fence();
  file.state.reset();
  // The client keeps trying to store the buffered writes.
  if (result.has_error(Error::kUnavailable)) co_return Error::kOutcomeUnknown;
  co_return to_status(result);
}

}  // namespace

extern "C" {

int tetherfs_open_file(TetherfsClient* client, const char* path, int flags, std::uint32_t mode,
                       TetherfsFile** file) {
  auto result = std::make_unique<TetherfsFile>(client->connection);
  const int error_number =
      client->connection->run_path_operation(open_path, path, flags, mode, *result);
  if (error_number == 0) *file = result.release();
  return error_number;
}

int tetherfs_open_handle(TetherfsClient* client, const char* handle, int flags,
                         TetherfsFile** file) {
  auto result = std::make_unique<TetherfsFile>(client->connection);
  const int error_number = client->connection->run_operation(open_handle, handle, flags, *result);
  if (error_number == 0) *file = result.release();
  return error_number;
}

int tetherfs_close_file(TetherfsFile* file) {
  const int error_number = file != nullptr ? file->connection->run_operation(close_file, *file) : 0;
  free_object(file);
  return error_number;
}
}

}  // namespace tetherfs::c_api
