// The *version record* is a file beside the config with the newest proto::DiskVersion of the data
// directory. If the two are on different disks, it reveals a block-level rollback without a peer.
#pragma once

#include <unistd.h>

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <mutex>
#include <optional>
#include <stop_token>
#include <thread>

#include "protocol/raft.pb.h"
#include "runtime/file_descriptor.h"
#include "server/config.h"

namespace tetherfs::server {

// Thread-safe. It ignores errors in writing, so that a fault of the config's disk stops no server.
// A record that is absent or behind is no evidence.
//
// A position is written before it is acknowledged, so it survives the end of the process. A power
// loss can discard those of ServerConfig::version_sync_interval and of one sync, unless that is 0.
class VersionRecord {
 public:
  // `sync_file` makes the data of a descriptor durable.
  explicit VersionRecord(const ServerConfig& config,
                         std::function<int(int)> sync_file = ::fdatasync);

  // Returns nothing if the file is absent, corrupt, or of another server or file system.
  [[nodiscard]] std::optional<proto::DiskVersion> read_version() const;
  // Call before the server votes or acknowledges. Until the first call, record_position does not
  // change the file. May block for a sync.
  void start_recording(const proto::DiskVersion& version);
  // Call after `position` is durable and before that is acknowledged. May block for a sync.
  void record_position(std::uint64_t position);

 private:
  void sync_periodically(const std::stop_token& stop);

  std::filesystem::path path_;
  std::uint64_t file_system_id_;
  std::uint64_t server_id_;
  // A rollback includes a record on the file system of the data directory, so that needs no sync.
  bool needs_sync_;
  std::chrono::milliseconds sync_interval_;
  std::function<int(int)> sync_file_;

  std::mutex mutex_;              // Guards the next three members.
  runtime::FileDescriptor file_;  // Does not change once it is open.
  proto::DiskVersion version_;
  bool has_unsynced_write_ = false;

  std::jthread sync_thread_;
};

}  // namespace tetherfs::server
