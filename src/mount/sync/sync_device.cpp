#include "mount/sync/sync_device.h"

#include <fcntl.h>
#include <linux/loop.h>
#include <sys/ioctl.h>
#include <sys/mount.h>
#include <unistd.h>

#include <cerrno>
#include <string>
#include <system_error>
#include <utility>
#include <vector>

#include <fmt/core.h>

#include "mount/reply.h"
#include "mount/sync/sync_barrier.h"
#include "runtime/state/state_store.h"

namespace tetherfs::mount {
namespace {

using runtime::FileDescriptor;

// The protocol version of Linux 6.18.
constexpr std::uint32_t kFuseblkSyncMinorVersion = 45;
constexpr int kMaxLoopAttempts = 10'000;
constexpr std::size_t kUpcallBufferBytes = std::size_t{2} * FUSE_MIN_READ_BUFFER;

int check_result(int result, const std::string& operation) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), operation);
  return result;
}

FileDescriptor open_device(const std::string& path) {
  return FileDescriptor(
      check_result(open(path.c_str(), O_RDWR | O_NONBLOCK | O_CLOEXEC), "opening " + path));
}

// Returns its path and a descriptor.
std::pair<std::string, FileDescriptor> create_loop_device() {
  const FileDescriptor content = runtime::create_memory_file("tetherfs-sync");
  check_result(ftruncate(content.get(), getpagesize()), "ftruncate");
  const FileDescriptor control = open_device("/dev/loop-control");
  const loop_config config{.fd = static_cast<std::uint32_t>(content.get()),
                           .info = {.lo_flags = LO_FLAGS_AUTOCLEAR}};
  for (int attempt = 1;; ++attempt) {
    const std::string path = fmt::format(
        "/dev/loop{}", check_result(ioctl(control.get(), LOOP_CTL_GET_FREE), "LOOP_CTL_GET_FREE"));
    try {
      FileDescriptor device = open_device(path);
      check_result(ioctl(device.get(), LOOP_CONFIGURE, &config), "configuring " + path);
      return {path, std::move(device)};
    } catch (const std::system_error& error) {
      // Another process has taken the device, or is already releasing it again.
      const int number = error.code().value();
      if ((number != EBUSY && number != ENXIO) || attempt == kMaxLoopAttempts) throw;
    }
  }
}

}  // namespace

bool SyncDevice::is_required(std::uint32_t fuse_minor_version) {
  return fuse_minor_version >= kFuseblkSyncMinorVersion;
}

SyncDevice SyncDevice::create_device() {
  const FileDescriptor context(check_result(fsopen("fuseblk", FSOPEN_CLOEXEC), "fsopen"));
  const auto [loop_path, loop_device] = create_loop_device();
  SyncDevice result{.device = open_device("/dev/fuse")};
  const std::vector<std::pair<const char*, std::string>> options{
      {"source", loop_path},
      {"fd", std::to_string(result.device.get())},
      {"rootmode", "40000"},
      {"user_id", std::to_string(geteuid())},
      {"group_id", std::to_string(getegid())}};
  for (const auto& [name, value] : options) {
    check_result(fsconfig(context.get(), FSCONFIG_SET_STRING, name, value.c_str(), /*aux=*/0),
                 fmt::format("setting the fuseblk option {}={}", name, value));
  }
  const std::string operation = "mounting " + loop_path;
  check_result(fsconfig(context.get(), FSCONFIG_CMD_CREATE, nullptr, nullptr, /*aux=*/0),
               operation);
  result.mount = FileDescriptor(
      check_result(fsmount(context.get(), FSMOUNT_CLOEXEC, /*ms_flags=*/0), operation));
  return result;
}

SyncDeviceReader::SyncDeviceReader(runtime::EpollEventLoop& loop, const SyncDevice& device,
                                   SyncBarrier& barrier)
    : device_(device.device.get()),
      barrier_(barrier),
      watcher_(loop, device_, {.is_readable = true},
               [this](runtime::Readiness /*readiness*/) { read_upcall(); }) {
  request_resend(device_);
}

void SyncDeviceReader::read_upcall() {
  std::vector<fuse_in_header> buffer(kUpcallBufferBytes / sizeof(fuse_in_header));
  if (read(device_, buffer.data(), buffer.size() * sizeof(fuse_in_header)) < 0) {
    if (errno != ENODEV) return;
    barrier_.record_missing_sync_device("the connection of its fuseblk mount was aborted");
    return watcher_.set_interest({});
  }
  const fuse_in_header& upcall = buffer.front();
  if (upcall.opcode == FUSE_SYNCFS) return upcalls_.spawn(serve_sync(upcall));
  if (upcall.opcode == FUSE_INIT) {
    fuse_init_out results{.major = FUSE_KERNEL_VERSION, .minor = FUSE_KERNEL_MINOR_VERSION};
    return write_internal_reply(device_, upcall, /*error=*/0, {&results, sizeof results});
  }
  write_internal_reply(device_, upcall, ENOSYS);
}

Task<void> SyncDeviceReader::serve_sync(fuse_in_header upcall) {
  co_await barrier_.wait_for_writes();
  write_internal_reply(device_, upcall, /*error=*/0);
}

}  // namespace tetherfs::mount
