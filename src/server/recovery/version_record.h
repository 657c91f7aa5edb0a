// The *version record* is a file beside the config with the newest proto::DiskVersion of the data
// directory. If the two are on different disks, it reveals a block-level rollback without a peer.
#pragma once

#include <cstdint>
#include <filesystem>
#include <mutex>
#include <optional>

#include "protocol/raft.pb.h"
#include "runtime/file_descriptor.h"
#include "server/config.h"

namespace tetherfs::server {

// Thread-safe. It ignores errors in writing, so that a fault of the config's disk stops no server.
// A record that is absent or behind is no evidence.
class VersionRecord {
 public:
  explicit VersionRecord(const ServerConfig& config);

  // Returns nothing if the file is absent, corrupt, or of another server or file system.
  [[nodiscard]] std::optional<proto::DiskVersion> read_version() const;
  // Call before the server votes or acknowledges. Until the first call, record_position does not
  // change the file.
  void start_recording(const proto::DiskVersion& version);
  // Call after `position` is durable and before that is acknowledged. May block for a sync.
  void record_position(std::uint64_t position);

 private:
  std::filesystem::path path_;
  std::uint64_t file_system_id_;
  std::uint64_t server_id_;
  // A rollback includes a record on the file system of the data directory, so that needs no sync.
  bool needs_sync_;

  std::mutex mutex_;  // Guards the remaining members.
  runtime::FileDescriptor file_;
  proto::DiskVersion version_;
};

}  // namespace tetherfs::server
