#pragma once

#include <fcntl.h>

#include <memory>

#include "c_api/connection.h"
#include "client/extended_file.h"

namespace tetherfs::c_api {

// Shared by a TetherfsFile and its TetherfsPublication. Used and destroyed on the client's thread.
struct OpenFile {
  [[nodiscard]] bool is_readable() const { return (flags & O_ACCMODE) != O_WRONLY; }
  [[nodiscard]] bool is_writable() const { return (flags & O_ACCMODE) != O_RDONLY; }

  Error record_write_error(Error error) {
    has_failed_write = true;
    return error;
  }

  ObjectId id{};
  int flags = 0;
  std::unique_ptr<client::ExtendedFile> content;
  bool has_failed_write = false;
};

[[nodiscard]] inline std::shared_ptr<OpenFile> open_content(Connection& connection,
                                                            const Attributes& file, int flags) {
  File& content = *connection.get_client().open_file(file, std::nullopt).release();
  auto result = std::make_shared<OpenFile>(
      file.id, flags,
      std::unique_ptr<client::ExtendedFile>(&dynamic_cast<client::ExtendedFile&>(content)));
  if (result->is_writable()) result->content->keep_fence(connection.get_context().credentials);
  return result;
}

}  // namespace tetherfs::c_api

struct TetherfsFile {
  std::shared_ptr<tetherfs::c_api::Connection> connection;
  std::shared_ptr<tetherfs::c_api::OpenFile> state;
};
