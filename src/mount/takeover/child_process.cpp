#include "mount/takeover/child_process.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/socket.h>

#include <array>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <span>
#include <string>
#include <string_view>
#include <system_error>
#include <tuple>
#include <vector>

#include <fmt/core.h>

namespace tetherfs::mount {
namespace {

namespace fs = std::filesystem;
using runtime::FileDescriptor;

constexpr const char* kRoleVariable = "TETHERFS_MOUNT_PROCESS";

std::string_view get_name(ProcessRole role) {
  return role == ProcessRole::kReaper ? "reaper" : "successor";
}

// If a launcher has run the dynamic loader as the program, this includes the loader's arguments.
std::vector<std::string> read_command_line() {
  std::vector<std::string> arguments;
  std::ifstream file("/proc/self/cmdline");
  for (std::string argument; std::getline(file, argument, '\0');) arguments.push_back(argument);
  return arguments;
}

// The archive's launcher passes paths in the release's directory, which may have been renamed. The
// loader is ROOT/lib/tetherfs, and /proc shows its current path.
void update_release_directory(std::vector<std::string>& arguments) {
  constexpr std::size_t kLoaderArgumentCount = 6;  // See packaging/archive/launcher.sh.
  if (arguments.size() < kLoaderArgumentCount || arguments[1] != "--library-path") return;
  std::error_code error;
  const fs::path loader = fs::read_symlink("/proc/self/exe", error);
  const std::string previous_root = fs::path(arguments[0]).parent_path().parent_path() / "";
  if (!fs::exists(loader, error)) return;
  for (std::string& argument : std::span(arguments).first(kLoaderArgumentCount)) {
    if (argument.starts_with(previous_root))
      argument = loader.parent_path().parent_path() / argument.substr(previous_root.size());
  }
}

std::vector<std::string> make_environment(ProcessRole role) {
  std::vector variables{fmt::format("{}={}", kRoleVariable, get_name(role))};
  for (char** variable = environ; *variable != nullptr; ++variable) {
    if (!std::string_view(*variable).starts_with(kRoleVariable)) variables.emplace_back(*variable);
  }
  return variables;
}

std::vector<char*> make_pointers(std::vector<std::string>& strings) {
  std::vector<char*> pointers(strings.size() + 1);
  for (std::size_t index = 0; index < strings.size(); ++index)
    pointers[index] = strings[index].data();
  return pointers;
}

// The parent may have other threads, so this calls only async-signal-safe functions.
[[noreturn]] void execute_program(int socket, int listener, char** arguments, char** environment) {
  // A signal for the parent's process group must not end this process too.
  sigset_t signals;
  sigfillset(&signals);
  sigprocmask(SIG_BLOCK, &signals, nullptr);
  setsid();
  std::ignore = chdir("/");  // The working directory may be on the mount.
  if (listener >= 0) prctl(PR_SET_PDEATHSIG, kParentDeathSignal);
  listener = fcntl(listener, F_DUPFD, kListenerSocket + 1);
  dup2(fcntl(socket, F_DUPFD, kListenerSocket + 1), kParentSocket);
  if (listener >= 0) dup2(listener, kListenerSocket);
  const int null_device = open("/dev/null", O_RDWR);
  dup2(null_device, STDIN_FILENO);
  dup2(null_device, STDOUT_FILENO);
  closefrom(listener >= 0 ? kListenerSocket + 1 : kListenerSocket);
  execve("/proc/self/exe", arguments, environment);
  _exit(EXIT_FAILURE);
}

}  // namespace

ChildProcess start_child_process(ProcessRole role, const FileDescriptor& listener) {
  std::vector<std::string> arguments = read_command_line();
  update_release_directory(arguments);
  std::vector<std::string> environment = make_environment(role);
  std::vector<char*> argument_pointers = make_pointers(arguments);
  std::vector<char*> environment_pointers = make_pointers(environment);
  auto [own_socket, child_socket] = create_socket_pair();
  const pid_t id = fork();
  if (id < 0) {
    throw std::system_error(errno, std::generic_category(),
                            fmt::format("starting the mount's {}", get_name(role)));
  }
  if (id == 0) {
    execute_program(child_socket.get(), listener.get(), argument_pointers.data(),
                    environment_pointers.data());
  }
  return {id, std::move(own_socket)};
}

std::pair<FileDescriptor, FileDescriptor> create_socket_pair() {
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, /*protocol=*/0, ends.data()) != 0)
    throw std::system_error(errno, std::generic_category(), "socketpair");
  return {FileDescriptor(ends[0]), FileDescriptor(ends[1])};
}

std::optional<ProcessRole> find_process_role() {
  const char* name = std::getenv(kRoleVariable);
  for (const ProcessRole role : {ProcessRole::kReaper, ProcessRole::kSuccessor}) {
    if (name != nullptr && name == get_name(role)) return role;
  }
  return std::nullopt;
}

}  // namespace tetherfs::mount
