#include "cli/server_process.h"

#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <fstream>
#include <system_error>
#include <utility>

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>
#include <fmt/os.h>

#include "runtime/disk/posix_disk.h"
#include "runtime/program_path.h"
#include "server/data_directory.h"

namespace tetherfs::cli {
namespace {

namespace fs = std::filesystem;

pid_t spawn_detached(const ServerFiles& files, int log_descriptor) {
  posix_spawn_file_actions_t actions;
  posix_spawnattr_t attributes;
  posix_spawn_file_actions_init(&actions);
  posix_spawnattr_init(&attributes);
  const absl::Cleanup destroy = [&] {
    posix_spawn_file_actions_destroy(&actions);
    posix_spawnattr_destroy(&attributes);
  };
  posix_spawn_file_actions_adddup2(&actions, log_descriptor, STDOUT_FILENO);
  posix_spawn_file_actions_adddup2(&actions, log_descriptor, STDERR_FILENO);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawn_file_actions_addchdir_np(&actions, files.directory.c_str());
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);

  const fs::path executable = fs::canonical(runtime::get_program_path());
  const fs::path config_path = files.get_config_path();
  const auto arguments = std::to_array<const char*>(
      {executable.c_str(), "server", "--config", config_path.c_str(), nullptr});
  pid_t pid = 0;
  const int error = posix_spawn(&pid, executable.c_str(), &actions, &attributes,
                                const_cast<char* const*>(arguments.data()), environ);
  if (error != 0)
    throw std::system_error(error, std::generic_category(), "cannot run " + executable.string());
  return pid;
}

// Returns the last line after `offset`, without the prefix of print_error.
std::string read_last_line(const fs::path& path, std::uintmax_t offset) {
  constexpr std::string_view kPrefix = "tetherfs: ";
  std::ifstream log(path);
  log.seekg(static_cast<std::streamoff>(offset));
  std::string last_line;
  for (std::string line; std::getline(log, line);) {
    if (!line.empty()) last_line = line.substr(line.starts_with(kPrefix) ? kPrefix.size() : 0);
  }
  return last_line;
}

}  // namespace

ServerProcess::ServerProcess(ServerFiles files, pid_t pid, std::uintmax_t log_offset)
    : files_(std::move(files)),
      pid_(pid),
      descriptor_(static_cast<int>(syscall(SYS_pidfd_open, pid, 0))),
      log_offset_(log_offset) {
  if (!descriptor_.is_open() && errno != ESRCH) {
    throw std::system_error(errno, std::generic_category(),
                            fmt::format("cannot open process {}", pid));
  }
}

std::optional<ServerProcess> ServerProcess::find(const ServerFiles& files) {
  const std::optional<pid_t> owner = server::find_data_directory_owner(files.get_data_path());
  if (!owner) return std::nullopt;
  ServerProcess process(files, *owner, 0);
  // The owner may have exited, and its pid been reused, before the pidfd was opened.
  if (server::find_data_directory_owner(files.get_data_path()) != owner) return std::nullopt;
  return process;
}

ServerProcess ServerProcess::spawn(const ServerFiles& files) {
  const runtime::FileDescriptor log =
      runtime::open_path(files.get_log_path(), O_WRONLY | O_CREAT | O_APPEND);
  const std::uintmax_t log_offset = fs::file_size(files.get_log_path());
  return {files, spawn_detached(files, log.get()), log_offset};
}

void ServerProcess::write_pid_file() const {
  const fs::path temporary_path = files_.get_pid_path().concat(".tmp");
  fmt::output_file(temporary_path.string()).print("{}\n", pid_);
  fs::rename(temporary_path, files_.get_pid_path());
}

void ServerProcess::send_signal(int signal_number) const {
  if (syscall(SYS_pidfd_send_signal, descriptor_.get(), signal_number, nullptr, 0) != 0 &&
      errno != ESRCH) {
    throw std::system_error(errno, std::generic_category(),
                            fmt::format("cannot signal process {}", pid_));
  }
}

bool ServerProcess::wait_for_exit(std::chrono::milliseconds timeout) const {
  pollfd process{.fd = descriptor_.get(), .events = POLLIN};
  return poll(&process, 1, static_cast<int>(timeout.count())) > 0;
}

std::string ServerProcess::describe_exit() const {
  int status = 0;
  waitpid(pid_, &status, 0);
  const std::string cause = WIFSIGNALED(status)
                                ? fmt::format("signal {}", WTERMSIG(status))
                                : fmt::format("exit status {}", WEXITSTATUS(status));
  return fmt::format("server {} failed to start: {} ({}; see {})", to_underlying(files_.server),
                     read_last_line(files_.get_log_path(), log_offset_), cause,
                     files_.get_log_path().string());
}

}  // namespace tetherfs::cli
