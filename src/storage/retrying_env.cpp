#include "storage/retrying_env.h"

#include <cerrno>
#include <string>
#include <utility>

#include <absl/functional/function_ref.h>
#include <rocksdb/file_system.h>

#include "runtime/descriptor_limit.h"

namespace tetherfs::storage {
namespace {

using rocksdb::IODebugContext;
using rocksdb::IOOptions;
using rocksdb::IOStatus;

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
               std::function<void()> before_write)
      : FSWritableFileOwnerWrapper(std::move(file)),
        make_room_(std::move(make_room)),
        before_write_(std::move(before_write)) {}

  // A failed write may have stored part of `data`, so each try states the offset.
  IOStatus Append(const rocksdb::Slice& data, const IOOptions& options,
                  IODebugContext* context) override {
    before_write_();
    const std::uint64_t offset = GetFileSize(options, context);
    return retry_when_full(make_room_,
                           [&] { return PositionedAppend(data, offset, options, context); });
  }

  IOStatus Append(const rocksdb::Slice& data, const IOOptions& options,
                  const rocksdb::DataVerificationInfo& /*checksum*/,
                  IODebugContext* context) override {
    return Append(data, options, context);
  }

 private:
  std::function<bool()> make_room_;
  std::function<void()> before_write_;
};

class RetryingFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  explicit RetryingFileSystem(std::function<bool()> make_room, std::function<void()> before_write)
      : FileSystemWrapper(rocksdb::FileSystem::Default()),
        make_room_(std::move(make_room)),
        before_write_(std::move(before_write)) {}

  const char* Name() const override { return "RetryingFileSystem"; }

  IOStatus NewWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                           std::unique_ptr<rocksdb::FSWritableFile>* file,
                           IODebugContext* context) override {
    IOStatus status = retry_when_full(
        make_room_, [&] { return target()->NewWritableFile(path, options, file, context); });
    if (status.ok())
      *file = std::make_unique<RetryingFile>(std::move(*file), make_room_, before_write_);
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
  std::function<void()> before_write_;
};

}  // namespace

std::unique_ptr<rocksdb::Env> make_retrying_env(std::function<bool()> make_room,
                                                std::function<void()> before_write) {
  return rocksdb::NewCompositeEnv(
      std::make_shared<RetryingFileSystem>(std::move(make_room), std::move(before_write)));
}

}  // namespace tetherfs::storage
