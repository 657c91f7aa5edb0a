#include "mount/takeover/connection.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/stat.h>
#include <sys/un.h>

#include <array>
#include <cstring>
#include <fstream>
#include <random>
#include <set>
#include <span>
#include <string>
#include <system_error>
#include <tuple>

#include <fmt/core.h>

namespace tetherfs::mount {
namespace {

using runtime::FileDescriptor;

// Of a Connection. Those of its SyncDevice follow, and then those of its PageDevice.
constexpr std::size_t kMinDescriptorCount = 3;
constexpr std::size_t kMaxDescriptorCount = 7;
constexpr off_t kReaperOffset = 0;
constexpr off_t kCrashCountOffset = sizeof(int);
constexpr std::size_t kMaxDescriptionBytes = 65536;

struct Message {
  explicit Message(std::string content) : bytes(std::move(content)) {}

  std::string bytes;
  iovec part{bytes.data(), bytes.size()};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(kMaxDescriptorCount * sizeof(int))> control{};
  msghdr header{.msg_iov = &part,
                .msg_iovlen = 1,
                .msg_control = control.data(),
                .msg_controllen = control.size()};
};

bool send_message(const FileDescriptor& socket, std::string bytes,
                  std::span<const int> descriptors) {
  Message message(std::move(bytes));
  cmsghdr* rights = CMSG_FIRSTHDR(&message.header);
  rights->cmsg_len = CMSG_LEN(descriptors.size_bytes());
  rights->cmsg_level = SOL_SOCKET;
  rights->cmsg_type = SCM_RIGHTS;
  std::memcpy(CMSG_DATA(rights), descriptors.data(), descriptors.size_bytes());
  message.header.msg_controllen = CMSG_SPACE(descriptors.size_bytes());
  return sendmsg(socket.get(), &message.header, MSG_NOSIGNAL) > 0;
}

// The bytes are empty if the peer has closed its end.
std::pair<std::string, std::vector<FileDescriptor>> receive_message(const FileDescriptor& socket) {
  Message message(std::string(kMaxDescriptionBytes, '\0'));
  const ssize_t length = recvmsg(socket.get(), &message.header, MSG_CMSG_CLOEXEC);
  if (length < 0) return {};
  std::vector<FileDescriptor> descriptors;
  if (const cmsghdr* rights = CMSG_FIRSTHDR(&message.header)) {
    std::vector<int> numbers((rights->cmsg_len - CMSG_LEN(0)) / sizeof(int));
    std::memcpy(numbers.data(), CMSG_DATA(rights), numbers.size() * sizeof(int));
    for (const int number : numbers) descriptors.emplace_back(number);
  }
  return {message.bytes.substr(0, length), std::move(descriptors)};
}

FileDescriptor open_namespace(const char* name) {
  return FileDescriptor(open(fmt::format("/proc/self/ns/{}", name).c_str(), O_RDONLY | O_CLOEXEC));
}

// Sends no upcall for a file of a FUSE mount.
bool is_own_namespace(const FileDescriptor& file, const char* name) {
  std::array<struct statx, 2> status{};
  const auto read_status = [](const FileDescriptor& descriptor, struct statx& result) {
    return statx(descriptor.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_INO, &result) == 0;
  };
  const auto get_identity = [](const struct statx& result) {
    return std::tuple(result.stx_dev_major, result.stx_dev_minor, result.stx_ino);
  };
  return read_status(file, status[0]) && read_status(open_namespace(name), status[1]) &&
         get_identity(status[0]) == get_identity(status[1]);
}

int read_number(const FileDescriptor& file, off_t offset) {
  int number = 0;
  std::ignore = pread(file.get(), &number, sizeof number, offset);
  return number;
}

std::string make_address_prefix(dev_t device_number) {
  return fmt::format("tetherfs-mount-{}-", device_number);
}

// `call` is bind(2) or connect(2). Returns a closed descriptor if it fails.
FileDescriptor open_socket(const std::string& name, int (*call)(int, const sockaddr*, socklen_t)) {
  sockaddr_un address{.sun_family = AF_UNIX};
  const std::size_t length = name.copy(&address.sun_path[1], sizeof address.sun_path - 1);
  FileDescriptor endpoint(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  if (call(endpoint.get(), reinterpret_cast<const sockaddr*>(&address),
           offsetof(sockaddr_un, sun_path) + 1 + length) != 0) {
    return {};
  }
  return endpoint;
}

}  // namespace

bool Connection::has_ended() const {
  pollfd error_event{.fd = device.get()};
  return poll(&error_event, 1, /*timeout=*/0) > 0;
}

pid_t Connection::read_reaper() const { return read_number(control_file, kReaperOffset); }

void Connection::write_reaper(pid_t reaper) const {
  std::ignore = pwrite(control_file.get(), &reaper, sizeof reaper, kReaperOffset);
}

int Connection::read_crash_count() const { return read_number(control_file, kCrashCountOffset); }

void Connection::write_crash_count(int count) const {
  std::ignore = pwrite(control_file.get(), &count, sizeof count, kCrashCountOffset);
}

bool send_connection(const FileDescriptor& socket, const Connection& connection) {
  std::vector descriptors{connection.device.get(), connection.state_file.get(),
                          connection.control_file.get()};
  if (const SyncDevice& sync_device = connection.sync_device; sync_device.is_open())
    descriptors.insert(descriptors.end(), {sync_device.device.get(), sync_device.mount.get()});
  if (const PageDevice& page_device = connection.page_device; page_device.is_open())
    descriptors.insert(descriptors.end(), {page_device.device.get(), page_device.mount.get()});
  return send_message(socket, connection.description.SerializeAsString(), descriptors);
}

std::optional<Connection> receive_connection(const FileDescriptor& socket) {
  auto [bytes, descriptors] = receive_message(socket);
  if (descriptors.size() < kMinDescriptorCount) return std::nullopt;
  Connection connection{
      std::move(descriptors[0]), std::move(descriptors[1]), std::move(descriptors[2]), {}};
  if (!connection.description.ParseFromString(bytes)) return std::nullopt;
  if (connection.description.has_page_device()) {
    if (descriptors.size() < kMinDescriptorCount + 2) return std::nullopt;
    connection.page_device.mount = std::move(descriptors.back());
    descriptors.pop_back();
    connection.page_device.device = std::move(descriptors.back());
    descriptors.pop_back();
  }
  if (descriptors.size() == kMinDescriptorCount + 2) {
    connection.sync_device.device = std::move(descriptors[3]);
    connection.sync_device.mount = std::move(descriptors[4]);
  }
  return connection;
}

bool receive_lone_byte(const FileDescriptor& socket) {
  return recv(socket.get(), nullptr, 0, MSG_PEEK | MSG_TRUNC) == 1 && receive_byte(socket);
}

bool send_namespaces(const FileDescriptor& socket) {
  const std::array files{open_namespace("pid"), open_namespace("mnt")};
  return send_message(socket, std::string(1, '\0'), std::array{files[0].get(), files[1].get()});
}

bool receive_equal_namespaces(const FileDescriptor& socket) {
  const std::vector<FileDescriptor> files = receive_message(socket).second;
  return files.size() == 2 && is_own_namespace(files[0], "pid") &&
         is_own_namespace(files[1], "mnt");
}

bool send_byte(const FileDescriptor& socket) { return send(socket.get(), "", 1, MSG_NOSIGNAL) > 0; }

bool receive_byte(const FileDescriptor& socket) {
  char byte = 0;
  return TEMP_FAILURE_RETRY(read(socket.get(), &byte, 1)) > 0;
}

bool wait_for_input(const FileDescriptor& socket, std::chrono::milliseconds timeout) {
  pollfd event{.fd = socket.get(), .events = POLLIN};
  return poll(&event, 1, static_cast<int>(timeout.count())) > 0;
}

ucred get_peer(const FileDescriptor& socket) {
  ucred peer{.uid = static_cast<uid_t>(-1)};
  socklen_t length = sizeof peer;
  getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &peer, &length);
  return peer;
}

FileDescriptor listen_for_successors(dev_t device_number) {
  std::random_device random;
  FileDescriptor listener = open_socket(
      fmt::format("{}{:08x}{:08x}", make_address_prefix(device_number), random(), random()), bind);
  if (!listener.is_open() || listen(listener.get(), SOMAXCONN) != 0)
    throw std::system_error(errno, std::generic_category(), "creating the socket of fuse-reaper");
  return listener;
}

std::vector<FileDescriptor> connect_to_listeners(dev_t device_number) {
  const std::string prefix = " @" + make_address_prefix(device_number);
  // An accepted socket has the address of its listener.
  std::set<std::string> names;
  std::ifstream table("/proc/self/net/unix");
  for (std::string line; std::getline(table, line);) {
    if (const std::size_t position = line.find(prefix); position != std::string::npos)
      names.insert(line.substr(position + 2));
  }
  std::vector<FileDescriptor> sockets;
  for (const std::string& name : names) {
    FileDescriptor socket = open_socket(name, connect);
    if (socket.is_open() && fcntl(socket.get(), F_SETFL, 0) == 0)
      sockets.push_back(std::move(socket));
  }
  return sockets;
}

}  // namespace tetherfs::mount
