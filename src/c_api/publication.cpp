#include <cerrno>
#include <cstdint>
#include <memory>
#include <random>
#include <string>
#include <utility>

#include <fmt/format.h>

#include "base/limits.h"
#include "c_api/open_file.h"
#include "c_api/path_walk.h"

struct TetherfsPublication {
  std::shared_ptr<tetherfs::c_api::Connection> connection;
  std::shared_ptr<tetherfs::c_api::OpenFile> file;
  tetherfs::c_api::ResolvedPath target;
  std::string temporary_name;
  bool is_committed = false;
};

namespace tetherfs::c_api {
namespace {

std::string generate_temporary_name() {
  std::random_device random;
  return fmt::format(".tetherfs-{:08x}{:08x}{:08x}.tmp", random(), random(), random());
}

Task<Status> create_temporary_file(Connection& connection, const char* path, std::uint32_t mode,
                                   TetherfsPublication& publication) {
  auto target = co_await walk_path(connection, path, LastComponent::kUnresolved);
  if (!target) co_return target.error();
  // The rename would report this only after the whole file is written.
  if (target->name.size() > kMaxNameBytes) co_return Error::kNameTooLong;
  publication.target = std::move(*target);
  publication.temporary_name = generate_temporary_name();
  const auto creation = co_await connection.get_client().create_file(
      connection.get_context(), publication.target.directory, publication.temporary_name,
      {.mode = mode, .prepares_writes = true, .umask = connection.get_umask()});
  if (creation) publication.file = open_content(connection, creation->attributes, O_RDWR);
  co_return to_status(creation);
}

Task<Status> rename_into_place(Connection& connection, TetherfsPublication& publication,
                               RenameMode mode) {
  if (publication.is_committed) co_return Failure(EINVAL, "the file is already published");
  if (publication.file->has_failed_write) {
    co_return Failure(EIO, "a write to the file has failed, so it is not published");
  }
  auto result =
      co_await publication.file->content->flush_while_progressing(connection.get_context());
  if (!result) co_return result.error();
  const ObjectId directory = publication.target.directory;
  result = co_await connection.get_client().rename(connection.get_context(), directory,
                                                   publication.temporary_name, directory,
                                                   publication.target.name, mode);
  publication.is_committed = result.has_value();
  co_return to_status(result);
}

Task<Status> close_publication(Connection& connection, TetherfsPublication& publication) {
  Result<void> result;
  if (!publication.is_committed) {
    result = co_await connection.get_client().unlink(
        connection.get_context(), publication.target.directory, publication.temporary_name);
  }
  if (publication.file.use_count() == 1) co_await publication.file->content->release_fence();
  publication.file.reset();
  // A rename with an unknown outcome may have been applied.
  co_return result.has_error(Error::kNotFound) ? Status() : to_status(result);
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
