#include "runtime/posix_disk.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <system_error>
#include <utility>

#include <fmt/core.h>

namespace tetherfs::runtime {
namespace {

namespace fs = std::filesystem;

constexpr mode_t kFileMode = 0600;

// Returns the result of `system_call`, which is repeated after EINTR. Throws if it fails.
template <typename SystemCall>
auto call_or_throw(std::string_view action, const fs::path& path, SystemCall system_call) {
  const auto result = TEMP_FAILURE_RETRY(system_call());
  if (result >= 0) return result;
  const std::error_code error(errno, std::generic_category());
  throw std::system_error(error, fmt::format("cannot {} {}", action, path.native()));
}

class PosixFile final : public File {
 public:
  PosixFile(fs::path path, int flags)
      : path_(std::move(path)), descriptor_(open_path(path_, flags)) {}

  std::size_t read_at(std::uint64_t offset, std::span<char> buffer) override {
    std::size_t total_bytes = 0;
    while (total_bytes < buffer.size()) {
      const std::span<char> rest = buffer.subspan(total_bytes);
      const auto position = static_cast<off_t>(offset + total_bytes);
      const auto byte_count = call_or_throw("read", path_, [&] {
        return ::pread(descriptor_.get(), rest.data(), rest.size(), position);
      });
      if (byte_count == 0) break;
      total_bytes += byte_count;
    }
    return total_bytes;
  }

  void write_at(std::uint64_t offset, std::string_view data) override {
    while (!data.empty()) {
      const auto byte_count = call_or_throw("write", path_, [&] {
        return ::pwrite(descriptor_.get(), data.data(), data.size(), static_cast<off_t>(offset));
      });
      data.remove_prefix(byte_count);
      offset += byte_count;
    }
  }

  void sync() override {
    call_or_throw("sync", path_, [&] { return ::fdatasync(descriptor_.get()); });
  }

  void truncate(std::uint64_t size) override {
    call_or_throw("truncate", path_,
                  [&] { return ::ftruncate(descriptor_.get(), static_cast<off_t>(size)); });
  }

  std::uint64_t get_size() override {
    struct stat status{};
    call_or_throw("stat", path_, [&] { return ::fstat(descriptor_.get(), &status); });
    return status.st_size;
  }

 private:
  fs::path path_;
  FileDescriptor descriptor_;
};

// Holds no descriptor, because a server has a directory for each of its chunk groups.
class PosixDisk final : public Disk {
 public:
  explicit PosixDisk(fs::path directory) : directory_(std::move(directory)) { open_directory(); }

  std::unique_ptr<File> open_file(const std::string& name) override {
    return std::make_unique<PosixFile>(directory_ / name, O_RDWR | O_CREAT);
  }

  std::unique_ptr<File> open_for_reading(const std::string& name) override {
    return std::make_unique<PosixFile>(directory_ / name, O_RDONLY);
  }

  std::unique_ptr<Disk> open_subdirectory(const std::string& name) override {
    return open_posix_disk(directory_ / name);
  }

  bool has_file(const std::string& name) override { return fs::exists(directory_ / name); }

  bool has_subdirectory(const std::string& name) override {
    return fs::is_directory(directory_ / name);
  }

  std::vector<std::string> list_files() override {
    std::vector<std::string> names;
    for (const fs::directory_entry& entry : fs::directory_iterator(directory_)) {
      if (entry.is_regular_file()) names.push_back(entry.path().filename());
    }
    std::ranges::sort(names);
    return names;
  }

  void rename_file(const std::string& old_name, const std::string& new_name) override {
    fs::rename(directory_ / old_name, directory_ / new_name);
  }

  void remove_file(const std::string& name) override {
    const fs::path path = directory_ / name;
    call_or_throw("remove", path, [&] { return ::unlink(path.c_str()); });
  }

  void sync_directory() override {
    const FileDescriptor descriptor = open_directory();
    call_or_throw("sync", directory_, [&] { return ::fsync(descriptor.get()); });
  }

  std::string get_path(const std::string& name) const override { return directory_ / name; }

 private:
  FileDescriptor open_directory() const { return open_path(directory_, O_RDONLY | O_DIRECTORY); }

  fs::path directory_;
};

// `directory` must be absolute.
void create_directory_durably(const fs::path& directory) {
  if (fs::exists(directory)) return;
  create_directory_durably(directory.parent_path());
  fs::create_directory(directory);
  PosixDisk(directory.parent_path()).sync_directory();
}

}  // namespace

FileDescriptor open_path(const fs::path& path, int flags) {
  return FileDescriptor(static_cast<int>(call_or_throw(
      "open", path, [&] { return ::open(path.c_str(), flags | O_CLOEXEC, kFileMode); })));
}

std::unique_ptr<Disk> open_posix_disk(const fs::path& directory) {
  create_directory_durably(fs::absolute(directory));
  return std::make_unique<PosixDisk>(directory);
}

}  // namespace tetherfs::runtime
