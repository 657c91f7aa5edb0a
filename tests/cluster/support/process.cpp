#include "cluster/support/process.h"

#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <stdexcept>
#include <system_error>
#include <thread>
#include <utility>

#include <fmt/format.h>

#include "cluster/support/build_paths.h"

namespace tetherfs::cluster_test {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::chrono::milliseconds kPollInterval{10};

std::array<int, 2> create_pipe() {
  std::array<int, 2> descriptors{};
  if (pipe2(descriptors.data(), O_CLOEXEC) != 0) {
    throw std::system_error(errno, std::generic_category(), "pipe2");
  }
  // Nothing reads a daemon's log until it exits.
  fcntl(descriptors[0], F_SETPIPE_SZ, 1 << 20);
  return descriptors;
}

// Appends the available bytes of `source` to `text`, and disables `source` at the end of the file.
void read_available(pollfd& source, std::string& text) {
  if (source.revents == 0) return;
  std::array<char, 65536> buffer{};
  const ssize_t size = read(source.fd, buffer.data(), buffer.size());
  if (size > 0) text.append(buffer.data(), size);
  if (size == 0) source.fd = -1;
}

}  // namespace

std::ostream& operator<<(std::ostream& stream, const CommandResult& result) {
  return stream << "exit status " << result.exit_status << "\nstdout:\n"
                << result.output << "stderr:\n"
                << result.error_output;
}

Process::Process(const Arguments& arguments)
    : command_line_(fmt::format("{}", fmt::join(arguments, " "))) {
  std::vector<char*> argument_pointers;
  for (const std::string& argument : arguments) {
    argument_pointers.push_back(const_cast<char*>(argument.c_str()));
  }
  argument_pointers.push_back(nullptr);

  const auto [output_reader, output_writer] = create_pipe();
  const auto [error_reader, error_writer] = create_pipe();
  output_pipe_ = output_reader;
  error_pipe_ = error_reader;

  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_adddup2(&actions, output_writer, STDOUT_FILENO);
  posix_spawn_file_actions_adddup2(&actions, error_writer, STDERR_FILENO);
  const int error = posix_spawnp(&pid_, argument_pointers.front(), &actions, nullptr,
                                 argument_pointers.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  close(output_writer);
  close(error_writer);
  if (error != 0) throw std::system_error(error, std::generic_category(), command_line_);
}

Process::~Process() {
  if (pid_ != 0) {
    kill(pid_, SIGKILL);
    waitpid(pid_, nullptr, 0);
  }
  close(output_pipe_);
  close(error_pipe_);
}

CommandResult Process::wait_for_exit(std::chrono::seconds timeout) {
  const Clock::time_point deadline = Clock::now() + timeout;
  CommandResult result;
  std::array<pollfd, 2> pipes{{{output_pipe_, POLLIN, 0}, {error_pipe_, POLLIN, 0}}};
  int status = 0;
  while (pipes[0].fd >= 0 || pipes[1].fd >= 0 || waitpid(pid_, &status, WNOHANG) == 0) {
    if (Clock::now() > deadline) {
      throw std::runtime_error(fmt::format("timeout after {} s: {}\n{}{}", timeout.count(),
                                           command_line_, result.output, result.error_output));
    }
    if (poll(pipes.data(), pipes.size(), kPollInterval.count()) <= 0) continue;
    read_available(pipes[0], result.output);
    read_available(pipes[1], result.error_output);
  }
  pid_ = 0;
  result.exit_status = WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
  return result;
}

CommandResult run_command(const Arguments& arguments, std::chrono::seconds timeout) {
  return Process(arguments).wait_for_exit(timeout);
}

Arguments make_tetherfs_command(Arguments arguments) {
  arguments.insert(arguments.begin(), kTetherfsBinary);
  return arguments;
}

Arguments redirect_output(Arguments arguments, const std::string& log_path) {
  arguments.insert(arguments.begin(), {"sh", "-c", R"(exec "$@" >>"$0" 2>&1)", log_path});
  return arguments;
}

CommandResult run_tetherfs(Arguments arguments, std::chrono::seconds timeout) {
  return run_command(make_tetherfs_command(std::move(arguments)), timeout);
}

ProcessReference::ProcessReference(pid_t pid)
    : pid_(pid), descriptor_(static_cast<int>(syscall(SYS_pidfd_open, pid, 0))) {}

bool ProcessReference::is_running() const {
  pollfd process{descriptor_.get(), POLLIN, 0};
  return descriptor_.is_open() && poll(&process, 1, 0) <= 0;
}

void ProcessReference::send_signal(int signal) const {
  syscall(SYS_pidfd_send_signal, descriptor_.get(), signal, nullptr, 0);
}

bool is_process_running(pid_t pid) { return ProcessReference(pid).is_running(); }

bool wait_until(const std::function<bool()>& condition, std::chrono::seconds timeout) {
  const Clock::time_point deadline = Clock::now() + timeout;
  while (!condition()) {
    if (Clock::now() > deadline) return false;
    std::this_thread::sleep_for(kPollInterval);
  }
  return true;
}

}  // namespace tetherfs::cluster_test
