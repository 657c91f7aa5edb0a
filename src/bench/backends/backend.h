#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <iterator>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include <tl/expected.hpp>

#include "base/ids.h"
#include "runtime/epoll_event_loop.h"
#include "tetherfs/client.h"
#include "tetherfs/task.h"
#include "tetherfs/types.h"

namespace tetherfs::bench {

inline constexpr std::uint32_t kFileMode = 0644;
inline constexpr std::uint32_t kDirectoryMode = 0755;

// A backend addresses a directory by either field.
struct Directory {
  ObjectId id = kRootId;
  std::string path;  // From the root, such as "/a/b". Empty for the root.
};

// A name in a directory, which must outlive the Location.
struct Location {
  const Directory* directory = nullptr;
  std::string name;

  [[nodiscard]] std::string get_path() const { return directory->path + '/' + name; }
};

struct Status {
  ObjectId id{};  // st_ino.
  ObjectType type = ObjectType::kFile;
  std::uint32_t mode = 0;  // Permission bits.
  std::uint32_t link_count = 0;
  std::uint64_t size = 0;
};

struct FileData {
  Status status;
  std::string content;
};

struct Listing {
  // Each page was read at one instant. Only the name and the id of an entry are meaningful.
  std::vector<std::vector<DirectoryEntry>> pages;
  // The only page is known to be the whole directory.
  bool is_snapshot = false;

  // Declares that all pages were read at the same instant, and joins them.
  void mark_as_snapshot() {
    std::vector<DirectoryEntry> entries;
    for (auto& page : pages) std::ranges::move(page, std::back_inserter(entries));
    pages.resize(1);
    pages.front() = std::move(entries);
    is_snapshot = true;
  }
};

struct WriteOptions {
  bool is_exclusive = true;  // Otherwise an existing file is overwritten from offset 0.
  bool is_synced = false;    // Call fsync before close.
};

struct Failure {
  int error_number = 0;  // An errno value.
  std::string_view message;
};

[[nodiscard]] inline Failure to_failure(Error error) {
  return {.error_number = to_errno(error), .message = get_message(error)};
}

template <typename T>
using Answer = tl::expected<T, Failure>;

// A new file that is written from start to end. Destroying it closes it without a check.
class SequentialWriter {
 public:
  virtual ~SequentialWriter() = default;

  virtual Task<Answer<void>> write(std::string data) = 0;
  // Makes all writes durable.
  virtual Task<Answer<void>> sync() = 0;
};

// A file that is read from start to end.
class SequentialReader {
 public:
  virtual ~SequentialReader() = default;

  // Returns fewer than `length` bytes only at the end of the file.
  virtual Task<Answer<std::string>> read(std::uint32_t length) = 0;
};

// The client library behind a Backend, for calls that POSIX does not have.
class Library {
 public:
  virtual ~Library() = default;

  [[nodiscard]] virtual Client& get_client() = 0;
  [[nodiscard]] virtual runtime::EventLoop& get_loop() = 0;
  // Returns the servers of the config file.
  [[nodiscard]] virtual std::vector<ServerId> get_servers() const = 0;
  // Returns another client, which sends every request to `server`, one of get_servers().
  [[nodiscard]] virtual Client& get_pinned_client(ServerId server) = 0;
  [[nodiscard]] virtual const Context& get_context() const = 0;
};

// The calls that workloads make, as one client of some file system. Symbolic links are never
// followed. A Task is awaited on the backend's event loop, and its arguments outlive it.
class Backend {
 public:
  virtual ~Backend() = default;

  // Returns null on a mount.
  [[nodiscard]] virtual Library* get_library() { return nullptr; }
  // Returns the fastest backend for a preload: with the library, one without paths and a cache.
  [[nodiscard]] virtual Backend& get_loader() { return *this; }

  virtual Task<Answer<Status>> get_status(const Location& location) = 0;
  virtual Task<Answer<FileData>> read_file(const Location& location) = 0;
  virtual Task<Answer<std::string>> read_symlink(const Location& location) = 0;
  virtual Task<Answer<Listing>> list_directory(const Directory& directory) = 0;
  // The reader starts with none of the file in this client's cache.
  virtual Task<Answer<std::unique_ptr<SequentialReader>>> open_reader(const Location& location) = 0;

  // Creates a file exclusively.
  virtual Task<Answer<std::unique_ptr<SequentialWriter>>> open_writer(const Location& location) = 0;
  virtual Task<Answer<ObjectId>> write_file(const Location& location, const std::string& content,
                                            WriteOptions options) = 0;
  virtual Task<Answer<ObjectId>> create_directory(const Location& location) = 0;
  virtual Task<Answer<ObjectId>> create_symlink(const Location& location,
                                                const std::string& target) = 0;
  virtual Task<Answer<void>> create_link(const Location& source, const Location& target) = 0;
  virtual Task<Answer<void>> set_mode(const Location& location, std::uint32_t mode) = 0;
  virtual Task<Answer<void>> unlink(const Location& location) = 0;
  virtual Task<Answer<void>> remove_directory(const Location& location) = 0;
  // Replaces an existing `target`.
  virtual Task<Answer<void>> rename(const Location& source, const Location& target) = 0;
};

// Returns a new backend. Consecutive values of `index` reach the file system by different routes
// where there are several.
using BackendFactory =
    std::function<std::unique_ptr<Backend>(runtime::EpollEventLoop& loop, std::size_t index)>;

}  // namespace tetherfs::bench
