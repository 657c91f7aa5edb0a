#include "mount/pages/page_device.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <sys/ioctl.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <cerrno>
#include <cstdint>
#include <fstream>
#include <string>
#include <system_error>
#include <utility>
#include <vector>

#include <fmt/core.h>

#include "base/units.h"
#include "mount/reply.h"

namespace tetherfs::mount {
namespace {

using runtime::FileDescriptor;

constexpr std::uint32_t kMaxRequestBytes = kMebibyte;
// The READs of one unavailable file must not block all others.
constexpr std::uint16_t kMaxBackgroundUpcalls = 65535;

// struct fuse_backing_map, which the headers of Debian 12 lack.
struct BackingMap {
  std::int32_t descriptor = -1;
  std::uint32_t flags = 0;
  std::uint64_t padding = 0;
};

int check_result(int result, const char* operation) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), operation);
  return result;
}

// The writeback cache keeps replies from changing i_size. FUSE_AUTO_INVAL_DATA makes each read(2)
// check the attribute timeout. See FusePageKernel::write_bytes for FUSE_HANDLE_KILLPRIV_V2.
void answer_init(int device) {
  std::vector<fuse_in_header> buffer(std::size_t{2} * FUSE_MIN_READ_BUFFER /
                                     sizeof(fuse_in_header));
  check_result(
      static_cast<int>(read(device, buffer.data(), buffer.size() * sizeof(fuse_in_header))),
      "reading the INIT of the page connection");
  fuse_init_out results{.major = FUSE_KERNEL_VERSION,
                        .minor = FUSE_KERNEL_MINOR_VERSION,
                        .max_readahead = kMaxRequestBytes,
                        .flags = FUSE_ASYNC_READ | FUSE_BIG_WRITES | FUSE_MAX_PAGES |
                                 FUSE_PARALLEL_DIROPS | FUSE_WRITEBACK_CACHE |
                                 FUSE_AUTO_INVAL_DATA | FUSE_HANDLE_KILLPRIV_V2,
                        .max_background = kMaxBackgroundUpcalls,
                        .congestion_threshold = kMaxBackgroundUpcalls,
                        .max_write = kMaxRequestBytes,
                        .max_pages = static_cast<std::uint16_t>(kMaxRequestBytes / getpagesize())};
  write_internal_reply(device, buffer.front(), /*error=*/0, {&results, sizeof results});
}

}  // namespace

PageDevice PageDevice::create_device(int mount_device) {
  // The kernel checks the connection and the capability before the file's type. Before Linux 6.12,
  // it accepts no O_PATH descriptor.
  const FileDescriptor directory(open("/", O_PATH | O_CLOEXEC));
  if (const int backing_id = add_backing_file(mount_device, directory.get()); backing_id > 0) {
    remove_backing_file(mount_device, backing_id);
  } else if (errno != EISDIR && errno != ELOOP) {
    throw std::system_error(errno, std::generic_category(),
                            "FUSE passthrough needs Linux 6.12 with CONFIG_FUSE_PASSTHROUGH, and "
                            "CAP_SYS_ADMIN in the initial user namespace");
  }
  const FileDescriptor context(check_result(fsopen("fuse", FSOPEN_CLOEXEC), "fsopen"));
  PageDevice result{.device = FileDescriptor(check_result(
                        open("/dev/fuse", O_RDWR | O_NONBLOCK | O_CLOEXEC), "opening /dev/fuse"))};
  const std::vector<std::pair<const char*, std::string>> options{
      {"fd", std::to_string(result.device.get())},
      {"rootmode", "40000"},
      {"user_id", std::to_string(geteuid())},
      {"group_id", std::to_string(getegid())}};
  constexpr const char* kOperation = "mounting the page connection";
  for (const auto& [name, value] : options) {
    check_result(fsconfig(context.get(), FSCONFIG_SET_STRING, name, value.c_str(), /*aux=*/0),
                 kOperation);
  }
  check_result(fsconfig(context.get(), FSCONFIG_SET_FLAG, "allow_other", nullptr, /*aux=*/0),
               kOperation);
  check_result(fsconfig(context.get(), FSCONFIG_CMD_CREATE, nullptr, nullptr, /*aux=*/0),
               kOperation);
  result.mount = FileDescriptor(
      check_result(fsmount(context.get(), FSMOUNT_CLOEXEC, MOUNT_ATTR_NOATIME), kOperation));
  answer_init(result.device.get());
  std::ofstream(
      fmt::format("/sys/class/bdi/0:{}/read_ahead_kb", minor(result.read_device_number())))
      << kMaxRequestBytes / kKibibyte;
  return result;
}

dev_t PageDevice::read_device_number() const {
  struct statx status{};
  statx(mount.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, /*mask=*/0, &status);
  return makedev(status.stx_dev_major, status.stx_dev_minor);
}

int add_backing_file(int mount_device, int file) {
  const BackingMap map{.descriptor = file};
  return ioctl(mount_device, _IOW(FUSE_DEV_IOC_MAGIC, 1, BackingMap), &map);
}

void remove_backing_file(int mount_device, int backing_id) {
  ioctl(mount_device, _IOW(FUSE_DEV_IOC_MAGIC, 2, std::uint32_t), &backing_id);
}

}  // namespace tetherfs::mount
