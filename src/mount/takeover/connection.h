#pragma once

#include <sys/socket.h>
#include <sys/types.h>

#include <chrono>
#include <cstdint>
#include <optional>
#include <vector>

#include "mount/pages/page_device.h"
#include "mount/sync/sync_device.h"
#include "protocol/saved_state.pb.h"
#include "runtime/file_descriptor.h"

// What passes between a daemon, its reaper and its successor, over SOCK_SEQPACKET sockets.
namespace tetherfs::mount {

// The version in which a daemon saves its state. Raise it unless the last release reads each change
// of the state correctly.
inline constexpr std::uint32_t kSavedStateVersion = 3;
// The oldest version of a predecessor's state that a daemon continues.
inline constexpr std::uint32_t kMinSavedStateVersion = 2;

// All that a mount consists of between two daemons.
struct Connection {
  // In place of a reaper: the daemon has begun to release its locks, so none may follow it.
  static constexpr pid_t kNoSuccessor = -1;

  // Returns whether the file system was unmounted, or its connection aborted.
  [[nodiscard]] bool has_ended() const;
  // The one reaper that may start a successor. Setting it is the commit point of a takeover.
  [[nodiscard]] pid_t read_reaper() const;
  void write_reaper(pid_t reaper) const;
  // How many daemons in a row have crashed. The second function is async-signal-safe.
  [[nodiscard]] int read_crash_count() const;
  void write_crash_count(int count) const;

  runtime::FileDescriptor device;
  runtime::FileDescriptor state_file;    // Of a runtime::StateStore.
  runtime::FileDescriptor control_file;  // Holds the two values above.
  proto::MountDescription description;
  SyncDevice sync_device{};  // May be closed.
  PageDevice page_device{};  // Open if `description` has it.
};

// Each returns false, or nothing, if the peer has closed its end.
bool send_connection(const runtime::FileDescriptor& socket, const Connection& connection);
[[nodiscard]] std::optional<Connection> receive_connection(const runtime::FileDescriptor& socket);
bool send_byte(const runtime::FileDescriptor& socket);
[[nodiscard]] bool receive_byte(const runtime::FileDescriptor& socket);
// Receives the next message only if it is that of send_byte.
[[nodiscard]] bool receive_lone_byte(const runtime::FileDescriptor& socket);
// Descriptors of its PID and mount namespaces prove that a process runs in them. Its process id
// would not, because another process can have that id by the time of the check.
bool send_namespaces(const runtime::FileDescriptor& socket);
[[nodiscard]] bool receive_equal_namespaces(const runtime::FileDescriptor& socket);
// Returns false at the timeout. A closed peer counts as input.
[[nodiscard]] bool wait_for_input(const runtime::FileDescriptor& socket,
                                  std::chrono::milliseconds timeout);
[[nodiscard]] ucred get_peer(const runtime::FileDescriptor& socket);

// A reaper listens on an abstract address with the mount's device number and a random suffix, so no
// other user can occupy it. Any user can listen on a similar one. Throws std::system_error.
[[nodiscard]] runtime::FileDescriptor listen_for_successors(dev_t device_number);
[[nodiscard]] std::vector<runtime::FileDescriptor> connect_to_listeners(dev_t device_number);

}  // namespace tetherfs::mount
