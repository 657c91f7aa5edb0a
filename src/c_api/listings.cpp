#include <cstddef>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "c_api/connection.h"
#include "c_api/path_walk.h"

struct TetherfsDirectory {
  std::shared_ptr<tetherfs::c_api::Connection> connection;
  bool reads_attributes = false;
  tetherfs::ObjectId id{};
  std::unique_ptr<tetherfs::DirectoryReader> reader;  // Used only on the client's thread.
  tetherfs::DirectoryPage page;                       // Owns the names of `entries`.
  bool is_page_returned = true;
  std::vector<TetherfsEntry> entries;
};

namespace tetherfs::c_api {
namespace {

Task<Status> open_reader(Connection& connection, const char* path, TetherfsDirectory& directory) {
  const auto object = co_await find_object(connection, path);
  if (!object) co_return object.error();
  Client& client = connection.get_client();
  const auto attributes =
      co_await client.check_access(connection.get_context(), *object, kAccessRead);
  if (!attributes) co_return attributes.error();
  if (attributes->type != ObjectType::kDirectory) co_return Error::kNotDirectory;
  if (directory.reads_attributes) {
    const auto search =
        co_await client.check_access(connection.get_context(), *object, kAccessExecute);
    if (!search) co_return search.error();
  }
  directory.id = *object;
  directory.reader = client.open_directory(connection.get_context(), *object, {});
  co_return {};
}

// Returns one result per entry of the current page. Error::kNotFound marks a removed name.
Task<std::vector<Result<Attributes>>> read_attributes(Connection& connection,
                                                      const TetherfsDirectory& directory) {
  const std::vector<DirectoryEntry>& entries = directory.page.entries;
  std::vector<Result<Attributes>> results;
  if (!directory.reads_attributes) {
    for (const auto& entry : entries)
      results.emplace_back(Attributes{.id = entry.id, .type = entry.type});
    co_return results;
  }
  Client& client = connection.get_client();
  std::vector<Handle> handles;
  handles.reserve(entries.size());
  for (const auto& entry : entries) handles.push_back(client.get_handle(entry.id));
  results = co_await client.open_handles(connection.get_context(), std::move(handles));
  for (std::size_t index = 0; index < entries.size(); ++index) {
    if (!results[index].has_error(Error::kStale)) continue;
    // A name that a rename has replaced must not vanish from the listing.
    results[index] =
        co_await client.lookup(connection.get_context(), directory.id, entries[index].name);
  }
  co_return results;
}

Task<Status> read_entries(Connection& connection, TetherfsDirectory& directory) {
  directory.entries.clear();
  while (directory.entries.empty() && !(directory.page.is_last && directory.is_page_returned)) {
    if (directory.is_page_returned) {
      auto page = co_await directory.reader->read_page();
      if (!page) co_return page.error();
      directory.page = std::move(*page);
      directory.is_page_returned = false;
    }
    const auto results = co_await read_attributes(connection, directory);
    for (std::size_t index = 0; index < results.size(); ++index) {
      if (results[index].has_error(Error::kNotFound)) continue;
      if (!results[index]) co_return results[index].error();
      directory.entries.push_back({.name = directory.page.entries[index].name.c_str(),
                                   .attributes = connection.convert_attributes(*results[index])});
    }
    directory.is_page_returned = true;
  }
  co_return {};
}

Task<Status> close_reader(Connection& /*connection*/, TetherfsDirectory& directory) {
  directory.reader.reset();
  co_return {};
}

}  // namespace

extern "C" {

int tetherfs_open_directory(TetherfsClient* client, const char* path, int reads_attributes,
                            TetherfsDirectory** directory) {
  auto result = std::make_unique<TetherfsDirectory>(client->connection, reads_attributes != 0);
  const int error_number = client->connection->run_path_operation(open_reader, path, *result);
  if (error_number == 0) *directory = result.release();
  return error_number;
}

int tetherfs_read_directory(TetherfsDirectory* directory, const TetherfsEntry** entries,
                            std::size_t* entry_count) {
  const int error_number = directory->connection->run_operation(read_entries, *directory);
  if (error_number != 0) return error_number;
  *entries = directory->entries.data();
  *entry_count = directory->entries.size();
  return 0;
}

void tetherfs_close_directory(TetherfsDirectory* directory) {
  if (directory != nullptr) directory->connection->run_operation(close_reader, *directory);
  free_object(directory);
}
}

}  // namespace tetherfs::c_api
