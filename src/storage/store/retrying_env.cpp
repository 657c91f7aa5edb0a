#include "storage/store/retrying_env.h"

#include <fcntl.h>
#include <unistd.h>

#include <cerrno>
#include <string>
#include <string_view>
#include <system_error>
#include <utility>

#include <absl/functional/function_ref.h>
#include <rocksdb/file_system.h>

#include "base/units.h"
#include "runtime/descriptor_limit.h"
#include "runtime/file_descriptor.h"

namespace tetherfs::storage {
namespace {

using rocksdb::IODebugContext;
using rocksdb::IOOptions;
using rocksdb::IOStatus;

// A file keeps its unsynced bytes in memory, and syncs once it has this many.
constexpr std::size_t kMaxUnsyncedBytes = 4 * kMebibyte;

// An IOStatus has no code for this error.
IOStatus retry_for_descriptor(absl::FunctionRef<IOStatus()> operation) {
  while (true) {
    errno = 0;
    IOStatus status = operation();
    if (status.ok() || !runtime::pause_if_descriptor_shortage({errno, std::generic_category()}))
      return status;
  }
}

IOStatus retry_when_full(const std::function<bool()>& release_reserved_space,
                         absl::FunctionRef<IOStatus()> operation) {
  IOStatus status = retry_for_descriptor(operation);
  while (status.IsNoSpace() && release_reserved_space()) status = retry_for_descriptor(operation);
  return status;
}

// Returns the status of a system call on `path` that has just failed.
IOStatus make_errno_status(const std::string& path) {
  const int error = errno;
  const std::string message = std::generic_category().message(error);
  errno = error;
  return error == ENOSPC ? IOStatus::NoSpace(path, message) : IOStatus::IOError(path, message);
}

// Has its own descriptor, because RocksDB's files cannot write the same bytes twice.
class RetryingFile final : public rocksdb::FSWritableFile {
 public:
  RetryingFile(std::string path, runtime::FileDescriptor file,
               std::function<bool()> release_reserved_space, TableWriteGuard admit_write)
      : path_(std::move(path)),
        file_(std::move(file)),
        release_reserved_space_(std::move(release_reserved_space)),
        admit_write_(std::move(admit_write)) {}

  // A failed write may have stored part of `data`, so each try states the offset.
  IOStatus Append(const rocksdb::Slice& data, const IOOptions& options,
                  IODebugContext* context) override {
    if (admit_write_ && !admit_write_(data.size())) {
      return rocksdb::status_to_io_status(
          rocksdb::Status::Incomplete(rocksdb::Status::kManualCompactionPaused));
    }
    IOStatus status = retry_when_full(release_reserved_space_,
                                      [&] { return write_bytes(size_, data.ToStringView()); });
    if (!status.ok()) return status;
    size_ += data.size();
    unsynced_data_.append(data.ToStringView());
    return unsynced_data_.size() < kMaxUnsyncedBytes ? status : Sync(options, context);
  }
  using FSWritableFile::Append;

  // Linux does not write the pages of a failed sync again unless they are modified again.
  IOStatus Sync(const IOOptions& /*options*/, IODebugContext* /*context*/) override {
    IOStatus status = retry_when_full(release_reserved_space_, [&] {
      if (std::exchange(needs_rewrite_, true)) {
        IOStatus write_status = write_bytes(size_ - unsynced_data_.size(), unsynced_data_);
        if (!write_status.ok()) return write_status;
      }
      return fdatasync(file_.get()) == 0 ? IOStatus::OK() : make_errno_status(path_);
    });
    needs_rewrite_ = false;
    unsynced_data_.clear();
    return status;
  }

  // This only starts the writeback, so the next Sync can handle a lack of space.
  IOStatus RangeSync(std::uint64_t offset, std::uint64_t byte_count, const IOOptions& /*options*/,
                     IODebugContext* /*context*/) override {
    if (sync_file_range(file_.get(), static_cast<off_t>(offset), static_cast<off_t>(byte_count),
                        SYNC_FILE_RANGE_WRITE) == 0) {
      return IOStatus::OK();
    }
    if (errno != ENOSPC) return make_errno_status(path_);
    needs_rewrite_ = true;
    return IOStatus::OK();
  }

  IOStatus Flush(const IOOptions& /*options*/, IODebugContext* /*context*/) override {
    return IOStatus::OK();
  }

  IOStatus Close(const IOOptions& /*options*/, IODebugContext* /*context*/) override {
    if (!file_.is_open() || close(file_.release()) == 0) return IOStatus::OK();
    return make_errno_status(path_);
  }

  std::uint64_t GetFileSize(const IOOptions& /*options*/, IODebugContext* /*context*/) override {
    return size_;
  }

 private:
  [[nodiscard]] IOStatus write_bytes(std::uint64_t offset, std::string_view data) const {
    while (!data.empty()) {
      const ssize_t count =
          pwrite(file_.get(), data.data(), data.size(), static_cast<off_t>(offset));
      if (count < 0 && errno == EINTR) continue;
      if (count < 0) return make_errno_status(path_);
      offset += count;
      data.remove_prefix(count);
    }
    return IOStatus::OK();
  }

  const std::string path_;
  runtime::FileDescriptor file_;
  std::function<bool()> release_reserved_space_;
  TableWriteGuard admit_write_;
  std::uint64_t size_ = 0;
  std::string unsynced_data_;
  bool needs_rewrite_ = false;
};

class RetryingFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  explicit RetryingFileSystem(std::function<bool()> release_reserved_space,
                              TableWriteGuard admit_write)
      : FileSystemWrapper(rocksdb::FileSystem::Default()),
        release_reserved_space_(std::move(release_reserved_space)),
        admit_write_(std::move(admit_write)) {}

  const char* Name() const override { return "RetryingFileSystem"; }

  IOStatus NewWritableFile(const std::string& path, const rocksdb::FileOptions& /*options*/,
                           std::unique_ptr<rocksdb::FSWritableFile>* file,
                           IODebugContext* /*context*/) override {
    return retry_when_full(release_reserved_space_, [&] {
      constexpr mode_t kMode = S_IRUSR | S_IWUSR | S_IRGRP | S_IROTH;
      runtime::FileDescriptor descriptor(
          open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, kMode));
      if (!descriptor.is_open()) return make_errno_status(path);
      *file = std::make_unique<RetryingFile>(path, std::move(descriptor), release_reserved_space_,
                                             path.ends_with(".sst") ? admit_write_ : nullptr);
      return IOStatus::OK();
    });
  }

  IOStatus NewRandomAccessFile(const std::string& path, const rocksdb::FileOptions& options,
                               std::unique_ptr<rocksdb::FSRandomAccessFile>* file,
                               IODebugContext* context) override {
    return retry_for_descriptor(
        [&] { return target()->NewRandomAccessFile(path, options, file, context); });
  }

  // An ingestion links a table and syncs it through this descriptor.
  IOStatus ReopenWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                              std::unique_ptr<rocksdb::FSWritableFile>* file,
                              IODebugContext* context) override {
    return retry_for_descriptor(
        [&] { return target()->ReopenWritableFile(path, options, file, context); });
  }

  IOStatus LinkFile(const std::string& old_path, const std::string& new_path,
                    const IOOptions& options, IODebugContext* context) override {
    return retry_when_full(release_reserved_space_, [&] {
      return target()->LinkFile(old_path, new_path, options, context);
    });
  }

  IOStatus RenameFile(const std::string& old_path, const std::string& new_path,
                      const IOOptions& options, IODebugContext* context) override {
    return retry_when_full(release_reserved_space_, [&] {
      return target()->RenameFile(old_path, new_path, options, context);
    });
  }

  IOStatus CreateDirIfMissing(const std::string& path, const IOOptions& options,
                              IODebugContext* context) override {
    return retry_when_full(release_reserved_space_,
                           [&] { return target()->CreateDirIfMissing(path, options, context); });
  }

  IOStatus LockFile(const std::string& path, const IOOptions& options, rocksdb::FileLock** lock,
                    IODebugContext* context) override {
    return retry_when_full(release_reserved_space_,
                           [&] { return target()->LockFile(path, options, lock, context); });
  }

 private:
  std::function<bool()> release_reserved_space_;
  TableWriteGuard admit_write_;
};

}  // namespace

std::unique_ptr<rocksdb::Env> make_retrying_env(std::function<bool()> release_reserved_space,
                                                TableWriteGuard admit_write) {
  return rocksdb::NewCompositeEnv(std::make_shared<RetryingFileSystem>(
      std::move(release_reserved_space), std::move(admit_write)));
}

}  // namespace tetherfs::storage
