#include "mount/takeover/child_process.h"

#include <fcntl.h>
#include <link.h>
#include <sys/auxv.h>
#include <sys/prctl.h>
#include <sys/socket.h>

#include <array>
#include <cstdlib>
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

// The archive's launcher runs the dynamic loader with these arguments. See
// packaging/archive/launcher.sh.
constexpr std::size_t kLibraryOptionIndex = 1;
constexpr std::size_t kProgramIndex = 5;
// The child inherits the files of the archive from this descriptor on.
constexpr int kFirstReleaseFile = kListenerSocket + 1;

bool is_loader_command(const std::vector<std::string>& arguments) {
  return getauxval(AT_BASE) == 0 && arguments.size() > kProgramIndex &&
         arguments[kProgramIndex - 2] == "--argv0";
}

// Returns `program` and then the loaded libraries. Each descriptor is above all that the child
// inherits.
std::vector<FileDescriptor> open_release_files(const std::string& program) {
  std::vector paths{program};
  const auto add_library = [](dl_phdr_info* library, std::size_t /*size*/, void* list) {
    if (library->dlpi_name[0] == '/' && library->dlpi_addr != _r_debug.r_ldbase)
      static_cast<std::vector<std::string>*>(list)->emplace_back(library->dlpi_name);
    return 0;
  };
  dl_iterate_phdr(add_library, &paths);
  std::vector<FileDescriptor> files;
  for (const std::string& path : paths) {
    const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
    const int min_descriptor = kFirstReleaseFile + static_cast<int>(paths.size());
    if (!file.is_open() ||
        !files.emplace_back(fcntl(file.get(), F_DUPFD_CLOEXEC, min_descriptor)).is_open()) {
      throw std::system_error(errno, std::generic_category(), "opening " + path);
    }
  }
  return files;
}

// The directory of the archive may be renamed, overwritten or deleted while its processes run. So
// the loader gets its files as descriptors. Returns those that the child must inherit.
std::span<const FileDescriptor> replace_release_paths(std::vector<std::string>& arguments) {
  if (!is_loader_command(arguments)) return {};
  static const std::vector<FileDescriptor> files = open_release_files(arguments[kProgramIndex]);
  std::string libraries;
  for (std::size_t index = 1; index < files.size(); ++index)
    libraries += fmt::format("/proc/self/fd/{} ", kFirstReleaseFile + index);
  arguments[kLibraryOptionIndex] = "--preload";
  arguments[kLibraryOptionIndex + 1] = libraries;
  arguments[kProgramIndex] = fmt::format("/proc/self/fd/{}", kFirstReleaseFile);
  return files;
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
[[noreturn]] void execute_program(int socket, int listener,
                                  std::span<const FileDescriptor> release_files, char** arguments,
                                  char** environment) {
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
  if (listener < 0) close(kListenerSocket);
  int next_descriptor = kFirstReleaseFile;
  for (const FileDescriptor& file : release_files) dup2(file.get(), next_descriptor++);
  closefrom(next_descriptor);
  execve("/proc/self/exe", arguments, environment);
  _exit(EXIT_FAILURE);
}

}  // namespace

ChildProcess start_child_process(ProcessRole role, const FileDescriptor& listener) {
  std::vector<std::string> arguments = read_command_line();
  const std::span release_files = replace_release_paths(arguments);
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
    execute_program(child_socket.get(), listener.get(), release_files, argument_pointers.data(),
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
