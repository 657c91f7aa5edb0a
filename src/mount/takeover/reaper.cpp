#include "mount/takeover/reaper.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/signalfd.h>
#include <sys/sysmacros.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <string>
#include <system_error>
#include <thread>
#include <tuple>
#include <utility>
#include <vector>

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include "mount/reply.h"
#include "mount/takeover/child_process.h"
#include "mount/takeover/connection.h"
#include "mount/takeover/daemon_process.h"
#include "mount/takeover/handover.h"

namespace tetherfs::mount {
namespace {

namespace fs = std::filesystem;
using runtime::FileDescriptor;

constexpr std::chrono::seconds kNamespaceTimeout{2};    // For step 1. The successor then retries.
constexpr std::chrono::seconds kValidationTimeout{10};  // For step 2.
constexpr std::chrono::seconds kCommitTimeout{60};      // For step 4.
constexpr std::chrono::seconds kExitTimeout{1};  // Applies if /proc does not show the daemon.
constexpr std::chrono::seconds kRetryDelay{1};
constexpr std::chrono::milliseconds kPollInterval{2};
constexpr std::chrono::milliseconds kCoreDumpPollInterval{500};
constexpr std::size_t kStatusBlockBytes = 4096;
constexpr int kMaxFailureCount = 3;
constexpr std::size_t kUpcallBufferPages = 512;

bool has_running_thread(const fs::path& proc_directory) {
  std::error_code error;
  for (fs::directory_iterator thread(proc_directory / "task", error);
       thread != fs::directory_iterator(); thread.increment(error)) {
    std::string status;
    std::getline(std::ifstream(thread->path() / "stat"), status);
    if (status.find(") R ") != std::string::npos) return true;
  }
  return false;
}

// A core dump first sends SIGKILL to all other threads, and then waits for them. None of them
// closes a descriptor or exits before that, and one that waits for an upcall needs a successor. No
// signal handler could report each such crash: none runs after a stack overflow or in a
// SyscallThread.
bool is_dumping_core(const FileDescriptor& status_file) {
  std::array<char, kStatusBlockBytes> block{};
  std::string status;
  for (ssize_t count = std::ssize(block); count == std::ssize(block);) {
    count = pread(status_file.get(), block.data(), block.size(), std::ssize(status));
    status.append(block.data(), std::max<ssize_t>(count, 0));
  }
  return status.find("\nCoreDumping:\t1") != std::string::npos;
}

// The Connection gives access to all data of the mount, so a container's root must not get it.
bool admit_successor(const FileDescriptor& socket) {
  if (!send_byte(socket) || !wait_for_input(socket, kNamespaceTimeout)) return false;
  if (receive_equal_namespaces(socket)) return true;
  send_byte(socket);
  return false;
}

class Reaper {
 public:
  Reaper(FileDescriptor daemon_socket, Connection connection)
      : daemon_socket_(std::move(daemon_socket)), connection_(std::move(connection)) {}

  void run() {
    serve_until_daemon_stops();
    for (int failure_count = 0; is_responsible() && failure_count < kMaxFailureCount;) {
      read_signals();
      if (is_terminated_) break;
      spdlog::warn("the daemon of {} has died, so a successor takes over",
                   description_.mountpoint());
      if (run_successor()) continue;
      if (++failure_count < kMaxFailureCount) std::this_thread::sleep_for(kRetryDelay);
    }
    if (is_responsible() || connection_.read_reaper() == Connection::kNoSuccessor)
      abort_connection();
  }

 private:
  [[nodiscard]] bool is_responsible() const { return connection_.read_reaper() == getpid(); }

  // The daemon never writes to its socket, which closes with the last thread that has the device.
  [[nodiscard]] bool wait_for_daemon_exit(std::chrono::milliseconds timeout) const {
    return wait_for_input(daemon_socket_, timeout);
  }

  void read_signals() {
    for (signalfd_siginfo signal{}; read(signals_.get(), &signal, sizeof signal) > 0;) {
      is_terminated_ |= signal.ssi_signo == SIGTERM;
      has_daemon_stopped_ |= signal.ssi_signo == kParentDeathSignal &&
                             std::cmp_equal(signal.ssi_pid, description_.process_id());
    }
    has_daemon_stopped_ |= wait_for_daemon_exit({}) || is_dumping_core(daemon_status_);
  }

  void serve_until_daemon_stops() {
    std::array events{pollfd{.fd = listener_.get(), .events = POLLIN},
                      pollfd{.fd = signals_.get(), .events = POLLIN},
                      pollfd{.fd = daemon_socket_.get(), .events = POLLIN}};
    for (read_signals(); !has_daemon_stopped_; read_signals()) {
      const FileDescriptor socket(accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC));
      if (!socket.is_open()) {
        while (poll(events.data(), events.size(), kCoreDumpPollInterval.count()) == 0) {
          if (is_dumping_core(daemon_status_)) break;
        }
      } else if (const ucred peer = get_peer(socket);
                 peer.uid == geteuid() && is_responsible() && admit_successor(socket)) {
        hand_over(socket, peer.pid);
      }
    }
  }

  // Returns false if the successor has failed by itself.
  bool run_successor() {
    try {
      const ChildProcess successor = start_child_process(ProcessRole::kSuccessor);
      const bool is_in_time = hand_over(successor.socket, successor.id);
      if (!is_responsible()) return true;
      if (!is_in_time) kill(successor.id, SIGKILL);
      int status = 0;
      waitpid(successor.id, &status, /*options=*/0);
      return is_in_time && WIFSIGNALED(status) && WTERMSIG(status) == SIGKILL;
    } catch (const std::system_error& error) {
      spdlog::error("{}", error.what());
      return false;
    }
  }

  // Returns false after a timeout. The successor has then either taken over or ceased to use the
  // saved state, as in every other case.
  bool hand_over(const FileDescriptor& socket, pid_t successor) {
    if (!send_connection(socket, connection_)) return true;
    if (!wait_for_input(socket, has_daemon_stopped_ ? kCommitTimeout : kValidationTimeout))
      return false;
    if (!receive_byte(socket)) return true;
    stop_daemon();
    if (!is_responsible() || !send_byte(socket) || wait_for_input(socket, kCommitTimeout))
      return true;
    if (!is_responsible()) return true;
    if (successor > 0) kill(successor, SIGKILL);
    std::ignore = receive_byte(socket);
    return false;
  }

  // Returns once no thread of the daemon can write a reply or change the saved state. Some may wait
  // in the kernel until the successor answers upcalls.
  void stop_daemon() {
    send_byte(daemon_socket_);
    const auto deadline = std::chrono::steady_clock::now() + kStopTimeout;
    for (read_signals(); !has_daemon_stopped_; read_signals()) {
      if (std::chrono::steady_clock::now() >= deadline) kill(description_.process_id(), SIGKILL);
      std::ignore = wait_for_daemon_exit(kPollInterval);
    }
    if (description_.proc_directory().empty()) std::ignore = wait_for_daemon_exit(kExitTimeout);
    while (getppid() == description_.process_id() &&
           has_running_thread(description_.proc_directory())) {
      std::this_thread::sleep_for(kPollInterval);
    }
  }

  // The kernel ends the connection when its last descriptor is closed. But a thread of the daemon
  // that evicts pages keeps one while it waits, uninterruptibly, for the upcalls on those pages.
  void abort_connection() const {
    spdlog::error("no daemon takes over {}, so calls on it fail until it is mounted again",
                  description_.mountpoint());
    if (wait_for_daemon_exit(kPollInterval)) return;
    const PageDevice& pages = connection_.page_device;
    if (pages.is_open()) {
      std::ofstream(
          fmt::format("/sys/fs/fuse/connections/{}/abort", minor(pages.read_device_number())))
          << 1;
    }
    // The number of an ended connection may be that of another mount.
    std::ofstream abort_file(
        fmt::format("/sys/fs/fuse/connections/{}/abort", minor(description_.device_number())));
    if (connection_.has_ended()) return;
    abort_file << 1 << std::flush;

    std::vector<fuse_in_header> buffer(kUpcallBufferPages * getpagesize() / sizeof(fuse_in_header));
    while (!wait_for_daemon_exit({})) {
      for (const int device : {connection_.device.get(), pages.device.get()}) {
        while (read(device, buffer.data(), buffer.size() * sizeof(fuse_in_header)) > 0)
          write_internal_reply(device, buffer.front(), ECONNABORTED);
        if (!wait_for_daemon_exit(kPollInterval)) request_resend(device);
      }
    }
  }

  static FileDescriptor open_signal_descriptor() {
    sigset_t signals;
    sigemptyset(&signals);
    sigaddset(&signals, kParentDeathSignal);
    sigaddset(&signals, SIGTERM);
    return FileDescriptor(signalfd(-1, &signals, SFD_NONBLOCK | SFD_CLOEXEC));
  }

  const FileDescriptor daemon_socket_;
  const FileDescriptor listener_{kListenerSocket};
  const FileDescriptor signals_ = open_signal_descriptor();
  const Connection connection_;
  const proto::MountDescription& description_ = connection_.description;
  const FileDescriptor daemon_status_{
      open((description_.proc_directory() + "/status").c_str(), O_RDONLY | O_CLOEXEC)};
  bool has_daemon_stopped_ = false;  // Its event loop's thread has exited, or is being killed.
  bool is_terminated_ = false;
};

}  // namespace

int run_reaper() {
  prctl(PR_SET_NAME, "fuse-reaper");
  FileDescriptor daemon_socket(kParentSocket);
  std::optional<Connection> connection = receive_connection(daemon_socket);
  if (!connection) return EXIT_FAILURE;
  if (!connection->description.is_foreground()) {
    log_to_syslog();
    dup2(STDOUT_FILENO, STDERR_FILENO);  // The caller of a takeover may read that pipe to its end.
  }
  Reaper(std::move(daemon_socket), std::move(*connection)).run();
  return EXIT_SUCCESS;
}

}  // namespace tetherfs::mount
