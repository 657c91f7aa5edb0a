#include "mount/takeover/daemon_process.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <array>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <system_error>
#include <tuple>

#include <spdlog/sinks/syslog_sink.h>
#include <spdlog/spdlog.h>

#include "mount/takeover/child_process.h"
#include "mount/takeover/connection.h"
#include "tetherfs/result.h"

namespace tetherfs::mount {
namespace {

std::uint64_t read_inode_number(const char* path) {
  struct stat status{};
  return stat(path, &status) == 0 ? status.st_ino : 0;
}

}  // namespace

void log_to_syslog() {
  spdlog::set_default_logger(spdlog::syslog_logger_mt("mount", "tetherfs", LOG_PID, LOG_DAEMON));
}

void describe_process(proto::MountDescription& description) {
  std::array<char, 16> name{};
  prctl(PR_GET_NAME, name.data());
  description.set_process_name(name.data());
  description.set_process_id(getpid());
  std::error_code error;
  description.set_proc_directory(std::filesystem::canonical("/proc/self", error));
  description.set_pid_namespace(read_inode_number("/proc/self/ns/pid"));
  description.set_mount_namespace(read_inode_number("/proc/self/ns/mnt"));
  description.set_format_version(kSavedStateVersion);
}

void protect_from_memory_shortage() {
  // Above -1000, so that the kernel can still end a daemon that has nearly all memory.
  constexpr int kOomScoreAdjustment = -900;
  constexpr const char* kPath = "/proc/self/oom_score_adj";
  prctl(PR_SET_IO_FLUSHER, 1, 0, 0, 0);
  // A negative value is the choice of an administrator, or of the predecessor.
  if (int adjustment = 0; std::ifstream(kPath) >> adjustment && adjustment >= 0)
    std::ofstream(kPath) << kOomScoreAdjustment;
}

std::optional<int> BackgroundStart::fork_daemon() {
  auto [parent_socket, child_socket] = create_socket_pair();
  const pid_t child = fork();
  if (child < 0) throw std::system_error(errno, std::generic_category(), "starting the daemon");
  if (child == 0) {
    setsid();
    parent_socket_ = std::move(parent_socket);
    return std::nullopt;
  }
  parent_socket = {};
  if (receive_byte(child_socket)) return EXIT_SUCCESS;
  int status = 0;
  waitpid(child, &status, /*options=*/0);
  if (WIFEXITED(status)) return WEXITSTATUS(status);
  throw SetupError("the new daemon was killed before it served");
}

void BackgroundStart::detach_daemon() {
  log_to_syslog();
  std::ignore = chdir("/");
  const runtime::FileDescriptor null_device(open("/dev/null", O_RDWR | O_CLOEXEC));
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO})
    dup2(null_device.get(), descriptor);
}

void BackgroundStart::finish() {
  send_byte(parent_socket_);
  parent_socket_ = {};
}

}  // namespace tetherfs::mount
