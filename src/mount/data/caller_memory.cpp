#include "mount/data/caller_memory.h"

#include <fcntl.h>
#include <sys/ioctl.h>
#include <sys/sysmacros.h>

#include <array>
#include <bit>
#include <cerrno>
#include <cstdlib>
#include <fstream>
#include <string>
#include <utility>

#include <fmt/core.h>

#include "base/ids.h"
#include "runtime/file_descriptor.h"

namespace tetherfs::mount {
namespace {

// struct procmap_query of Linux 6.11, which the headers of Debian 12 lack.
struct MappingQuery {
  std::uint64_t size = sizeof(MappingQuery);
  std::uint64_t flags = 0;
  std::uint64_t address = 0;
  std::uint64_t begin = 0;
  std::uint64_t end = 0;
  std::array<std::uint64_t, 4> unused_results{};
  std::uint32_t major_number = 0;
  std::uint32_t minor_number = 0;
  std::array<std::uint64_t, 3> name_buffers{};
};

// Returns nothing if the kernel lacks PROCMAP_QUERY.
std::optional<std::vector<SharedMapping>> query_shared_mappings(const std::string& maps_path,
                                                                std::uintptr_t address,
                                                                std::uintptr_t end_address) {
  // PROCMAP_QUERY_VMA_WRITABLE, PROCMAP_QUERY_VMA_SHARED and PROCMAP_QUERY_COVERING_OR_NEXT_VMA.
  constexpr std::uint64_t kQueryFlags = 0x02 | 0x08 | 0x10;
  const runtime::FileDescriptor maps(open(maps_path.c_str(), O_RDONLY | O_CLOEXEC));
  std::vector<SharedMapping> mappings;
  while (address < end_address) {
    MappingQuery query{.flags = kQueryFlags, .address = address};
    if (ioctl(maps.get(), _IOWR('f', 17, MappingQuery), &query) != 0)
      return errno == ENOENT ? std::optional(mappings) : std::nullopt;
    if (query.begin >= end_address) break;
    mappings.push_back(
        {{query.begin, query.end - query.begin}, makedev(query.major_number, query.minor_number)});
    address = query.end;
  }
  return mappings;
}

}  // namespace

int transfer_bytes(TransferFunction transfer, pid_t thread, AddressRange range, const void* bytes) {
  const auto local =
      std::bit_cast<iovec>(AddressRange{std::bit_cast<std::uintptr_t>(bytes), range.length});
  const auto remote = std::bit_cast<iovec>(range);
  const ssize_t byte_count = transfer(thread, &local, 1, &remote, 1, /*flags=*/0);
  if (byte_count < 0) return errno;
  return std::cmp_equal(byte_count, range.length) ? 0 : EFAULT;
}

std::vector<SharedMapping> list_shared_mappings(pid_t thread, std::uintptr_t begin_address,
                                                std::uintptr_t end_address) {
  const std::string path = fmt::format("/proc/{}/maps", thread);
  if (auto mappings = query_shared_mappings(path, begin_address, end_address))
    return std::move(*mappings);
  std::vector<SharedMapping> mappings;
  std::ifstream maps(path);
  for (std::string line; std::getline(maps, line);) {
    char* rest = nullptr;
    const std::uintptr_t begin = std::strtoull(line.c_str(), &rest, /*base=*/16);
    if (begin >= end_address || *rest != '-') break;
    const std::uintptr_t end = std::strtoull(rest + 1, &rest, /*base=*/16);
    const std::string_view permissions = std::string_view(rest).substr(0, 5);
    if (end > begin_address && permissions.find('w') != std::string_view::npos &&
        permissions.ends_with('s')) {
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
