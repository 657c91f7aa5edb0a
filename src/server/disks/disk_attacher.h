#pragma once

#include <condition_variable>
#include <filesystem>
#include <functional>
#include <map>
#include <mutex>
#include <set>
#include <stop_token>
#include <thread>

#include "chunk/disks/disk_set.h"
#include "runtime/executor_pool.h"
#include "server/config.h"
#include "server/space/disk_reserve.h"

namespace tetherfs::server {

// Attaches the disk in each directory that the config file lists, and detaches it when it is
// unmounted. It follows changes of that list. Each directory has a thread, so a disk that hangs
// delays no other. It also owns the disks' executors: destroy it after the event loops have
// stopped.
class DiskAttacher {
 public:
  // The references must outlive the attacher.
  DiskAttacher(const ServerConfig& config, chunk::DiskSet& disks, DiskReserve& reserve)
      : config_(config), disks_(disks), reserve_(reserve) {}

  // Starts the threads. Returns once each directory has been examined, or after a timeout.
  void attach_initial_disks();

 private:
  struct DiskThreads {
    explicit DiskThreads(std::size_t thread_count)
        : writers("disk-write", thread_count), readers("disk-read", thread_count) {}

    runtime::ThreadExecutor background{"disk-scan"};  // The others post to it.
    runtime::ExecutorPool writers;
    runtime::ExecutorPool readers;
  };

  struct Attachment {
    chunk::DiskId id = chunk::kBuiltinDisk;
    std::function<bool()> is_mounted;  // Null if the directory has no attached disk.
  };

  void follow_config(const std::stop_token& stop);
  void set_directories(const std::vector<std::filesystem::path>& directories);
  void watch_directory(const std::stop_token& stop, const std::filesystem::path& directory);
  // Returns why `directory` cannot be used, or "".
  std::string update_attachment(const std::filesystem::path& directory, Attachment& attachment);
  Attachment try_attach_disk(const std::filesystem::path& directory);
  [[nodiscard]] chunk::Executors get_executors(chunk::DiskId id);
  [[nodiscard]] bool is_configured(const std::filesystem::path& directory);
  // Returns false once `stop` is requested.
  bool wait_for_next_poll(const std::stop_token& stop);

  const ServerConfig& config_;
  chunk::DiskSet& disks_;
  DiskReserve& reserve_;
  std::mutex mutex_;  // Guards the next three. Never held during I/O.
  std::set<std::filesystem::path> configured_directories_;
  std::set<std::filesystem::path> examined_directories_;
  std::map<chunk::DiskId, DiskThreads> threads_;
  std::condition_variable_any condition_;
  std::map<std::filesystem::path, std::jthread> watchers_;
  std::jthread config_watcher_;
};

}  // namespace tetherfs::server
