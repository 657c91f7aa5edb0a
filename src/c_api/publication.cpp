#include <cerrno>
#include <cstdint>
#include <memory>
#include <random>
#include <string>
#include <tuple>
#include <utility>

#include <fmt/format.h>

#include "base/namespace_limits.h"
#include "c_api/open_file.h"
#include "c_api/path_walk.h"
#include "client/extended_client.h"

struct TetherfsPublication {
  std::shared_ptr<tetherfs::c_api::Connection> connection;
  std::shared_ptr<tetherfs::c_api::OpenFile> file;
  tetherfs::c_api::ResolvedPath target;
  std::string temporary_name;
  bool may_have_temporary_name = false;
  bool has_temporary_name = false;
  bool is_committed = false;
};

namespace tetherfs::c_api {
namespace {

std::string generate_temporary_name() {
  std::random_device random;
  return fmt::format(".tetherfs-{:08x}{:08x}{:08x}.tmp", random(), random(), random());
}

// Without a name, the file of a killed process is in no listing and blocks no directory's rename.
Task<Status> create_temporary_file(Connection& connection, const char* path, std::uint32_t mode,
                                   TetherfsPublication& publication) {
  auto target = co_await walk_path(connection, path, LastComponent::kUnresolved);
  if (!target) co_return target.error();
  // The rename would report this only after the whole file is written.
  if (target->name.size() > kMaxNameBytes) co_return Error::kNameTooLong;
  publication.target = std::move(*target);
  publication.temporary_name = generate_temporary_name();
  const auto creation = co_await connection.get_client().create_file(
      connection.get_context(), publication.target.directory, std::string(),
      {.mode = mode,
       .prepares_writes = true,
       .umask = connection.get_umask(),
       .naming = FileNaming::kUnnamed});
  if (creation) publication.file = open_content(connection, creation->attributes, O_RDWR);
  co_return to_status(creation);
}

// Makes the file durable, and gives it its temporary name.
Task<Status> link_temporary_name(Connection& connection, TetherfsPublication& publication) {
  if (publication.is_committed) co_return Failure(EINVAL, "the file is already published");
  if (publication.file->has_failed_write) {
    co_return Failure(EIO, "a write to the file has failed, so it is not published");
  }
  const auto result =
      co_await publication.file->content->flush_while_progressing(connection.get_context());
  if (!result) co_return result.error();
  if (publication.has_temporary_name) co_return {};
  publication.may_have_temporary_name = true;
  const auto linked = co_await connection.get_client().create_link(
      connection.get_context(), publication.file->id, publication.target.directory,
      publication.temporary_name);
  // The name exists if an earlier call has created it.
  publication.has_temporary_name = linked || linked.has_error(Error::kExists);
  if (publication.has_temporary_name) co_return {};
  if (linked.has_error(Error::kStale)) {
    co_return Failure(ENOENT,
                      "the target's directory was removed, or the servers have deleted the file "
                      "because this client was silent for the orphan grace period");
  }
  // The target is unchanged even if the link exists.
  co_return linked.has_error(Error::kOutcomeUnknown) ? Error::kUnavailable : linked.error();
}

Task<Status> rename_into_place(Connection& connection, TetherfsPublication& publication,
                               RenameMode mode) {
  if (const Status status = co_await link_temporary_name(connection, publication); !status)
    co_return status;
  const ObjectId directory = publication.target.directory;
  const auto result = co_await connection.get_client().rename(connection.get_context(), directory,
                                                              publication.temporary_name, directory,
                                                              publication.target.name, mode);
  publication.is_committed = result.has_value();
  co_return to_status(result);
}

// A file that can still be linked counts toward quotas until it is collected, and a removed one
// does not. So this links the discarded file for its removal. After an error it is only freed
// later.
Task<void> prepare_removal(Connection& connection, TetherfsPublication& publication) {
  Client& client = connection.get_client();
  const ObjectId file = publication.file->id;
  // The link would be refused after a lost write, and would show partial content.
  if (publication.file.use_count() == 1) {
    const auto truncated = co_await client.set_attributes(connection.get_context(), file,
                                                          {.size = 0}, Via::kDescriptor);
    if (!truncated) co_return;
  }
  publication.may_have_temporary_name = true;
  std::ignore = co_await client.create_link(
      connection.get_context(), file, publication.target.directory, publication.temporary_name);
}

Task<Status> close_publication(Connection& connection, TetherfsPublication& publication) {
  if (!publication.has_temporary_name) co_await prepare_removal(connection, publication);
  Result<void> result;
  if (publication.may_have_temporary_name && !publication.is_committed) {
    result = co_await connection.get_client().unlink(
        connection.get_context(), publication.target.directory, publication.temporary_name);
  }
  if (publication.file.use_count() == 1) co_await publication.file->content->release_fence();
  publication.file.reset();
  // A rename with an unknown outcome may have been applied.
  const bool is_absent = result.has_error(Error::kNotFound) || result.has_error(Error::kStale);
  co_return is_absent ? Status() : to_status(result);
}

}  // namespace

extern "C" {

int tetherfs_begin_publication(TetherfsClient* client, const char* path, std::uint32_t mode,
                               TetherfsPublication** publication, TetherfsFile** file) {
  auto result = std::make_unique<TetherfsPublication>(client->connection);
  const int error_number =
      client->connection->run_path_operation(create_temporary_file, path, mode, *result);
  if (error_number != 0) return error_number;
  *file = new TetherfsFile{.connection = client->connection, .state = result->file};
  *publication = result.release();
  return 0;
}

int tetherfs_commit_publication(TetherfsPublication* publication, int flags) {
  if (flags == TETHERFS_TEMPORARY_NAME)
    return publication->connection->run_operation(link_temporary_name, *publication);
  if (flags != 0 && flags != TETHERFS_NO_REPLACE) return report_error(EINVAL, "unknown flags");
  return publication->connection->run_operation(rename_into_place, *publication,
                                                static_cast<RenameMode>(flags));
}

int tetherfs_close_publication(TetherfsPublication* publication) {
  const int error_number = publication != nullptr ? publication->connection->run_operation(
                                                        close_publication, *publication)
                                                  : 0;
  free_object(publication);
  return error_number;
}
}

}  // namespace tetherfs::c_api
