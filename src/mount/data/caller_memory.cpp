#include "mount/data/caller_memory.h"

#include <fcntl.h>
#include <sys/sysmacros.h>

#include <bit>
#include <cerrno>
#include <cstdlib>
#include <fstream>
#include <string>
#include <utility>

#include <fmt/core.h>

#include "base/ids.h"

namespace tetherfs::mount {

int transfer_bytes(TransferFunction transfer, pid_t thread, AddressRange range, const void* bytes) {
  const auto local =
      std::bit_cast<iovec>(AddressRange{std::bit_cast<std::uintptr_t>(bytes), range.length});
  const auto remote = std::bit_cast<iovec>(range);
  const ssize_t byte_count = transfer(thread, &local, 1, &remote, 1, /*flags=*/0);
  if (byte_count < 0) return errno;
  return std::cmp_equal(byte_count, range.length) ? 0 : EFAULT;
}

std::vector<SharedMapping> list_shared_mappings(pid_t thread, std::uintptr_t end_address) {
  std::vector<SharedMapping> mappings;
  std::ifstream maps(fmt::format("/proc/{}/maps", thread));
  for (std::string line; std::getline(maps, line);) {
    char* rest = nullptr;
    const std::uintptr_t begin = std::strtoull(line.c_str(), &rest, /*base=*/16);
    if (begin >= end_address || *rest != '-') break;
    const std::uintptr_t end = std::strtoull(rest + 1, &rest, /*base=*/16);
    const std::string_view permissions = std::string_view(rest).substr(0, 5);
    if (permissions.find('w') != std::string_view::npos && permissions.ends_with('s')) {
      std::strtoull(rest + permissions.size(), &rest, /*base=*/16);  // Skips the file offset.
      const unsigned major_number = std::strtoul(rest, &rest, /*base=*/16);
      if (*rest != ':') break;
      const unsigned minor_number = std::strtoul(rest + 1, &rest, /*base=*/16);
      mappings.push_back({{begin, end - begin}, makedev(major_number, minor_number)});
    }
  }
  return mappings;
}

bool is_read_only_descriptor(pid_t thread, int descriptor) {
  std::ifstream fields(fmt::format("/proc/{}/fdinfo/{}", thread, descriptor));
  int flags = O_RDWR;
  for (std::string name; fields >> name;) {
    if (name == "flags:") fields >> std::oct >> flags;
  }
  return (flags & O_ACCMODE) == O_RDONLY;
}

std::optional<std::uint64_t> read_position(pid_t thread, int descriptor, ObjectId file) {
  std::ifstream fields(fmt::format("/proc/{}/fdinfo/{}", thread, descriptor));
  std::uint64_t position = 0;
  std::uint64_t inode_number = 0;
  for (std::string name; fields >> name;) {
    if (name == "pos:") fields >> position;
    if (name == "ino:") fields >> inode_number;
  }
  if (inode_number != to_underlying(file)) return std::nullopt;
  return position;
}

}  // namespace tetherfs::mount
