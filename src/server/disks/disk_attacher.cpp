#include "server/disks/disk_attacher.h"

#include <algorithm>
#include <chrono>
#include <optional>
#include <stdexcept>
#include <utility>

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "base/config_file.h"
#include "runtime/disk/pinned_directory.h"
#include "runtime/threads/thread_main.h"
#include "server/disks/disk_directory.h"

namespace tetherfs::server {
namespace {

namespace fs = std::filesystem;

constexpr std::chrono::milliseconds kPollInterval(500);
// A disk that takes longer counts as missing until it is attached.
constexpr std::chrono::seconds kStartTimeout(10);
// Few disks are usually SSDs, which need a deep queue.
constexpr std::size_t kThreadsPerServer = 48;
constexpr std::size_t kMinThreadsPerDisk = 2;
constexpr std::size_t kMaxThreadsPerDisk = 8;

}  // namespace

void DiskAttacher::attach_initial_disks() {
  set_directories(config_.chunk_directories);
  {
    std::unique_lock lock(mutex_);
    condition_.wait_for(lock, kStartTimeout,
                        [this] { return examined_directories_ == configured_directories_; });
  }
  config_watcher_ = std::jthread(std::bind_front(&DiskAttacher::follow_config, this));
}

bool DiskAttacher::wait_for_next_poll(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  condition_.wait_for(lock, stop, kPollInterval, [] { return false; });
  return !stop.stop_requested();
}

// The file may be invalid while it is being edited. The previous list then remains.
void DiskAttacher::follow_config(const std::stop_token& stop) {
  runtime::set_thread_name("disk-config");
  for (std::string last_error; wait_for_next_poll(stop);) {
    try {
      set_directories(load_chunk_directories(config_.path));
      last_error.clear();
    } catch (const std::runtime_error& error) {
      if (std::exchange(last_error, error.what()) != error.what()) {
        spdlog::warn("cannot reload chunk_directories: {}", error.what());
      }
    }
  }
}

void DiskAttacher::set_directories(const std::vector<fs::path>& directories) {
  {
    const std::scoped_lock lock(mutex_);
    configured_directories_ = {directories.begin(), directories.end()};
  }
  for (const fs::path& directory : directories) {
    watchers_.try_emplace(directory, [this, directory](const std::stop_token& stop) {
      watch_directory(stop, directory);
    });
  }
}

bool DiskAttacher::is_configured(const fs::path& directory) {
  const std::scoped_lock lock(mutex_);
  return configured_directories_.contains(directory);
}

void DiskAttacher::watch_directory(const std::stop_token& stop, const fs::path& directory) {
  runtime::set_thread_name("disk-watch");
  Attachment attachment;
  do {
    disks_.set_directory_error(directory, update_attachment(directory, attachment));
    const std::scoped_lock lock(mutex_);
    if (examined_directories_.insert(directory).second) condition_.notify_all();
  } while (wait_for_next_poll(stop));
}

// A disk that leaves the config stays attached, because it may have the only copy of a chunk.
std::string DiskAttacher::update_attachment(const fs::path& directory, Attachment& attachment) {
  if (attachment.is_mounted && disks_.is_attached(attachment.id)) {
    if (attachment.is_mounted()) {
      if (is_configured(directory)) return "";
      return fmt::format(
          "{}: the disk is in use but not in chunk_directories, so it will be "
          "missing after a restart; list it again, or run disk remove",
          directory.string());
    }
    spdlog::error("disk {} is no longer mounted at {}; fetching its chunks again",
                  format_config_id(attachment.id), directory.string());
    disks_.detach_disk(attachment.id);
  }
  attachment = {};
  try {
    if (is_configured(directory)) attachment = try_attach_disk(directory);
    return "";
  } catch (const std::runtime_error& error) {
    return runtime::translate_pinned_paths(error.what());
  }
}

DiskAttacher::Attachment DiskAttacher::try_attach_disk(const fs::path& directory) {
  const std::optional<chunk::DiskId> id = read_disk_id(config_, directory);
  if (!id) {
    throw SetupError(fmt::format(
        "{}: the directory has no file {}; mount its disk, run disk add for a new one, or delete "
        "the path from chunk_directories",
        directory.string(), kDiskIdentityFileName));
  }
  if (disks_.can_attach_disk(*id)) {
    OpenDisk disk = open_data_disk(config_, reserve_, directory, *id);
    disk.runtime.executors = get_executors(*id);
    if (disks_.attach_disk(std::move(disk.runtime))) return {*id, std::move(disk.is_mounted)};
  }
  if (!disks_.is_attached(*id)) return {};  // Its status has the cause.
  throw SetupError(fmt::format("{}: the disk is a duplicate of disk {} at {}", directory.string(),
                               format_config_id(*id),
                               disks_.find_record(*id).value_or(proto::DiskRecord()).path()));
}

chunk::Executors DiskAttacher::get_executors(chunk::DiskId id) {
  const std::scoped_lock lock(mutex_);
  const std::size_t thread_count =
      std::clamp(kThreadsPerServer / std::max<std::size_t>(configured_directories_.size(), 1),
                 kMinThreadsPerDisk, kMaxThreadsPerDisk);
  DiskThreads& threads = threads_.try_emplace(id, thread_count).first->second;
  return {threads.writers.get_executors(), threads.readers.get_executors(), &threads.background};
}

}  // namespace tetherfs::server
