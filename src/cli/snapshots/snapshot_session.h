#pragma once

#include <exception>
#include <filesystem>
#include <functional>
#include <memory>
#include <string>

#include "cli/partition_caller.h"
#include "client/extended_client.h"
#include "client/snapshots/snapshot_objects.h"

namespace tetherfs::cli {

// Returns `reply` if its request has succeeded. Otherwise throws an error for the user.
proto::TreeSnapshotReply require_snapshot_reply(Result<proto::TreeSnapshotReply> reply);

// Throws the error for a failed read of a snapshot.
[[noreturn]] void throw_snapshot_error(Error error);

template <typename T>
T require_snapshot_read(Result<T> result) {
  if (!result) throw_snapshot_error(result.error());
  return std::move(*result);
}

// The connections of a command that reads whole snapshots.
class SnapshotSession {
 public:
  // Throws if the cluster is unavailable, or has no snapshots yet.
  SnapshotSession(const std::filesystem::path& config_path, double timeout_seconds);

  [[nodiscard]] PartitionCaller& get_caller() { return caller_; }
  [[nodiscard]] runtime::EventLoop& get_loop() { return caller_.get_loop(); }
  [[nodiscard]] client::ExtendedClient& get_client() { return *client_; }
  [[nodiscard]] client::SnapshotObjectReader& get_objects() { return objects_; }

  // Returns the ready snapshots or, with `includes_usage`, all of them with their states.
  Task<proto::TreeSnapshotCatalog> fetch_catalog(bool includes_usage);

  // Runs `command`, and passes on its exception. Meanwhile prints the result of `format_progress`
  // to standard error at intervals. Call at most once.
  void run_command(Task<void> command, std::function<std::string()> format_progress);

 private:
  Task<std::exception_ptr> run_with_progress(Task<void> command,
                                             std::function<std::string()> format_progress);

  PartitionCaller caller_;
  std::unique_ptr<client::ExtendedClient> client_;
  client::SnapshotObjectReader objects_;
};

}  // namespace tetherfs::cli
