#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace tetherfs::runtime {

// Every call on File and Disk blocks, so after start-up it belongs on an Executor that is no event
// loop. Failures throw std::system_error with the file's path; an exception that escapes an
// Executor's callback stops the server.
class File {
 public:
  virtual ~File() = default;

  // Returns the number of bytes read, which is less than buffer.size() only at the end of the file.
  virtual std::size_t read_at(std::uint64_t offset, std::span<char> buffer) = 0;
  // Until the next sync, a crash may keep any subset of the written 512-byte sectors.
  virtual void write_at(std::uint64_t offset, std::string_view data) = 0;
  // The next two bypass the page cache if the file system and the size permit it.
  virtual std::size_t read_uncached_at(std::uint64_t offset, std::span<char> buffer) {
    return read_at(offset, buffer);
  }
  // Writes the whole content of a new file. It is durable only after a sync.
  virtual void write_uncached(std::string_view header, std::string_view body) {
    write_at(0, header);
    write_at(header.size(), body);
  }
  // A hint that the synced bytes before `end_offset` will probably not be read again.
  virtual void drop_cached_bytes(std::uint64_t /*end_offset*/) {}
  // Makes the content and size durable (fdatasync).
  virtual void sync() = 0;
  virtual void truncate(std::uint64_t size) = 0;
  [[nodiscard]] virtual std::uint64_t get_size() = 0;
};

// One directory. Creations, renames and removals are durable after sync_directory.
class Disk {
 public:
  virtual ~Disk() = default;

  // Creates the file if it is absent.
  [[nodiscard]] virtual std::unique_ptr<File> open_file(const std::string& name) = 0;
  // Throws with ENOENT if the file is absent.
  [[nodiscard]] virtual std::unique_ptr<File> open_for_reading(const std::string& name) = 0;
  // Durably creates the directory if it is absent. This Disk must outlive the result.
  [[nodiscard]] virtual std::unique_ptr<Disk> open_subdirectory(const std::string& name) = 0;
  [[nodiscard]] virtual bool has_file(const std::string& name) = 0;
  [[nodiscard]] virtual bool has_subdirectory(const std::string& name) = 0;
  // Returns the names of the regular files in ascending order.
  [[nodiscard]] virtual std::vector<std::string> list_files() = 0;
  virtual void rename_file(const std::string& old_name, const std::string& new_name) = 0;
  virtual void remove_file(const std::string& name) = 0;
  virtual void sync_directory() = 0;
  // Returns the path of `name`, for error messages.
  [[nodiscard]] virtual std::string get_path(const std::string& name) const = 0;
};

}  // namespace tetherfs::runtime
