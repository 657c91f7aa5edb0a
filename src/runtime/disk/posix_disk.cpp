#include "runtime/disk/posix_disk.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <mutex>
#include <system_error>
#include <utility>
#include <vector>

#include <fmt/core.h>

#include "base/content_limits.h"
#include "base/units.h"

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

// A multiple of the logical block size of common devices.
constexpr std::size_t kDirectBlockBytes = 4 * kKibibyte;
// A shorter transfer costs little CPU time in the page cache, and gains more from a hit.
constexpr std::size_t kMinUncachedBytes = 256 * kKibibyte;
constexpr std::size_t kMaxUncachedBytes = kMaxChunkBytes + kDirectBlockBytes;
constexpr std::size_t kHugePageBytes = 2 * kMebibyte;

// Memory for an O_DIRECT transfer. With huge pages a transfer is a few DMA segments, which
// multiplies the bandwidth of a virtual disk: see journal/large-files.md. The process keeps as many
// buffers as it has had concurrent transfers, which is far fewer than it has disk threads.
class TransferBuffer {
 public:
  explicit TransferBuffer(std::size_t byte_count) {
    if (byte_count < kMinUncachedBytes || byte_count > kMaxUncachedBytes) return;
    memory_ = take_memory();
    blocks_ = {memory_->data(), byte_count + -byte_count % kDirectBlockBytes};
  }
  TransferBuffer(const TransferBuffer&) = delete;
  TransferBuffer& operator=(const TransferBuffer&) = delete;
  ~TransferBuffer() {
    if (!memory_) return;
    const std::scoped_lock lock(pool_mutex);
    pool.push_back(std::move(memory_));
  }

  // Returns `byte_count` bytes, rounded up to whole blocks, or none if that size belongs in the
  // page cache.
  [[nodiscard]] std::span<char> get_blocks() const { return blocks_; }

 private:
  struct alignas(kHugePageBytes) Memory : std::array<char, kMaxUncachedBytes> {};

  static std::unique_ptr<Memory> take_memory() {
    std::unique_ptr<Memory> memory;
    if (const std::scoped_lock lock(pool_mutex); !pool.empty()) {
      memory = std::move(pool.back());
      pool.pop_back();
      return memory;
    }
    memory = std::make_unique_for_overwrite<Memory>();
    ::madvise(memory->data(), kMaxChunkBytes, MADV_HUGEPAGE);
    return memory;
  }

  static inline std::mutex pool_mutex;
  static inline std::vector<std::unique_ptr<Memory>> pool;
  std::unique_ptr<Memory> memory_;
  std::span<char> blocks_;
};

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

  std::size_t read_uncached_at(std::uint64_t offset, std::span<char> buffer) override {
    const TransferBuffer transfer(buffer.size());
    const std::span<char> blocks = transfer.get_blocks();
    const std::size_t byte_count =
        std::min(try_direct_transfer(::pread, offset, blocks), buffer.size());
    std::ranges::copy(blocks.first(byte_count), buffer.begin());
    return byte_count + read_at(offset + byte_count, buffer.subspan(byte_count));
  }

  void write_uncached(std::string_view header, std::string_view body) override {
    const std::size_t size = header.size() + body.size();
    const TransferBuffer transfer(size);
    const std::span<char> blocks = transfer.get_blocks();
    if (blocks.empty()) return File::write_uncached(header, body);
    header.copy(blocks.data(), header.size());
    body.copy(blocks.data() + header.size(), body.size());
    std::ranges::fill(blocks.subspan(size), '\0');
    if (try_direct_transfer(::pwrite, 0, blocks) < size) File::write_uncached(header, body);
    if (size < blocks.size()) truncate(size);
  }

  void drop_cached_bytes(std::uint64_t end_offset) override {
    ::posix_fadvise(descriptor_.get(), 0, static_cast<off_t>(end_offset), POSIX_FADV_DONTNEED);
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
  // Returns the number of bytes that `system_call` has transferred with O_DIRECT. The caller
  // repeats the rest through the page cache, which reports any error.
  template <typename SystemCall>
  std::size_t try_direct_transfer(SystemCall system_call, std::uint64_t offset,
                                  std::span<char> blocks) {
    const int descriptor = descriptor_.get();
    if (blocks.empty() || ::fcntl(descriptor, F_SETFL, O_DIRECT) != 0) return 0;
    const ssize_t byte_count =
        system_call(descriptor, blocks.data(), blocks.size(), static_cast<off_t>(offset));
    ::fcntl(descriptor, F_SETFL, 0);
    return std::max<ssize_t>(byte_count, 0);
  }

  fs::path path_;
  FileDescriptor descriptor_;
};

FileDescriptor open_directory(const fs::path& directory) {
  return open_path(directory, O_RDONLY | O_DIRECTORY);
}

void sync_directory_at(const fs::path& directory) {
  const FileDescriptor descriptor = open_directory(directory);
  call_or_throw("sync", directory, [&] { return ::fsync(descriptor.get()); });
}

// `directory` must be absolute. A dangling symbolic link may lead to a disk that is not mounted
// yet.
void create_directory_durably(const fs::path& directory) {
  if (fs::exists(directory)) return;
  const fs::path parent = directory.parent_path();
  if (fs::is_symlink(directory)) {
    throw std::system_error(std::make_error_code(std::errc::no_such_file_or_directory),
                            fmt::format("{} is a symbolic link; mount or create its target {}",
                                        directory.native(), fs::read_symlink(directory).native()));
  }
  create_directory_durably(parent);
  fs::create_directory(directory);
  sync_directory_at(parent);
}

// Holds no descriptor, because a server has a directory for each of its chunk groups.
class PosixDisk final : public Disk {
 public:
  // `root_directory` is the argument of open_posix_disk.
  PosixDisk(fs::path directory, fs::path root_directory)
      : directory_(std::move(directory)), root_directory_(std::move(root_directory)) {
    create_directory_durably(fs::absolute(directory_));
    open_directory(directory_);
  }

  std::unique_ptr<File> open_file(const std::string& name) override {
    recreate_subdirectory();
    return std::make_unique<PosixFile>(directory_ / name, O_RDWR | O_CREAT);
  }

  std::unique_ptr<File> open_for_reading(const std::string& name) override {
    return std::make_unique<PosixFile>(directory_ / name, O_RDONLY);
  }

  std::unique_ptr<Disk> open_subdirectory(const std::string& name) override {
    return std::make_unique<PosixDisk>(directory_ / name, root_directory_);
  }

  bool has_file(const std::string& name) override { return fs::exists(directory_ / name); }

  bool has_subdirectory(const std::string& name) override {
    return fs::is_directory(directory_ / name);
  }

  std::vector<std::string> list_files() override {
    recreate_subdirectory();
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
    recreate_subdirectory();
    sync_directory_at(directory_);
  }

  std::string get_path(const std::string& name) const override { return directory_ / name; }

 private:
  // A subdirectory that another process has removed counts as empty.
  void recreate_subdirectory() const {
    if (!fs::exists(directory_) && fs::exists(root_directory_))
      create_directory_durably(fs::absolute(directory_));
  }

  fs::path directory_;
  fs::path root_directory_;
};

}  // namespace

FileDescriptor open_path(const fs::path& path, int flags) {
  return FileDescriptor(static_cast<int>(call_or_throw(
      "open", path, [&] { return ::open(path.c_str(), flags | O_CLOEXEC, kFileMode); })));
}

void copy_owner(const fs::path& source, const fs::path& target) {
  struct stat source_status{};
  struct stat target_status{};
  call_or_throw("stat", source, [&] { return ::stat(source.c_str(), &source_status); });
  call_or_throw("stat", target, [&] { return ::stat(target.c_str(), &target_status); });
  if (::geteuid() != 0 && source_status.st_uid == target_status.st_uid) return;
  call_or_throw("change the owner of", target, [&] {
    return ::chown(target.c_str(), source_status.st_uid, source_status.st_gid);
  });
}

std::unique_ptr<Disk> open_posix_disk(const fs::path& directory) {
  return std::make_unique<PosixDisk>(directory, directory);
}

}  // namespace tetherfs::runtime
