#include "storage/retrying_env.h"

#include <cerrno>
#include <string>
#include <utility>

#include <absl/functional/function_ref.h>
#include <rocksdb/file_system.h>

#include "base/limits.h"
#include "runtime/descriptor_limit.h"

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

IOStatus retry_when_full(const std::function<bool()>& make_room,
                         absl::FunctionRef<IOStatus()> operation) {
  IOStatus status = retry_for_descriptor(operation);
  while (status.IsNoSpace() && make_room()) status = retry_for_descriptor(operation);
  return status;
}

class RetryingFile final : public rocksdb::FSWritableFileOwnerWrapper {
 public:
  RetryingFile(std::unique_ptr<rocksdb::FSWritableFile> file, std::function<bool()> make_room,
               TableWriteGuard admit_write)
      : FSWritableFileOwnerWrapper(std::move(file)),
        make_room_(std::move(make_room)),
        admit_write_(std::move(admit_write)) {}

  // A failed write may have stored part of `data`, so each try states the offset.
  IOStatus Append(const rocksdb::Slice& data, const IOOptions& options,
                  IODebugContext* context) override {
    if (admit_write_ && !admit_write_(data.size())) {
      return rocksdb::status_to_io_status(
          rocksdb::Status::Incomplete(rocksdb::Status::kManualCompactionPaused));
    }
    const std::uint64_t offset = GetFileSize(options, context);
    IOStatus status = retry_when_full(
        make_room_, [&] { return PositionedAppend(data, offset, options, context); });
    if (!status.ok()) return status;
    unsynced_data_.append(data.ToStringView());
    return unsynced_data_.size() < kMaxUnsyncedBytes ? status : Sync(options, context);
  }

  IOStatus Append(const rocksdb::Slice& data, const IOOptions& options,
                  const rocksdb::DataVerificationInfo& /*checksum*/,
                  IODebugContext* context) override {
    return Append(data, options, context);
  }

  // Linux does not write the pages of a failed sync again unless they are modified again.
  IOStatus Sync(const IOOptions& options, IODebugContext* context) override {
    const std::uint64_t offset = GetFileSize(options, context) - unsynced_data_.size();
    IOStatus status = retry_when_full(make_room_, [&] {
      if (std::exchange(needs_rewrite_, true)) {
        IOStatus write_status = PositionedAppend(unsynced_data_, offset, options, context);
        if (!write_status.ok()) return write_status;
      }
      return target()->Sync(options, context);
    });
    needs_rewrite_ = false;
    unsynced_data_.clear();
    return status;
  }

  // This only starts the writeback, so the next Sync can handle a lack of space.
  IOStatus RangeSync(std::uint64_t offset, std::uint64_t byte_count, const IOOptions& options,
                     IODebugContext* context) override {
    IOStatus status = target()->RangeSync(offset, byte_count, options, context);
    if (!status.IsNoSpace()) return status;
    needs_rewrite_ = true;
    return IOStatus::OK();
  }

 private:
  std::function<bool()> make_room_;
  TableWriteGuard admit_write_;
  std::string unsynced_data_;
  bool needs_rewrite_ = false;
};

class RetryingFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  explicit RetryingFileSystem(std::function<bool()> make_room, TableWriteGuard admit_write)
      : FileSystemWrapper(rocksdb::FileSystem::Default()),
        make_room_(std::move(make_room)),
        admit_write_(std::move(admit_write)) {}

  const char* Name() const override { return "RetryingFileSystem"; }

  IOStatus NewWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                           std::unique_ptr<rocksdb::FSWritableFile>* file,
                           IODebugContext* context) override {
    IOStatus status = retry_when_full(
        make_room_, [&] { return target()->NewWritableFile(path, options, file, context); });
    if (status.ok()) {
      *file = std::make_unique<RetryingFile>(std::move(*file), make_room_,
                                             path.ends_with(".sst") ? admit_write_ : nullptr);
    }
    return status;
  }

  IOStatus NewRandomAccessFile(const std::string& path, const rocksdb::FileOptions& options,
                               std::unique_ptr<rocksdb::FSRandomAccessFile>* file,
                               IODebugContext* context) override {
    return retry_for_descriptor(
        [&] { return target()->NewRandomAccessFile(path, options, file, context); });
  }

  IOStatus RenameFile(const std::string& old_path, const std::string& new_path,
                      const IOOptions& options, IODebugContext* context) override {
    return retry_when_full(
        make_room_, [&] { return target()->RenameFile(old_path, new_path, options, context); });
  }

  IOStatus CreateDirIfMissing(const std::string& path, const IOOptions& options,
                              IODebugContext* context) override {
    return retry_when_full(make_room_,
                           [&] { return target()->CreateDirIfMissing(path, options, context); });
  }

  IOStatus LockFile(const std::string& path, const IOOptions& options, rocksdb::FileLock** lock,
                    IODebugContext* context) override {
    return retry_when_full(make_room_,
                           [&] { return target()->LockFile(path, options, lock, context); });
  }

 private:
  std::function<bool()> make_room_;
  TableWriteGuard admit_write_;
};

}  // namespace

std::unique_ptr<rocksdb::Env> make_retrying_env(std::function<bool()> make_room,
                                                TableWriteGuard admit_write) {
  return rocksdb::NewCompositeEnv(
      std::make_shared<RetryingFileSystem>(std::move(make_room), std::move(admit_write)));
}

}  // namespace tetherfs::storage
