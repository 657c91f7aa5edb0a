#include "storage/retrying_env.h"

#include <string>
#include <utility>

#include <absl/functional/function_ref.h>
#include <rocksdb/file_system.h>

namespace tetherfs::storage {
namespace {

using rocksdb::IODebugContext;
using rocksdb::IOOptions;
using rocksdb::IOStatus;

IOStatus retry_when_full(const std::function<bool()>& make_room,
                         absl::FunctionRef<IOStatus()> operation) {
  IOStatus status = operation();
  while (status.IsNoSpace() && make_room()) status = operation();
  return status;
}

class RetryingFile final : public rocksdb::FSWritableFileOwnerWrapper {
 public:
  RetryingFile(std::unique_ptr<rocksdb::FSWritableFile> file, std::function<bool()> make_room)
      : FSWritableFileOwnerWrapper(std::move(file)), make_room_(std::move(make_room)) {}

  // A failed write may have stored part of `data`, so each try states the offset.
  IOStatus Append(const rocksdb::Slice& data, const IOOptions& options,
                  IODebugContext* context) override {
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
};

class RetryingFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  explicit RetryingFileSystem(std::function<bool()> make_room)
      : FileSystemWrapper(rocksdb::FileSystem::Default()), make_room_(std::move(make_room)) {}

  const char* Name() const override { return "RetryingFileSystem"; }

  IOStatus NewWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                           std::unique_ptr<rocksdb::FSWritableFile>* file,
                           IODebugContext* context) override {
    IOStatus status = retry_when_full(
        make_room_, [&] { return target()->NewWritableFile(path, options, file, context); });
    if (status.ok()) *file = std::make_unique<RetryingFile>(std::move(*file), make_room_);
    return status;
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
};

}  // namespace

std::unique_ptr<rocksdb::Env> make_retrying_env(std::function<bool()> make_room) {
  return rocksdb::NewCompositeEnv(std::make_shared<RetryingFileSystem>(std::move(make_room)));
}

}  // namespace tetherfs::storage
