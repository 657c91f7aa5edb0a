#include "mount/threads/inode_opener.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <array>
#include <cerrno>
#include <cstring>
#include <filesystem>
#include <vector>

#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include "runtime/file_descriptor.h"

namespace tetherfs::mount {
namespace {

namespace fs = std::filesystem;

// Returns nothing for a directory that has disappeared.
std::vector<fs::path> list_paths(const fs::path& directory) {
  std::vector<fs::path> paths;
  std::error_code error;
  for (fs::directory_iterator entry(directory, error); entry != fs::directory_iterator();
       entry.increment(error)) {
    paths.push_back(entry->path());
  }
  return paths;
}

std::vector<fs::path> list_proc_links(const fs::path& process) {
  std::vector links = list_paths(process / "fd");
  links.insert(links.begin(), {process / "cwd", process / "root"});
  return links;
}

std::vector<fs::path> list_mapped_files(const fs::path& process) {
  return list_paths(process / "map_files");
}

// Returns an O_PATH descriptor, which is closed unless `link` leads to `device`. Sends no upcall.
runtime::FileDescriptor open_link(const fs::path& link, dev_t device, struct statx& status) {
  runtime::FileDescriptor file(open(link.c_str(), O_PATH));
  if (statx(file.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_TYPE | STATX_INO, &status) !=
          0 ||
      makedev(status.stx_dev_major, status.stx_dev_minor) != device) {
    return {};
  }
  return file;
}

fuse_ino_t read_link_node(const fs::path& link, dev_t device) {
  std::array<std::uint32_t, 3> words{};
  alignas(file_handle) std::array<std::byte, sizeof(file_handle) + sizeof words> storage{};
  auto* handle = reinterpret_cast<file_handle*>(storage.data());
  handle->handle_bytes = sizeof words;
  struct statx status{};
  const auto read_handle = [&](int flags) {
    int mount_id = 0;
    return name_to_handle_at(AT_FDCWD, link.c_str(), handle, &mount_id,
                             AT_SYMLINK_FOLLOW | flags) == 0;
  };
  // AT_HANDLE_FID, which Linux lacks before 6.5. A mount that refuses handles requires it.
  constexpr int kIdentifierOnly = 0x200;
  if (statx(AT_FDCWD, link.c_str(), AT_STATX_DONT_SYNC, /*mask=*/0, &status) != 0 ||
      makedev(status.stx_dev_major, status.stx_dev_minor) != device ||
      (!read_handle(0) && !read_handle(kIdentifierOnly))) {
    return 0;
  }
  std::memcpy(words.data(), &storage[sizeof(file_handle)], sizeof words);
  return fuse_ino_t{words[0]} << 32 | words[1];
}

}  // namespace

int open_by_node_id(int directory, const InodeIdentity& inode) {
  return open_by_node_id(openat(directory, ".", O_RDONLY), inode, O_PATH);
}

int open_by_node_id(int directory, const InodeIdentity& inode, int flags) {
  constexpr int kFuseHandleType = 0x81;
  const std::array words{static_cast<std::uint32_t>(inode.node >> 32),
                         static_cast<std::uint32_t>(inode.node), inode.generation};
  alignas(file_handle) std::array<std::byte, sizeof(file_handle) + sizeof words> storage{};
  auto* handle = reinterpret_cast<file_handle*>(storage.data());
  handle->handle_bytes = sizeof words;
  handle->handle_type = kFuseHandleType;
  std::memcpy(&storage[sizeof(file_handle)], words.data(), sizeof words);
  const int file = open_by_handle_at(directory, handle, flags);
  return file >= 0 ? file : -errno;
}

fuse_ino_t read_root_node(pid_t thread, dev_t device) {
  return read_link_node(fmt::format("/proc/{}/root", thread), device);
}

fuse_ino_t read_working_directory_node(pid_t thread, dev_t device) {
  return read_link_node(fmt::format("/proc/{}/cwd", thread), device);
}

fuse_ino_t read_descriptor_node(pid_t thread, int descriptor, dev_t device) {
  if (descriptor < 0) return 0;
  return read_link_node(fmt::format("/proc/{}/fd/{}", thread, descriptor), device);
}

int open_through_thread(pid_t thread, const InodeIdentity& inode) {
  runtime::FileDescriptor directory;
  for (const fs::path& link : list_proc_links(fmt::format("/proc/{}", thread))) {
    struct statx status{};
    runtime::FileDescriptor file = open_link(link, inode.device, status);
    if (!file.is_open()) continue;
    if (status.stx_ino == inode.number) return file.release();
    if (S_ISDIR(status.stx_mode)) directory = std::move(file);
  }
  return directory.is_open() ? open_by_node_id(directory.get(), inode) : -ENOENT;
}

int open_anchor(const fs::path& path, dev_t device) {
  struct statx status{};
  runtime::FileDescriptor file = open_link(path, device, status);
  return file.is_open() && (S_ISDIR(status.stx_mode) || S_ISREG(status.stx_mode)) ? file.release()
                                                                                  : -ENOENT;
}

// Mappings come last, because their listing waits for the memory lock of each process.
int open_through_any_process(dev_t device) {
  std::vector processes = list_paths("/proc");
  std::erase_if(processes, [](const fs::path& path) {
    return !absl::ascii_isdigit(path.filename().native().front());
  });
  for (const auto list_links : {list_proc_links, list_mapped_files}) {
    for (const fs::path& process : processes) {
      for (const fs::path& link : list_links(process)) {
        if (const int file = open_anchor(link, device); file >= 0) return file;
      }
    }
  }
  return -ENOENT;
}

}  // namespace tetherfs::mount
