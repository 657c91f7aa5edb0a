// The functions of the C API that take paths or handles and return no open object.
#include <cerrno>
#include <chrono>
#include <cstdint>
#include <cstdlib>
#include <cstring>
#include <optional>
#include <string>

#include "c_api/connection.h"
#include "c_api/path_walk.h"
#include "client/extended_client.h"

namespace tetherfs::c_api {
namespace {

static_assert(TETHERFS_NO_REPLACE == static_cast<int>(RenameMode::kNoReplace) &&
              TETHERFS_EXCHANGE == static_cast<int>(RenameMode::kExchange));

// Makes the client's EvictionGuard count the wait since `start_time`, which includes the path
// walk, for each call that has get_context().
class TimedOperation {
 public:
  TimedOperation(Connection& connection, runtime::MonotonicTime start_time)
      : client_(dynamic_cast<client::ExtendedClient&>(connection.get_client())),
        context_(connection.get_context()) {
    context_.operation_id = reinterpret_cast<std::uintptr_t>(this);
    client_.set_start_time(context_.operation_id, start_time);
  }
  TimedOperation(const TimedOperation&) = delete;
  TimedOperation& operator=(const TimedOperation&) = delete;
  ~TimedOperation() { client_.set_start_time(context_.operation_id, std::nullopt); }

  [[nodiscard]] const Context& get_context() const { return context_; }

 private:
  client::ExtendedClient& client_;
  Context context_;
};

Status copy_string(const Result<std::string>& text, char** copy) {
  if (!text) return text.error();
  *copy = strdup(text->c_str());
  if (*copy == nullptr) return Failure(ENOMEM, "out of memory");
  return {};
}

Task<Status> get_attributes(Connection& connection, const char* path, LastComponent last_component,
                            TetherfsAttributes* result) {
  const auto object = co_await find_object(connection, path, last_component);
  if (!object) co_return object.error();
  // As stat(2), this succeeds for an object that has lost its name since the lookup.
  const auto attributes = co_await connection.get_client().get_attributes(
      connection.get_context(), *object, Via::kDescriptor);
  if (attributes) *result = connection.convert_attributes(*attributes);
  co_return to_status(attributes);
}

Task<Status> set_attributes(Connection& connection, const char* path, AttributeChanges changes,
                            runtime::MonotonicTime start_time) {
  const auto object = co_await find_object(connection, path);
  if (!object) co_return object.error();
  const TimedOperation operation(connection, start_time);
  co_return to_status(co_await connection.get_client().set_attributes(
      operation.get_context(), *object, changes, Via::kHandle));
}

// Calls `kMutation`, a method of Client that takes a directory, a name and `arguments`.
template <auto kMutation, typename... Arguments>
Task<Status> mutate_name(Connection& connection, const char* path,
                         runtime::MonotonicTime start_time, Arguments... arguments) {
  const auto resolved = co_await walk_path(connection, path, LastComponent::kUnresolved);
  if (!resolved) co_return resolved.error();
  const TimedOperation operation(connection, start_time);
  co_return to_status(co_await (connection.get_client().*kMutation)(
      operation.get_context(), resolved->directory, resolved->name, arguments...));
}

Task<Status> remove_without_following(Connection& connection, const char* path,
                                      runtime::MonotonicTime start_time) {
  const auto resolved = co_await walk_path(connection, path, LastComponent::kNoFollowInPath);
  if (!resolved) co_return resolved.error();
  if (!resolved->object) co_return Error::kNotFound;
  if (resolved->name.empty()) co_return Failure(EINVAL, "the path does not end in a name");
  Client& client = connection.get_client();
  const TimedOperation operation(connection, start_time);
  const Context& context = operation.get_context();
  if (resolved->type == ObjectType::kDirectory) {
    co_return to_status(
        co_await client.remove_directory(context, resolved->directory, resolved->name));
  }
  co_return to_status(co_await client.unlink(context, resolved->directory, resolved->name));
}

Task<Status> rename_path(Connection& connection, const char* source_path, const char* target_path,
                         RenameMode mode, runtime::MonotonicTime start_time) {
  const auto source = co_await walk_path(connection, source_path, LastComponent::kUnresolved);
  if (!source) co_return source.error();
  const auto target = co_await walk_path(connection, target_path, LastComponent::kUnresolved);
  if (!target) co_return target.error();
  const TimedOperation operation(connection, start_time);
  co_return to_status(
      co_await connection.get_client().rename(operation.get_context(), source->directory,
                                              source->name, target->directory, target->name, mode));
}

Task<Status> read_symlink(Connection& connection, const char* path, char** target) {
  const auto object = co_await find_object(connection, path, LastComponent::kNoFollow);
  if (!object) co_return object.error();
  co_return copy_string(
      co_await connection.get_client().read_symlink(connection.get_context(), *object), target);
}

Task<Status> resolve_handle(Connection& connection, const char* text, char** path) {
  const auto handle = decode_handle(text);
  if (!handle) co_return handle.error();
  const auto paths =
      co_await connection.get_client().resolve_paths(connection.get_context(), {*handle});
  co_return copy_string(paths.front(), path);
}

}  // namespace

extern "C" {

int tetherfs_get_attributes(TetherfsClient* client, const char* path, int flags,
                            TetherfsAttributes* attributes) {
  if (flags != 0 && flags != TETHERFS_NO_FOLLOW) return report_error(EINVAL, "unknown flags");
  return client->connection->run_path_operation(
      get_attributes, path, flags == 0 ? LastComponent::kFollow : LastComponent::kNoFollow,
      attributes);
}

int tetherfs_set_mode(TetherfsClient* client, const char* path, std::uint32_t mode) {
  return client->connection->run_path_operation(
      set_attributes, path, AttributeChanges{.mode = mode}, runtime::BootClock::now());
}

int tetherfs_set_modification_time(TetherfsClient* client, const char* path,
                                   const std::int64_t* time_ns) {
  TimeChange change;
  if (time_ns != nullptr) change.value.emplace(std::chrono::nanoseconds(*time_ns));
  return client->connection->run_path_operation(set_attributes, path,
                                                AttributeChanges{.modification_time = change},
                                                runtime::BootClock::now());
}

int tetherfs_create_directory(TetherfsClient* client, const char* path, std::uint32_t mode) {
  return client->connection->run_path_operation(
      mutate_name<&Client::create_directory, DirectoryOptions>, path, runtime::BootClock::now(),
      DirectoryOptions{.mode = mode, .umask = client->connection->get_umask()});
}

int tetherfs_remove_directory(TetherfsClient* client, const char* path) {
  return client->connection->run_path_operation(mutate_name<&Client::remove_directory>, path,
                                                runtime::BootClock::now());
}

int tetherfs_unlink(TetherfsClient* client, const char* path) {
  return client->connection->run_path_operation(mutate_name<&Client::unlink>, path,
                                                runtime::BootClock::now());
}

int tetherfs_remove_without_following(TetherfsClient* client, const char* path) {
  return client->connection->run_path_operation(remove_without_following, path,
                                                runtime::BootClock::now());
}

int tetherfs_rename(TetherfsClient* client, const char* source_path, const char* target_path,
                    int flags) {
  return tetherfs_rename_after_wait(client, source_path, target_path, flags, /*wait_ms=*/0);
}

int tetherfs_rename_after_wait(TetherfsClient* client, const char* source_path,
                               const char* target_path, int flags, std::uint32_t wait_ms) {
  if (flags < 0 || flags > TETHERFS_EXCHANGE) return report_error(EINVAL, "unknown flags");
  return client->connection->run_path_operation(
      rename_path, source_path, target_path, static_cast<RenameMode>(flags),
      runtime::BootClock::now() - std::chrono::milliseconds(wait_ms));
}

int tetherfs_create_symlink(TetherfsClient* client, const char* target, const char* path) {
  return client->connection->run_path_operation(mutate_name<&Client::create_symlink, const char*>,
                                                path, runtime::BootClock::now(), target);
}

int tetherfs_read_symlink(TetherfsClient* client, const char* path, char** target) {
  return client->connection->run_path_operation(read_symlink, path, target);
}

int tetherfs_resolve_handle(TetherfsClient* client, const char* handle, char** path) {
  return client->connection->run_operation(resolve_handle, handle, path);
}

void tetherfs_free_string(char* text) { std::free(text); }
}

}  // namespace tetherfs::c_api
