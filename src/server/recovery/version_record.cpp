#include "server/recovery/version_record.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <condition_variable>
#include <string>
#include <string_view>
#include <system_error>
#include <tuple>
#include <utility>

#include <spdlog/spdlog.h>

#include "base/big_endian.h"
#include "runtime/threads/thread_main.h"

namespace tetherfs::server {
namespace {

// The file is these 64-bit fields. Its size is constant, so one write in place replaces it.
enum Field : std::uint8_t {
  kFileSystemId,
  kServerId,
  kEpoch,
  kBootCount,
  kBootId,
  kLogPosition,
  kChecksum,
  kFieldCount,
};
constexpr std::size_t kFieldBytes = sizeof(std::uint64_t);

std::string encode_record(std::uint64_t file_system_id, std::uint64_t server_id,
                          const proto::DiskVersion& version) {
  std::string content;
  for (const std::uint64_t field :
       {file_system_id, server_id, version.epoch(), version.boot_count(), version.boot_id(),
        version.log_position()}) {
    append_big_endian(content, field);
  }
  append_big_endian(content, XXH3_64bits(content.data(), content.size()));
  return content;
}

dev_t get_device(const std::filesystem::path& path) {
  struct stat status{};
  return ::stat(path.c_str(), &status) == 0 ? status.st_dev : 0;
}

}  // namespace

VersionRecord::VersionRecord(const ServerConfig& config, std::function<int(int)> sync_file)
    : path_(std::filesystem::absolute(config.path).replace_extension(".version")),
      file_system_id_(to_underlying(config.file_system)),
      server_id_(to_underlying(config.server)),
      needs_sync_(get_device(path_.parent_path()) != get_device(config.data_directory)),
      sync_interval_(config.version_sync_interval),
      sync_file_(std::move(sync_file)) {
  if (needs_sync_ && sync_interval_.count() > 0)
    sync_thread_ = std::jthread(std::bind_front(&VersionRecord::sync_periodically, this));
}

std::optional<proto::DiskVersion> VersionRecord::read_version() const {
  const runtime::FileDescriptor file(::open(path_.c_str(), O_RDONLY | O_CLOEXEC));
  std::array<char, kFieldCount * kFieldBytes> buffer{};
  if (!file.is_open() ||
      std::cmp_not_equal(::pread(file.get(), buffer.data(), buffer.size(), 0), buffer.size())) {
    return std::nullopt;
  }
  const std::string_view content(buffer.data(), buffer.size());
  const auto get_field = [&](Field field) {
    return read_big_endian(content.substr(field * kFieldBytes));
  };
  proto::DiskVersion version;
  version.set_epoch(get_field(kEpoch));
  version.set_boot_count(get_field(kBootCount));
  version.set_boot_id(get_field(kBootId));
  version.set_log_position(get_field(kLogPosition));
  if (content != encode_record(file_system_id_, server_id_, version)) return std::nullopt;
  return version;
}

void VersionRecord::start_recording(const proto::DiskVersion& version) {
  runtime::FileDescriptor file(
      ::open(path_.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (!file.is_open()) {
    const std::string cause = std::generic_category().message(errno);
    spdlog::warn("cannot open {}, so only a peer can report a rollback: {}", path_.string(), cause);
    return;
  }
  if (needs_sync_) {
    const runtime::FileDescriptor directory(
        ::open(path_.parent_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    ::fsync(directory.get());
  }
  {
    const std::scoped_lock lock(mutex_);
    if (!file_.is_open()) file_ = std::move(file);
    const std::uint64_t position = version_.log_position();
    version_ = version;
    version_.set_log_position(position);
  }
  record_position(version.log_position());
  if (sync_thread_.joinable()) sync_file_(file_.get());
}

void VersionRecord::record_position(std::uint64_t position) {
  const std::scoped_lock lock(mutex_);
  version_.set_log_position(std::max(version_.log_position(), position));
  if (!file_.is_open()) return;
  const std::string content = encode_record(file_system_id_, server_id_, version_);
  std::ignore = ::pwrite(file_.get(), content.data(), content.size(), 0);
  if (sync_thread_.joinable()) {
    has_unsynced_write_ = true;
  } else if (needs_sync_) {
    sync_file_(file_.get());
  }
}

void VersionRecord::sync_periodically(const std::stop_token& stop) {
  runtime::set_thread_name("version-sync");
  std::condition_variable_any stop_requested;
  std::unique_lock lock(mutex_);
  while (!stop.stop_requested()) {
    stop_requested.wait_for(lock, stop, sync_interval_, [] { return false; });
    if (!std::exchange(has_unsynced_write_, false)) continue;
    lock.unlock();
    sync_file_(file_.get());
    lock.lock();
  }
}

}  // namespace tetherfs::server
