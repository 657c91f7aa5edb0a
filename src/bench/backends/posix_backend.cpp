#include "bench/backends/posix_backend.h"

#include <dirent.h>
#include <fcntl.h>
#include <mntent.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <climits>
#include <cstdio>
#include <cstring>
#include <filesystem>
#include <memory>
#include <utility>

#include "base/units.h"
#include "runtime/file_descriptor.h"

namespace tetherfs::bench {
namespace {

constexpr std::size_t kBufferBytes = 32 * kKibibyte;

tl::unexpected<Failure> get_last_failure() {
  return tl::unexpected(Failure{.error_number = errno, .message = strerrordesc_np(errno)});
}

Answer<void> to_answer(int return_value) {
  if (return_value < 0) return get_last_failure();
  return {};
}

// Converts the result of a stat call.
Answer<Status> to_status(int return_value, const struct stat& status) {
  if (return_value < 0) return get_last_failure();
  return Status{.id = ObjectId{status.st_ino},
                .type = static_cast<ObjectType>(IFTODT(status.st_mode)),
                .mode = status.st_mode & ACCESSPERMS,
                .link_count = static_cast<std::uint32_t>(status.st_nlink),
                .size = static_cast<std::uint64_t>(status.st_size)};
}

Answer<Status> stat_path(const std::string& path) {
  struct stat status{};
  return to_status(lstat(path.c_str(), &status), status);
}

Answer<Status> stat_descriptor(int descriptor) {
  struct stat status{};
  return to_status(fstat(descriptor, &status), status);
}

int open_path(const std::string& path, int flags) {
  return open(path.c_str(), flags | O_CLOEXEC | O_NOFOLLOW, kFileMode);
}

// Opens `path`, calls `use_descriptor` and closes it. A failure of close replaces a success.
template <typename Function>
auto with_open_file(const std::string& path, int flags, Function use_descriptor)
    -> decltype(use_descriptor(0)) {
  const int descriptor = open_path(path, flags);
  if (descriptor < 0) return get_last_failure();
  auto answer = use_descriptor(descriptor);
  if (close(descriptor) < 0 && answer) return get_last_failure();
  return answer;
}

Answer<FileData> read_content(int descriptor) {
  const Answer<Status> status = stat_descriptor(descriptor);
  if (!status) return tl::unexpected(status.error());
  FileData file{.status = *status};
  std::array<char, kBufferBytes> buffer;
  ssize_t byte_count = 0;
  // A short read of a regular file means that its end was reached.
  do {
    byte_count = read(descriptor, buffer.data(), buffer.size());
    if (byte_count < 0) return get_last_failure();
    file.content.append(buffer.data(), byte_count);
  } while (byte_count == std::ssize(buffer));
  return file;
}

Answer<void> write_all(int descriptor, std::string_view content) {
  while (!content.empty()) {
    const ssize_t byte_count = write(descriptor, content.data(), content.size());
    if (byte_count < 0) return get_last_failure();
    content.remove_prefix(byte_count);
  }
  return {};
}

Answer<ObjectId> write_content(int descriptor, std::string_view content, bool is_synced) {
  if (const auto answer = write_all(descriptor, content); !answer) {
    return tl::unexpected(answer.error());
  }
  if (is_synced && fsync(descriptor) < 0) return get_last_failure();
  return stat_descriptor(descriptor).map(&Status::id);
}

// Uses getdents64 because readdir hides where a page ends.
Answer<Listing> read_pages(int descriptor) {
  Listing listing;
  alignas(dirent64) std::array<char, kBufferBytes> buffer;
  while (true) {
    const ssize_t byte_count = getdents64(descriptor, buffer.data(), buffer.size());
    if (byte_count < 0) return get_last_failure();
    if (byte_count == 0) return listing;
    std::vector<DirectoryEntry>& page = listing.pages.emplace_back();
    for (ssize_t offset = 0; offset < byte_count;) {
      const auto* record = reinterpret_cast<const dirent64*>(&buffer[offset]);
      offset += record->d_reclen;
      const std::string_view name = record->d_name;
      if (name == "." || name == "..") continue;
      page.push_back({.name = std::string(name), .id = ObjectId{record->d_ino}});
    }
  }
}

// Other file systems do not promise that a listing is a snapshot.
bool is_on_tetherfs(const std::string& path) {
  std::error_code error;
  const std::string prefix = std::filesystem::canonical(path, error).string() + "/";
  const std::unique_ptr<FILE, decltype(&endmntent)> table(setmntent("/proc/self/mounts", "r"),
                                                          endmntent);
  mntent entry{};
  std::array<char, kBufferBytes> buffer;
  while (table && getmntent_r(table.get(), &entry, buffer.data(), buffer.size()) != nullptr) {
    if (std::string_view(entry.mnt_type) == "fuse.tetherfs" &&
        prefix.starts_with(std::string(entry.mnt_dir) + "/"))
      return true;
  }
  return false;
}

class PosixFile final : public SequentialWriter, public SequentialReader {
 public:
  explicit PosixFile(int descriptor) : descriptor_(descriptor) {}

  Task<Answer<void>> write(std::string data) override {
    co_return write_all(descriptor_.get(), data);
  }

  Task<Answer<void>> sync() override { co_return to_answer(fsync(descriptor_.get())); }

  Task<Answer<std::string>> read(std::uint32_t length) override {
    std::string data(length, '\0');
    const ssize_t byte_count = ::read(descriptor_.get(), data.data(), data.size());
    if (byte_count < 0) co_return get_last_failure();
    data.resize(byte_count);
    co_return data;
  }

 private:
  runtime::FileDescriptor descriptor_;
};

class PosixBackend final : public Backend {
 public:
  explicit PosixBackend(std::string mount_point) : mount_point_(std::move(mount_point)) {}

  Task<Answer<Status>> get_status(const Location& location) override {
    co_return stat_path(get_path(location));
  }

  Task<Answer<FileData>> read_file(const Location& location) override {
    co_return with_open_file(get_path(location), O_RDONLY, read_content);
  }

  Task<Answer<std::string>> read_symlink(const Location& location) override {
    std::array<char, PATH_MAX> buffer;
    const ssize_t length = readlink(get_path(location).c_str(), buffer.data(), buffer.size());
    if (length < 0) co_return get_last_failure();
    co_return std::string(buffer.data(), length);
  }

  Task<Answer<Listing>> list_directory(const Directory& directory) override {
    auto listing =
        with_open_file(mount_point_ + directory.path, O_RDONLY | O_DIRECTORY, read_pages);
    if (listing && has_snapshot_listings_) listing->mark_as_snapshot();
    co_return listing;
  }

  Task<Answer<std::unique_ptr<SequentialReader>>> open_reader(const Location& location) override {
    const int descriptor = open_path(get_path(location), O_RDONLY);
    if (descriptor < 0) co_return get_last_failure();
    // With only one mount, the page cache may still hold what the writer wrote.
    posix_fadvise(descriptor, 0, 0, POSIX_FADV_DONTNEED);
    co_return std::make_unique<PosixFile>(descriptor);
  }

  Task<Answer<std::unique_ptr<SequentialWriter>>> open_writer(const Location& location) override {
    const int descriptor = open_path(get_path(location), O_WRONLY | O_CREAT | O_EXCL);
    if (descriptor < 0) co_return get_last_failure();
    co_return std::make_unique<PosixFile>(descriptor);
  }

  Task<Answer<ObjectId>> write_file(const Location& location, const std::string& content,
                                    WriteOptions options) override {
    const int flags = O_WRONLY | O_CREAT | (options.is_exclusive ? O_EXCL : 0);
    co_return with_open_file(get_path(location), flags, [&](int descriptor) {
      return write_content(descriptor, content, options.is_synced);
    });
  }

  Task<Answer<ObjectId>> create_directory(const Location& location) override {
    const std::string path = get_path(location);
    if (mkdir(path.c_str(), kDirectoryMode) < 0) co_return get_last_failure();
    co_return stat_path(path).map(&Status::id);
  }

  Task<Answer<ObjectId>> create_symlink(const Location& location,
                                        const std::string& target) override {
    const std::string path = get_path(location);
    if (symlink(target.c_str(), path.c_str()) < 0) co_return get_last_failure();
    co_return stat_path(path).map(&Status::id);
  }

  Task<Answer<void>> create_link(const Location& source, const Location& target) override {
    co_return to_answer(link(get_path(source).c_str(), get_path(target).c_str()));
  }

  Task<Answer<void>> set_mode(const Location& location, std::uint32_t mode) override {
    co_return to_answer(chmod(get_path(location).c_str(), mode));
  }

  Task<Answer<void>> unlink(const Location& location) override {
    co_return to_answer(::unlink(get_path(location).c_str()));
  }

  Task<Answer<void>> remove_directory(const Location& location) override {
    co_return to_answer(rmdir(get_path(location).c_str()));
  }

  Task<Answer<void>> rename(const Location& source, const Location& target) override {
    co_return to_answer(std::rename(get_path(source).c_str(), get_path(target).c_str()));
  }

 private:
  [[nodiscard]] std::string get_path(const Location& location) const {
    return mount_point_ + location.get_path();
  }

  std::string mount_point_;
  const bool has_snapshot_listings_ = is_on_tetherfs(mount_point_);
};

}  // namespace

BackendFactory make_posix_factory(std::vector<std::filesystem::path> mount_points) {
  umask(S_IWGRP | S_IWOTH);
  return [mount_points = std::move(mount_points)](runtime::EpollEventLoop&, std::size_t index) {
    return std::make_unique<PosixBackend>(mount_points[index % mount_points.size()].string());
  };
}

}  // namespace tetherfs::bench
