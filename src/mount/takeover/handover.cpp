#include "mount/takeover/handover.h"

#include <sys/prctl.h>

#include <thread>
#include <utility>

#include <fmt/core.h>

#include "mount/mountpoint.h"
#include "mount/takeover/child_process.h"
#include "mount/takeover/daemon_process.h"
#include "mount/takeover/reaper_monitor.h"
#include "tetherfs/result.h"

namespace tetherfs::mount {
namespace {

// No reaper listens just after a mount, or while its daemon replaces it. The attempts take 5 s.
constexpr int kMaxAttemptCount = 250;
constexpr std::chrono::milliseconds kRetryDelay{20};
// The reaper may first have to finish another takeover.
constexpr std::chrono::seconds kReaperTimeout{90};

[[noreturn]] void throw_error(const std::filesystem::path& mountpoint, std::string_view cause) {
  throw SetupError(fmt::format("cannot take over {}: {}", mountpoint.string(), cause));
}

void validate_predecessor(const proto::MountDescription& predecessor) {
  proto::MountDescription own;
  describe_process(own);
  if (const std::uint32_t version = predecessor.format_version();
      version < kMinSavedStateVersion || version > kSavedStateVersion) {
    throw_error(
        predecessor.mountpoint(),
        fmt::format("its daemon saves its state in version {}, and this release reads {} to {}",
                    version, kMinSavedStateVersion, kSavedStateVersion));
  }
  // The kernel may still have names and ACLs with the timeouts of that release.
  if (predecessor.may_have_cached_acls())
    throw_error(predecessor.mountpoint(), "release 0.2.0 has mounted it; unmount it instead");
  if (predecessor.uses_readdirplus())
    throw_error(predecessor.mountpoint(), "it was mounted with --readdirplus; unmount it instead");
  // The kernel names callers by their ids in the PID namespace of the first daemon.
  if (predecessor.pid_namespace() != own.pid_namespace() ||
      predecessor.mount_namespace() != own.mount_namespace()) {
    throw_error(predecessor.mountpoint(), "its daemon runs in another PID or mount namespace");
  }
}

// The reaper of release 0.2.0 sends the Connection without asking.
void prove_namespaces(const runtime::FileDescriptor& socket,
                      const std::filesystem::path& mountpoint) {
  const auto has_lone_byte = [&] {
    if (!wait_for_input(socket, kReaperTimeout))
      throw_error(mountpoint, "its process fuse-reaper does not answer");
    return receive_lone_byte(socket);
  };
  if (has_lone_byte() && send_namespaces(socket) && has_lone_byte())
    throw_error(mountpoint, "its process fuse-reaper runs in another PID or mount namespace");
}

}  // namespace

std::optional<Handover> request_handover(const std::filesystem::path& mountpoint) {
  std::optional<uid_t> other_user;
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    if (!find_mount(mountpoint)) throw_error(mountpoint, "it has no TetherFS mount");
    bool has_reaper = false;
    for (auto& socket : connect_to_listeners(read_device_number(mountpoint).value_or(0))) {
      if (const uid_t user = get_peer(socket).uid; user != geteuid()) {
        other_user = user;
        continue;
      }
      has_reaper = true;
      prove_namespaces(socket, mountpoint);
      std::optional<Connection> connection = receive_connection(socket);
      // The daemon of an earlier mount with this device number may still be storing its writes.
      if (!connection || connection->has_ended()) {
        has_reaper = !connection;
        continue;
      }
      validate_predecessor(connection->description);
      return Handover{std::move(socket), std::move(*connection)};
    }
    if (!has_reaper && has_disconnected_mount(mountpoint)) return std::nullopt;
    std::this_thread::sleep_for(kRetryDelay);
  }
  if (other_user) throw_error(mountpoint, fmt::format("its daemon runs as user {}", *other_user));
  throw_error(mountpoint,
              "its daemon is of a release without takeover, or in another network namespace");
}

Handover inherit_handover() {
  runtime::FileDescriptor socket(kParentSocket);
  std::optional<Connection> connection = receive_connection(socket);
  if (!connection) throw SetupError("fuse-reaper has passed no connection");
  const proto::MountDescription& predecessor = connection->description;
  prctl(PR_SET_NAME, predecessor.process_name().c_str());
  if (!predecessor.is_foreground()) log_to_syslog();
  // Termination signals stay blocked until the daemon can handle them.
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal_number : {SIGINT, SIGTERM, SIGHUP}) sigaddset(&signals, signal_number);
  sigprocmask(SIG_SETMASK, &signals, nullptr);

  validate_predecessor(predecessor);
  if (const int count = connection->read_crash_count(); count >= ReaperMonitor::kMaxCrashCount)
    throw_error(predecessor.mountpoint(), fmt::format("its last {} daemons have crashed", count));
  return {std::move(socket), std::move(*connection)};
}

bool stop_predecessor(Handover& handover) {
  const auto start_time = std::chrono::steady_clock::now();
  if (!send_byte(handover.socket) || !receive_byte(handover.socket)) return false;
  handover.was_predecessor_unresponsive =
      std::chrono::steady_clock::now() - start_time >= kStopTimeout;
  return true;
}

}  // namespace tetherfs::mount
