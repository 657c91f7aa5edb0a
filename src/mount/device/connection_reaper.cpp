#include "mount/device/connection_reaper.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <system_error>
#include <tuple>
#include <vector>

#include <fmt/core.h>

namespace tetherfs::mount {
namespace {

constexpr int kParentDeathSignal = SIGUSR1;
constexpr int kExitTimeoutMilliseconds = 100;
constexpr int kNotifyResend = 7;  // FUSE_NOTIFY_RESEND, from Linux 6.9 on.
constexpr std::size_t kUpcallBufferPages = 512;

// The child's only descriptors.
constexpr int kDevice = 0;
constexpr int kExitPipe = 1;
constexpr int kAbortFile = 2;

// Sends no upcall. The file exists only where the fusectl file system is mounted.
int open_abort_file(const std::filesystem::path& mountpoint) {
  struct statx status{};
  if (statx(AT_FDCWD, mountpoint.c_str(), AT_STATX_DONT_SYNC, /*mask=*/0, &status) != 0) return -1;
  return open(fmt::format("/sys/fs/fuse/connections/{}/abort", status.stx_dev_minor).c_str(),
              O_WRONLY);
}

bool wait_for_exit(int timeout_milliseconds) {
  pollfd exit_pipe{.fd = kExitPipe, .events = POLLIN};
  return poll(&exit_pipe, 1, timeout_milliseconds) > 0;
}

// The kernel sends the signal when the parent thread exits, even if other threads remain.
void wait_for_parent_thread(pid_t parent) {
  prctl(PR_SET_PDEATHSIG, kParentDeathSignal);
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, kParentDeathSignal);
  for (siginfo_t sender{}; sender.si_pid != parent && getppid() == parent;) {
    sigwaitinfo(&signals, &sender);
  }
}

void write_header(fuse_out_header header) {
  header.len = sizeof header;
  std::ignore = write(kDevice, &header, sizeof header);
}

// Includes the upcalls that the daemon has read and not answered.
void fail_upcalls_until_exit() {
  std::vector<fuse_in_header> buffer(kUpcallBufferPages * getpagesize() / sizeof(fuse_in_header));
  while (!wait_for_exit(/*timeout_milliseconds=*/0)) {
    if (read(kDevice, buffer.data(), buffer.size() * sizeof(fuse_in_header)) > 0) {
      write_header({.error = -ECONNABORTED, .unique = buffer.front().unique});
    } else if (!wait_for_exit(/*timeout_milliseconds=*/10)) {
      write_header({.error = kNotifyResend});
    }
  }
}

[[noreturn]] void run_child(pid_t parent, int device, int exit_pipe,
                            const std::filesystem::path& mountpoint) {
  // A signal for the daemon's name or process group must not end this process too.
  sigset_t signals;
  sigfillset(&signals);
  sigprocmask(SIG_BLOCK, &signals, nullptr);
  setsid();
  prctl(PR_SET_NAME, "fuse-reaper");
  dup2(device, kDevice);
  dup2(exit_pipe, kExitPipe);
  closefrom(kAbortFile);
  const bool has_abort_file = open_abort_file(mountpoint) == kAbortFile;

  wait_for_parent_thread(parent);
  if (!wait_for_exit(kExitTimeoutMilliseconds)) {
    if (has_abort_file) std::ignore = write(kAbortFile, "1", 1);
    fail_upcalls_until_exit();
  }
  _exit(EXIT_SUCCESS);
}

}  // namespace

ConnectionReaper::ConnectionReaper(int device, const std::filesystem::path& mountpoint) {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) {
    throw std::system_error(errno, std::generic_category(), "creating the pipe of fuse-reaper");
  }
  const runtime::FileDescriptor read_end(ends[0]);
  exit_pipe_ = runtime::FileDescriptor(ends[1]);
  const pid_t parent = getpid();
  child_ = fork();
  if (child_ < 0) throw std::system_error(errno, std::generic_category(), "starting fuse-reaper");
  if (child_ == 0) run_child(parent, device, read_end.get(), mountpoint);
}

ConnectionReaper::~ConnectionReaper() {
  kill(child_, SIGKILL);
  waitpid(child_, nullptr, /*options=*/0);
}

}  // namespace tetherfs::mount
